package worker

import (
	"context"
	"slices"
	"sync"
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
	// minOutageTimeout lets all gateways restart during a shutdown.
	minOutageTimeout = 30 * time.Second
)

// waitUntilStopGranted keeps serving until no hosted worker counts as capacity, for at most Config.DrainTimeout.
func (a *agent) waitUntilStopGranted(ctx context.Context) {
	logger, timeout := a.config.Logger, a.config.DrainTimeout
	logger.Info("serving until the floors no longer need this worker", "timeout", timeout.String())
	isGranted := wait.Until(ctx, timeout, shutdownPollInterval, func() bool {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.requestsStop = true
		return !slices.ContainsFunc(a.host.GetWorkers(), (*core.Worker).MayBeCapacity)
	})
	if !isGranted {
		logger.Warn("stopping without the guards' consent, which may cause a shortfall", "timeout", timeout.String())
	}
}

// shutDown withdraws the capacity, stores the unfetched results, finishes the jobs, and returns once no client needs
// this process.
func (a *agent) shutDown(ctx context.Context) {
	logger, deadline := a.config.Logger, time.Now().Add(a.config.ShutdownTimeout)
	logger.Info("withdrawing capacity and finishing open jobs", "timeout", a.config.ShutdownTimeout.String())
	a.drainJobs(ctx, deadline)
	a.Update(func(protocol.Time, *core.Host) { a.retention.outageTime = 0 })
	removalDeadline := time.Now().Add(withdrawalTimeout)
	var logWait sync.Once
	a.waitForGateways(ctx, func(now protocol.Time, host *core.Host) bool {
		if a.mustServeResultsLocked() &&
			(a.retention.outageTime < a.config.getOutageTimeout() || host.HasActiveReader(now)) {
			if host.CountUnstoredResults() == 0 || time.Now().After(removalDeadline) {
				logWait.Do(func() {
					logger.Info("waiting until every result is fetched, expired or in a store that outlives this worker")
				})
			}
			return false
		}
		if (host.HasQueuedRemoval() || a.stores.removalCount > 0) && time.Now().Before(removalDeadline) {
			return false
		}
		// An exit before a completion is committed would fail its ticket.
		return !time.Now().Before(deadline) || host.CountUnstoredResults() == 0 &&
			!host.HasUnconfirmedCompletion(a.commits.getCommittedBefore) && !a.hasDependentReaderLocked(now)
	})
}

// mustServeResultsLocked reports whether an exit now would put results within their retention out of reach.
func (a *agent) mustServeResultsLocked() bool {
	location := a.host.GetResultStore()
	isReachableLater := location != "" &&
		(location != localLocation || !a.isDrainedLocked() && !a.config.UsesDefaultDataDirectory)
	if isReachableLater && a.host.CountUnstoredResults() == 0 && (location == localLocation || !a.stores.isLoadingAll) {
		return false
	}
	return a.stores.isLoadingAll || a.host.HasResultWithinRetention()
}

// hasDependentReaderLocked reports whether a gateway is in the middle of an output that it cannot read from a store.
func (a *agent) hasDependentReaderLocked(now protocol.Time) bool {
	if a.host.GetResultStore() == localLocation {
		return a.host.HasActiveReader(now)
	}
	return a.host.HasActiveReaderOfUnstoredOutput(now)
}

// getOutageTimeout returns the total time for which a shutdown waits while clients cannot fetch. The other nodes may
// have stopped for good.
func (c *Config) getOutageTimeout() time.Duration {
	return max(c.ShutdownTimeout, c.Limits.ResultRetention, minOutageTimeout)
}

func (a *agent) recordLeasesLocked(now protocol.Time, leases *protocol.Leases) {
	a.commits.recordLeases(now, time.Since(a.lastLeases) > maxLeasesGap, leases.SilentShards)
	a.lastLeases = time.Now()
	a.retention.recordLeases(now, leases)
	a.wasDrained = a.host.IsStopping() && a.isDrainedLocked()
}

// isDrainedLocked reports whether an operator has taken a hosted worker out of service, so that no next process is
// expected.
func (a *agent) isDrainedLocked() bool {
	return a.wasDrained || a.requestsStop ||
		slices.ContainsFunc(a.host.GetWorkers(), func(worker *core.Worker) bool { return worker.Lease.IsDrained })
}

// drainJobs reports WorkerStopping and returns once no ticket is open and no more can be expected.
// It fails the jobs that are open at deadline.
func (a *agent) drainJobs(ctx context.Context, deadline time.Time) {
	a.Update(func(_ protocol.Time, host *core.Host) {
		host.BeginShutdown()
		a.wasDrained = a.isDrainedLocked()
	})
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
		a.Update(func(protocol.Time, *core.Host) {
			for gateway := range a.gateways {
				gateway.Send(protocol.FrameAckRequest, &protocol.AckRequest{})
			}
		})
		wait.Sleep(ctx, maxTimerInterval)
		a.Update(func(now protocol.Time, host *core.Host) {
			done = isDone(now, host)
			host.RefusesTransfers = done
		})
	}
}
