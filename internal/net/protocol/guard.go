package protocol

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
)

// Frame is the type of a transport frame.
type Frame uint8

// The frame types, with their payloads. Each payload is empty, or starts with codec.BeginMessage or codec.BeginFormat.
const (
	// FramePing carries a Ping: to a guard; from a gateway to a worker, which answers with an empty FramePong.
	// A worker sends an empty one to a gateway, and ignores the payload of the answer.
	FramePing Frame = iota + 1
	FramePong       // Pong: from a guard, also unasked when a leader changes
	// FrameSubscribe goes from a gateway to a guard, which sends the missing changes or a snapshot, then each later one.
	FrameSubscribe
	FrameUnsubscribe     // empty
	FrameCatalogSnapshot // catalog.Change, to apply to an empty catalog
	FrameCatalogChange   // catalog.Change
	FrameShardRequest    // ShardRequest: gateway to any guard, which relays it to the leader
	FrameShardReply      // ShardReply
	FrameHeartbeats      // Heartbeats: worker to any guard
	FrameLeases          // Leases
	FrameDispatch        // Dispatch
	FrameDetach          // Detach
	FrameChunk           // Chunk
	FrameResult          // Result
	FrameStop            // Stop
	FrameStopReply       // StopReply
	FrameShardReport     // ShardReport: shard leader to control leader
	FrameRaft            // a group number as a varint, then a replication message
	FrameRead            // Read
	FrameAcks            // Acks
	FrameAckRequest      // AckRequest
	FrameStorageFull     // StorageFull
	FrameGuardList       // GuardList: from a guard to a worker, at first and after each change
	FrameBodyBlock       // BodyBlock
	FrameBodyAck         // empty: the answer to a BodyBlock
	FrameLinkOptions     // LinkOptions
	// FrameGatewayRegistration goes from a gateway to any guard, which relays it to the control leader.
	FrameGatewayRegistration
	FrameRelayed          // routing.RelayedFrame: between two guards, through a third
	FrameRedirectRequest  // RedirectRequest
	FrameRedirectReply    // RedirectReply
	FrameHeartbeatSummary // HeartbeatSummary: guard to control leader
	FrameSummaryAnswer    // SummaryAnswer

)

// GuardList tells a worker the cluster's current guards.
type GuardList struct {
	Addresses []string
	// Preferred has those of Addresses that the worker should use: the guards of one cell, and a fallback.
	// If it is empty, all are equal.
	Preferred []string
	// Voters has those of Addresses that vote in the control group.
	Voters []string
}

// Code implements codec.Codable.
func (l *GuardList) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.SliceFunc(c, &l.Addresses, codec.String)
	codec.SliceFunc(c, &l.Preferred, codec.String)
	codec.SliceFunc(c, &l.Voters, codec.String)
}

// Subscribe asks a guard for the catalog.
type Subscribe struct {
	// Version is the catalog that the sender has. A guard that still has all later
	// changes sends them instead of a snapshot.
	Version uint64
}

// Code implements codec.Codable.
func (s *Subscribe) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Uint(c, &s.Version)
}

// Ping asks a guard for the cluster time and the leaders.
type Ping struct {
	Sent time.Duration // the sender's monotonic clock
	// MutesAnnouncements asks for no unasked Pong on this connection until the next Ping. If every guard told
	// every gateway of an election, those packets would delay the heartbeats of all other groups.
	MutesAnnouncements bool
	// IsAnsweredElsewhere says that another guard has answered the sending worker's heartbeats before this one.
	IsAnsweredElsewhere bool
	// Profile is zero unless the sender is a gateway.
	Profile GatewayProfile
}

// Code implements codec.Codable.
func (p *Ping) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Int(c, &p.Sent)
	codec.Flags(c, &p.MutesAnnouncements, &p.IsAnsweredElsewhere)
	p.Profile.Code(c)
}

