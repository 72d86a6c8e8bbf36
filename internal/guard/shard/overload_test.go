package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestWeightIsRelativeToTheMedianDelay(t *testing.T) {
	for _, test := range []struct {
		delaysMS []time.Duration
		expected []uint8
	}{
		{[]time.Duration{900}, []uint8{100}},
		{[]time.Duration{1, 9}, []uint8{100, 100}},
		{[]time.Duration{2, 20}, []uint8{100, 25}},
		{[]time.Duration{400, 500, 450}, []uint8{100, 100, 100}},
		{[]time.Duration{20, 20, 60, 1000}, []uint8{100, 100, 25, 1}},
	} {
		f := newFixture(t, shard.DefaultGenerationSize)
		var weights []uint8
		for range 2 {
			f.run(2 * protocol.SessionHeartbeatInterval)
			weights = nil
			for index, delay := range test.delaysMS {
				f.send(protocol.Incarnation(1+index), request{Delay: delay * time.Millisecond})
				weights = append(weights, f.lastReply.Weight)
			}
		}
		require.Equal(t, test.expected, weights, "delays %v", test.delaysMS)
	}
}

func TestKeyOfAnUnheldTicketIsAnnouncedUntilARetryTakesIt(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	f.admit(1, "a")
	f.run(protocol.SessionTimeout + 200*time.Millisecond)
	f.send(2, request{})
	require.Empty(t, f.lastReply.UnheldKeys, "the worker may have started it")
	f.answerStop(protocol.JobRejected)
	for range 2 {
		f.run(500 * time.Millisecond)
		f.send(2, request{})
		require.Contains(t, f.lastReply.UnheldKeys, protocol.NewRequestKey(1, []byte("a")))
	}
	require.True(t, f.admit(2, "a").Replayed)
	f.run(500 * time.Millisecond)
	f.send(2, request{})
	require.Empty(t, f.lastReply.UnheldKeys)
}
