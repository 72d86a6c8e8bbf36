package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A scan of all holders for each of them takes over a minute.
func TestManyHoldersOfOneTicketCostLinearTime(t *testing.T) {
	const batchCount, batchSize = 100, 1000
	f, start := newFixture(t, 1000), time.Now()
	first := f.admit(1, "repeated")
	var releases [batchCount][]protocol.Release
	for index := range releases {
		attempts := make([]protocol.Attempt, batchSize)
		for position := range attempts {
			attempts[position] = f.newAttempt("repeated")
			releases[index] = append(
				releases[index],
				protocol.Release{Handle: attempts[position].Handle, Ticket: first.Decision},
			)
		}
		require.Len(t, f.send(1, protocol.ShardRequest{Attempts: attempts}), batchSize)
	}
	expected := []uint64{first.Handle}
	for _, batch := range releases {
		expected = append(expected, batch[0].Handle)
		f.send(1, protocol.ShardRequest{Releases: batch[1:]})
	}
	var notified []uint64
	outcome := protocol.Report{Handle: first.Handle, Ticket: first.Decision, Assignment: first.Assignment.ID}
	for _, update := range f.send(1, protocol.ShardRequest{Reports: []protocol.Report{outcome}}) {
		notified = append(notified, update.Handle)
	}
	require.ElementsMatch(t, expected, notified)
	require.Less(t, time.Since(start), 20*time.Second)
}
