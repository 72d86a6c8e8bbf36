package core

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A batching server runs a limited count of adapters at once, and queues a request for another until all those of one
// have ended. So an assured job waits on the worker while jobs that yield to it exceed that limit, and preempts them
// after its PreemptAfter. While an assured job has an adapter, best-effort jobs start only within the limit.
// Any other excess is left to the server's queue.

// AdapterLimit describes a server's limit on the distinct values of Job.Model.Adapter. The zero value is no limit.
type AdapterLimit struct {
	MaxCount int
	// ExemptNames do not count toward MaxCount. The name of the base model is "".
	ExemptNames []string
}

func (w *Worker) hasCountedAdapter(job *Job) bool {
	return w.Adapters.MaxCount != 0 && !slices.Contains(w.Adapters.ExemptNames, job.Model.Adapter)
}

// appendAdapters adds the counted adapters of the jobs of lists that names lacks.
func (w *Worker) appendAdapters(names []string, lists ...jobList) []string {
	for _, list := range lists {
		for job := list.first; job != nil; job = job.next {
			if !slices.Contains(names, job.Model.Adapter) && w.hasCountedAdapter(job) {
				names = append(names, job.Model.Adapter)
			}
		}
	}
	return names
}

// waitsForAdapter reports whether a job that has not started must wait for the end of other adapters' jobs.
func (w *Worker) waitsForAdapter(now protocol.Time, job *Job) bool {
	if !w.hasCountedAdapter(job) {
		return false
	}
	if job.Assignment.Priority != protocol.PriorityBestEffort {
		return w.findAdapterToPreempt(now, job) != nil
	}
	names := w.appendAdapters(nil, w.running[:protocol.PriorityBestEffort]...)
	if names = w.appendAdapters(names, w.queued[:queueCount-1]...); len(names) == 0 {
		return false
	}
	names = w.appendAdapters(names, w.running[protocol.PriorityBestEffort])
	if !slices.Contains(names, job.Model.Adapter) {
		names = append(names, job.Model.Adapter)
	}
	return len(names) > w.Adapters.MaxCount
}

// mayYieldAdapterTo is mayYieldTo for an adapter. A tenant's own jobs never yield, because their output would be free.
// A job with a Deadline needs no Preempt: where a cancellation is slow, the leader reserves slots, but no adapter.
func (j *Job) mayYieldAdapterTo(now protocol.Time, waiting *Job) bool {
	assignment := waiting.Assignment
	assignment.Preempt = assignment.Preempt || assignment.Deadline != 0
	return j.Tenant != waiting.Tenant && j.Assignment.Priority != protocol.PriorityConforming &&
		j.mayYieldTo(now, &assignment)
}

// findAdapterToPreempt returns a running job that yields to waiting, or nil if there is none or the adapter of waiting
// is within the limit. Its adapter has the fewest jobs that do not yield, and then the least slot time.
func (w *Worker) findAdapterToPreempt(now protocol.Time, waiting *Job) (best *Job) {
	names := w.appendAdapters([]string{waiting.Model.Adapter}, w.running[:]...)
	if len(names) <= w.Adapters.MaxCount || w.CancelDelay < 0 {
		return nil
	}
	var bestLoss time.Duration
	var bestProtectedCount int
	for _, name := range names[1:] {
		var candidate *Job
		var loss time.Duration
		var protectedCount int
		for priority := range w.running {
			for job := w.running[priority].first; job != nil; job = job.next {
				switch {
				case job.Model.Adapter != name:
				case job.mayYieldAdapterTo(now, waiting):
					candidate, loss = job, loss+now.Sub(job.start)*time.Duration(job.SlotCount)
				default:
					protectedCount++
				}
			}
		}
		isBetter := protectedCount < bestProtectedCount || protectedCount == bestProtectedCount && loss < bestLoss
		if candidate != nil && (best == nil || isBetter) {
			best, bestLoss, bestProtectedCount = candidate, loss, protectedCount
		}
	}
	return best
}

// preemptAdapters cancels the jobs for whose adapters a queued job has waited its PreemptAfter.
// That job then starts at once, and the server runs it when they have stopped.
func (h *Host) preemptAdapters(now protocol.Time, job *Job) {
	w := job.Worker
	if !w.hasCountedAdapter(job) || now < job.arrival.Add(job.Assignment.PreemptAfter) {
		return
	}
	for preempted := w.findAdapterToPreempt(now, job); preempted != nil; preempted = w.findAdapterToPreempt(now, job) {
		h.cancelJob(now, preempted, protocol.CodePreempted)
	}
}
