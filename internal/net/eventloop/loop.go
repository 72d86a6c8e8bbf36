// Package eventloop reads many sockets on one goroutine, in paced rounds.
//
// A wake-up costs several times the work of one packet. A round therefore takes
// the ready sockets from one poll, runs their handlers, and then lets the owner
// write once to each peer. If several events arrive in one interval, rounds
// start that far apart, which delays each event by at most that; otherwise a round starts at once.
// journal/event-loop.md has the measurements.
package eventloop

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/base/prefetch"
)

// MaxInterval is the longest interval between rounds that a node's configuration may set.
const MaxInterval = 5 * time.Millisecond

// DefaultMaxInterval is the usual argument of NewAdaptive.
const DefaultMaxInterval = 2 * time.Millisecond

const (
	// itemsPerGoroutine is the work that repays the wake-up of another thread.
	itemsPerGoroutine = 24
	maxEventsPerPoll  = 1024
	// yieldInterval is how long rounds follow each other without a yield, which wakes another thread.
	yieldInterval = time.Millisecond
)

// event is the readiness that a poller reports for one descriptor.
type event struct {
	descriptor                 int
	readable, writable, hangup bool
}

// Loop polls the sockets that it has adopted.
type Loop struct {
	poller *poller
	start  time.Time
	// waiting, pacer and cores are owned by Run.
	waiting readyQueues
	pacer   pacer
	cores   coreMeter
	tasks   taskScheduler
	// roundRequested is set from RequestRound until the next call of finishRound.
	roundRequested atomic.Bool
	// skipsSleep is set from SkipSleep to the end of its round.
	skipsSleep bool
	// isWaiting is set while Run may block, and so needs an interrupt.
	isWaiting atomic.Bool
	// backlogCount is the result of GetBacklogCount.
	backlogCount atomic.Int64

	mutex   sync.Mutex // protects the fields below
	sockets []*Socket  // by descriptor
	// rescheduled sockets get a handler call in the next round, without an event.
	rescheduled []*Socket
	postponed   []postponedSocket
	// roundStart is since start.
	roundStart time.Duration
}

// New returns a Loop whose rounds are interval apart under load; 0 disables pacing. The caller must call Run.
func New(interval time.Duration) (*Loop, error) {
	ReserveDescriptors()
	poller, err := newPoller()
	if err != nil {
		return nil, fmt.Errorf("create the event loop: %w", err)
	}
	return &Loop{pacer: pacer{maxInterval: interval, interval: interval}, poller: poller, start: time.Now()}, nil
}

// NewAdaptive is New with an interval that grows from 0 to maxInterval as cores become scarce.
func NewAdaptive(maxInterval time.Duration) (*Loop, error) {
	loop, err := New(0)
	if err == nil && maxInterval > 0 {
		loop.pacer.maxInterval = maxInterval
		loop.pacer.measureUtilization = new(utilizationMeter).measureUtilization
	}
	return loop, err
}

// RequestRound makes Run call finishRound soon. It is cheap during a round.
func (l *Loop) RequestRound() {
	if !l.roundRequested.Load() && !l.roundRequested.Swap(true) && l.isWaiting.Load() {
		l.poller.interrupt()
	}
}

// GetBacklogCount returns the count of sockets whose input the latest round has left to later ones.
func (l *Loop) GetBacklogCount() int { return int(l.backlogCount.Load()) }

// SkipSleep starts the next round at once. Only finishRound may call it.
func (l *Loop) SkipSleep() { l.skipsSleep = true }

