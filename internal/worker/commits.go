package worker

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// commitTracker derives from Leases which completions each shard has had the time to commit.
type commitTracker struct {
	// common applies to the shards that have never been silent, and byShard to the others.
	common  commitProgress
	byShard map[protocol.ShardID]commitProgress
}

type commitProgress struct {
	// liveSince begins the current series of Leases without a gap in which the shard is not silent.
	// Its leader has had commitTimeout of such a series for each completion before committedBefore.
	liveSince, committedBefore protocol.Time
}

func (t *commitTracker) recordLeases(now protocol.Time, hasGap bool, silentShards []protocol.ShardID) {
	if t.byShard == nil {
		t.byShard = map[protocol.ShardID]commitProgress{}
	}
	for _, shard := range silentShards {
		if _, found := t.byShard[shard]; !found {
			t.byShard[shard] = t.common
		}
	}
	t.common.recordLiveness(now, !hasGap)
	for shard, progress := range t.byShard {
		progress.recordLiveness(now, !hasGap && !slices.Contains(silentShards, shard))
		t.byShard[shard] = progress
	}
}

func (t *commitTracker) getCommittedBefore(shard protocol.ShardID) protocol.Time {
	if progress, found := t.byShard[shard]; found {
		return progress.committedBefore
	}
	return t.common.committedBefore
}

func (p *commitProgress) recordLiveness(now protocol.Time, isLive bool) {
	if !isLive {
		p.liveSince = now
	} else if now.Sub(p.liveSince) >= commitTimeout {
		p.committedBefore = now.Add(-commitTimeout)
	}
}
