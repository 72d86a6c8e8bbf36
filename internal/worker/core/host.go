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

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/resultcache"
	"github.com/floorguard/floorguard/internal/worker/timerheap"
)

// MaxOutputBytesLimit bounds Limits.MaxOutputBytes, so that a result fits one transport frame.
const MaxOutputBytesLimit = 32 << 20

// Limits bounds the memory of a Host.
type Limits struct {
	// ResultRetention and ResultCacheBytes bound the result cache.
	ResultRetention  time.Duration
	ResultCacheBytes int
	// MaxOutputBytes bounds one job's response or stream; a job that exceeds it fails.
	MaxOutputBytes int
	// MaxQueuedBytes bounds the bodies of the queued jobs of each priority; a job that exceeds it is rejected.
	MaxQueuedBytes int
}

// DefaultLimits returns the limits of a worker process without flags.
func DefaultLimits() Limits {
	return Limits{
		ResultRetention:  10 * time.Minute,
		ResultCacheBytes: 128 << 20,
		MaxOutputBytes:   16 << 20,
		MaxQueuedBytes:   256 << 20,
	}
}

// Validate checks the ranges of the limits.
func (l Limits) Validate() error {
	if l.ResultRetention < 0 || l.ResultCacheBytes < 0 {
		return fmt.Errorf(
			"--result-retention (%s) and --result-cache-bytes (%d) must not be negative",
			l.ResultRetention,
			l.ResultCacheBytes,
		)
	}
	if l.MaxOutputBytes < 1 || l.MaxOutputBytes > MaxOutputBytesLimit {
		return fmt.Errorf("--max-output-bytes is %d, expected 1 to %d", l.MaxOutputBytes, MaxOutputBytesLimit)
	}
	return nil
}

// Executor runs the jobs of a worker. Its methods must not call the Host. It
// calls Host.Complete exactly once for each started job, when it has really stopped.
type Executor interface {
	// Start begins job. body is valid only during the call.
	Start(now protocol.Time, job *Job, body []byte)
	// Cancel asks a started job to stop. It is called at most once for a job.
	Cancel(now protocol.Time, job *Job)
	// CountTokens returns the output tokens that a running job has generated. isVisible is false if they show only at its end.
	CountTokens(now protocol.Time, job *Job) (count uint32, isVisible bool)
}

// Counters are a Host's totals since its start.
type Counters struct {
	Started, Rejected, Replayed, LostRegistrations uint64
	// Outcomes counts the ends of started jobs by cause.
	Outcomes [protocol.CodeTimeout + 1]uint64
}

// Host is the state of all the workers of one process.
type Host struct {
	Counters Counters

	limits         Limits
	newIncarnation func() protocol.Incarnation
	workers        []*Worker
	byIncarnation  map[protocol.Incarnation]*Worker
	attached       map[attachment]*Job
	timers         timerheap.Heap[Job]
	cache          *resultcache.Cache
	freeJobs       []*Job
	queuedBytes    [priorityCount]int
	openJobs       int // without an outcome
	stopping       bool
	heartbeatDue   bool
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
		attached: map[attachment]*Job{}, cache: resultcache.New(limits.ResultRetention, limits.ResultCacheBytes)}
}

// AddWorker hosts one more worker, which is available and not yet registered.
func (h *Host) AddWorker(registration protocol.Registration, executor Executor) *Worker {
	worker := &Worker{Registration: registration, executor: executor, available: true}
	h.workers = append(h.workers, worker)
	h.renewIncarnation(worker)
	return worker
}

// GetWorkers returns the hosted workers in the order of AddWorker.
func (h *Host) GetWorkers() []*Worker { return h.workers }

// GetOpenJobCount returns the count of jobs that have no outcome yet.
func (h *Host) GetOpenJobCount() int { return h.openJobs }

// GetCacheBytes returns the size of the result cache.
func (h *Host) GetCacheBytes() int { return h.cache.GetUsedBytes() }

// GetNextDeadline returns when Advance next has work, or timerheap.Never.
func (h *Host) GetNextDeadline() protocol.Time { return h.timers.GetNextDeadline() }

// Advance carries out the timeouts and preemptions that are due, and evicts expired results.
func (h *Host) Advance(now protocol.Time) {
	for job := h.timers.PopExpired(now); job != nil; job = h.timers.PopExpired(now) {
		worker := job.Worker
		switch {
		case job.deadline > now: // PreemptAfter has elapsed.
			h.timers.Schedule(&job.timer, job.deadline)
		case job.phase == phaseQueued:
			h.rejectJob(now, job)
		default:
			h.abortJob(now, job, protocol.CodeTimeout)
		}
		h.scheduleJobs(now, worker)
	}
	h.cache.Evict(now)
}

// Sender writes frames to one connection. The message is valid only during the call.
type Sender interface {
	Send(frame protocol.Frame, message codec.Codable)
}

// Session is the state of one connection from a gateway or a guard.
type Session struct {
	sender Sender // nil once closed
}

// NewSession returns the state of a new connection.
func NewSession(sender Sender) *Session { return &Session{sender: sender} }

// Close stops all replies on the session. Its jobs continue.
func (s *Session) Close() { s.sender = nil }

func (s *Session) isClosed() bool { return s.sender == nil }

func (s *Session) send(frame protocol.Frame, message codec.Codable) {
	if !s.isClosed() {
		s.sender.Send(frame, message)
	}
}
