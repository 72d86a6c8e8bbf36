package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// Until the leader sends a Stop, only the job's gateway can report that its slot is free.
func TestSilentGatewayHoldsNoSlotForAThirdOfADeadline(t *testing.T) {
	const reason, deadline = "the leader has not asked the worker", time.Second
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f := newFixture(t, 1000)
		f.admit(1, "a")
		f.run(deadline / 3)
		stopCount := len(f.stops)
		f.run(protocol.SessionTimeout)
		require.NotEmpty(t, f.stops, "the session has not expired")
		require.Positive(t, stopCount, reason)
	})
}
