package routing_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// relayingProcess is guard 1 of 4. Guard 4 leads the control group.
type relayingProcess struct {
	routing.ServerProcess
	links  map[protocol.MemberID]routing.LinkStatus
	events []string
}

func (*relayingProcess) GetLeader(uint32) protocol.MemberID            { return 4 }
func (*relayingProcess) ListPeers() []protocol.MemberID                { return []protocol.MemberID{2, 3, 4} }
func (*relayingProcess) DeliverShardReport(*protocol.ShardReport) bool { return false }

func (*relayingProcess) IsMember(id protocol.MemberID, name string) bool {
	return name == fmt.Sprintf("guard-%d", id)
}

func (p *relayingProcess) GetLinkStatus(id protocol.MemberID) routing.LinkStatus { return p.links[id] }

func (p *relayingProcess) RelayFrame(to protocol.MemberID, _ protocol.Frame, message codec.Codable) bool {
	event := fmt.Sprintf("direct to %d", to)
	if relayed, isRelayed := message.(*routing.RelayedFrame); isRelayed {
		event = fmt.Sprintf("from %d %q to %d, sent to %d", relayed.From, relayed.FromName, relayed.To, to)
	}
	p.events = append(p.events, event)
	return true
}

func (p *relayingProcess) DeliverRelayedRaftMessage(from protocol.MemberID, _ *routing.RaftMessage) {
	p.events = append(p.events, fmt.Sprintf("delivered from %d", from))
}

func TestControlTrafficUsesAPeerThatReachesTheSilentLeader(t *testing.T) {
	silent, cutOff := routing.LinkStatus{IsSilent: true}, routing.LinkStatus{SilentPeers: []protocol.MemberID{4}}
	const throughThird = `from 0 "" to 4, sent to 3`
	for name, testCase := range map[string]struct {
		links       map[protocol.MemberID]routing.LinkStatus
		clockSource protocol.MemberID
		events      []string
	}{
		"no fault":        {nil, 4, []string{"direct to 4"}},
		"dead leader":     {map[uint64]routing.LinkStatus{2: cutOff, 3: cutOff, 4: silent}, 4, []string{"direct to 4"}},
		"peer is cut off": {map[uint64]routing.LinkStatus{2: cutOff, 4: silent}, 3, []string{throughThird, throughThird}},
		"peer is silent":  {map[uint64]routing.LinkStatus{2: silent, 4: silent}, 3, []string{throughThird, throughThird}},
	} {
		process := &relayingProcess{links: testCase.links}
		server := routing.NewServer[namedConn](1, process)
		server.RelayRaftMessage(4, &routing.RaftMessage{Group: protocol.ControlGroup})
		server.RelayRaftMessage(4, &routing.RaftMessage{Group: protocol.ShardID(0).Group()})
		server.RouteShardReport(&protocol.ShardReport{})
		require.Equal(t, testCase.events, process.events, name)
		require.Equal(t, testCase.clockSource, server.GetClockSource(), name)
	}
}

func TestRelayedFrameIsForwardedOnceAndOnlyBetweenMembers(t *testing.T) {
	for name, testCase := range map[string]struct {
		connectionName string
		frame          routing.RelayedFrame
		events         []string
	}{
		"first hop":      {"guard-2", routing.RelayedFrame{To: 4}, []string{`from 2 "guard-2" to 4, sent to 4`}},
		"second hop":     {"guard-2", routing.RelayedFrame{From: 3, FromName: "guard-3", To: 1}, []string{"delivered from 3"}},
		"third hop":      {"guard-2", routing.RelayedFrame{From: 3, FromName: "guard-3", To: 4}, nil},
		"unknown sender": {"guard-2", routing.RelayedFrame{From: 3, FromName: "other", To: 1}, nil},
		"unknown relay":  {"other", routing.RelayedFrame{From: 3, FromName: "guard-3", To: 1}, nil},
	} {
		process := new(relayingProcess)
		server := routing.NewServer[namedConn](1, process)
		connection := server.AddConnection(namedConn{}, pki.Identity{Role: pki.RoleGuard, Name: testCase.connectionName}, 2)
		testCase.frame.Frame, testCase.frame.Payload = protocol.FrameRaft, codec.Append(nil, &routing.RaftMessage{})
		require.NoError(t, server.HandleFrame(connection, protocol.FrameRelayed, codec.Append(nil, &testCase.frame)))
		require.Equal(t, testCase.events, process.events, name)
	}
}

