package shard

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A scheduler that panics, hangs or returns an invalid result ends the step at that call. The records so far are
// logged, like those of a leader that crashed there. The leader then drops what an election would drop, and
// continues with a fallbackScheduler. It needs no election, so a fault that recurs on every replica is contained too.

const (
	// minFallbackTime is how long the fallbackScheduler runs after a first fault. It doubles with each further
	// fault, up to maxFallbackDoublings times, since each fault makes the gateways restate their requests.
	minFallbackTime      = 10 * time.Second
	maxFallbackDoublings = 6

	// A call of the scheduler is hung after hungTickCount ticks, which leaves most of decision_timeout to decide
	// its batch again. A ticker drops ticks, so a pause of the whole process counts as one.
	watchdogInterval = 10 * time.Millisecond
	hungTickCount    = 25

	// maxShedFor bounds how long one refusal makes a gateway shed a tenant's best-effort requests.
	maxShedFor = time.Second
	// maxReasonBytes bounds the reason in a LearnerMode record.
	maxReasonBytes = 256
	// minAssuredQueueTime is the least age at which the scheduler may fail an assured ticket before queue_timeout.
	minAssuredQueueTime = 2 * time.Second
)

// The faults of a scheduler.
var (
	ErrSchedulerPanic  = errors.New("the scheduler panicked")
	ErrSchedulerHung   = errors.New("a call of the scheduler did not return")
	ErrSchedulerResult = errors.New("the scheduler returned an invalid result")
)

// callState counts the entries into and exits from one scheduler, so it is odd during a call.
type callState struct{ count atomic.Uint64 }

// abandonedCall is the final count of a scheduler that the watchdog has taken the leader from.
const abandonedCall = math.MaxUint64 - 1

func (c *callState) enter() (callNumber uint64) { return c.count.Add(1) }

// exit ends the goroutine if the call was abandoned, because another goroutine then owns the leader.
func (c *callState) exit(callNumber uint64) {
	if !c.count.CompareAndSwap(callNumber, callNumber+1) {
		runtime.Goexit()
	}
}

// Watchdog abandons the hung calls of one replica's schedulers, over all its leaderships. The zero value is ready.
type Watchdog struct {
	// goroutineCount includes the goroutines of hung calls. Go cannot end one, and it may use a core,
	// so a replica runs only the fallbackScheduler until that call returns.
	goroutineCount atomic.Int32
}

// hasHungCall must be called from the work that run was given.
func (w *Watchdog) hasHungCall() bool { return w != nil && w.goroutineCount.Load() > 1 }

// run returns the fault that ended work, or nil. A nil Watchdog calls work on this goroutine, without a timeout.
func (w *Watchdog) run(state *callState, work func()) error {
	if w == nil {
		return recoverFault(state, work)
	}
	done := make(chan error, 1)
	w.goroutineCount.Add(1)
	go func() {
		fault := ErrSchedulerPanic // if the scheduler calls runtime.Goexit
		defer func() {
			w.goroutineCount.Add(-1)
			done <- fault
		}()
		fault = recoverFault(state, work)
	}()
	ticker := time.NewTicker(watchdogInterval)
	defer ticker.Stop()
	var lastCount uint64
	for tickCount := 0; ; tickCount++ {
		select {
		case fault := <-done:
			return fault
		case <-ticker.C:
		}
		count := state.count.Load()
		if count != lastCount || count%2 == 0 {
			lastCount, tickCount = count, 0
		}
		if tickCount == hungTickCount && state.count.CompareAndSwap(count, abandonedCall) {
			return ErrSchedulerHung
		}
	}
}

// invalidResult is the value of the panic that ends a step after an invalid result.
type invalidResult struct{ error }

func rejectResult(format string, arguments ...any) {
	panic(invalidResult{fmt.Errorf("%w: %s", ErrSchedulerResult, fmt.Sprintf(format, arguments...))})
}

