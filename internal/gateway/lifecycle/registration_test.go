package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// commitRegistration publishes the last registration that the gateway has sent.
func (h *harness) commitRegistration() protocol.GatewayRegistration {
	h.runFor(time.Second)
	require.False(h.t, h.IsRegistered())
	registration := h.registrations[len(h.registrations)-1]
	h.publish(catalog.Change{Gateways: []protocol.GatewayRegistration{registration}})
	h.runFor(10 * time.Millisecond)
	require.True(h.t, h.IsRegistered())
	h.registrations = nil
	return registration
}

func TestRegistrationIsRepeatedOnlyWhileTheCatalogLacksIt(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	open := h.commitRegistration()
	h.runFor(time.Minute)
	require.Empty(t, h.registrations)

	retired := open
	retired.Windows.Last = open.Windows.First
	h.publish(catalog.Change{Gateways: []protocol.GatewayRegistration{retired}})
	require.Equal(t, open, h.commitRegistration())

	h.takeItems()
	h.Stop(h.time)
	final, counts := h.commitRegistration(), h.takeItems().Counts
	require.True(t, final.IsFinal)
	require.Equal(t, counts[len(counts)-1].Through, final.Windows.Last)
}

func TestRegistrationNamesTheEndpointBeforeTheGatewayListens(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.inbox, h.config.Endpoint = nil, "host :80"
	clear(h.subscribed)
	h.Machine = New(h.config, h)
	expected := h.commitRegistration()
	require.Equal(t, "host :80", expected.Endpoint)
	require.False(t, expected.IsListening)

	h.HandleListen(h.time, expected.Endpoint)
	expected.IsListening = true
	require.Equal(t, expected, h.commitRegistration())
}

func TestRegistrationIncludesTheRefusalsBeforeTheFirstContact(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.runFor(time.Minute)
	refusalTime := h.time - 30*time.Second
	expected := h.GetClusterTime(h.time).Add(-30 * time.Second).Window()
	h.inbox = nil
	clear(h.subscribed)
	h.Machine = New(h.config, h)
	h.RecordUncounted(refusalTime)
	require.Equal(t, protocol.WindowSpan{First: expected}, h.commitRegistration().Windows)
}
