package routing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// countingConn counts the frames that are sent or enqueued.
type countingConn struct {
	testConn
	frameCount int
}

func (c *countingConn) Send(protocol.Frame, codec.Codable)    { c.frameCount++ }
func (c *countingConn) Enqueue(protocol.Frame, codec.Codable) { c.frameCount++ }

func TestReplayedLogIsNotSentToASubscriberThatHasIt(t *testing.T) {
	var feed routing.CatalogFeed[*countingConn]
	conn := new(countingConn)
	feed.Subscribe(conn, 10)
	feed.Publish(&catalog.Catalog{Version: 5}, protocol.FrameCatalogSnapshot, nil)
	for version := uint64(6); version <= 12; version++ {
		feed.Publish(&catalog.Catalog{Version: version}, protocol.FrameCatalogChange, nil)
	}
	require.Equal(t, 2, conn.frameCount)
}

func TestRelayLinkIsPingedOftenOnlyWhileAPingIsUnanswered(t *testing.T) {
	var raft, relay routing.PeerLink[*countingConn]
	raftConn, relayConn := new(countingConn), new(countingConn)
	raft.HandleConnect(0, raftConn)
	relay.HandleConnect(0, relayConn)
	raftConn.frameCount, relayConn.frameCount = 0, 0
	for round := range 20 {
		routing.PingPeer(&raft, &relay, 0, round)
		raft.HandlePong(new(protocol.Pong))
		relay.HandlePong(new(protocol.Pong))
	}
	require.Equal(t, []int{20, 2}, []int{raftConn.frameCount, relayConn.frameCount})
	for round := 21; round < 25; round++ {
		routing.PingPeer(&raft, &relay, 0, round)
	}
	require.Equal(t, 2+3, relayConn.frameCount)
}
