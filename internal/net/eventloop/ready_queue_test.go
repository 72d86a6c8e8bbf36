package eventloop

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const testCoreCount = 2

func TestBacklogDelaysOnlyItsOwnPriority(t *testing.T) {
	var waiting readyQueues
	addSocket := func(priority Priority) *Socket {
		socket := new(Socket)
		socket.SetPriority(priority)
		waiting.add(socket, 0)
		waiting.add(socket, 0)
		return socket
	}
	roundSize := socketsPerRound * testCoreCount
	var backlog, peers []*Socket
	for range 5 * roundSize {
		backlog, peers = append(backlog, addSocket(PriorityNormal)), append(peers, addSocket(PriorityPeer))
	}
	for round := range 5 {
		expected := slices.Concat(peers, []*Socket{addSocket(PriorityPreferred)}, backlog[round*roundSize:][:roundSize])
		ready, hasBacklog := waiting.take(nil, testCoreCount)
		require.True(t, slices.Equal(expected, ready), "round %d", round)
		require.Equal(t, round < 4, hasBacklog)
		peers = nil
	}
}

func TestBulkSocketsShareOneReadBudget(t *testing.T) {
	for _, socketCount := range []int{1, 5, 10_000} {
		var waiting readyQueues
		for range socketCount {
			socket := new(Socket)
			socket.SetPriority(PriorityBulk)
			waiting.add(socket, 0)
		}
		waiting.add(new(Socket), 0)
		ready, _ := waiting.take(nil, testCoreCount)
		require.Equal(t, readBudgetBytes, ready[0].roundBudget, "the socket with PriorityPeer")
		budgetBytes := 0
		for _, socket := range ready[1:] {
			require.GreaterOrEqual(t, socket.roundBudget, bulkBudgetBytes/socketsPerRound)
			budgetBytes += socket.roundBudget
		}
		require.LessOrEqual(t, budgetBytes, bulkBudgetBytes*testCoreCount)
	}
}

func TestPreferredBacklogGetsMostOfEachRound(t *testing.T) {
	var waiting readyQueues
	for _, priority := range []Priority{PriorityPreferred, PriorityNormal, PriorityLow} {
		for range 10 * socketsPerRound {
			socket := new(Socket)
			socket.SetPriority(priority)
			waiting.add(socket, 0)
		}
	}
	ready, _ := waiting.take(nil, 1)
	var counts [priorityCount]int
	for _, socket := range ready {
		counts[socket.priority.Load()]++
	}
	require.Equal(t, []int{64, 8, 4}, counts[PriorityPreferred:PriorityLow+1])
}
