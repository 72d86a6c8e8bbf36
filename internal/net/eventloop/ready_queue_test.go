package eventloop

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBacklogDelaysOnlyItsOwnPriority(t *testing.T) {
	var waiting readyQueues
	addSocket := func(priority Priority) *Socket {
		socket := new(Socket)
		socket.SetPriority(priority)
		waiting.add(socket, 0)
		waiting.add(socket, 0)
		return socket
	}
	roundSize := socketsPerRound * runtime.GOMAXPROCS(0)
	var backlog, peers []*Socket
	for range 5 * roundSize {
		backlog, peers = append(backlog, addSocket(PriorityNormal)), append(peers, addSocket(PriorityPeer))
	}
	for round := range 5 {
		expected := slices.Concat(peers, []*Socket{addSocket(PriorityPreferred)}, backlog[round*roundSize:][:roundSize])
		ready, hasBacklog := waiting.take(nil)
		require.True(t, slices.Equal(expected, ready), "round %d", round)
		require.Equal(t, round < 4, hasBacklog)
		peers = nil
	}
}
