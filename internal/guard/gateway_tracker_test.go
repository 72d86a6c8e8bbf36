package guard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGatewayTrackerKeepsDisconnectedGatewaysForTheRetention(t *testing.T) {
	var tracker gatewayTracker
	start := time.Now()
	replaced := tracker.addConnection(start, "gateway-1")
	current := tracker.addConnection(start, "gateway-1")
	tracker.removeConnection(replaced)
	current.recordPing(start.Add(time.Second))
	require.Equal(
		t,
		[]GatewayContact{{Name: "gateway-1", IsConnected: true, Silence: time.Hour - time.Second}},
		tracker.listContacts(start.Add(time.Hour)),
	)

	lastPing := start.Add(time.Hour)
	current.recordPing(lastPing)
	tracker.removeConnection(current)
	require.Equal(
		t,
		[]GatewayContact{{Name: "gateway-1", IsConnected: false, Silence: GatewayRetention}},
		tracker.listContacts(lastPing.Add(GatewayRetention)),
	)
	require.Empty(t, tracker.listContacts(lastPing.Add(GatewayRetention+1)))
}
