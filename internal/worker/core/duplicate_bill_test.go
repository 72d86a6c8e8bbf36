package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

func TestContentOfADuplicateThatOvertakesAStopIsBilled(t *testing.T) {
	for _, isDelivered := range []bool{true, false} {
		f := newFixture(core.NewDefaultLimits(), 1, 0)
		f.sendDispatch(1)
		f.host.Emit(f.now, f.jobs[1], []byte("a"), core.Tokens{})
		f.sendDispatch(1)
		f.sendStop(1, protocol.StopCancelUnbilled)
		ack := protocol.Ack{Ticket: 1, HasDeliveredContent: isDelivered}
		f.host.HandleAcks(f.now, f.Session, &protocol.Acks{Acks: []protocol.Ack{ack}})
		f.completeJob(1)
		f.advanceTime(time.Second)
		require.Equal(t, protocol.CodeCancelled, f.Results[1].Outcome.Cause)
		require.Equal(t, isDelivered, f.Results[1].Outcome.Billed)
	}
}
