package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard"
	learnerclient "github.com/floorguard/floorguard/internal/learner/client"
)

func TestGatewayIsLiveIfAnyGuardHasARecentPingOnAnOpenConnection(t *testing.T) {
	first := []guard.GatewayContact{{Name: "g-10", IsConnected: true}, {Name: "g-2"}, {Name: "g-3", Silence: time.Minute}}
	second := []guard.GatewayContact{
		{Name: "g-10", Silence: time.Minute},
		{Name: "g-2", IsConnected: true, Silence: time.Minute},
		{Name: "g-3", Silence: time.Second},
	}
	expected := []NodeHealth{
		{"g-2", NodeDown, "connected, but no ping for 0s"},
		{"g-3", NodeDown, "disconnected; last ping 1s ago"},
		{"g-10", NodeLive, ""},
	}
	require.Equal(t, expected, listGateways([]replicaReport{{Gateways: first}, {Gateways: second}}))
	require.Equal(t, expected, listGateways([]replicaReport{{Gateways: second}, {Gateways: first}}))
}

func TestLearnerHasTheWorstStateOfAnyShard(t *testing.T) {
	first := replicaReport{Group: 1, Learners: []learnerclient.LinkState{
		{Address: "a:1"}, {Address: "b:1", IsConnected: true, IsAvoided: true}, {Address: "c:1", IsConnected: true}}}
	second := replicaReport{Group: 2, Learners: []learnerclient.LinkState{
		{
			Address:     "a:1",
			IsConnected: true,
			IsAvoided:   true,
		},
		{Address: "b:1", IsConnected: true},
		{Address: "c:1", IsConnected: true},
	}}
	expected := []NodeHealth{
		{"a:1", NodeDown, "unreachable from shard-0"},
		{"b:1", NodeAvoided, "late or malformed answers to shard-0"},
		{"c:1", NodeLive, ""},
	}
	require.Equal(t, expected, listLearners([]replicaReport{first, second}))
	require.Equal(t, expected, listLearners([]replicaReport{second, first}))
}
