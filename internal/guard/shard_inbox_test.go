package guard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestOverflowOfTheInboxMakesRoomForOtherSessions(t *testing.T) {
	full := inbox{ready: make(chan struct{}, 1)}
	add := func(gateway protocol.Incarnation) bool {
		isAdded, err := full.addRequest(1, codec.Append(nil, &protocol.ShardRequest{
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
	var next step
	full.take(&next)
	require.Len(t, next.batch.Requests, 2)
	require.Zero(t, next.backlog)
}