// Pong answers a Ping.
type Pong struct {
	Member MemberID
	Sent   time.Duration // from the Ping; 0 when unasked
	// Time is the guard's cluster time, or 0 while its clock is not synchronized.
	Time Time
	// Wall is the guard's own wall clock.
	Wall Time
	// CatalogTime is the Time of the guard's catalog.
	CatalogTime Time
	// WorkRate says how fast the guard would lead, relative to its peers. It is 0 if unknown.
	WorkRate uint64
	// StealPercent is the share of its machine's CPU time that a hypervisor has lately withheld.
	StealPercent uint8
	// DecisionCapacity is the requests a second that the guard could decide for a shard, or 0 if that is unknown.
	DecisionCapacity uint64
	// ProcessCapacity is the same for all of its shards together. It is 0 before cluster version 1.
	ProcessCapacity uint64
	// Leaders has one element for each group of which this guard knows a term.
	Leaders []Leader
	// SilentPeers are the guards that do not answer this one's pings. It is empty unless a guard sent the Ping.
	SilentPeers []MemberID
	// Routes has those of SilentPeers that this guard reaches through others.
	Routes []Route
	// CacheSecret is zero unless a guard sent the Ping.
	CacheSecret DatedCacheSecret
	// HasGateway says that a gateway is connected to this guard. It is false unless a guard sent the Ping.
	HasGateway bool
	// ShouldWorkerStay says that another guard is unlikely to answer heartbeats sooner: the control leader answers this
	// one, or most guards see no progress of the control group. It is false unless a worker sent the Ping.
	ShouldWorkerStay bool
}

// Code implements codec.Codable.
func (p *Pong) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Uint(c, &p.Member)
	codec.Int(c, &p.Sent)
	codec.Int(c, &p.Time)
	codec.Int(c, &p.Wall)
	codec.Int(c, &p.CatalogTime)
	codec.Uint(c, &p.WorkRate)
	codec.Uint(c, &p.StealPercent)
	codec.Uint(c, &p.DecisionCapacity)
	codec.Slice(c, &p.Leaders)
	codec.SliceFunc(c, &p.SilentPeers, codec.Uint)
	codec.Slice(c, &p.Routes)
	codec.Flags(c, &p.HasGateway, &p.ShouldWorkerStay)
	p.CacheSecret.Code(c)
	if c.GetClusterVersion() >= 1 {
		codec.Uint(c, &p.ProcessCapacity)
	} else if c.IsDecoding() {
		p.ProcessCapacity = 0
	}
}

// Route says that a guard reaches the guard To through RelayCount others.
type Route struct {
	To         MemberID
	RelayCount uint32
}

// Code implements codec.Codable.
func (r *Route) Code(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Uint(c, &r.RelayCount)
}

// Leader is the leader of a Raft group; a higher Term supersedes a lower one.
type Leader struct {
	Group  uint32
	Term   uint64
	Member MemberID // 0 when unknown
	// CreationEpoch is the epoch in which Group was added.
	CreationEpoch ClusterEpoch
}

// Code implements codec.Codable.
func (l *Leader) Code(c *codec.Coder) {
	codec.Uint(c, &l.Group)
	codec.Uint(c, &l.Term)
	codec.Uint(c, &l.Member)
	codec.Uint(c, &l.CreationEpoch)
}

// HeartbeatInterval is the time between a worker process's Heartbeats.
const HeartbeatInterval = 200 * time.Millisecond

// WorkerHealth is a worker's own statement about its capacity.
type WorkerHealth uint8

// The statements. Only a healthy worker counts as capacity and gets new tickets.
const (
	WorkerHealthy   WorkerHealth = iota
	WorkerUnhealthy              // its backend fails health checks or makes no progress
	WorkerStopping               // it is finishing its tickets before it exits
)

// Heartbeats renews the leases of all the workers that one process hosts.
type Heartbeats struct {
	Process Incarnation // of the transport connection; the guard routes Leases by it
	// SentAt is the sender's estimate of the lease clock, at most HeartbeatInterval after the last
	// Leases.Elapsed that it received. Heartbeats that were delayed, or whose sender receives no
	// answers, therefore prolong no lease. 0 means now.
	SentAt  time.Duration
	Workers []Heartbeat
	// StoreProblem is the error of the process's writes to its result store, or "". It has at most MaxProblemBytes.
	StoreProblem string
	// RequestsStop asks the leader to commit WorkerStopping for each worker once the floors no longer need it.
	RequestsStop bool
	// PreparedStore is Leases.PendingResultStore once the process has written to it, or "". It needs cluster version 1.
	PreparedStore string
	// Padding is empty or LinkPadding, and the guard removes it. It needs cluster version 1.
	Padding []byte
	// RequestsPadding asks for Leases.Padding in the answer. It needs cluster version 1.
	RequestsPadding bool
}

