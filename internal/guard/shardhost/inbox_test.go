package shardhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestOverflowOfTheInboxMakesRoomForOtherSessions(t *testing.T) {
	full := NewInbox(DefaultInboxLimits)
	add := func(gateway protocol.Incarnation) bool {
		isAdded, err := full.AddRequest(time.Time{}, 1, codec.Append(nil, &protocol.ShardRequest{
			SessionHeader: protocol.SessionHeader{
				Gateway: gateway,
			},
			Releases: make([]protocol.Release, protocol.MaxBatchItems),
		}))
		require.NoError(t, err)
		return isAdded
	}
	require.True(t, add(1))
	for isAdded := true; isAdded; {
		isAdded = add(2)
	}
	require.True(t, add(1))
	var next Step
	full.TakeInput(&next)
	require.Len(t, next.Batch.Requests, 2)
	require.Zero(t, full.itemCount)
}

func TestStopReplyJoinsAStepThatIsBeingPrepared(t *testing.T) {
	inbox, first, second := NewInbox(DefaultInboxLimits), &protocol.StopReply{Ticket: 1}, &protocol.StopReply{Ticket: 2}
	var next Step
	inbox.AddStopReply(first)
	inbox.TakeInput(&next)
	inbox.AddStopReply(second)
	inbox.TakeStopReplies(&next)
	require.Equal(t, []*protocol.StopReply{first, second}, next.stopReplies)
	inbox.TakeInput(&next)
	require.Empty(t, next.stopReplies)
}
