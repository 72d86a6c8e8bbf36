package worker

import (
	"context"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const (
	shutdownPollInterval = 20 * time.Millisecond
	// withdrawalTimeout bounds the wait for the guard to commit WorkerStopping; the lease has expired by then.
	withdrawalTimeout = 2 * time.Second
	// shutdownIdleTime covers assignments that were committed before the withdrawal
	// but not yet dispatched, and results that are still in a socket buffer.
	shutdownIdleTime = 500 * time.Millisecond
	// commitTimeout is the time after a completion in which the leader asks for it, if its gateway cannot report it.
	commitTimeout = protocol.SessionTimeout + 1500*time.Millisecond
	// fullStopTimeout is the time for which Leases must show no gateway. It restarts after a gap of maxLeasesGap,
	// because gateways need time to connect to guards that were away.
	fullStopTimeout = 2 * time.Second
	maxLeasesGap    = time.Second
	// gatewayRestartTimeout is the time after the last gateway has left in which it may only be restarting.
	gatewayRestartTimeout = 30 * time.Second
)

// shutDown withdraws the capacity, finishes the jobs, and returns once no result would be lost.
func (a *agent) shutDown(ctx context.Context) {
	logger, deadline := a.config.Logger, time.Now().Add(a.config.ShutdownTimeout)
	logger.Info("withdrawing capacity and finishing open jobs", "timeout", a.config.ShutdownTimeout.String())
	a.wasDrained = a.isDrained()
	a.drainJobs(ctx, deadline)
	a.takeover.disableLoading()
	isOverdue := func() bool { return !time.Now().Before(deadline) }
	isSaved := false
	if a.config.DataDirectory != "" {
		err := a.saveAndWaitForCommits(ctx, isOverdue)
		isSaved = err == nil
		isDrained := a.isDrained()
		a.wasDrained = a.wasDrained || isDrained
		if err != nil {
			logger.Error("cannot save the unfetched results", "error", err)
		} else if !isDrained {
			return
		} else {
			a.takeover.enableLoadingWithoutRemoval()
		}
	}
	logger.Info("waiting until every result is fetched or expired; " +
		"a worker that has --data-dir and is not drained leaves them to its next process")
	if hasResults := a.waitForClients(ctx, isSaved, isOverdue); hasResults && isSaved {
		logger.Warn("no client can fetch the saved results; leaving them to the next process")
	} else if hasResults {
		logger.Error("no client can fetch the unfetched results, and they are not saved in --data-dir; dropping them")
	} else if a.config.DataDirectory != "" && ctx.Err() == nil {
		a.takeover.disableLoading()
		err := a.saveResults() // No result remains, so it only removes the file.
		if err == nil {
			err = a.takeover.removeLoadedFiles()
		}
		if err != nil {
			logger.Error("cannot remove the saved results", "error", err)
		}
	}
}

// saveAndWaitForCommits saves the results once their transfers have ended. Unless the worker is drained, and so stays
// anyway, it also waits until its completions are committed, because an exit would fail their tickets, and until
// its withdrawal is committed, because only that answer rules out a drain.
func (a *agent) saveAndWaitForCommits(ctx context.Context, isOverdue func() bool) error {
	start, isCommitPending, awaitsDrainState := time.Now(), false, false
	mayExit := func(now protocol.Time, host *core.Host) bool {
		skipsWait := isOverdue() || a.isDrainedLocked(host)
		// Once a gateway has shown that the cluster runs, a later loss of that gateway does not end the wait.
		awaitsDrainState = (awaitsDrainState || a.retention.latest.HasAllShards) && needsDrainState(host)
		isCommitPending = !skipsWait &&
			(host.HasUnconfirmedCompletion(a.commits.getCommittedBefore) || awaitsDrainState)
		return skipsWait || !isCommitPending && !host.HasActiveReader(now)
	}
	a.waitForGateways(ctx, func(now protocol.Time, host *core.Host) bool {
		return mayExit(now, host) || isCommitPending && time.Since(start) >= commitTimeout
	})
	err := a.saveResults() // It precedes a long wait, which a SIGKILL may end.
	if !isCommitPending {
		return err
	}
	a.config.Logger.Warn("waiting for the guards to commit the withdrawal and the last completions", "save_error", err)
	a.waitForGateways(ctx, mayExit)
	return a.saveResults()
}

// waitForClients returns once every result is fetched or expired, or else in a full stop or after a long outage.
func (a *agent) waitForClients(ctx context.Context, isSaved bool, isOverdue func() bool) (hasResults bool) {
	start := time.Now()
	a.Update(func(protocol.Time, *core.Host) { a.retention.outageTime = 0 })
	a.waitForGateways(ctx, func(now protocol.Time, host *core.Host) bool {
		awaitsTransfer := isSaved && host.MayLackResults && a.takeover.hasName.Load()
		if !host.HasRetainedOutput() && !awaitsTransfer || isOverdue() && !host.HasUnfetchedResult() {
			return true
		}
		hasResults = isSaved && a.isFullStopLocked(start) &&
			!host.HasUnconfirmedCompletion(a.commits.getCommittedBefore) ||
			a.retention.outageTime >= a.config.getOutageTimeout() && !host.HasActiveReader(now)
		return hasResults
	})
	return hasResults
}

// getOutageTimeout returns the total time for which a shutdown waits while clients cannot fetch. The other nodes may
// have stopped for good.
func (c *Config) getOutageTimeout() time.Duration {
	return max(c.ShutdownTimeout, c.Limits.ResultRetention, gatewayRestartTimeout)
}

func (a *agent) recordLeasesLocked(hostTime protocol.Time, leases *protocol.Leases) {
	now := time.Now()
	hasGap := now.Sub(a.lastLeases) > maxLeasesGap
	if hasGap {
		a.leasesResumedAt = now
	}
	if leases.HasGateway {
		a.lastGatewayAt = now
	}
	a.lastLeases = now
	a.commits.recordLeases(hostTime, hasGap, leases.SilentShards)
}

// isFullStopLocked reports whether all gateways had stopped by waitStart, as they have in an upgrade. Gateways that
// leave later, or for a new epoch, interrupt a scale-down, after which no process would serve the saved results.
func (a *agent) isFullStopLocked(waitStart time.Time) bool {
	return !a.config.ResumesShutdown && len(a.gateways) == 0 && a.lastGatewayAt.Before(waitStart) &&
		a.lastLeases.Sub(a.lastGatewayAt) >= gatewayRestartTimeout &&
		min(a.lastLeases.Sub(waitStart), a.lastLeases.Sub(a.leasesResumedAt)) >= fullStopTimeout
}

// isDrained reports whether an operator has taken a hosted worker out of service, so that no next process is expected.
func (a *agent) isDrained() (isDrained bool) {
	a.Update(func(_ protocol.Time, host *core.Host) { isDrained = a.isDrainedLocked(host) })
	return isDrained
}

func (a *agent) isDrainedLocked(host *core.Host) bool {
	return a.config.ResumesShutdown || isAnyWorkerDrained(host)
}

// needsDrainState reports whether a worker with unfetched results may have missed a drain.
func needsDrainState(host *core.Host) bool {
	return host.HasUnfetchedResult() &&
		slices.ContainsFunc(host.GetWorkers(), func(worker *core.Worker) bool {
			lease := worker.Lease
			return lease.Health != protocol.WorkerStopping &&
				(lease.State == protocol.LeaseGranted || lease.State == protocol.LeasePending)
		})
}

func isAnyWorkerDrained(host *core.Host) bool {
	return slices.ContainsFunc(host.GetWorkers(), func(worker *core.Worker) bool { return worker.Lease.IsDrained })
}

// drainJobs reports WorkerStopping and returns once no ticket is open and no more can be expected.
// It fails the jobs that are open at deadline.
func (a *agent) drainJobs(ctx context.Context, deadline time.Time) {
	a.Update(func(_ protocol.Time, host *core.Host) { host.BeginShutdown() })
	begin := time.Now()
	idleSince, startedCount := begin, uint64(0)
	for isDrained := false; ctx.Err() == nil && !isDrained; {
		wait.Sleep(ctx, shutdownPollInterval)
		a.Update(func(now protocol.Time, host *core.Host) {
			isBusy := host.GetOpenJobCount() > 0 || host.Counters.Started != startedCount
			isOverdue := !time.Now().Before(deadline)
			startedCount = host.Counters.Started
			for _, worker := range host.GetWorkers() {
				isBusy = isBusy || (worker.Lease.Health != protocol.WorkerStopping && time.Since(begin) < withdrawalTimeout)
				if isOverdue {
					host.RejectNewJobs()
					host.AbortJobs(now, worker, protocol.CodeWorkerLost)
				}
			}
			if isBusy && !isOverdue {
				idleSince = time.Now()
			}
			isDrained = time.Since(idleSince) >= shutdownIdleTime
			if isDrained {
				host.RejectNewJobs()
			}
		})
	}
}

// waitForGateways asks the gateways for their Acks until isDone or the end of ctx. They would
// otherwise keep them for a next Dispatch, which a stopping worker does not get.
// No transfer begins once isDone holds, because the process would exit in the middle of it.
func (a *agent) waitForGateways(ctx context.Context, isDone func(protocol.Time, *core.Host) bool) {
	for done := false; !done && ctx.Err() == nil; {
		a.Update(func(_ protocol.Time, host *core.Host) {
			host.RefusesTransfers = false // An earlier call may have set it.
			a.requestAcksLocked()
		})
		wait.Sleep(ctx, maxTimerInterval)
		a.Update(func(now protocol.Time, host *core.Host) {
			done = isDone(now, host)
			host.RefusesTransfers = done
		})
	}
}

func (a *agent) requestAcksLocked() {
	for gateway := range a.gateways {
		gateway.Send(protocol.FrameAckRequest, &protocol.AckRequest{})
	}
}
