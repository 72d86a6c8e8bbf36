package lifecycle

import (
	"cmp"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// registrationInterval is the time between two attempts to get a registration into the catalog.
const registrationInterval = 100 * time.Millisecond

// registrar keeps the gateway's registration in the catalog, so that reports expect its Counts.
type registrar struct {
	expected protocol.GatewayRegistration
	// sent is the registration of the last attempt, and guardIndex the index of its guard.
	sent       protocol.GatewayRegistration
	sentAt     time.Duration
	guardIndex int
}

// HandleListen reports that the gateway has bound endpoint, which differs from Config.Endpoint if that has port 0.
func (m *Machine) HandleListen(now time.Duration, endpoint string) {
	m.setTime(now)
	m.registrar.expected.Endpoint, m.registrar.expected.IsListening, m.nextTick = endpoint, true, now
}

// IsRegistered reports whether the catalog has the gateway's current registration; after Stop, its final one.
func (m *Machine) IsRegistered() bool {
	actual := m.catalog.Gateways.Find(m.config.Incarnation)
	if actual == nil {
		return false
	}
	expected := m.registrar.expected
	expected.Cell = actual.Cell
	return *actual == expected && actual.IsFinal == m.stopping
}

// tickRegistration must precede closeWindows, so that the final Counts reach the registration's last window.
func (m *Machine) tickRegistration() {
	r, current := &m.registrar, m.clock.Now(m.now).Window()
	if current == 0 || len(m.sessions) == 0 {
		return
	}
	if m.firstCountedWindow == 0 {
		m.distributeUncounted()
		m.firstCountedWindow = current
		r.expected.Windows.First = min(current, cmp.Or(m.uncountedAfterCatalog.First, current))
	}
	if m.stopping && !r.expected.IsFinal {
		r.expected.Windows.Last, r.expected.IsFinal = max(current, m.firstCountedWindow), true
	}
	if m.IsRegistered() || r.sent == r.expected && m.now < r.sentAt+registrationInterval {
		return
	}
	// Each attempt takes the next guard, since one may be unable to reach the control leader.
	guards := m.Guards.routes.guards
	for range guards {
		r.guardIndex = (r.guardIndex + 1) % len(guards)
		if guard := guards[r.guardIndex]; guard.connected && guard.isResponsive(m.uptime) {
			r.sent, r.sentAt = r.expected, m.now
			m.output.SendToGuard(guard, protocol.FrameGatewayRegistration, &r.sent)
			return
		}
	}
}
