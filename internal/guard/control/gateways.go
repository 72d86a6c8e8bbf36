package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A gateway repeats its registration until the catalog has it, so it needs no answer and no heartbeat. If it is still
// running after its registration was closed, that reopens it.
const (
	// closedGatewayRetention keeps a closed registration for the live counts. Reports read the log.
	closedGatewayRetention protocol.Window = 300
	// maxOpenGateways bounds the catalog. Beyond it the oldest registration is closed, which hides no missing counts:
	// most of the others are silent too.
	maxOpenGateways      = 16384
	maxGatewaysPerChange = 256
	maxEndpointBytes     = 2 * protocol.MaxNameBytes
)

// HandleGatewayRegistration queues a gateway's registration for the next step. It ignores an invalid one.
func (l *Leader) HandleGatewayRegistration(registration protocol.GatewayRegistration) {
	isValid := registration.Windows.First > 0 && registration.IsFinal != registration.IsOpen() &&
		len(registration.Name) <= protocol.MaxNameBytes && utf8.ValidString(registration.Name) &&
		len(registration.Endpoint) <= maxEndpointBytes
	if isValid && len(l.gateways) < maxGatewaysPerChange {
		l.gateways, l.urgent = append(l.gateways, registration), true
	}
}

func (l *Leader) updateGateways(change *catalog.Change) {
	if l.catalog.GatewayRegistryStart == 0 {
		change.GatewayRegistryStart = change.Time
	}
	for _, requested := range l.gateways {
		l.registerGateway(change, requested)
	}
	l.gateways = nil
	var oldest *protocol.GatewayRegistration
	openCount := 0
	for index := range l.catalog.Gateways {
		switch other := &l.catalog.Gateways[index]; {
		case other.IsOpen():
			if openCount++; oldest == nil || other.Windows.First < oldest.Windows.First {
				oldest = other
			}
		case other.Windows.Last+closedGatewayRetention < change.Time.Window():
			change.RemovedGateways = append(change.RemovedGateways, other.Incarnation)
		}
	}
	if openCount > maxOpenGateways {
		closeGateway(change, *oldest, change.Time.Window())
	}
	if len(change.Gateways)+len(change.Shards) > 0 || change.Time.Window() != l.catalog.Time.Window() {
		assignGatewayCells(l.catalog, change)
	}
}

func (l *Leader) registerGateway(change *catalog.Change, requested protocol.GatewayRegistration) {
	var previous protocol.GatewayRegistration
	if logged := l.catalog.Gateways.Find(requested.Incarnation); logged != nil {
		previous = *logged
	}
	for _, other := range change.Gateways {
		if other.Incarnation == requested.Incarnation {
			previous = other
		}
	}
	if previous.IsListening { // Messages can be reordered.
		requested.Endpoint, requested.IsListening = previous.Endpoint, true
	}
	requested.Cell = previous.Cell
	if previous.IsFinal || requested == previous {
		return
	}
	change.Gateways = append(change.Gateways, requested)
	if requested.IsListening == previous.IsListening {
		return
	}
	// The gateway has bound its address, so an earlier process with that address on that host no longer listens.
	for _, other := range l.catalog.Gateways {
		if other.IsOpen() && other.Name == requested.Name && other.Endpoint == requested.Endpoint {
			closeGateway(change, other, change.Time.Window())
		}
	}
}

// closeGateway does nothing if change has a newer registration of the gateway.
func closeGateway(change *catalog.Change, registration protocol.GatewayRegistration, last protocol.Window) {
	if !slices.ContainsFunc(change.Gateways, func(other protocol.GatewayRegistration) bool {
		return other.Incarnation == registration.Incarnation
	}) {
		registration.Windows.Last = max(last, registration.Windows.First)
		change.Gateways = append(change.Gateways, registration)
	}
}

// RetireGateways closes the open registrations of incarnations, at stoppedAt or, if that is 0, now.
func RetireGateways(incarnations []protocol.Incarnation, stoppedAt protocol.Time) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		if stoppedAt > change.Time {
			return fmt.Errorf("--stopped-at %s is in the future", stoppedAt.UTC().Format(time.RFC3339))
		}
		last := cmp.Or(stoppedAt, change.Time).Window()
		for _, incarnation := range incarnations {
			registration := current.Gateways.Find(incarnation)
			if registration == nil || !registration.IsOpen() {
				continue
			}
			if first := registration.Windows.First; stoppedAt != 0 && last < first {
				return fmt.Errorf("--stopped-at %s is before the start of gateway %q at %s",
					stoppedAt.UTC().Format(time.RFC3339), registration.Name, first.Start().UTC().Format(time.RFC3339))
			}
			closeGateway(change, *registration, last)
		}
		return nil
	}
}
