// Package lifecycle is the gateway's deterministic state machine: sessions with
// shard leaders, route choice among guards, the catalog subscription, calls to
// workers, and each request from its attempt to its committed outcome.
//
// It has no goroutines, clocks, sockets or randomness. The caller serializes all
// calls, passes a positive, non-decreasing monotonic time to each, and calls
// Advance after each group of inputs and at the time that Advance last returned.
package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// Routing selects the guard through which a session runs.
type Routing uint8

// The routings.
const (
	// RouteAuto sends to the guards of the gateway's cell, which relay to the leaders outside it.
	RouteAuto Routing = iota
	// RouteDirect dials every guard, and sends each shard's batches straight to its leader.
	RouteDirect
	// RouteRelay sends all batches to one guard, which relays them.
	RouteRelay
)

// Config configures a Machine.
type Config struct {
	Incarnation protocol.Incarnation
	// Guards are the addresses to start from; the catalog's members are added to them.
	Guards []string
	// DiscoveredGuards may be dialed too, until a catalog shows that they are no members.
	DiscoveredGuards []string
	DecisionTimeout  time.Duration
	Routing          Routing
	// RequestedCell, unless nil, replaces the cell that the control group would choose.
	RequestedCell *protocol.ShardID
	// FlushInterval is the least average time between two packets to guards.
	FlushInterval time.Duration
	// MaxWorkerLinks limits the connections to worker processes.
	MaxWorkerLinks int
	// MaxPredialedWorkers is the count of worker processes up to which all are dialed in advance.
	MaxPredialedWorkers int
	// Name, Endpoint and Memory are only reported to the guards.
	Name, Endpoint string
	Memory         protocol.InFloorMemory
	// Host is ShardRequest.Host. MeasureContention, unless nil, reports whether the process has waited for cores
	// since its previous call.
	Host              uint32
	MeasureContention func() (isContended bool)
	// Unreported is GetUnreportedWindows of the run in the previous epoch, if any.
	Unreported UnreportedWindows
}

// Output receives a Machine's effects, during the call that causes them. It must
// not call the Machine, and must encode or copy a message before it returns.
type Output interface {
	// MaintainGuard keeps a connection to the guard until ForgetGuard, and reports
	// each through HandleGuardConnect and HandleGuardDisconnect.
	MaintainGuard(*Guard)
	ForgetGuard(*Guard)
	// ReconnectGuard closes the guard's current connection.
	ReconnectGuard(*Guard)
	SendToGuard(*Guard, protocol.Frame, codec.Codable)

	// DialWorker dials once, and reports through HandleWorkerConnect and HandleWorkerDisconnect.
	DialWorker(*Link)
	// CloseWorker ends the link's dial or connection.
	CloseWorker(*Link)
	SendToWorker(*Link, protocol.Frame, codec.Codable)

	// Admit says that the request holds a ticket.
	Admit(*Request)
	// ReleaseBody says that a worker has started the request, whose Body is then set to nil.
	ReleaseBody(*Request)
	// GetOutputRoom returns how many more bytes the request's client may be given now.
	GetOutputRoom(*Request) int
	// GetMaxChunkBytes returns the largest part that the client may be given at once, or 0 for a whole block.
	GetMaxChunkBytes(*Request) int
	// ConfirmClient reports whether all the client's input from before the first call has been read, without a disconnect.
	ConfirmClient(*Request) bool
	// Deliver passes the next part of a stream, or of a completed response that is longer than
	// protocol.OutputBlockBytes. Request.StreamedBytes does not yet count it.
	Deliver(*Request, []byte)
	// ReadResultStore answers through HandleStoreRead.
	ReadResultStore(StoreRead)
	// Finish is the last call for a request, made exactly once.
	Finish(*Request)
}

// Statistics are a Machine's counters and gauges.
type Statistics struct {
	Sessions, RouteTimeouts, Batches, Subscriptions, WorkerDials uint64
	OpenRequests, WorkerLinks                                    int
	// BestEffortLimit is the lowest credit among the shards that have best-effort attempts waiting for it, or maxQuota.
	BestEffortLimit int
	// Delay is ShardRequest.Delay.
	Delay time.Duration
}

