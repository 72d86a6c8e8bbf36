package simulation

import (
	"io"
	"math/rand/v2"
	"time"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/guard/shardhost"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// Mode selects the faults, and so the time limits that apply. Safety is checked in every mode.
type Mode uint8

// The modes.
const (
	NoFaults Mode = iota
	// GuardFailure fails one guard at a time, usually a leader. No floor may be missed.
	GuardFailure
	// MinorityFailures adds failures of any gateways and workers. All time limits apply.
	MinorityFailures
	// GuardOutages fails any guards together. No shortfall may be reported.
	GuardOutages
	// AllFaults fails anything.
	AllFaults
)

func (m Mode) keepsMajority() bool { return m <= MinorityFailures }

// Bug is a defect that the simulation plants around the production code, to test the checker.
type Bug uint8

// The bugs.
const (
	NoBug Bug = iota
	// AcknowledgeBeforeSync reports a write as durable when it is issued.
	AcknowledgeBeforeSync
	// NoFence makes a worker reject an assignment that has not arrived, without remembering that.
	NoFence
	// TrustLabel makes a request best-effort when the learner says so.
	TrustLabel
	// KeepExpiredWorkerLease renews the leases of silent workers.
	KeepExpiredWorkerLease
	// KeepExpiredReservationLease lets a shard decide without contact with the control group.
	KeepExpiredReservationLease
	// ReplyOnLastAccepted sends leases on the worker process's connection that the guard accepted last.
	ReplyOnLastAccepted
	// DropRedirectCounts makes a gateway forward a redirect without its window counts.
	DropRedirectCounts
	// SealWithoutRequestIDs makes the source of a move state that it has no timestamped request ID.
	SealWithoutRequestIDs
	// DropHandover makes a gateway forward a redirect without its balance and open tickets.
	DropHandover
)

// Scenario determines a run.
type Scenario struct {
	Seed uint64
	Mode Mode
	Bug  Bug
	// Log, unless nil, receives every fault, message about a request, and answer.
	Log io.Writer

	// Each group has VoterCount voters. The control group's are the first guards.
	GuardCount, VoterCount, ShardCount, GatewayCount, WorkerCount int
	NetworkDelay, DiskDelay                                       time.Duration // each varies up to twice this
	// Duration is the time of load and faults, before healing.
	Duration time.Duration
	// GuardFaultInterval is the mean time between guard faults that may overlap. Zero draws one.
	GuardFaultInterval time.Duration
	// MoveInterval is the mean time between commands to move a tenant. Zero moves none.
	MoveInterval time.Duration
	// HasControlPartition replaces the failures of single guards with one partition of the control leader from
	// all non-voters. It requires a mode that keeps a majority.
	HasControlPartition bool
	// HasZoneLoss replaces all faults with the outage of one zone, and stalls of up to MaxStall on every machine.
	HasZoneLoss bool
	MaxStall    time.Duration
	// RouteFault, unless NoRouteFault, replaces all faults too.
	RouteFault RouteFault
	// HasRelayPartition replaces all faults with that of DrawRelayPartitionScenario.
	HasRelayPartition bool
	// GatewayOutage, unless 0, is the duration of one pause or isolation of all gateways but the first.
	GatewayOutage time.Duration
	// LeaderFailureAt, unless 0, is when the first shard's leader is paused; see DrawElectionScenario.
	LeaderFailureAt time.Duration
	// ReadFault follows Duration.
	ReadFault ReadFault
	// SettlementFault, unless NoSettlementFault, also makes the run wait for the settlement of every completion.
	SettlementFault SettlementFault
	// ClusterVersion selects the formats and the ledger's rules.
	ClusterVersion codec.ClusterVersion
	// ClockStep, unless 0, is a step of all guards' wall clocks in the middle of Duration.
	ClockStep time.Duration

	// Costs and Overload are zero unless the scenario models processors.
	Costs    Costs
	Overload Overload

	// Floors has one element for each tenant with a contract. The other tenants offer BestEffortRPS.
	Floors                     []uint32
	TenantCount, BestEffortRPS int
	// The tenants of each of the first SubsetShardCount shards use only the gateways of their cell.
	SubsetShardCount int
	// ShardStride is the distance between the first guards of two consecutive shards, by default 1.
	ShardStride int
	// LoadFactors are the multiples of its floor, or of BestEffortRPS, that a tenant may offer in a second.
	LoadFactors                            []float64
	AdversarialClients, AdversarialLearner bool

	WorkerSlots, WorkerCapacityRPS uint32
	ServiceTime, CancelDelay       time.Duration

	Settings                                         catalog.Settings
	Routing                                          lifecycle.Routing
	GenerationSize, ResultCacheBytes, MaxWorkerLinks int
	SegmentBytes                                     int64
	InboxLimits                                      shardhost.InboxLimits
	// HasSmallOutputLimits lets one large result exceed the size limit, or fill a worker's storage.
	HasSmallOutputLimits bool
	// HasTokenFloors gives the tenants with an even index token floors.
	HasTokenFloors bool
	// Limits, unless nil, has those of each tenant. The last tenant is then suspended at times.
	Limits []catalog.Limits
	// HasAlias makes the clients request an alias of the pool and its adapters.
	HasAlias bool
	// HasResultStore makes the workers write to a store that is slow and sometimes fails. No node reads it.
	HasResultStore bool
	// MinFlushInterval replaces a shorter protocol.ShardReply.FlushInterval, as if the leader had hundreds of
	// idle gateways besides the simulated ones.
	MinFlushInterval time.Duration
	// OverlapItems, unless 0, replaces shard.DefaultOverlapItems, which the steps of a small scenario do not reach.
	OverlapItems int
	// CellRotationPeriod, unless 0, is the time after which each gateway moves to the next cell.
	CellRotationPeriod time.Duration
}

// DrawScenario returns the small scenario of a seed.
func DrawScenario(seed uint64) Scenario { return drawScenario(seed, 1) }

func drawScenario(seed uint64, minShardCount int) Scenario {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 1))}
	drawn := Scenario{
		Seed:         seed,
		Mode:         [...]Mode{AllFaults, GuardFailure, AllFaults, MinorityFailures, GuardOutages}[seed%5],
		ShardCount:   max(drawElement(s, 1, 1, 2, 3), minShardCount),
		VoterCount:   drawElement(s, 3, 3, 3, 3, 3, 5),
		GatewayCount: 2 + s.random.IntN(2),
		WorkerCount:  1 + s.random.IntN(5),
		NetworkDelay: s.drawDuration(
			50*time.Microsecond,
			time.Millisecond,
		),
		DiskDelay:          s.drawDuration(100*time.Microsecond, 3*time.Millisecond),
		Duration:           7 * time.Second,
		BestEffortRPS:      2 + s.random.IntN(8),
		LoadFactors:        []float64{0.3, 1, 1, 2},
		AdversarialClients: true,
		AdversarialLearner: s.drawPercent(70),
		WorkerSlots:        uint32(1 + s.random.IntN(4)),
		CancelDelay:        drawElement(s, 0, 20*time.Millisecond, time.Second, -time.Second),
		Settings: catalog.Settings{RequestTimeout: drawElement(s, 2*time.Second, 10*time.Minute, 10*time.Minute),
			QueueTimeout: drawElement(s, time.Second, 3*time.Second), RequestIDRetention: 24 * time.Hour},
		Routing: drawElement(s, lifecycle.RouteDirect, lifecycle.RouteAuto, lifecycle.RouteRelay),
		GenerationSize: drawElement(
			s,
			1,
			5,
			40,
			shard.DefaultGenerationSize,
		),
		ResultCacheBytes: drawElement(s, 0, 4<<10, 64<<10),
		MaxWorkerLinks:   drawElement(s, 2, 100, 100),
		SegmentBytes:     drawElement[int64](s, 2<<10, 8<<10, 32<<10),
	}
	if seed%7 != 6 { // The others are in a rolling upgrade.
		drawn.ClusterVersion = codec.NewestClusterVersion
	}
	drawn.HasSmallOutputLimits = s.drawPercent(25)
	drawn.InboxLimits = shardhost.DefaultInboxLimits
	if s.drawPercent(30) { // A few requests are then a backlog.
		drawn.InboxLimits = shardhost.InboxLimits{StepItems: 1, MaxItems: drawElement(s, 50, 1000)}
	}
	if drawn.Routing == lifecycle.RouteRelay { // The leaders of 640 and 2,560 gateways ask for these intervals.
		drawn.MinFlushInterval = drawElement(s, 0, 4*time.Millisecond, 16*time.Millisecond)
	}
	if drawn.Routing == lifecycle.RouteAuto {
		drawn.CellRotationPeriod = time.Second
	}
	if !drawn.Mode.keepsMajority() && s.drawPercent(10) {
		drawn.VoterCount = 1
	}
	drawn.GuardCount = drawn.VoterCount
	if drawn.VoterCount == 3 && drawn.ShardCount > 1 {
		drawn.GuardCount = drawElement(s, 3, 4, 6)
	}
	if drawn.Settings.RequestTimeout < time.Minute && s.drawPercent(50) {
		drawn.Settings.RequestIDRetention = drawn.Settings.RequestTimeout
	}
	drawn.WorkerCapacityRPS = uint32(12+s.random.IntN(30)) / uint32(drawn.WorkerCount)
	drawn.ServiceTime = time.Duration(drawn.WorkerSlots) * time.Second / time.Duration(2*drawn.WorkerCapacityRPS)
	// In half of the scenarios the floors sum to exactly the capacity.
	floorSum := int(drawn.WorkerCapacityRPS) * drawn.WorkerCount * drawElement(s, 100, 100, 80, 50) / 100
	drawn.Floors = make([]uint32, drawn.ShardCount+1)
	for unit := range floorSum {
		if unit >= len(drawn.Floors) { // Every contract has a floor of at least 1.
			unit = s.random.IntN(1 + s.random.IntN(len(drawn.Floors)))
		}
		drawn.Floors[unit]++
	}
	drawn.TenantCount = len(drawn.Floors) + 1
	return drawn
}

