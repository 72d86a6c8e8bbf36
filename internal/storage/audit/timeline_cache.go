package audit

import (
	"context"
	"sync"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// TimelineCache follows the control log of directories, from which the rollups of their shards take the contracts.
// It is safe for concurrent use.
type TimelineCache struct {
	directories Directories

	mutex   sync.Mutex // protects the fields below
	history *controlHistory
	// latest is an immutable copy of the timeline of history.
	latest *timeline
}

// NewTimelineCache reads nothing before its first use.
func NewTimelineCache(directories ...string) *TimelineCache {
	return &TimelineCache{directories: directories, latest: newTimeline()}
}

// getTimeline reads the control log's new entries, unless the timeline has the windows of a shard's entries until end.
// If they cannot be read, the result ends earlier. That must not prevent a bill or a prune, and Verify reports it.
func (c *TimelineCache) getTimeline(ctx context.Context, end protocol.Time) *timeline {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.latest.lastTime < end+decisionLead {
		c.refreshLocked(ctx)
	}
	return c.latest
}

func (c *TimelineCache) refreshLocked(ctx context.Context) {
	if c.history == nil {
		c.history = newControlHistory()
		c.history.keepsOnlyTimeline = true
	}
	segments, err := c.directories.ListSegments(ctx, protocol.ControlGroup)
	if err != nil {
		return
	}
	if err := c.history.extend(ctx, segments); err != nil {
		c.history = nil // It may have a part of the entries.
		return
	}
	c.history.segments = []Segment{{LastIndex: c.history.getLastIndex()}} // The listing holds the unsealed entries.
	c.latest = c.history.timeline.clone()
}

// hasLossBetween is that of the controlHistory that getTimeline has read.
func (c *TimelineCache) hasLossBetween(first, last protocol.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.history != nil && c.history.hasLossBetween(first, last)
}
