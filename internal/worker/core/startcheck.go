package core

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/trusted/startcheck"
)

// startCheck fences the assignments of one shard on one worker incarnation.
type startCheck struct {
	shard protocol.ShardID
	startcheck.Check[Job]
}

// getFirstTokenAge returns protocol.StopReply.FirstTokenAge.
func getFirstTokenAge(now protocol.Time, entry *startcheck.Entry[Job]) time.Duration {
	if entry.FirstTokenAt == 0 {
		return 0
	}
	return now.Sub(entry.FirstTokenAt)
}

// raiseWatermark forgets the assignments below watermark. Their tickets are
// closed, so a job that is still open among them is rejected or aborted.
func (h *Host) raiseWatermark(now protocol.Time, check *startCheck, watermark protocol.AssignmentID) {
	var unblocked *Worker // Its free slots may have been kept for a rejected job.
	check.RaiseWatermark(watermark, func(job *Job) {
		if job.phase == phaseQueued {
			unblocked = job.Worker
			h.rejectJob(now, job)
		} else {
			h.abortJob(now, job, protocol.CodeWorkerLost)
		}
	})
	if unblocked != nil {
		h.scheduleJobs(now, unblocked)
	}
}
