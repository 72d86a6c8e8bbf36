package catalog

import (
	"crypto/sha256"
	"strconv"
	"strings"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Settings are the cluster-wide timeouts.
type Settings struct {
	RequestTimeout, QueueTimeout, RequestIDRetention time.Duration
}

// MaxSettingDuration is 100 years. A sum of two settings and a clock's reading then fits a time.Duration.
const MaxSettingDuration = 100 * 365 * 24 * time.Hour

// DefaultSettings are the settings of a new cluster.
var DefaultSettings = Settings{
	RequestTimeout:     10 * time.Minute,
	QueueTimeout:       10 * time.Second,
	RequestIDRetention: 24 * time.Hour,
}

// clampDurations limits each value to MaxSettingDuration.
func (s Settings) clampDurations() Settings {
	return Settings{
		RequestTimeout:     min(s.RequestTimeout, MaxSettingDuration),
		QueueTimeout:       min(s.QueueTimeout, MaxSettingDuration),
		RequestIDRetention: min(s.RequestIDRetention, MaxSettingDuration),
	}
}

// Code implements codec.Codable.
func (s *Settings) Code(c *codec.Coder) {
	codec.Duration(c, &s.RequestTimeout)
	codec.Duration(c, &s.QueueTimeout)
	codec.Duration(c, &s.RequestIDRetention)
}

// Member is a guard process.
type Member struct {
	ID                                protocol.MemberID
	Name, Address, AdminAddress, Zone string
	// ControlVoter is set if its control replica is meant to vote.
	ControlVoter bool
	Removed      bool
	// Joining is set from its registration until an addition has given it all its groups.
	Joining bool `json:",omitempty"`
	// Leaving is set from the start of its removal from the cluster, until an addition of it finishes.
	Leaving bool `json:",omitempty"`
}

// Code implements codec.Codable.
func (m *Member) Code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	codec.String(c, &m.Name)
	codec.String(c, &m.Address)
	codec.String(c, &m.AdminAddress)
	codec.String(c, &m.Zone)
	codec.Flags(c, &m.ControlVoter, &m.Removed, &m.Joining, &m.Leaving)
}

// Shard is the placement of one shard.
type Shard struct {
	ID protocol.ShardID
	// Replicas are the members that host it; the first is the preferred leader.
	Replicas []protocol.MemberID
	// Pending are the first replicas of a new shard that have yet to create it on
	// disk. No replica runs until the list is empty, and none is created afterwards
	// except from its peers.
	Pending []protocol.MemberID
	// Removed never returns to false. Such a shard only answers for the requests of its former tenants.
	Removed bool `json:",omitempty"`
}

// Code implements codec.Codable.
func (s *Shard) Code(c *codec.Coder) {
	id := uint32(s.ID)
	if codec.FlaggedUint(c, &id, &s.Removed); c.IsDecoding() { // The flag is only in format version 11.
		s.ID = protocol.ShardID(id)
	}
	codec.SliceFunc(c, &s.Replicas, codec.Uint[protocol.MemberID])
	codec.SliceFunc(c, &s.Pending, codec.Uint[protocol.MemberID])
}

// Tenant is a customer. A deleted tenant keeps its ID and name, for the audit log.
type Tenant struct {
	ID                    protocol.TenantID
	Name                  string
	Shard                 protocol.ShardID
	Weight                uint32 // its share of best-effort capacity
	RequireIdempotencyKey bool
	// OpaqueIdempotencyKeys never returns to false: keys are stored without the time by which they would be looked up.
	OpaqueIdempotencyKeys bool
	Deleted               bool
	// Suspended makes gateways refuse its inference requests, in-floor ones too.
	Suspended bool
	Limits    Limits
}

// GetListID implements Entity.
func (t *Tenant) GetListID() uint64 { return uint64(t.ID) }

