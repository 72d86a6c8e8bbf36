package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// The gateway has written the content to its client, and then reaches neither the worker nor the guards.
func TestCancellationIsBilledForContentOfASilentGateway(t *testing.T) {
	knownbug.ExpectFailure(t, "delivered content is not billed", func(t *testing.T) {
		f := newFixture(core.NewDefaultLimits(), 1, 0)
		f.sendDispatch(1)
		f.host.Emit(f.now, f.jobs[1], []byte("a"), core.Tokens{})
		f.sendStop(1, protocol.StopCancel)
		f.completeJob(1)
		f.advanceTime(time.Second)
		require.Equal(t, protocol.CodeCancelled, f.Results[1].Outcome.Cause)
		require.True(t, f.Results[1].Outcome.Billed, "delivered content is not billed")
	})
}