// Machine is one gateway incarnation's state. It runs the sessions with the shard leaders, and takes each request
// from its attempt to its outcome. Guards and Workers take the input from the connections to those nodes.
type Machine struct {
	environment
	Guards  GuardClient
	Workers WorkerClient

	nextFlush, nextExpiry, nextLinkTick time.Duration
	hasPendingItems                     bool
	// stopping is set by Stop, and refusesRequests also by RefuseRequests.
	stopping, refusesRequests bool

	lastHandle uint64
	requests   handleTable
	// undecided lists unanswered attempts in Handle order; each tick drops the answered ones.
	undecided []*Request
	// waiting lists the requests that have a timer; each tick drops the others.
	waiting    []*Request
	queryQuota quota
	// targetDelay is the queueing delay in admission above which best-effort attempts are shed.
	targetDelay time.Duration
	shedHints   map[poolKey]shedHint
	gates       contractGates
	// unheldKeys has the expiry of each key from ShardReply.UnheldKeys.
	limitHints map[protocol.TenantID]*limitHint
	unheldKeys map[protocol.RequestKey]time.Duration
	duplicates map[ticketKey]*duplicateHolds
	delay      delayMeter
	loss       lossMeter
	headroom   headroomController

	// uncounted holds the times of RecordUncounted that no session has yet, or is nil.
	uncounted *timeSpan
	// firstCountedWindow starts the Counts of every shard, also of one that is added later. It is 0 until then.
	firstCountedWindow protocol.Window
	registrar          registrar

	batch protocol.ShardRequest
}

// New returns a Machine, which at once asks output to connect to some of config.Guards.
func New(config Config, output Output) *Machine {
	m := &Machine{
		environment: environment{config: config, output: output, catalog: &catalog.Catalog{}},
		requests:    newHandleTable(),
		queryQuota:  newQuota(),
		duplicates:  map[ticketKey]*duplicateHolds{},
		limitHints:  map[protocol.TenantID]*limitHint{},
		unheldKeys:  map[protocol.RequestKey]time.Duration{},
		targetDelay: maxTargetDelay,
		gates:       newContractGates(),
		shedHints:   map[poolKey]shedHint{},
	}
	m.uncountedAfterCatalog = config.Unreported.AllShards
	m.registrar.expected = protocol.GatewayRegistration{
		Incarnation: config.Incarnation, Name: config.Name, Endpoint: config.Endpoint,
	}
	if config.RequestedCell != nil {
		m.registrar.expected.RequestedCell, m.registrar.expected.HasRequestedCell = *config.RequestedCell, true
	}
	m.Guards = GuardClient{
		environment: &m.environment,
		machine:     m,
		routes:      routeTable{incarnation: config.Incarnation, routing: config.Routing},
	}
	m.Workers = WorkerClient{
		environment: &m.environment,
		machine:     m,
		calls:       newHandleTable(),
		hasFailed:   map[modelKey]bool{},
		links:       newLinkPool(output, config.MaxWorkerLinks),
	}
	for _, address := range config.Guards {
		m.Guards.set.known = append(m.Guards.set.known, &Guard{Address: address, configured: true})
	}
	for _, address := range config.DiscoveredGuards {
		m.Guards.set.known = append(m.Guards.set.known, &Guard{Address: address})
	}
	m.Guards.selectGuards()
	return m
}

// GetCatalog returns the newest catalog, which is empty at first. Its Workers are valid until the next input.
func (m *Machine) GetCatalog() *catalog.Catalog { return m.catalog }

// GetClusterTime returns the estimate of cluster time, or 0. It is safe for concurrent use.
func (m *Machine) GetClusterTime(now time.Duration) protocol.Time { return m.clock.Now(now) }

// FindRequest returns the unfinished request with that Attempt.Handle, or nil.
func (m *Machine) FindRequest(handle uint64) *Request { return m.requests.getRequest(handle) }

// GetStatistics returns the counters and gauges.
func (m *Machine) GetStatistics() Statistics {
	m.statistics.OpenRequests = m.requests.count
	m.statistics.WorkerLinks = len(m.Workers.links.all)
	m.statistics.WorkerDials = m.Workers.links.dialCount
	m.statistics.BestEffortLimit = maxQuota
	m.statistics.Delay = m.delay.peak
	for _, s := range m.sessions {
		if s.isWaitingForCredit() {
			m.statistics.BestEffortLimit = min(m.statistics.BestEffortLimit, s.credit.granted)
		}
	}
	return m.statistics
}

func (m *Machine) adoptCatalog(next *catalog.Catalog) {
	if next.PlansVersion != m.catalog.PlansVersion {
		m.targetDelay = getTargetDelay(next.Plans.GetLatest())
	}
	m.catalog = next
	m.nextTick = min(m.nextTick, m.now) // requests may be waiting for this catalog
}
