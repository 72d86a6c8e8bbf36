// Package startcheck is the worker's rule that an assignment starts at most once (P5).
// It is independent of the result cache, so no eviction can let an assignment start twice.
package startcheck

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// maxMovedPerDropped bounds the entries that RaiseWatermark moves for each one that it drops.
const maxMovedPerDropped = 16

// Check fences the assignments of one shard on one worker incarnation. The zero value is empty.
//
// Invariant: each assignment that was ever claimed is below the watermark or has an entry.
type Check[Job any] struct {
	watermark protocol.AssignmentID
	entries   []Entry[Job] // ascending by id
}

// Entry is what the worker knows of one assignment.
type Entry[Job any] struct {
	id protocol.AssignmentID
	// Job is nil once State and Outcome are final.
	Job     *Job
	State   protocol.JobState
	Outcome protocol.Outcome
	// FirstTokenAt is the worker's time of a finished stream's first token, or 0.
	FirstTokenAt protocol.Time
}

// IsExpired reports whether the assignment's ticket is closed. Such an assignment must not start.
func (c *Check[Job]) IsExpired(id protocol.AssignmentID) bool { return id == 0 || id < c.watermark }

// Claim returns the entry of an assignment, which is valid until the next Claim or RaiseWatermark.
// mayStart is true at most once for each id. A new entry is rejected until the caller sets its Job,
// so a Claim without a start fences the assignment.
func (c *Check[Job]) Claim(id protocol.AssignmentID) (entry *Entry[Job], mayStart bool) {
	index, found := c.findIndex(id)
	if !found {
		c.entries = slices.Insert(c.entries, index, Entry[Job]{id: id, State: protocol.JobRejected})
	}
	return &c.entries[index], !found && !c.IsExpired(id)
}

// HasEntry reports whether a Claim of the assignment would change nothing.
func (c *Check[Job]) HasEntry(id protocol.AssignmentID) bool {
	_, found := c.findIndex(id)
	return found
}

func (c *Check[Job]) findIndex(id protocol.AssignmentID) (index int, found bool) {
	return slices.BinarySearchFunc(c.entries, id, func(entry Entry[Job], id protocol.AssignmentID) int {
		return cmp.Compare(entry.id, id)
	})
}

// RaiseWatermark forgets the assignments below watermark, and calls endJob for each that still has a job.
func (c *Check[Job]) RaiseWatermark(watermark protocol.AssignmentID, endJob func(*Job)) {
	c.watermark = max(c.watermark, watermark)
	count := 0
	for ; count < len(c.entries) && c.entries[count].id < watermark; count++ {
		if job := c.entries[count].Job; job != nil {
			endJob(job)
		}
	}
	if len(c.entries) <= maxMovedPerDropped*count {
		c.entries = slices.Delete(c.entries, 0, count) // This reuses the array.
	} else {
		c.entries = c.entries[count:]
	}
}

// GetEntries returns the entries at or above the watermark. The caller must not change them.
func (c *Check[Job]) GetEntries() []Entry[Job] { return c.entries }
