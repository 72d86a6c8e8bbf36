// Package core is the worker's deterministic state machine: the fenced start
// check, slots, the priority queue, attachments, outcomes and the lease. It has
// no goroutines, clocks or sockets; now is a parameter, on any monotonic scale.
//
// A driver creates a Host, adds its workers, and passes it the frames of each
// connection (a Session). It calls Advance at GetNextDeadline, and exchanges
// BuildHeartbeats for HandleLeases with a guard. No method is safe for concurrent use.
package core

import (
	"fmt"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/timerheap"
)

// MaxOutputBytesLimit bounds Limits.MaxOutputBytes.
const MaxOutputBytesLimit = 1 << 30

// Limits bounds the memory of a Host.
type Limits struct {
	// MinReportingJobs is the count of open jobs from which the Host reports outcomes for a gateway that is not slow.
	// Several short jobs then end in each round and share a packet. A packet for every outcome slows the guards by as
	// much as it saves (journal/request-path.md).
	MinReportingJobs int
	// ResultRetention is the least time for which a result is kept after its job has ended.
	ResultRetention time.Duration
	// MaxUnfetchedBytes bounds the results that no client has received. Near it, new jobs are refused.
	MaxUnfetchedBytes int
	// ResultCacheBytes bounds the other results, which only duplicates need.
	ResultCacheBytes int
	// MaxOutputBytes bounds one job's response or stream; a job that exceeds it fails.
	MaxOutputBytes int
	// MaxQueuedBytes bounds the bodies of the queued jobs of each priority; a job that exceeds it is rejected.
	MaxQueuedBytes int
}

// NewDefaultLimits returns the limits of a worker process without flags.
func NewDefaultLimits() Limits {
	return Limits{
		ResultRetention:   10 * time.Minute,
		MaxUnfetchedBytes: 2 << 30,
		ResultCacheBytes:  128 << 20,
		MaxOutputBytes:    256 << 20, // 2,048 embeddings of 3,072 floats are about 135 MB of JSON.
		MinReportingJobs:  256,
		MaxQueuedBytes:    256 << 20,
	}
}

// Validate checks the ranges of the limits.
func (l Limits) Validate() error {
	if l.ResultRetention < 0 || l.ResultCacheBytes < 0 || l.MaxUnfetchedBytes < 0 {
		return fmt.Errorf(
			"--result-retention (%s), --result-cache-bytes (%d) and --max-unfetched-bytes (%d) must not be negative",
			l.ResultRetention, l.ResultCacheBytes, l.MaxUnfetchedBytes)
	}
	if l.MaxOutputBytes < 1 || l.MaxOutputBytes > MaxOutputBytesLimit {
		return fmt.Errorf("--max-output-bytes is %d, expected 1 to %d", l.MaxOutputBytes, MaxOutputBytesLimit)
	}
	return nil
}

// Executor runs the jobs of a worker. Its methods must not call the Host. It
// calls Host.Complete exactly once for each started job, when it has really stopped.
type Executor interface {
	// Start begins job. body is valid only during the call, but see Job.TakeBody.
	Start(now protocol.Time, job *Job, body []byte)
	// Cancel asks a started job to stop. It is called at most once for a job.
	Cancel(now protocol.Time, job *Job)
	// CountTokens returns the output tokens that a running job has generated.
	// isVisible is false if they show only at its end.
	CountTokens(now protocol.Time, job *Job) (count uint32, isVisible bool)
}

// Counters are a Host's totals since its start.
type Counters struct {
	Started, Rejected, Replayed, LostRegistrations uint64
	// Outcomes counts the ends of started jobs by cause.
	Outcomes [protocol.CodeCount]uint64
}

// Host is the state of all the workers of one process.
type Host struct {
	Counters Counters
	// GuardSession, unless nil, is the connection to a guard for protocol.Dispatch.ReportsOutcome.
	GuardSession *Session
	// RefusesTransfers says that the process is about to exit. A Read of an output of several blocks
	// then gets protocol.ChunkWrongWorker, so that its gateway asks the next process or the store.
	RefusesTransfers bool
	// LoadsMissingResults makes the Read of an earlier registration's missing result wait for FinishLoad.
	LoadsMissingResults bool
	// OldestResultWindow is the window before which no client can ask for a result, or 0.
	OldestResultWindow protocol.Window

	limits         Limits
	newIncarnation func() protocol.Incarnation
	workers        []*Worker
	byIncarnation  map[protocol.Incarnation]*Worker
	attached       map[attachment]*Job
	timers         timerheap.Heap[Job]
	pushTimers     timerheap.Heap[Job]
	store          outputStore
	freeJobs       []*Job
	queuedBytes    [priorityCount]int
	openJobs       int // without an outcome
	stopping       bool
	isClosed       bool // no job may start
	heartbeatDue   bool
	// pendingStops is in the order of checkAt.
	pendingStops []pendingStop
	// answeredElapsed is the lease clock in the latest answer, which arrived at answeredAt; 0 before the first.
	answeredElapsed time.Duration
	answeredAt      protocol.Time

	// Outgoing messages are built here, so that sending does not allocate.
	chunk     protocol.Chunk
	result    protocol.Result
	stopReply protocol.StopReply
}

// NewHost returns a Host without workers. newIncarnation draws non-zero, unique values.
func NewHost(limits Limits, newIncarnation func() protocol.Incarnation) *Host {
	return &Host{limits: limits, newIncarnation: newIncarnation, byIncarnation: map[protocol.Incarnation]*Worker{},
		attached: map[attachment]*Job{}, store: newOutputStore(limits)}
}

// AddWorker hosts one more worker, which is available and not yet registered.
func (h *Host) AddWorker(registration protocol.Registration, executor Executor) *Worker {
	registration.ResultRetention = h.limits.ResultRetention
	worker := &Worker{Registration: registration, executor: executor, available: true}
	h.workers = append(h.workers, worker)
	h.renewIncarnation(worker)
	return worker
}

// GetWorkers returns the hosted workers in the order of AddWorker.
func (h *Host) GetWorkers() []*Worker { return h.workers }

// GetOpenJobCount returns the count of jobs that have no outcome yet.
func (h *Host) GetOpenJobCount() int { return h.openJobs }

// GetNextDeadline returns when Advance next has work, or timerheap.Never.
func (h *Host) GetNextDeadline() protocol.Time {
	deadline := min(h.timers.GetNextDeadline(), h.pushTimers.GetNextDeadline())
	if len(h.pendingStops) > 0 {
		return min(h.pendingStops[0].checkAt, deadline)
	}
	return deadline
}

// Advance carries out the pushes, timeouts and preemptions that are due, and evicts expired results.
func (h *Host) Advance(now protocol.Time) {
	h.pushDueEvents(now)
	for job := h.timers.PopExpired(now); job != nil; job = h.timers.PopExpired(now) {
		worker := job.Worker
		switch {
		case job.deadline > now: // PreemptAfter has elapsed.
			h.timers.Schedule(&job.timer, job.deadline)
		case job.phase == phaseQueued:
			h.rejectJob(now, job)
		case job.phase == phaseCancelling && job.isEndedByOutput() && job.awaitsAcks() && !job.delivery.isExecutorOverdue:
			job.delivery.isExecutorOverdue, job.deadline = true, job.getAckDeadline(now)
			h.timers.Schedule(&job.timer, job.deadline)
		default:
			h.abortJob(now, job, protocol.CodeTimeout)
		}
		h.scheduleJobs(now, worker)
	}
	h.applyPendingStops(now)
	h.answerOverdueLoads(now)
	h.store.removeExpired(now, h.OldestResultWindow)
}
