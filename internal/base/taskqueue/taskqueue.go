// Package taskqueue lets one goroutine overlap its own work with an ordered sequence of short tasks.
//
// The tasks run one at a time and in order, on a helper goroutine or on the owner itself, so their results do not
// depend on timing. Both goroutines first wait by spinning: a wake-up takes longer than a task, and continues on a
// core whose cache is cold (journal/deciding-stage.md).
package taskqueue

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// capacity is the count of unfinished tasks at which Add waits.
	capacity = 64
	// maxSpinTime is how long one goroutine spins without progress of the other before it blocks. The kernel may have
	// put both on one core, where spinning would waste a whole time slice.
	maxSpinTime = 300 * time.Microsecond
	// cacheLineBytes separates the fields that different goroutines write.
	cacheLineBytes = 64
)

// Queue is a sequence of tasks. One goroutine, its owner, calls every method but RunHelper.
type Queue struct {
	wakeUp chan struct{}

	tasks      [capacity]func() // task number n is at index n % capacity
	addedCount atomic.Uint64
	isShared   atomic.Bool
	_          [cacheLineBytes]byte

	runMutex      sync.Mutex // held by the goroutine that runs tasks
	_             [cacheLineBytes]byte
	finishedCount atomic.Uint64
}

// New returns an empty Queue. Without a call of RunHelper, its tasks run in Wait.
func New() *Queue { return &Queue{wakeUp: make(chan struct{}, 1)} }

// Add appends a task, and returns the count of tasks so far.
func (q *Queue) Add(task func()) (taskCount uint64) {
	number := q.addedCount.Load()
	if number >= capacity {
		q.Wait(number - capacity + 1)
	}
	q.tasks[number%capacity] = task
	taskCount = q.addedCount.Add(1)
	if q.isShared.Load() {
		q.wakeHelper()
	}
	return taskCount
}

// Wait returns when the first taskCount tasks have finished. It runs them itself unless the helper
// does, so a helper that wakes late delays nothing.
func (q *Queue) Wait(taskCount uint64) {
	if q.finishedCount.Load() >= taskCount {
		return
	}
	for start := time.Now(); !q.runMutex.TryLock(); {
		if q.finishedCount.Load() >= taskCount {
			return
		}
		if time.Since(start) > maxSpinTime {
			wasShared := q.isShared.Swap(false)
			q.runMutex.Lock()
			q.isShared.Store(wasShared)
			break
		}
	}
	q.runTasks(taskCount)
	q.runMutex.Unlock()
}

// WaitForAll is Wait for every added task.
func (q *Queue) WaitForAll() { q.Wait(q.addedCount.Load()) }

func (q *Queue) runTasks(taskCount uint64) {
	for number := q.finishedCount.Load(); number < taskCount; number = q.finishedCount.Add(1) {
		q.tasks[number%capacity]()
	}
}

// StartSharing wakes the helper, which then occupies a core while tasks arrive, until StopSharing.
func (q *Queue) StartSharing() {
	q.isShared.Store(true)
	q.wakeHelper()
}

func (q *Queue) wakeHelper() {
	select {
	case q.wakeUp <- struct{}{}:
	default:
	}
}

// StopSharing lets the helper sleep. Unfinished tasks are left to Wait.
func (q *Queue) StopSharing() { q.isShared.Store(false) }

// RunHelper runs tasks from each StartSharing to the next StopSharing, until ctx ends.
func (q *Queue) RunHelper(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.wakeUp:
		}
		q.runMutex.Lock()
		for idleSince := time.Now(); q.isShared.Load() && time.Since(idleSince) < maxSpinTime; {
			if taskCount := q.addedCount.Load(); taskCount > q.finishedCount.Load() {
				q.runTasks(taskCount)
				idleSince = time.Now()
			}
		}
		q.runMutex.Unlock()
	}
}