func TestControlLinkRequiresBothDirections(t *testing.T) {
	type linkStatuses = map[protocol.MemberID]routing.LinkStatus
	for name, testCase := range map[string]struct {
		links    linkStatuses
		expected []bool // by member from 1
	}{
		"no fault":               {nil, []bool{true, true, true, true}},
		"silent to the leader":   {linkStatuses{4: {IsSilent: true}}, []bool{false, true, true, false}},
		"silent from the leader": {linkStatuses{4: {SilentPeers: []uint64{1, 2}}}, []bool{false, false, true, true}},
		"peer is cut off":        {linkStatuses{2: {SilentPeers: []uint64{4}}}, []bool{true, false, true, true}},
		"peer is silent":         {linkStatuses{2: {IsSilent: true}}, []bool{true, false, true, true}},
		"outdated pong":          {linkStatuses{4: {IsSilent: true, SilentPeers: []uint64{2}}}, []bool{false, true, true, false}},
	} {
		router := routing.Router{Self: 1, Process: &relayingProcess{links: testCase.links}}
		for index, expected := range testCase.expected {
			require.Equal(t, expected, router.HasControlLink(uint64(index+1)), "%s: member %d", name, index+1)
		}
	}
}

func TestRelayedFrameFollowsOnlyARouteThatGetsShorter(t *testing.T) {
	newStatus := func(relayCount uint32) routing.LinkStatus {
		return routing.LinkStatus{
			SilentPeers: []protocol.MemberID{4},
			Routes:      []protocol.Route{{To: 4, RelayCount: relayCount}},
		}
	}
	for name, testCase := range map[string]struct {
		peerRelayCount, remainingRelayCount uint32
		clockSource, next                   protocol.MemberID
	}{
		"shorter route":            {1, 3, 3, 3},
		"route of the same length": {1, 2, 3, 4},
		"route with a loop":        {2, 9, 4, 4},
	} {
		process := &relayingProcess{links: map[protocol.MemberID]routing.LinkStatus{
			2: newStatus(2), 3: newStatus(testCase.peerRelayCount), 4: {IsSilent: true},
		}}
		server := routing.NewServer[namedConn](1, process)
		connection := server.AddConnection(namedConn{}, pki.Identity{Role: pki.RoleGuard, Name: "guard-2"}, 2)
		frame := routing.RelayedFrame{From: 2, FromName: "guard-2", To: 4, RemainingRelayCount: testCase.remainingRelayCount}
		require.NoError(t, server.HandleFrame(connection, protocol.FrameRelayed, codec.Append(nil, &frame)))
		require.Equal(t, []string{fmt.Sprintf(`from 2 "guard-2" to 4, sent to %d`, testCase.next)}, process.events, name)
		require.Equal(t, testCase.clockSource, server.GetClockSource(), name)
	}
}

func TestHopIsReplacedOnlyIfItIsSilentAndAnotherIsNot(t *testing.T) {
	silent, cutOff := routing.LinkStatus{IsSilent: true}, routing.LinkStatus{SilentPeers: []protocol.MemberID{4}}
	for name, testCase := range map[string]struct {
		links    map[protocol.MemberID]routing.LinkStatus
		hop      protocol.MemberID
		expected bool
	}{
		"no fault":                {nil, 4, false},
		"direct link is repaired": {nil, 2, false},
		"destination is paused":   {map[uint64]routing.LinkStatus{2: cutOff, 3: cutOff, 4: silent}, 4, false},
		"direct link fails":       {map[uint64]routing.LinkStatus{4: silent}, 4, true},
		"relay fails":             {map[uint64]routing.LinkStatus{2: silent, 4: silent}, 2, true},
	} {
		server := routing.NewServer[namedConn](1, &relayingProcess{links: testCase.links})
		require.Equal(t, testCase.expected, server.IsHopReplaced(testCase.hop, 4), name)
	}
}