// Code implements codec.Codable.
func (t *Tenant) Code(c *codec.Coder) {
	codec.Uint(c, &t.ID)
	codec.String(c, &t.Name)
	codec.Uint(c, &t.Shard)
	codec.Uint(c, &t.Weight)
	hasLimits := !t.Limits.IsZero() // Like Suspended, only in format version 11.
	codec.Flags(c, &t.RequireIdempotencyKey, &t.Deleted, &t.OpaqueIdempotencyKeys, &t.Suspended, &hasLimits)
	if hasLimits {
		t.Limits.Code(c)
	}
}

// IsPlaceholder reports whether the tenant only reserves the ID of one that a restore has lost.
func (t *Tenant) IsPlaceholder() bool {
	return t.Deleted && strings.TrimRight(t.Name, "#") == "#"+strconv.Itoa(int(t.ID))
}

// Model is a worker pool and its capacity.
type Model struct {
	ID   protocol.ModelID
	Name string
	// LiveWorkers, LiveSlots and LiveCapacityRPS sum the workers that count as capacity.
	LiveWorkers, LiveSlots, LiveCapacityRPS uint64
	// FloorSumRPS and ReservedRPS sum the contracts of the current plan.
	FloorSumRPS, ReservedRPS uint64
	// LiveCapacityTokens, FloorSumTokens and ReservedTokens are those sums in weighted tokens a second.
	LiveCapacityTokens, FloorSumTokens, ReservedTokens uint64
}

// IsPlaceholder reports whether the model only reserves the ID of one that a restore has lost.
func (m *Model) IsPlaceholder() bool {
	return m.LiveWorkers == 0 && strings.TrimRight(m.Name, "#") == "#"+strconv.Itoa(int(m.ID))
}

// Code implements codec.Codable.
func (m *Model) Code(c *codec.Coder) {
	hasTokens := m.LiveCapacityTokens|m.FloorSumTokens != 0
	if codec.FlaggedUint(c, &m.ID, &hasTokens); hasTokens {
		codec.Uint(c, &m.LiveCapacityTokens)
		codec.Uint(c, &m.FloorSumTokens)
		codec.Uint(c, &m.ReservedTokens)
	}
	codec.String(c, &m.Name)
	codec.Uint(c, &m.LiveWorkers)
	codec.Uint(c, &m.LiveSlots)
	codec.Uint(c, &m.LiveCapacityRPS)
	codec.Uint(c, &m.FloorSumRPS)
	codec.Uint(c, &m.ReservedRPS)
}

// Allotment divides a model's slots among the shards. It is a scheduling hint:
// no count depends on it, and the worker enforces its own slots.
type Allotment struct {
	Model   protocol.ModelID
	Weights []uint32 // by shard
}

// Code implements codec.Codable.
func (a *Allotment) Code(c *codec.Coder) {
	codec.Uint(c, &a.Model)
	codec.SliceFunc(c, &a.Weights, codec.Uint[uint32])
}

// Suspects lists the workers of a model that some shard has found slow, hung or failing, and none has
// found normal since. It is a scheduling hint, and does not change the model's capacity.
type Suspects struct {
	Model   protocol.ModelID
	Workers []protocol.WorkerHealthState // in ID order
	// HasTrials is set while some shard measures them with best-effort jobs, so that no assured job has to.
	HasTrials bool
}

// Code implements codec.Codable.
func (s *Suspects) Code(c *codec.Coder) {
	codec.Uint(c, &s.Model)
	codec.Slice(c, &s.Workers)
	codec.Flags(c, &s.HasTrials)
}

// ModelHeldSlots lists the slots of a model that moved tenants hold through their former shards.
// It is a scheduling hint.
type ModelHeldSlots struct {
	Model   protocol.ModelID
	Tenants []protocol.HeldSlots // by shard, then by tenant
}

// Code implements codec.Codable.
func (m *ModelHeldSlots) Code(c *codec.Coder) {
	codec.Uint(c, &m.Model)
	codec.Slice(c, &m.Tenants)
}

// SecretHash is the SHA-256 of an API key or admin token.
type SecretHash [sha256.Size]byte

// HashSecret hashes an API key or admin token.
func HashSecret(secret []byte) SecretHash { return sha256.Sum256(secret) }