// LinkPadding makes a message fill a packet of 1,500 bytes, so that a link which drops such packets renews no lease.
// It must not be modified.
var LinkPadding = make([]byte, 1500)

// Code implements codec.Codable.
func (h *Heartbeats) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Fixed64(c, &h.Process)
	codec.Duration(c, &h.SentAt)
	codec.Slice(c, &h.Workers)
	codec.String(c, &h.StoreProblem)
	codec.Flags(c, &h.RequestsStop)
	codeStoreURL(c, &h.PreparedStore)
	if c.GetClusterVersion() >= 1 {
		codec.Bytes(c, &h.Padding)
		codec.Flags(c, &h.RequestsPadding)
	} else if c.IsDecoding() {
		h.Padding, h.RequestsPadding = nil, false
	}
}

// codeStoreURL codes a field that cluster version 0 lacks.
func codeStoreURL(c *codec.Coder, url *string) {
	if c.GetClusterVersion() >= 1 {
		codec.String(c, url)
	} else if c.IsDecoding() {
		*url = ""
	}
}

// Heartbeat is one worker's renewal. It carries a Registration from the start,
// and after LeaseUnknown, until LeaseGranted.
type Heartbeat struct {
	Incarnation  Incarnation
	Health       WorkerHealth
	Register     bool
	Registration Registration
	// UpdatesCancelDelay says that the Registration's CancelDelay, PrefillTokenTime and UnaryTokenTime, which are then
	// always sent, replace the registered ones.
	UpdatesCancelDelay bool
	// Problem is the reason for WorkerUnhealthy, or why a healthy worker's capacity is unconfirmed, or "".
	// It has at most MaxProblemBytes.
	Problem string
}

// MaxProblemBytes limits Heartbeat.Problem and Heartbeats.StoreProblem.
const MaxProblemBytes = 400

// Code implements codec.Codable.
func (h *Heartbeat) Code(c *codec.Coder) {
	codec.Fixed64(c, &h.Incarnation)
	codec.Uint(c, &h.Health)
	codec.String(c, &h.Problem)
	codec.Flags(c, &h.Register, &h.UpdatesCancelDelay)
	if h.Register {
		h.Registration.Code(c)
		codec.Uint(c, &h.Registration.CapacityTokens)
		codec.String(c, &h.Registration.Zone)
		codec.Duration(c, &h.Registration.ResultRetention)
	} else if h.UpdatesCancelDelay {
		codec.Duration(c, &h.Registration.CancelDelay)
	}
	if h.Register || h.UpdatesCancelDelay {
		codec.Duration(c, &h.Registration.PrefillTokenTime)
		codec.Duration(c, &h.Registration.UnaryTokenTime)
	}
}

// Limits on a Registration.
const (
	MaxNameBytes         = 255
	MaxWorkerSlots       = 65536
	MaxWorkerCapacityRPS = 10_000_000
)

// Registration is what a worker declares about itself.
type Registration struct {
	Name, Model, Address string
	Slots, CapacityRPS   uint32
	// CapacityTokens is the same capacity in weighted tokens a second, or 0 if it backs no token floor.
	CapacityTokens uint32
	// CancelDelay is how long a cancelled job keeps its slot; negative if jobs cannot be cancelled.
	CancelDelay time.Duration
	// PrefillTokenTime, unless 0, says that the worker reads a cancelled prompt to its end, which delays all
	// its slots. It is the time for each of RequestSize.GetPrefillTokens.
	PrefillTokenTime time.Duration
	// UnaryTokenTime, unless 0, says that the worker cannot cancel a unary generation, and reads its prompt once for
	// each sequence. CancelDelay is then that of the other jobs, and a stream's prompt can be cancelled too.
	// It is an upper estimate of the time for each output token.
	UnaryTokenTime time.Duration
	// ResultRetention is the least time for which the worker keeps an unfetched result.
	ResultRetention time.Duration
	// Zone is the failure domain, or "" if it is unknown.
	Zone string
}

