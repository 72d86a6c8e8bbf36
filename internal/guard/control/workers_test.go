package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestHeartbeatUpdatesTheCancelDelayOfARegistration(t *testing.T) {
	c := newCluster(t, 1, 1)
	id := c.catalog.Workers.GetFirst().ID
	c.alive[0] = false
	for _, delay := range []time.Duration{time.Second, -time.Second, 0} {
		sent := protocol.Heartbeats{Workers: []protocol.Heartbeat{
			{Incarnation: 1, UpdatesCancelDelay: true, Registration: protocol.Registration{CancelDelay: delay}},
		}}
		var received protocol.Heartbeats
		require.NoError(t, codec.Decode(codec.Append(nil, &sent), &received))
		c.leader.HandleHeartbeats(&received)
		require.NoError(t, c.step(nil))
		require.Equal(t, delay, c.catalog.GetWorker(id).CancelDelay)
	}
}