// Key is a tenant's API key or, with Tenant 0, an admin token.
type Key struct {
	ID      protocol.KeyID
	Tenant  protocol.TenantID
	Label   string
	Hash    SecretHash
	Created protocol.Time
	// Expires, unless 0, ends an API key.
	Expires  protocol.Time
	ReadOnly bool // admin tokens only
	Revoked  bool
}

// GetListID implements Entity.
func (k *Key) GetListID() uint64 { return uint64(k.ID) }

// Code implements codec.Codable.
func (k *Key) Code(c *codec.Coder) {
	codec.Uint(c, &k.ID)
	codec.Uint(c, &k.Tenant)
	codec.String(c, &k.Label)
	codec.Array(c, k.Hash[:])
	codec.Int(c, &k.Created)
	hasExpiry := k.Expires != 0 // only in format version 11
	codec.Flags(c, &k.ReadOnly, &k.Revoked, &hasExpiry)
	if hasExpiry {
		codec.Int(c, &k.Expires)
	}
}

// IsExpired reports whether the key has ended by time now.
func (k *Key) IsExpired(now protocol.Time) bool { return k.Expires != 0 && k.Expires <= now }

// Liveness is the state of a worker's lease.
type Liveness uint8

// The states, in the order that silence causes them.
const (
	Live    Liveness = iota
	Silent           // it missed heartbeats: still capacity, but new tickets avoid it
	Expired          // its lease ended: not capacity, but its tickets stay open
	Lost             // final for this WorkerID: its tickets fail
)

// Worker is one registration of a worker.
type Worker struct {
	ID          protocol.WorkerID
	Incarnation protocol.Incarnation
	protocol.Registration
	ModelID  protocol.ModelID
	Health   protocol.WorkerHealth
	Liveness Liveness
	Drained  bool
	// MissedSince is the Elapsed at which the worker's silence began, or 0 while its heartbeats arrive.
	MissedSince time.Duration
	// Predecessors, oldest first, are the earlier registrations of this name whose results the worker may have.
	Predecessors []Predecessor
}

// CountsAsCapacity reports whether the worker's declared capacity backs reservations.
func (w *Worker) CountsAsCapacity() bool {
	return w.Liveness <= Silent && w.Health == protocol.WorkerHealthy && !w.Drained
}

// GetListID implements Entity.
func (w *Worker) GetListID() uint64 { return uint64(w.ID) }

// Code implements codec.Codable.
func (w *Worker) Code(c *codec.Coder) {
	codec.Uint(c, &w.ID)
	codec.Fixed64(c, &w.Incarnation)
	w.Registration.Code(c)
	hasTokens := w.CapacityTokens != 0
	if codec.FlaggedUint(c, &w.ModelID, &hasTokens); hasTokens {
		codec.Uint(c, &w.CapacityTokens)
	}
	codec.Uint(c, &w.Health)
	codec.Uint(c, &w.Liveness)
	hasVersion4Predecessors := false
	hasRetention := w.ResultRetention != 0 || len(w.Predecessors) > 0
	hasPrefillTokenTime := w.PrefillTokenTime != 0
	hasRemotePredecessor := false // only in format version 10
	hasUnaryTokenTime := w.UnaryTokenTime != 0
	hasZone := w.Zone != ""
	codec.Flags(c, &w.Drained, &hasVersion4Predecessors, &hasPrefillTokenTime, &hasRetention, &hasRemotePredecessor,
		&hasUnaryTokenTime, &hasZone)
	codec.Duration(c, &w.MissedSince)
	if hasPrefillTokenTime {
		codec.Duration(c, &w.PrefillTokenTime)
	}
	if hasUnaryTokenTime {
		codec.Duration(c, &w.UnaryTokenTime)
	}
	if hasVersion4Predecessors {
		w.Predecessors = decodeVersion4Predecessors(c)
	}
	if hasRetention {
		codec.Duration(c, &w.ResultRetention)
		codec.Slice(c, &w.Predecessors)
	}
	if hasZone {
		codec.String(c, &w.Zone)
	}
	if hasRemotePredecessor {
		new(Predecessor).Code(c)
	}
}
