package guard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestGatewayTrackerKeepsDisconnectedGatewaysForTheRetention(t *testing.T) {
	var tracker gatewayTracker
	start := time.Now()
	replaced := tracker.addConnection(start, "gateway-1")
	current := tracker.addConnection(start, "gateway-1")
	for _, record := range []*gatewayRecord{replaced, current} {
		record.recordProfile(codec.Append(nil, &protocol.Ping{}))
	}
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

func TestGatewaysWithOneCertificateAreToldApart(t *testing.T) {
	var tracker gatewayTracker
	now := time.Now()
	connect := func(name string, poolBytes int64) (*gatewayRecord, GatewayContact) {
		profile := protocol.GatewayProfile{GatewayName: name, Memory: protocol.InFloorMemory{PoolBytes: poolBytes}}
		record := tracker.addConnection(now, "gateway")
		record.recordProfile(codec.Append(nil, &protocol.Ping{Profile: profile}))
		return record, GatewayContact{Name: name, IsConnected: true, GatewayProfile: profile}
	}
	_, large := connect("gateway-1", 100)
	_, small := connect("gateway-1", 10)
	killedRecord, killed := connect("gateway-2", 100)
	tracker.addConnection(now, "gateway") // It has not sent its name yet.
	tracker.removeConnection(killedRecord)
	killed.IsConnected = false
	require.ElementsMatch(t, []GatewayContact{large, small, killed}, tracker.listContacts(now))
}
