package replication_test

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/replication"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
)

// gatedNetwork fails the streams that a replica opens, and so its fetches of history, until isOpen is set.
type gatedNetwork struct {
	replication.Network
	isOpen *atomic.Bool
}

func (n gatedNetwork) OpenStream(ctx context.Context, to uint64) (net.Conn, error) {
	if !n.isOpen.Load() {
		return nil, errors.New("the test refuses the stream")
	}
	return n.Network.OpenStream(ctx, to)
}

func (c *cluster) startGatedReplica(id uint64) (*replica, *atomic.Bool) {
	isOpen := new(atomic.Bool)
	gated := c.startReplica(id, func(config *replication.Config) { config.Network = gatedNetwork{config.Network, isOpen} })
	c.waitUntil("the gated replica has the log but not the history", func() bool {
		return slices.ContainsFunc(c.waitForLeader().GetStatus().Replicas, func(view replication.Replica) bool {
			return view.ID == id && view.State != replication.StateDown && view.Deficit == core.DeficitHistory
		})
	})
	return gated, isOpen
}

// startSoleVoterWithHistory returns a group of member 1, whose first segments have left its memory.
func startSoleVoterWithHistory(t *testing.T) *cluster {
	c := startCluster(t, []uint64{1}, nil, useSmallSegments)
	for len(c.listFiles(1, "sealed/*.seg")) < 5 || len(c.listFiles(1, "snapshots/*")) == 0 {
		c.commitValues(20)
	}
	return c
}

func TestReplicaWithoutTheSealedHistoryIsNotPromoted(t *testing.T) {
	c := startSoleVoterWithHistory(t)
	require.NoError(t, c.waitForLeader().AddMember(t.Context(), 2, false))
	added, isOpen := c.startGatedReplica(2)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, c.waitForLeader().AddMember(ctx, 2, true), context.DeadlineExceeded)

	segments := c.listFiles(1, "sealed/*.seg")
	isOpen.Store(true)
	require.NoError(t, c.waitForLeader().AddMember(t.Context(), 2, true))
	assert.GreaterOrEqual(t, len(c.listFiles(2, "sealed/*.seg")), len(segments)-1, "only the newest may be unsealed")
	c.waitForHistory(added)
}

func TestLostSegmentNeitherBlocksAPromotionNorTheLaterSegments(t *testing.T) {
	c := startSoleVoterWithHistory(t)
	require.NoError(t, os.Remove(c.listFiles(1, "sealed/*.seg")[0]))
	segments := c.listFiles(1, "sealed/*.seg")
	added := c.startReplica(2)
	require.NoError(t, c.waitForLeader().AddMember(t.Context(), 2, true))
	assert.GreaterOrEqual(t, len(c.listFiles(2, "sealed/*.seg")), len(segments)-1, "only the newest may be unsealed")
	require.Len(t, added.GetStatus().LostHistory, 1)
	assert.EqualValues(t, 1, added.GetStatus().LostHistory[0].FirstIndex)
}

func TestDeadVoterIsReplacedAlthoughASegmentIsLost(t *testing.T) {
	c := startGroupWithFirstSegmentOn(t)
	c.startReplica(1)
	c.startReplica(2)
	c.startReplica(4)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	require.NoError(t, c.callLeader(func(leader *replica) error { return leader.AddMember(ctx, 4, true) }))
	require.NoError(t, c.callLeader(func(leader *replica) error { return leader.RemoveMember(ctx, 3) }))
}

func TestSegmentOfAReturningVoterIsNoLongerLost(t *testing.T) {
	c := startGroupWithFirstSegmentOn(t, 3)
	canFetch := new(atomic.Bool)
	canFetch.Store(true)
	gate := func(config *replication.Config) { config.Network = gatedNetwork{config.Network, canFetch} }
	survivors := []*replica{c.startReplica(1, gate), c.startReplica(2, gate)}
	waitForDeficits := func(expected core.Deficit) {
		c.waitUntil("each of members 1 and 2 "+expected.String(), func() bool {
			views := c.waitForLeader().GetStatus().Replicas
			return views[0].Deficit == expected && views[1].Deficit == expected
		})
	}
	waitForDeficits(core.DeficitNone)
	canFetch.Store(false)
	c.startReplica(3)
	waitForDeficits(core.DeficitHistory)
	canFetch.Store(true)
	for _, survivor := range survivors {
		c.waitForHistory(survivor)
	}
}

func TestRangeIsRecordedAsLostOnlyIfEveryMemberLacksIt(t *testing.T) {
	c := startGroupWithFirstSegmentOn(t)
	first := c.startReplica(1)
	c.startReplica(2)
	c.waitUntil("no live member has the segment", func() bool { return len(first.GetStatus().LostHistory) > 0 })
	require.Never(t, func() bool { return len(c.listFiles(1, "sealed/lost")) > 0 }, time.Second, 10*time.Millisecond)
	c.startReplica(3)
	c.waitUntil("the range is recorded", func() bool { return len(c.listFiles(1, "sealed/lost")) > 0 })
}

// startGroupWithFirstSegmentOn returns three stopped voters, of which only holders have the first sealed segment.
func startGroupWithFirstSegmentOn(t *testing.T, holders ...uint64) *cluster {
	c := startCluster(t, threeVoters, nil, useSmallSegments)
	for _, id := range threeVoters {
		for len(c.listFiles(id, "sealed/*.seg")) < 5 || len(c.listFiles(id, "snapshots/*")) == 0 {
			c.commitValues(20)
		}
	}
	c.stopReplicas(c.listRunning()...)
	for _, id := range threeVoters {
		if !slices.Contains(holders, id) {
			require.NoError(t, os.Remove(c.listFiles(id, "sealed/*.seg")[0]))
		}
	}
	return c
}
