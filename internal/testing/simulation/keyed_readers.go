package simulation

import (
	"time"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// ReadFault makes the first gateway fail to read results that the other gateways are delivering.
type ReadFault uint8

// The read faults.
const (
	NoReadFault ReadFault = iota
	// SlowReaders cuts the first gateway off from the workers, while the others' clients stall past the result retention.
	SlowReaders
	// CutOffReaders also cuts the other gateways off from the guards before their clients resume.
	CutOffReaders
	// LateAnswers restarts the workers while their answers to the other gateways are delayed.
	LateAnswers
)

const (
	// readFaultRetention is the workers' result retention with a ReadFault.
	readFaultRetention = protocol.DeliveryTimeout
	// readFaultDuration is the time from the end of the load to the end of a ReadFault.
	readFaultDuration = readFaultRetention + 20*time.Second
)

// DrawReadFaultScenario returns a scenario in which several gateways read each of some results by its request ID.
func DrawReadFaultScenario(seed uint64) Scenario {
	drawn := DrawScenario(5*seed + 1) // Its Mode is GuardFailure.
	drawn.Settings.RequestTimeout, drawn.Settings.RequestIDRetention = 10*time.Minute, 24*time.Hour
	drawn.ReadFault = SlowReaders + ReadFault(seed%3)
	drawn.Duration, drawn.MaxWorkerLinks, drawn.HasSmallOutputLimits = time.Second, 100, false
	return drawn
}

// runReadFault follows the load. It completes one asynchronous request of each tenant, and reads it during the fault.
func (s *simulation) runReadFault() {
	s.waitUntil(healingTimeout, s.findUnfinishedWork)
	s.AdversarialClients = false
	var requests []*request
	for index := range s.TenantCount {
		created := s.newRequest(protocol.TenantID(index + 1))
		if s.ReadFault != LateAnswers {
			created.body.eventBytes = maxOutputBytes / 4
		}
		s.submitAttempt(created, lifecycle.KindExecute, 0).Async = true
		requests = append(requests, created)
	}
	s.runFor(time.Second)
	s.waitUntil(healingTimeout, s.findUnfinishedWork)
	if s.ReadFault == LateAnswers {
		s.runLateAnswers(requests)
	} else {
		s.runSlowReaders(requests)
	}
}

func (s *simulation) submitRead(target *gateway, of *request) *attempt {
	return s.submitAttemptTo(target, of, drawElement(s, lifecycle.KindExecute, lifecycle.KindLookup), 0)
}

func (s *simulation) runSlowReaders(requests []*request) {
	s.isolateMachine(
		s.gateways[0].machine,
		readFaultDuration,
		func(other *machine) bool { return other.role == roleWorker },
	)
	for _, impaired := range s.machines[roleWorker] {
		s.recordOutage(impaired, outage{until: s.now + readFaultDuration})
	}
	for _, read := range requests {
		s.submitRead(s.gateways[0], read)
		if s.drawPercent(80) { // Any other result is credited.
			s.scheduleExternal(s.drawDuration(0, time.Second), func() {
				reader := s.submitRead(drawElement(s, s.gateways[1:]...), read)
				reader.bufferBytes = 1 + s.random.IntN(maxOutputBytes/4)
				reader.stalledUntil = s.now + s.drawDuration(readFaultRetention, readFaultDuration)
			})
		}
	}
	s.runFor(readFaultRetention - 5*time.Second)
	remaining := readFaultDuration - readFaultRetention + 5*time.Second
	if s.ReadFault == CutOffReaders {
		for _, target := range s.machines[roleGateway][1:] {
			s.isolateMachine(target, remaining, func(other *machine) bool { return other.role == roleGuard })
			s.recordOutage(target, outage{until: s.now + remaining, isSilent: true})
		}
	}
	s.runFor(remaining + rejoinTime)
}

func (s *simulation) runLateAnswers(requests []*request) {
	delay := s.drawDuration(500*time.Millisecond, 4*time.Second)
	s.blockPackets("delay of the workers' answers", s.gateways[1].machine, delay, func(from, to *machine) bool {
		return from.role == roleWorker && to.role == roleGateway && to.index > 0
	})
	for _, read := range requests {
		s.submitRead(drawElement(s, s.gateways[1:]...), read)
	}
	s.runFor(100 * time.Millisecond)
	for _, target := range s.machines[roleWorker] {
		s.stopMachine(target, false, time.Millisecond)
	}
	for _, read := range requests {
		s.submitRead(s.gateways[0], read)
	}
	s.runFor(delay + rejoinTime)
}