// Run runs rounds until ctx ends. Each round ends with finishRound, which returns
// the longest delay before the next one.
func (l *Loop) Run(ctx context.Context, finishRound func() time.Duration) {
	defer l.poller.close()
	defer l.tasks.stop()
	defer context.AfterFunc(ctx, l.RequestRound)()
	var events []event
	var ready []*Socket
	var hasBacklog bool
	// drainedAt is the last poll that left no event in the kernel, since Loop.start.
	var drainedAt time.Duration
	// runStart is the start of the first round since the loop last offered its processor to other goroutines.
	var runStart time.Time
	handleInput := func(index int) { ready[index].handleInput() }
	for hasYielded := true; ; {
		roundStart := time.Now()
		if hasYielded {
			runStart = roundStart
		}
		hasYielded = true
		l.queueEvents(roundStart.Sub(l.start), events, drainedAt)
		isDrained := len(events) < maxEventsPerPoll-1 // The poller's timer may have taken one entry.
		if isDrained {
			drainedAt = roundStart.Sub(l.start)
		}
		ready, hasBacklog = l.waiting.take(ready[:0], l.measureRoundCores(roundStart.Sub(l.start)))
		l.backlogCount.Store(int64(l.waiting.countSockets()))
		runWeightedBatch(len(ready), sumWeights(ready), handleInput)
		clear(ready)
		l.roundRequested.Store(false)
		l.skipsSleep = false
		delay := finishRound()
		if ctx.Err() != nil {
			return
		}

		roundTime := time.Since(roundStart)
		hasGranted := l.tasks.endRound(
			roundStart.Sub(l.start)+roundTime, roundTime, l.waiting.hasBacklog(PriorityPreferred), &l.cores)
		switch isPaced := l.pacer.countRound(roundStart, roundTime, len(events)); {
		case hasBacklog || hasGranted || l.skipsSleep || !isDrained || l.hasRescheduled():
			if hasYielded = hasGranted || time.Since(runStart) >= yieldInterval || runtime.GOMAXPROCS(0) == 1; hasYielded {
				runtime.Gosched()
			}
			events = l.poller.poll(events[:0], false)
		case isPaced:
			l.pacer.sleepAfterRound(roundStart, l.poller)
			events = l.poller.poll(events[:0], false)
		default:
			l.poller.setTimeout(l.getPostponedDelay(delay))
			l.isWaiting.Store(true)
			events = l.poller.poll(events[:0], !l.roundRequested.Load())
			l.isWaiting.Store(false)
		}
	}
}

// measureRoundCores returns the count of cores for which the round is sized. A round with few sockets needs no sample.
func (l *Loop) measureRoundCores(now time.Duration) float64 {
	if l.waiting.countSockets() <= bulkBudgetBytes/readBudgetBytes {
		return 1
	}
	return min(max(l.cores.measureCores(now), 1), maxRoundCores)
}

// queueEvents records the events, which are newer than notBefore, and queues the sockets that need a handler call.
func (l *Loop) queueEvents(roundStart time.Duration, events []event, notBefore time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.roundStart = roundStart
	l.queuePostponedLocked(notBefore)
	for _, event := range events {
		prefetch.Value(l.sockets[event.descriptor])
	}
	for _, event := range events {
		// An event of a closed socket may reach the next owner of its descriptor, which then reads nothing.
		if socket := l.sockets[event.descriptor]; socket != nil && socket.recordEvent(event) &&
			(!socket.isPostponed || event.hangup) {
			l.waiting.add(socket, notBefore)
		}
	}
	for _, socket := range l.rescheduled {
		l.waiting.add(socket, notBefore)
	}
	clear(l.rescheduled)
	l.rescheduled = l.rescheduled[:0]
}

func (l *Loop) hasRescheduled() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.rescheduled) > 0
}

func (l *Loop) setSocket(descriptor int, socket *Socket) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.sockets) <= descriptor {
		l.sockets = append(l.sockets, nil)
	}
	l.sockets[descriptor] = socket
}

// RunBatch calls run for each index below count and waits. A large batch is shared with other threads.
func RunBatch(count int, run func(index int)) { runWeightedBatch(count, count, run) }

func sumWeights(sockets []*Socket) (weight int) {
	for _, socket := range sockets {
		weight += max(socket.weight, 1)
	}
	return weight
}

// runWeightedBatch is RunBatch for calls that together handle weight requests.
func runWeightedBatch(count, weight int, run func(index int)) {
	if weight < 2*itemsPerGoroutine || count == 1 || runtime.GOMAXPROCS(0) == 1 {
		for index := range count {
			run(index)
		}
		return
	}
	var next atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(count)
	runItems := func() {
		for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
			run(index)
			unfinished.Done()
		}
	}
	for range min(weight/itemsPerGoroutine, count, runtime.GOMAXPROCS(0)) - 1 {
		go runItems()
	}
	runItems()
	unfinished.Wait()
}
