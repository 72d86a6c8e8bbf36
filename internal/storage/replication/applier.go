package replication

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// maxSnapshotDistance is the most log, in bytes, that a large snapshot may defer the next one by.
// It bounds the replay at a restart.
const maxSnapshotDistance = 256 << 20

// maxPendingSegments is the count of unsealed segments at which applying waits. That slows a leader's
// proposals, and through MaxUnappliedBytes a follower's appends, so memory stays bounded.
const maxPendingSegments = 4

// maxSealStagger is the longest time between two replicas' starts on one segment.
const maxSealStagger = time.Second

// sealJob is a completed segment, an installed snapshot, or the start of a cluster epoch.
type sealJob struct {
	// epochBase, if not zero, is the first term of the epoch. The sealer closes done once it has discarded the
	// sealed history that the epoch replaces.
	epochBase     uint64
	done          chan struct{}
	entries       []wal.Entry     // nil for an installed snapshot
	delay         context.Context // ends when sealing may start
	snapshot      wal.SnapshotInfo
	writeSnapshot func(io.Writer) error // nil if no snapshot was captured at the segment's end
}

// sealer is the state that the apply goroutine shares with the goroutine that seals segments.
type sealer struct {
	jobs              queue[sealJob]
	pending           chan struct{} // has one element for each job with entries
	isFailing         atomic.Bool   // the last attempt to seal failed, as on a full disk
	sealedIndex       atomic.Uint64
	snapshotBytes     atomic.Int64 // uncompressed size of the last snapshot written
	snapshotPending   atomic.Bool
	snapshotRequested atomic.Bool // take a snapshot at the next segment's end, whatever the distance
}

// applier is the state of the apply goroutine.
type applier struct {
	*Group
	unsealed         []wal.Entry
	unsealedBytes    int64
	unsealedSince    time.Time
	snapshotDistance int64
	leading          bool
	clusterEpoch     protocol.ClusterEpoch // of the last event
	// endSealDelay ends the delay of the last job.
	endSealDelay context.CancelFunc
}

// runApplier applies the events that follow a snapshot of snapshotTerm.
func (g *Group) runApplier(snapshotTerm uint64) {
	a := applier{Group: g, unsealedSince: time.Now(), endSealDelay: func() {}}
	a.clusterEpoch = protocol.GetTermEpoch(snapshotTerm)
	var events []core.Event
	for g.events.receive(g.ctx, &events) {
		var applied uint64
		for i := 0; i < len(events) && g.ctx.Err() == nil; i++ {
			if err := a.processEvent(&events[i]); err != nil {
				g.logger.Error("replica stops", "error", err)
				g.stop(err)
			}
			applied = max(applied, events[i].Entry.Index)
			g.unappliedBytes.Add(-wal.GetEntryCost(events[i].Entry.Data))
		}
		if applied > 0 {
			g.stepNode(func(now time.Duration) { g.node.ReportApplied(now, applied) })
		}
	}
	if a.leading {
		g.config.StateMachine.StepDown()
	}
}

func (a *applier) processEvent(event *core.Event) error {
	if epoch := protocol.GetTermEpoch(event.Entry.Term); epoch > a.clusterEpoch && !a.enterClusterEpoch(epoch) {
		return nil
	}
	machine := a.config.StateMachine
	switch event.Kind {
	case core.EventLead:
		a.leading = true
		machine.Lead(event.Tenure)
	case core.EventStepDown:
		a.leading = false
		machine.StepDown()
	case core.EventRestore:
		info, err := a.store.ReadSnapshot(event.Entry.Index, machine.Restore)
		if err != nil {
			return fmt.Errorf("restore snapshot: %w", err)
		}
		a.unsealed = nil
		a.unsealedBytes = 0
		a.snapshotDistance = 0
		a.queueSealJob(sealJob{snapshot: info}, 0)
	case core.EventCommit:
		a.unsealed = append(a.unsealed, event.Entry)
		a.unsealedBytes += wal.GetEntryCost(event.Entry.Data)
		a.snapshotDistance += wal.GetEntryCost(event.Entry.Data)
		switch event.Entry.Kind {
		case wal.KindApplication:
			if err := machine.Apply(event.Entry.Index, event.Entry.Data); err != nil {
				return fmt.Errorf("apply entry %d: %w", event.Entry.Index, err)
			}
		case wal.KindSeal:
			a.endSegment(event)
		}
	}
	return nil
}

// enterClusterEpoch waits until no file has sealed entries that the epoch replaces, which would hide the epoch's
// own from readers. It reports false if the replica stops first.
func (a *applier) enterClusterEpoch(epoch protocol.ClusterEpoch) bool {
	a.clusterEpoch = epoch
	job := sealJob{epochBase: epoch.GetBase(), done: make(chan struct{})}
	a.queueSealJob(job, 0)
	select {
	case <-job.done:
		return true
	case <-a.ctx.Done():
		return false
	}
}