// Code codes all fields up to CancelDelay. The earlier formats of the catalog lack the others.
func (r *Registration) Code(c *codec.Coder) {
	codec.String(c, &r.Name)
	codec.String(c, &r.Model)
	codec.String(c, &r.Address)
	codec.Uint(c, &r.Slots)
	codec.Uint(c, &r.CapacityRPS)
	codec.Duration(c, &r.CancelDelay)
}

// LeaseState answers a Heartbeat.
type LeaseState uint8

// The answers.
const (
	// LeaseGranted says that the worker is registered and counted as its Health says.
	LeaseGranted LeaseState = iota
	// LeasePending says that the registration or change of Health is not yet committed.
	LeasePending
	// LeaseUnknown says that the worker must register. If it was registered, its tickets have failed.
	LeaseUnknown
	// LeaseNameInUse says that a live worker at another address has this name.
	LeaseNameInUse
	// LeaseInvalid says that the Registration is outside the limits.
	LeaseInvalid
)

// Leases is a guard's answer to Heartbeats, which it sends once the control leader has confirmed them.
type Leases struct {
	Process Incarnation
	Elapsed time.Duration // the lease clock
	Workers []Lease
	// HasGateway says that a gateway is connected to the worker's guard, or to one of its peers.
	HasGateway bool
	// SilentShards are the shards whose leaders have not reported lately, so that they may be unable to commit.
	SilentShards []ShardID
	// CacheSecret is that of the guard to which the worker is connected.
	CacheSecret CacheSecret
	// AreKeysSuspended says that a restore has suspended the API keys.
	AreKeysSuspended bool
	// ResultStore is the URL of the shared result store, or "".
	ResultStore string
	// PendingResultStore, unless "", replaces it once a worker has written a marker there. It needs cluster version 1.
	PendingResultStore string
	// WorkerCount counts the workers with leases while there is a PendingResultStore. It needs cluster version 1.
	WorkerCount uint32
	// RequestsStoreProbe says that a worker has begun to fail on ResultStore, so the others must find out whether they
	// do. It needs cluster version 1.
	RequestsStoreProbe bool
	// OldestResultWindow is the window before which no client can ask for a result.
	OldestResultWindow Window
	// Padding is LinkPadding in the answer to Heartbeats.RequestsPadding. It needs cluster version 1.
	Padding []byte
}

// Code implements codec.Codable.
func (l *Leases) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Fixed64(c, &l.Process)
	codec.Duration(c, &l.Elapsed)
	codec.Slice(c, &l.Workers)
	codec.Flags(c, &l.HasGateway, &l.AreKeysSuspended)
	codec.String(c, &l.ResultStore)
	codeStoreURL(c, &l.PendingResultStore)
	if c.GetClusterVersion() >= 1 {
		codec.Uint(c, &l.WorkerCount)
		codec.Flags(c, &l.RequestsStoreProbe)
		codec.Bytes(c, &l.Padding)
	} else if c.IsDecoding() {
		l.WorkerCount, l.RequestsStoreProbe, l.Padding = 0, false, nil
	}
	codec.Int(c, &l.OldestResultWindow)
	codec.SliceFunc(c, &l.SilentShards, codec.Uint[ShardID])
	l.CacheSecret.Code(c)
}

// Lease is the answer for one worker.
type Lease struct {
	Incarnation Incarnation
	State       LeaseState
	Health      WorkerHealth // as committed
	// IsDrained says that an operator has taken the worker out of service.
	IsDrained bool
}

// Code implements codec.Codable.
func (l *Lease) Code(c *codec.Coder) {
	codec.Fixed64(c, &l.Incarnation)
	codec.Uint(c, &l.State)
	codec.Uint(c, &l.Health)
	codec.Flags(c, &l.IsDrained)
}

