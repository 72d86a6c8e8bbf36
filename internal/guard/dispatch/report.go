package dispatch

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// maxFeedEvents bounds the starts, and the ends, between calls of TakeFeed.
	maxFeedEvents = 1 << 16
	// feedWorkersInterval is the time between feeds that restate every worker's load.
	feedWorkersInterval = 200 * time.Millisecond
)

type feedBuffer struct {
	protocol.Feed
	// The lengths in the previous feed, to allocate each list once.
	startCount, endCount int
	workersDueAt         protocol.Time
}

// appendEvent returns a new, zero element of events, or nil if there is no room.
func appendEvent[T any](events *[]T, previousCount int) *T {
	count := len(*events)
	if count == maxFeedEvents {
		return nil
	}
	if count == cap(*events) {
		*events = slices.Grow(*events, previousCount+previousCount/4+1)
	}
	*events = (*events)[:count+1]
	return &(*events)[count]
}

func (b *feedBuffer) addStart(w *worker) {
	start := appendEvent(&b.Starts, b.startCount)
	if start != nil {
		*start = protocol.JobStart{Worker: w.id, Assigned: uint32(w.assigned)}
	}
}

func (b *feedBuffer) addEnd(job *Job, outcome *protocol.Outcome) {
	end := appendEvent(&b.Ends, b.endCount)
	if end == nil {
		return
	}
	// A composite literal would be built on the stack and copied, which stalls on store forwarding.
	end.Worker = job.worker.id
	end.Assigned = uint32(job.worker.assigned)
	end.AssignedAtStart = job.assignedAtStart
	end.Features = job.Features
	end.Class = job.Class
	end.Outcome = *outcome
}

// TakeFeed returns the events since the previous call. The caller owns the result.
func (s *Scheduler) TakeFeed(now protocol.Time) protocol.Feed {
	feed := s.assigned.feed.Feed
	s.assigned.feed.Feed = protocol.Feed{}
	s.assigned.feed.startCount = len(feed.Starts)
	s.assigned.feed.endCount = len(feed.Ends)
	if now < s.assigned.feed.workersDueAt {
		return feed
	}
	s.assigned.feed.workersDueAt = now.Add(feedWorkersInterval)
	feed.Workers = make([]protocol.WorkerLoad, 0, len(s.inventory.workers))
	for _, w := range s.inventory.workers {
		if w.slots > 0 && w.state <= stateSlow {
			feed.Workers = append(feed.Workers, protocol.WorkerLoad{
				Worker: w.id,
				Model:  w.pool.model,
				Slots:  uint32(w.slots),
				CapacityRPS: uint32(
					uint64(w.capacityRPS) * uint64(w.slots) / uint64(w.declaredSlots),
				),
				Assigned: uint32(w.assigned),
			})
		}
	}
	return feed
}

// WorkerState is this shard's view of a worker.
type WorkerState struct {
	Worker   protocol.WorkerID
	Assigned uint32
	// Reason is empty, or why new jobs avoid the worker: slow, unreachable or silent.
	Reason string
}

// GetWorkerStates returns the state of each worker in the catalog, in ID order.
func (s *Scheduler) GetWorkerStates() []WorkerState {
	states := make([]WorkerState, len(s.inventory.workers))
	for index, w := range s.inventory.workers {
		states[index] = WorkerState{Worker: w.id, Assigned: uint32(w.assigned), Reason: workerStateNames[w.state]}
	}
	return states
}
