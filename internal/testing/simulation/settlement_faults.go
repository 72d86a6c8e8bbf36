package simulation

import (
	"time"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// SettlementFault is a condition in which a bill can differ from what was delivered.
type SettlementFault uint8

// The settlement faults.
const (
	NoSettlementFault SettlementFault = iota
	// UnreadDisconnects makes gateways read the disconnect of a unary request up to maxDisconnectDelay late.
	UnreadDisconnects
	// LongGatewayOutage and LongGuardOutage outlast request_timeout, and the grace of a gateway's holds.
	LongGatewayOutage
	LongGuardOutage
	// StatusPolls follows each result_unavailable with requests that read no result.
	StatusPolls
	// UnloggedReadFailures pauses all guards during the lookups that end with result_unavailable.
	UnloggedReadFailures
	// CellsWithoutGateways has three shards and one gateway.
	CellsWithoutGateways
	settlementFaultCount = iota - 1
)

const (
	maxDisconnectDelay = time.Second
	// longOutage is below the time after which a silent gateway's keyless completions are credited.
	longOutage = 12 * time.Second
)

// DrawSettlementScenario returns a scenario with one SettlementFault, and a short result retention.
func DrawSettlementScenario(seed uint64) Scenario {
	fault, minShardCount := SettlementFault(1+seed%settlementFaultCount), 1
	if fault == CellsWithoutGateways {
		minShardCount = 3
	}
	drawn := drawScenario(5*seed+1, minShardCount) // Its Mode is GuardFailure.
	drawn.Settings.RequestTimeout, drawn.Settings.RequestIDRetention = 10*time.Minute, 24*time.Hour
	drawn.SettlementFault, drawn.Duration, drawn.HasSmallOutputLimits = fault, 2*time.Second, false
	switch fault {
	case LongGatewayOutage:
		drawn.Settings.RequestTimeout, drawn.GatewayOutage = 2*time.Second, longOutage
	case LongGuardOutage:
		drawn.Settings.RequestTimeout, drawn.Mode = 4*time.Second, GuardOutages
	case UnloggedReadFailures:
		drawn.Mode = GuardOutages
	case CellsWithoutGateways:
		drawn.GatewayCount, drawn.CellRotationPeriod = 1, 0
	default:
	}
	return drawn
}

// runSettlementFault follows the load.
func (s *simulation) runSettlementFault() {
	switch s.SettlementFault {
	case LongGuardOutage:
		duration := drawElement(s, s.Settings.RequestTimeout+time.Second, longOutage)
		s.pauseGuards(duration)
		s.runFor(duration)
	case StatusPolls, UnloggedReadFailures:
		s.runUnavailableResults()
	default:
	}
}

func (s *simulation) pauseGuards(duration time.Duration) {
	for _, target := range s.machines[roleGuard] {
		s.pauseMachine(target, duration)
	}
}

// runUnavailableResults completes one asynchronous request of each tenant, and cuts the gateways off from the workers
// while its client asks for the result once.
func (s *simulation) runUnavailableResults() {
	const duration = 10 * time.Second
	s.runFor(rejoinTime)
	s.waitUntil(healingTimeout, s.findUnfinishedWork)
	s.AdversarialClients = false
	var requests []*request
	for index := range s.TenantCount {
		requests = append(requests, s.newRequest(protocol.TenantID(index+1)))
		s.submitAttempt(requests[index], lifecycle.KindExecute, 0).Async = true
	}
	s.runFor(time.Second)
	s.waitUntil(healingTimeout, s.findUnfinishedWork)
	s.blockPackets("partition of the workers", s.machines[roleWorker][0], duration, func(from, to *machine) bool {
		return from.role == roleGateway && to.role == roleWorker
	})
	for _, impaired := range s.machines[roleWorker] {
		s.recordOutage(impaired, outage{until: s.now + duration})
	}
	for _, read := range requests {
		s.submitAttempt(read, lifecycle.KindLookup, 0)
	}
	s.runFor(500 * time.Millisecond)
	if s.SettlementFault == UnloggedReadFailures {
		s.pauseGuards(duration / 2)
	}
	s.runFor(duration / 2)
	for _, read := range requests {
		if s.SettlementFault == StatusPolls {
			s.submitAttempt(read, drawElement(s, lifecycle.KindExecute, lifecycle.KindLookup), 0).Async = true
		}
	}
	s.runFor(duration/2 + rejoinTime)
}