// recoverFault calls work. It recovers only the scheduler's faults: after any other panic the ledger may be wrong.
func recoverFault(state *callState, work func()) (fault error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case invalidResult:
			fault = value.error
		default:
			if count := state.count.Load(); count%2 == 0 && count != abandonedCall {
				panic(value)
			}
			fault = fmt.Errorf("%w: %v\n%s", ErrSchedulerPanic, value, debug.Stack())
		}
	}()
	work()
	return nil
}

// supervisor contains the faults of one leadership's schedulers, and selects which scheduler runs.
type supervisor struct {
	watchdog     *Watchdog
	newScheduler func() Scheduler

	isolated    *isolatedScheduler
	fault       error // until startFallback
	faultCount  int
	fallbackEnd time.Duration // in stepState.elapsed, which restarts at 0 after a fault
}

// containFaults calls work unless a fault is pending, and returns the pending fault, or nil.
func (s *supervisor) containFaults(work func()) error {
	if s.fault == nil {
		s.fault = s.watchdog.run(&s.isolated.state, work)
	}
	return s.fault
}

// startFallback clears the pending fault, and abandons the scheduler that had it.
func (s *supervisor) startFallback() {
	s.fault = nil
	s.isolated = new(isolatedScheduler)
	s.fallbackEnd = minFallbackTime << min(s.faultCount, maxFallbackDoublings)
	s.faultCount++
}

// selectScheduler starts the first scheduler, or ends the fallback. It reports whether the scheduler is new.
func (s *supervisor) selectScheduler(elapsed time.Duration, mustReplace bool) bool {
	needsFallback := elapsed < s.fallbackEnd || s.watchdog.hasHungCall()
	_, isFallback := s.isolated.scheduler.(*fallbackScheduler)
	isolated, newScheduler := s.isolated, s.newScheduler
	if isolated.scheduler != nil && needsFallback == isFallback && !mustReplace {
		return false
	}
	isolated.finished = nil
	if needsFallback {
		isolated.scheduler = newFallbackScheduler()
	} else {
		isolated.call(func(Scheduler, protocol.Time) { isolated.scheduler = newScheduler() })
	}
	return true
}

func checkSubmitResult(class protocol.Class, result *dispatch.SubmitResult) {
	if class == protocol.Assured && !result.Admitted || result.Override >= protocol.OverrideCount ||
		result.ShedFor < 0 || result.ShedFor > maxShedFor {
		rejectResult("%+v for a request of class %v", *result, class)
	}
}

func (a *assigner) checkPlacement(open *ticket, placement *dispatch.Placement) {
	class := a.tickets.getState(open).Class
	if !a.workers.servesModel(placement.Worker, open.model) || placement.Priority > protocol.PriorityBestEffort ||
		(placement.Priority == protocol.PriorityBestEffort) != (class == protocol.BestEffort) {
		rejectResult("%+v for a ticket of model %d and class %v", *placement, open.model, class)
	}
}

func (a *assigner) checkExpiry(open *ticket, cause protocol.Code) {
	state := a.tickets.getState(open)
	age := a.step.now.Sub(state.Arrival)
	isValid := cause == protocol.CodeTimeout || cause == protocol.CodeCapacityShortfall || cause == protocol.CodePreempted
	if state.Class == protocol.Assured {
		isValid = cause == protocol.CodeTimeout && age >= min(a.step.catalog.Settings.QueueTimeout, minAssuredQueueTime)
	}
	if !isValid {
		rejectResult("cause %v for a ticket of class %v and age %v", cause, state.Class, age)
	}
}

// getQueuedTicket returns the ticket of a job that the scheduler took from its queue.
func (a *assigner) getQueuedTicket(job *dispatch.Job) *ticket {
	if job.Index < 0 || int(job.Index) >= len(a.ledger.GetTickets()) {
		rejectResult("a job with index %d", job.Index)
	}
	open := a.tickets.get(job.Index)
	if open.job != job || !open.queued {
		rejectResult("a job that is not queued")
	}
	return open
}
