package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestAttemptWithoutAModelNeedsAFinalTicketAtClusterVersion0(t *testing.T) {
	for version := range codec.ClusterVersion(2) {
		for _, state := range []protocol.State{protocol.StateQueued, protocol.StateAssigned, protocol.StateClosed} {
			h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
			h.publish(catalog.Change{ClusterVersion: version})
			request.Refusal = EndModelNotFound
			h.submit(request)
			require.Len(t, h.takeItems().Queries, 1)
			h.update(request, protocol.Update{State: state, Decision: 50})
			h.runFor(5 * time.Millisecond)
			if attempts := h.takeItems().Attempts; version == 0 && state != protocol.StateClosed {
				require.Empty(t, attempts)
				require.Equal(t, EndModelNotFound, request.EndReason)
			} else {
				require.Len(t, attempts, 1)
			}
		}
	}
}