// endSegment queues the segment, with a snapshot if the log since the last one is longer than
// SnapshotBytes and than twice that snapshot, so that snapshots take a bounded share of the disk.
func (a *applier) endSegment(event *core.Event) {
	if !a.waitForSealer() {
		return
	}
	job := sealJob{entries: a.unsealed, snapshot: wal.SnapshotInfo{Term: event.Entry.Term, Membership: event.Membership}}
	due := a.snapshotDistance >= max(a.config.SnapshotBytes, min(2*a.sealer.snapshotBytes.Load(), maxSnapshotDistance))
	if (due || a.sealer.snapshotRequested.Load()) && a.sealer.snapshotPending.CompareAndSwap(false, true) {
		a.sealer.snapshotRequested.Store(false)
		job.writeSnapshot, a.snapshotDistance = a.config.StateMachine.Snapshot(), 0
	}
	var delay time.Duration
	if a.unsealedBytes >= a.config.SegmentBytes {
		delay = getSealDelay(event.Membership.Voters, a.config.Self, time.Since(a.unsealedSince))
	}
	a.unsealed = nil
	a.unsealedBytes = 0
	a.unsealedSince = time.Now()
	a.queueSealJob(job, delay)
	if a.ctx.Err() != nil {
		a.abandonSealJobs(nil)
	}
}

// queueSealJob also ends the previous job's delay. That was computed from a slower rate, and would let
// segments accumulate until applying waits for the sealer.
func (a *applier) queueSealJob(job sealJob, delay time.Duration) {
	a.endSealDelay()
	job.delay, a.endSealDelay = context.WithTimeout(a.ctx, delay)
	a.sealer.jobs.push(job)
}

// getSealDelay spreads the voters over the time that a segment took to fill. All replicas end a
// segment at the same entry, and would otherwise slow all the disks of a quorum at once.
func getSealDelay(voters []MemberID, self MemberID, fillTime time.Duration) time.Duration {
	rank := max(slices.Index(voters, self), 0)
	return time.Duration(rank) * min(fillTime/time.Duration(max(len(voters), 1)), maxSealStagger)
}

// waitForSealer takes a pending slot, and reports false if the replica stops first. A leader that
// waits for a failing sealer hands over: it applies nothing, and so proposes nothing whose failed
// write would reveal its disk.
func (a *applier) waitForSealer() bool {
	ticker := time.NewTicker(diskRetryInterval / 4)
	defer ticker.Stop()
	for {
		select {
		case a.sealer.pending <- struct{}{}:
			return true
		case <-a.ctx.Done():
			return false
		case <-ticker.C:
			if a.sealer.isFailing.Load() {
				// On a follower, or without a successor, this changes nothing.
				a.stepNode(func(now time.Duration) { _ = a.node.TransferLeadership(now, 0) })
			}
		}
	}
}

// runSealer extends the hash chain from checkpoint, segment by segment.
func (g *Group) runSealer(checkpoint wal.Checkpoint) {
	var jobs []sealJob
	for g.sealer.jobs.receive(g.ctx, &jobs) {
		for i, job := range jobs {
			<-job.delay.Done()
			if job.epochBase != 0 {
				discard := func() error { return g.store.DiscardEarlierHistory(g.ctx, checkpoint, job.epochBase) }
				if !g.retryDiskOperation(g.ctx, "discard replaced history", discard) {
					g.abandonSealJobs(jobs[i:])
					return
				}
				close(job.done)
				continue
			}
			seal := func() (err error) {
				next, err := g.store.Seal(g.ctx, checkpoint, job.entries)
				g.sealer.isFailing.Store(err != nil)
				if err == nil {
					checkpoint = next
				}
				return err
			}
			if job.entries == nil {
				checkpoint = job.snapshot.Checkpoint
				g.releaseLog(checkpoint)
				g.repairs.push(struct{}{})
			} else if !g.retryDiskOperation(g.ctx, "seal segment", seal) {
				g.abandonSealJobs(jobs[i:])
				return
			}
			if job.entries != nil {
				<-g.sealer.pending
			}
			g.sealer.sealedIndex.Store(checkpoint.Index)
			if job.writeSnapshot != nil {
				job.snapshot.Checkpoint = checkpoint
				g.writeSnapshot(job)
			}
			jobs[i] = sealJob{}
		}
	}
	g.abandonSealJobs(nil)
}

func (g *Group) abandonSealJobs(jobs []sealJob) {
	g.sealer.jobs.drain(&jobs)
	for _, job := range jobs {
		if job.writeSnapshot != nil {
			wal.AbandonSnapshot(job.writeSnapshot)
		}
	}
}

func (g *Group) writeSnapshot(job sealJob) {
	defer g.sealer.snapshotPending.Store(false)
	size, err := g.store.WriteSnapshot(g.ctx, job.snapshot, job.writeSnapshot)
	if err != nil {
		if g.ctx.Err() == nil {
			g.logger.Error(
				"snapshot failed and will be retried after the next segment",
				"index",
				job.snapshot.Index,
				"error",
				err,
			)
		}
		g.sealer.snapshotRequested.Store(true)
		return
	}
	g.sealer.snapshotBytes.Store(size)
	g.stepNode(func(now time.Duration) { g.node.ReportLocalSnapshot(now, job.snapshot.Index) })
	g.releaseLog(job.snapshot.Checkpoint)
}

func (g *Group) releaseLog(checkpoint wal.Checkpoint) {
	g.retryDiskOperation(g.ctx, "release log files", func() error { return g.store.Release(g.ctx, checkpoint) })
}
