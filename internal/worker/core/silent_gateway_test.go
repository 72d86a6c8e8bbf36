package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// A write and its report cannot be atomic, so the bill of a silent gateway's client errs in the tenant's favour.
func TestCancellationIsBilledExactlyIfAGatewayReportedContent(t *testing.T) {
	for _, report := range []string{"none", "to the worker", "to the leader"} {
		f, reason := newFixture(core.NewDefaultLimits(), 1, 0), protocol.StopCancel
		f.sendDispatch(1)
		f.host.Emit(f.now, f.jobs[1], []byte("a"), core.Tokens{})
		switch report {
		case "to the worker":
			f.host.HandleAcks(f.now, f.Session, &protocol.Acks{Acks: []protocol.Ack{{Ticket: 1, HasDeliveredContent: true}}})
		case "to the leader":
			reason = protocol.StopCancelBilled
		}
		f.sendStop(1, reason)
		f.completeJob(1)
		f.advanceTime(time.Second)
		require.Equal(t, protocol.CodeCancelled, f.Results[1].Outcome.Cause, report)
		require.Equal(t, report != "none", f.Results[1].Outcome.Billed, report)
	}
}
