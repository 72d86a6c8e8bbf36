package dispatch

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// maxFeedEvents bounds the starts, and the ends, between calls of TakeFeed.
	maxFeedEvents        = 1 << 16
	feedPrefetchDistance = 2
	// feedWorkersInterval is the time between feeds that restate every worker's load.
	feedWorkersInterval = 200 * time.Millisecond
)

type feedBuffer struct {
	protocol.Feed
	workersDueAt protocol.Time
}

// appendEvent returns a new element of events with any content, or nil if there is no room.
func appendEvent[T any](events *[]T) *T {
	count := len(*events)
	if count == maxFeedEvents {
		return nil
	}
	*events = slices.Grow(*events, 1)[:count+1]
	if later := count + feedPrefetchDistance; later < cap(*events) {
		prefetch.Value(&(*events)[:later+1][later])
	}
	return &(*events)[count]
}

func (b *feedBuffer) addStart(w *worker) {
	start := appendEvent(&b.Starts)
	if start != nil {
		*start = protocol.JobStart{Worker: w.id, Assigned: uint32(w.assigned)}
	}
}

func (b *feedBuffer) addEnd(job *Job, outcome *protocol.Outcome) {
	end := appendEvent(&b.Ends)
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

// TakeFeed returns the events since the previous call. Starts and Ends are valid until the next call of any method.
func (s *Scheduler) TakeFeed(now protocol.Time) protocol.Feed {
	feed := s.assigned.feed.Feed
	s.assigned.feed.Feed = protocol.Feed{Starts: feed.Starts[:0], Ends: feed.Ends[:0]}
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

// GetWorkerStates returns the state of each worker that the shard follows, in ID order.
func (s *Scheduler) GetWorkerStates() []WorkerState {
	states := make([]WorkerState, len(s.inventory.workers))
	for index, w := range s.inventory.workers {
		states[index] = WorkerState{Worker: w.id, Assigned: uint32(w.assigned), Reason: workerStateNames[w.state]}
	}
	return states
}
