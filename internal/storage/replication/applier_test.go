package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/replication/core"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// After an idle period the last voter delays its seal by seconds, in which a burst can fill many segments.
func TestNextSegmentEndsTheSealDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := &Group{ctx: t.Context(), config: Config{Self: 3, SnapshotBytes: 1},
			sealer: sealer{jobs: newQueue[sealJob](), pending: make(chan struct{}, maxPendingSegments)}}
		a := applier{Group: group, unsealedSince: time.Now(), endSealDelay: func() {}}
		segmentEnd := &core.Event{Membership: wal.Membership{Voters: []MemberID{1, 2, 3}}}
		time.Sleep(time.Minute)
		a.endSegment(segmentEnd)
		var jobs []sealJob
		group.sealer.jobs.drain(&jobs)
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, jobs[0].delay.Err())
		a.endSegment(segmentEnd)
		require.Error(t, jobs[0].delay.Err())
	})
}