// DrawStressScenario returns a minute of five guard faults a second, without load, with floors equal to capacity.
func DrawStressScenario(seed uint64) Scenario {
	drawn := DrawScenario(seed)
	drawn.Mode = GuardOutages
	drawn.Duration = time.Minute
	drawn.GuardFaultInterval = 200 * time.Millisecond
	drawn.LoadFactors = []float64{0}
	drawn.Floors[0] = drawn.WorkerCapacityRPS * uint32(drawn.WorkerCount)
	for _, floor := range drawn.Floors[1:] {
		drawn.Floors[0] -= floor
	}
	return drawn
}

// DrawControlPartitionScenario returns a scenario in which no replica of shard 0 reaches the control leader.
func DrawControlPartitionScenario(seed uint64) Scenario {
	drawn := drawScenario(seed, 2)
	drawn.Mode = GuardFailure
	drawn.VoterCount, drawn.GuardCount = 3, 6
	drawn.HasControlPartition = true
	drawn.SegmentBytes = 32 << 10 // The leader's memory then holds the log from before a relay is found.
	return drawn
}

// DrawGatewayOutageScenario returns a scenario with an outage of gateways that is about as long as the lease or the
// timeout of their keyless deliveries.
func DrawGatewayOutageScenario(seed uint64) Scenario {
	drawn := DrawScenario(5*seed + 1) // Its Mode is GuardFailure.
	drawn.Settings.RequestTimeout, drawn.Settings.RequestIDRetention = 10*time.Minute, 24*time.Hour
	drawn.GatewayOutage = [...]time.Duration{16 * time.Second, 29 * time.Second, 45 * time.Second}[seed%3]
	drawn.Duration = 3 * time.Second
	return drawn
}