// ShardReport tells the control leader which reservations a shard has committed
// and how many slots it could use.
type ShardReport struct {
	Shard        ShardID
	PlansVersion uint64
	Demand       []Demand
	// CreatedBy, if not 0, says only that this member has created the new shard on its disk.
	CreatedBy MemberID
	Seal      Seal
	// UnknownTenants and UnknownModels are the highest IDs in the shard's ledger that the sender's catalog lacks.
	UnknownTenants []TenantID
	UnknownModels  []ModelID
	// Epoch is that of the sender's catalog.
	Epoch ClusterEpoch
	// IsTraffic says that the report has only Traffic, which omits the models without any.
	IsTraffic bool
	Traffic   []Traffic
}

// Code implements codec.Codable.
func (r *ShardReport) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Uint(c, &r.Shard)
	codec.Uint(c, &r.PlansVersion)
	codec.Slice(c, &r.Demand)
	codec.Uint(c, &r.CreatedBy)
	r.Seal.Code(c)
	codec.SliceFunc(c, &r.UnknownTenants, codec.Uint[TenantID])
	codec.SliceFunc(c, &r.UnknownModels, codec.Uint[ModelID])
	codec.Uint(c, &r.Epoch)
	codec.Flags(c, &r.IsTraffic)
	codec.Slice(c, &r.Traffic)
}

// Demand is the count of one model's slots that a shard could fill, by priority.
type Demand struct {
	Model ModelID
	// Required is what the shard's conforming jobs need now, plus the slots that it
	// holds on failed workers.
	Required uint32
	// Reserve is what Required would be if every contract used its floor.
	Reserve  uint32
	Borrowed uint32
	// BestEffort groups the tenants by their demand for each unit of weight.
	BestEffort []Claim
	// HealthChanges lists the workers whose health at this shard differs from the catalog's suspects.
	HealthChanges []WorkerHealthState
	// CanRunTrials is set if the shard assigns best-effort jobs, with which it measures the suspects again.
	CanRunTrials bool
	// HeldSlots lists the tenants that have moved to another shard, and still have long-running jobs here.
	HeldSlots []HeldSlots
}

// Code implements codec.Codable.
func (d *Demand) Code(c *codec.Coder) {
	codec.Uint(c, &d.Model)
	codec.Uint(c, &d.Required)
	codec.Uint(c, &d.Reserve)
	codec.Uint(c, &d.Borrowed)
	codec.Slice(c, &d.BestEffort)
	codec.Slice(c, &d.HealthChanges)
	codec.Flags(c, &d.CanRunTrials)
	codec.Slice(c, &d.HeldSlots)
}

// HeldSlots is the slots of a tenant's long-running jobs of PriorityConforming on one of its former shards.
// They count toward its slot share on its current shard.
type HeldSlots struct {
	Tenant    TenantID
	Shard     ShardID
	SlotCount uint32
}

// Code implements codec.Codable.
func (h *HeldSlots) Code(c *codec.Coder) {
	codec.Uint(c, &h.Tenant)
	codec.Uint(c, &h.Shard)
	codec.Uint(c, &h.SlotCount)
}

// HealthState is what a shard's measurements say of a worker whose heartbeats are normal.
type HealthState uint8

// The health states; see docs/scheduling.md.
const (
	HealthNormal HealthState = iota
	HealthSlow
	HealthHung
	HealthFailing
)

// WorkerHealthState is the health of one worker.
type WorkerHealthState struct {
	Worker WorkerID
	State  HealthState
}

// Code implements codec.Codable.
func (v *WorkerHealthState) Code(c *codec.Coder) {
	codec.Uint(c, &v.Worker)
	codec.Uint(c, &v.State)
	if v.State > HealthFailing {
		c.Fail()
	}
}

// Claim sums the demand and the weights of some tenants.
type Claim struct {
	Slots, Weight uint64
}

// Code implements codec.Codable.
func (m *Claim) Code(c *codec.Coder) {
	codec.Uint(c, &m.Slots)
	codec.Uint(c, &m.Weight)
}
