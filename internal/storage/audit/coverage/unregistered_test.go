package coverage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit/coverage"
)

// lifetime is the windows in which a gateway logs counts.
type lifetime struct {
	name        string
	first, last protocol.Window
	// hasShortTag gives it an incarnation as releases up to 0.3.0 drew them.
	hasShortTag bool
}

// getSilenceEnd returns the last window that is marked for crashed, if others stop in order.
func getSilenceEnd(t *testing.T, crashed lifetime, others ...lifetime) protocol.Window {
	tracker := coverage.NewTracker()
	for index, gateway := range append([]lifetime{crashed}, others...) {
		id := protocol.Incarnation(index).WithNameTag(gateway.name)
		if gateway.hasShortTag {
			id ^= 0xabc<<36 | 1
		}
		tracker.ObserveGateway(id, gateway.last)
		tracker.AddCounts(id, &protocol.Counts{From: gateway.first, Through: gateway.last, Final: index > 0})
	}
	silences := tracker.ListSilences(nil)
	require.Len(t, silences, 1)
	return silences[0].Last
}

func TestRestartOfASuccessorExtendsNoSilence(t *testing.T) {
	for _, test := range []struct{ lastSeen, successorStart, expectedEnd protocol.Window }{
		{10, 10, 10},
		{20, 15, 20 + coverage.MaxSilentWindows},
		{20, 500, 500},
	} {
		crashed, successor := lifetime{"a", 10, test.lastSeen, false}, lifetime{"a", test.successorStart, 999, false}
		require.Equal(t, test.expectedEnd, getSilenceEnd(t, crashed, successor, lifetime{"a", 1000, 1010, false}))
		require.Equal(t, test.expectedEnd, getSilenceEnd(t, crashed, successor))
	}
}

func TestGatewayOfAnotherNameExtendsNoSilence(t *testing.T) {
	// The hashes of both names have the same top 16 bits.
	end := getSilenceEnd(t, lifetime{"gateway-620", 10, 20, false}, lifetime{"gateway-684", 1000, 1010, false})
	require.Equal(t, 20+coverage.MaxSilentWindows, end)
}

func TestSuccessorIsRecognisedAcrossAnUpgrade(t *testing.T) {
	for _, hasShortTag := range []bool{false, true} {
		require.EqualValues(t, 1000, getSilenceEnd(t, lifetime{"a", 10, 20, true}, lifetime{"a", 1000, 1010, hasShortTag}))
	}
}
