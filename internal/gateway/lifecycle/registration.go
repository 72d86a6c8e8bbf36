package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// registrationInterval is the time between two attempts to get a registration into the catalog.
const registrationInterval = 100 * time.Millisecond

// registrar keeps the gateway's registration in the catalog, so that reports expect its Counts.
type registrar struct {
	*environment
	guards *GuardClient
	counts *countReporter

	expected protocol.GatewayRegistration
	// sent is the registration of the last attempt, and guardIndex the index of its guard.
	sent       protocol.GatewayRegistration
	sentAt     time.Duration
	guardIndex int
}

func newRegistrar(env *environment, guards *GuardClient, counts *countReporter) registrar {
	config := &env.config
	expected := protocol.GatewayRegistration{Incarnation: config.Incarnation, Name: config.Name, Endpoint: config.Endpoint}
	if config.RequestedCell != nil {
		expected.RequestedCell, expected.HasRequestedCell = *config.RequestedCell, true
	}
	return registrar{environment: env, guards: guards, counts: counts, expected: expected}
}

func (r *registrar) setEndpoint(endpoint string) {
	r.expected.Endpoint, r.expected.IsListening = endpoint, true
}

func (r *registrar) isRegistered() bool {
	actual := r.catalog.Gateways.Find(r.config.Incarnation)
	if actual == nil {
		return false
	}
	expected := r.expected
	expected.Cell = actual.Cell
	return *actual == expected && actual.IsFinal == r.isStopping
}

// tick must precede closeWindows, so that the final Counts reach the registration's last window.
func (r *registrar) tick() {
	current := r.getClusterTime().Window()
	if current == 0 || len(r.shards) == 0 {
		return
	}
	if r.counts.getFirstWindow() == 0 {
		r.expected.Windows.First = r.counts.startCounting(current)
	}
	if r.isStopping && !r.expected.IsFinal {
		r.expected.Windows.Last, r.expected.IsFinal = max(current, r.counts.getFirstWindow()), true
	}
	if r.isRegistered() || r.sent == r.expected && r.now < r.sentAt+registrationInterval {
		return
	}
	// Each attempt takes the next guard, since one may be unable to reach the control leader.
	var guard *Guard
	if guard, r.guardIndex = r.guards.findResponsiveGuard(r.guardIndex); guard != nil {
		r.sent, r.sentAt = r.expected, r.now
		r.output.SendToGuard(guard, protocol.FrameGatewayRegistration, &r.sent)
	}
}