// DrawClockStepScenario returns a scenario in which cluster time steps by 40 minutes or 48 hours under load.
func DrawClockStepScenario(seed uint64) Scenario {
	drawn := DrawScenario(seed)
	if seed%3 == 0 {
		drawn = DrawMoveScenario(seed)
	}
	drawn.ClockStep = [...]time.Duration{40 * time.Minute, 48 * time.Hour}[seed/5%2]
	return drawn
}

// NewLargeScenario returns 12 shards, 4,000 tenants, 640 gateways and 20,000
// workers, without faults, at a total rate of requestsPerSecond.
func NewLargeScenario(requestsPerSecond int) Scenario {
	large := Scenario{
		Mode:         NoFaults,
		GuardCount:   36,
		VoterCount:   3,
		ShardCount:   12,
		ShardStride:  3,
		GatewayCount: 640,
		WorkerCount:  20_000,
		NetworkDelay: 750 * time.Microsecond,
		DiskDelay:    400 * time.Microsecond,
		Duration:     3 * time.Second,
		Floors: make(
			[]uint32,
			400,
		),
		TenantCount:       4000,
		BestEffortRPS:     requestsPerSecond / 2 / 3600,
		LoadFactors:       []float64{1},
		WorkerSlots:       8,
		WorkerCapacityRPS: 120,
		ServiceTime:       60 * time.Millisecond,
		CancelDelay:       20 * time.Millisecond,
		Settings:          catalog.DefaultSettings,
		GenerationSize:    shard.DefaultGenerationSize,
		ResultCacheBytes:  16 << 10,
		MaxWorkerLinks:    16_000,
		InboxLimits:       shardhost.DefaultInboxLimits,
	}
	for index := range large.Floors {
		large.Floors[index] = uint32(requestsPerSecond / 2 / len(large.Floors))
	}
	return large
}
