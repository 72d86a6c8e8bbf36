package shard_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestRepeatedRequestIDsInOneBatchUseNoFloor(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	var attempts []protocol.Attempt
	for _, requestID := range []string{"a", "a", "b", "a", "b", "c", "d", "d"} {
		attempts = append(attempts, f.newAttempt(requestID))
	}
	updates := f.send(1, protocol.ShardRequest{Attempts: attempts})
	require.Len(t, updates, len(attempts))
	first := map[string]protocol.Update{}
	for _, attempt := range attempts {
		update := updates[slices.IndexFunc(updates, func(update protocol.Update) bool { return update.Handle == attempt.Handle })]
		original, isRepeated := first[string(attempt.RequestID)]
		require.Equal(t, isRepeated, update.Replayed)
		if isRepeated {
			require.Equal(t, original.Decision, update.Decision)
			continue
		}
		first[string(attempt.RequestID)] = update
		require.Equal(t, len(first) <= floorRPS, update.Class == protocol.Assured, "request ID %s", attempt.RequestID)
	}
}

func TestRefusedRequestIDIsDecidedAgainInTheSameBatch(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	f.leader.ShedBestEffort = true
	oversized := f.newAttempt("a")
	oversized.Size.BodyBytes = 1 << 30
	updates := f.send(1, protocol.ShardRequest{Attempts: []protocol.Attempt{oversized, f.newAttempt("a")}})
	require.Equal(t, protocol.StateRefused, updates[0].State)
	require.Equal(t, protocol.StateAssigned, updates[1].State)
	require.Equal(t, protocol.Assured, updates[1].Class)
}
