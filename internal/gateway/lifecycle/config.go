package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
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
	// MaxPredialedWorkers limits the worker processes that are dialed in advance.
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
	// TestWorkerRoute does nothing unless the link's TCP waits for a retransmission. It calls HandleHealedRoute if
	// another TCP connection then opens within RouteTestInterval, while the link still waits.
	TestWorkerRoute(*Link)
	SendToWorker(*Link, protocol.Frame, codec.Codable)

	// Admit says that the request holds a ticket.
	Admit(*Request)
	// ReleaseBody says that a worker has started the request, whose Body is then set to nil.
	ReleaseBody(*Request)
	// GetOutputRoom returns how many more bytes the request's client may be given now.
	GetOutputRoom(*Request) int
	// GetUnsentBytes returns at least the count of bytes from Deliver that the kernel has not accepted.
	GetUnsentBytes(*Request) int
	// GetMaxChunkBytes returns the largest part that the client may be given at once, or 0 for a whole block.
	GetMaxChunkBytes(*Request) int
	// ConfirmClient reports whether all the client's input from before the first call has been read, without a disconnect.
	ConfirmClient(*Request) bool
	// MayResetBeDelayed reports whether a disconnect could be read too late to retract a stream's content.
	MayResetBeDelayed(*Request) bool
	// Deliver passes the next part of a stream, or of a completed response that is longer than
	// protocol.OutputBlockBytes. Request.Delivery does not yet count it.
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
