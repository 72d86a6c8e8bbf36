package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/guard/shardhost"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// recoveryTime is how long after an overload everything must be normal.
const recoveryTime = time.Second

// Flood is a kind of added traffic.
type Flood uint8

// The floods.
const (
	// BestEffortFlood comes from the tenants without a contract, and KeyedFlood too, with Idempotency-Keys.
	BestEffortFlood Flood = iota
	KeyedFlood
	// AboveFloorFlood comes from the second half of the contracts.
	AboveFloorFlood
	// DuplicateFlood repeats one request of the last contract, and LookupFlood looks up one of the last tenant.
	DuplicateFlood
	LookupFlood
)

// Overload is traffic that is added from Start to End of Scenario.Duration.
type Overload struct {
	Flood      Flood
	RPS        int
	Start, End time.Duration
}

// Period has the new requests that clients sent in an interval.
type Period struct {
	Duration time.Duration
	// AddedLatencies has, in ascending order, those of the conforming requests.
	AddedLatencies []time.Duration
	// FloodingAddedLatencies has those of the contracts that flood instead.
	FloodingAddedLatencies []time.Duration
	// Assured and BestEffort count the completions by class, and Unserved the other requests.
	Assured, BestEffort, Unserved int
}

// Periods are the intervals before an Overload, during it, and from recoveryTime after it.
type Periods struct{ Before, During, After Period }

// DrawOverloadScenario returns a cluster that can serve about 2,500 requests a second. Its floors are 800, with
// deadlines of 300 ms, and other tenants offer 200. For 3 s, flood adds five times that capacity.
func DrawOverloadScenario(seed uint64, flood Flood, sharing Sharing) Scenario {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 3))}
	drawn := Scenario{
		Seed: seed, Mode: NoFaults,
		GuardCount: 3, VoterCount: 3, ShardCount: 1, GatewayCount: [...]int{1, 4, 12}[seed%3], WorkerCount: 8,
		NetworkDelay: s.drawDuration(50*time.Microsecond, 500*time.Microsecond),
		DiskDelay:    s.drawDuration(100*time.Microsecond, time.Millisecond),
		Duration:     6 * time.Second,
		Overload:     Overload{Flood: flood, RPS: 12_500, Start: time.Second, End: 4 * time.Second},
		Costs: Costs{
			Sharing: sharing, Frame: 10 * time.Microsecond, Kilobyte: 50 * time.Microsecond, Submit: 5 * time.Microsecond,
			Attempt: 200 * time.Microsecond, Report: 50 * time.Microsecond, Query: 25 * time.Microsecond,
			StealPercent: 20,
		},
		Floors: []uint32{400, 10, 300, 90}, TenantCount: 8, BestEffortRPS: 50, LoadFactors: []float64{1},
		WorkerSlots: 128, WorkerCapacityRPS: 1000, ServiceTime: 100 * time.Millisecond, CancelDelay: time.Millisecond,
		Settings: catalog.DefaultSettings, Routing: lifecycle.RouteDirect, GenerationSize: shard.DefaultGenerationSize,
		MaxWorkerLinks: 100, InboxLimits: shardhost.DefaultInboxLimits,
	}
	drawn.InboxLimits.StepItems = 32 // A step then takes about as long as a real one.
	drawn.Overload.Start += s.drawDuration(0, 100*time.Millisecond)
	return drawn
}

func (s *simulation) getFloodingTenants() (first, last int) {
	switch s.Overload.Flood {
	case AboveFloorFlood:
		return len(s.Floors)/2 + 1, len(s.Floors)
	case DuplicateFlood:
		return len(s.Floors), len(s.Floors)
	default:
		return len(s.Floors) + 1, s.TenantCount
	}
}

func (s *simulation) startOverload() {
	overload := &s.Overload
	if overload.RPS == 0 {
		return
	}
	firstTenant, lastTenant := s.getFloodingTenants()
	var repeated *request
	end := s.now + overload.End
	var send func()
	send = func() {
		switch {
		case repeated != nil && overload.Flood == DuplicateFlood:
			s.submitAttempt(repeated, lifecycle.KindExecute, 0)
		case repeated != nil && overload.Flood == LookupFlood:
			s.submitAttempt(repeated, lifecycle.KindLookup, 0)
		default:
			tenant := lastTenant
			if repeated != nil {
				tenant = firstTenant + s.random.IntN(lastTenant-firstTenant+1)
			}
			repeated = s.newRequest(protocol.TenantID(tenant))
			repeated.isDuplicateFlood = overload.Flood == DuplicateFlood
			repeated.generatedID = overload.Flood == BestEffortFlood || overload.Flood == AboveFloorFlood
			s.submitAttempt(repeated, lifecycle.KindExecute, 0)
		}
		if s.now < end {
			s.scheduleExternal(time.Duration(s.random.ExpFloat64()*float64(time.Second))/time.Duration(overload.RPS), send)
		}
	}
	s.scheduleExternal(overload.Start, send)
}

func (s *simulation) summarizePeriods() Periods {
	if s.Overload == (Overload{}) {
		return Periods{}
	}
	return Periods{
		Before: s.summarizePeriod(0, s.Overload.Start),
		During: s.summarizePeriod(s.Overload.Start, s.Overload.End),
		After:  s.summarizePeriod(s.Overload.End+recoveryTime, s.Duration),
	}
}

func (s *simulation) summarizePeriod(start, end time.Duration) Period {
	period := Period{Duration: end - start}
	for _, offered := range s.history.requests {
		if len(offered.attempts) == 0 {
			continue
		}
		first := offered.attempts[0]
		if offset := first.submittedAt - (s.faultsEnd - s.Duration); offset < start || offset >= end {
			continue
		}
		switch {
		case !first.isCompleted():
			period.Unserved++
		case first.ticket.Class == protocol.BestEffort:
			period.BestEffort++
		default:
			period.Assured++
		}
		latencies := &period.AddedLatencies
		if firstFlooding, _ := s.getFloodingTenants(); int(offered.tenant) >= firstFlooding {
			latencies = &period.FloodingAddedLatencies
		}
		if first.Status.Conforming {
			*latencies = append(*latencies, first.finishedAt-first.submittedAt-offered.body.serviceTime)
		}
	}
	slices.Sort(period.AddedLatencies)
	slices.Sort(period.FloodingAddedLatencies)
	return period
}
