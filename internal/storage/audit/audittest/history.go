// Package audittest generates valid, seeded histories for tests and benchmarks of their readers.
package audittest

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/wal/waltest"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// Start is the first window of every history.
const Start protocol.Window = 1_800_000_000

// Deadline is that of every contract.
const Deadline = 300 * time.Millisecond

// History is a control log and shard logs under construction.
type History struct {
	Catalog *catalog.Catalog
	Shards  []*Shard
	// ControlSegmentBytes is the size of the control log's sealed segments, or 0 for none.
	ControlSegmentBytes int
	control             [][]byte
}

// Shard is one shard's log under construction, with the ledger that it yields.
type Shard struct {
	Ledger  *ledger.Ledger
	Entries [][]byte
	// ClusterVersion is that of the next entries.
	ClusterVersion codec.ClusterVersion
	encoder        record.Encoder
}

// NewHistory returns a cluster with the model "sim". Tenant n is "tenant-n", on shard (n-1) modulo
// shardCount; the first len(floors) have contracts. Worker n is "worker-n" and serves 100/s.
func NewHistory(shardCount, tenantCount, workerCount int, floors ...uint32) *History {
	history, now := &History{Catalog: &catalog.Catalog{}}, (Start - 1).Start()
	change := &catalog.Change{
		Time:         now,
		Settings:     []catalog.Settings{catalog.DefaultSettings},
		PlansVersion: 1,
		Plans:        catalog.Plans{{From: Start}},
		Models: []catalog.Model{
			{ID: 1, Name: "sim", LiveWorkers: uint64(workerCount), LiveCapacityRPS: uint64(100 * workerCount)},
		},
	}
	for index := range shardCount {
		change.Shards = append(change.Shards, catalog.Shard{ID: protocol.ShardID(index)})
		history.Shards = append(history.Shards, &Shard{Ledger: ledger.New()})
	}
	for index := range tenantCount {
		id := protocol.TenantID(index + 1)
		change.Tenants = append(
			change.Tenants,
			catalog.Tenant{ID: id, Name: fmt.Sprint("tenant-", id), Shard: protocol.ShardID(index % shardCount)},
		)
		change.Keys = append(change.Keys, catalog.Key{ID: protocol.KeyID(id), Tenant: id})
	}
	for index := range workerCount {
		change.Workers = append(change.Workers, catalog.Worker{ID: protocol.WorkerID(index + 1), ModelID: 1,
			Registration: protocol.Registration{Name: fmt.Sprint("worker-", index+1), Slots: 16, CapacityRPS: 100}})
	}
	for index, floor := range floors {
		change.Plans[0].Contracts = append(
			change.Plans[0].Contracts,
			catalog.Contract{
				Tenant:          protocol.TenantID(index + 1),
				Model:           1,
				FloorRPS:        floor,
				ReservedRPS:     floor,
				Deadline:        Deadline,
				Burst:           floor,
				MaxRequestBytes: catalog.DefaultMaxRequestBytes,
			},
		)
		change.Models[0].FloorSumRPS += uint64(floor)
		change.Models[0].ReservedRPS += uint64(floor)
	}
	history.AppendChange(change)
	for index, shard := range history.Shards {
		shard.AppendEntry(now, history.GetPlans(protocol.ShardID(index)))
	}
	return history
}

// AppendChange appends an entry to the control log.
func (h *History) AppendChange(change *catalog.Change) {
	change.Version = h.Catalog.Version + 1
	h.Catalog, h.control = h.Catalog.Apply(change), append(h.control, codec.Append(nil, change))
}

// AppendEdits is AppendChange in the control leader's encoding, which has only the edits of the contracts.
func (h *History) AppendEdits(change *catalog.Change) {
	change.Version = h.Catalog.Version + 1
	h.Catalog, h.control = h.Catalog.Apply(change), append(h.control, h.Catalog.EncodeChange(change))
}

// RenewLeases makes the control log as recent as the shards.
func (h *History) RenewLeases() {
	for _, shard := range h.Shards {
		if shard.Ledger.Time > h.Catalog.Time {
			h.AppendChange(&catalog.Change{Time: shard.Ledger.Time, LastWorkerID: h.Catalog.LastWorkerID})
		}
	}
}

// GetPlans returns a shard's part of the current plans.
func (h *History) GetPlans(shard protocol.ShardID) *record.Plans {
	return record.NewPlans(h.Catalog, shard)
}

// AppendEntry appends an entry of records, void or not.
func (s *Shard) AppendEntry(now protocol.Time, records ...record.Record) {
	s.beginEntry(now)
	for _, next := range records {
		_ = s.appendRecord(next) // Tests of replay need void records.
	}
	s.endEntry()
}

// AppendUnchecked appends an entry of records that follows the decision lastDecision. It leaves the ledger unchanged.
func (s *Shard) AppendUnchecked(now protocol.Time, lastDecision protocol.DecisionID, records ...record.Record) {
	s.encoder.Begin(s.encoder.Bytes(), record.Header{Time: now, LeaseUntil: now, LastDecision: lastDecision})
	for _, next := range records {
		s.encoder.Append(next)
	}
	s.endEntry()
}

func (s *Shard) beginEntry(now protocol.Time) {
	header := record.Header{Time: now, LeaseUntil: now.Add(catalog.ReservationLease - 100*time.Millisecond),
		LastDecision: s.Ledger.LastDecision, LastAssignment: s.Ledger.LastAssignment,
		ArchiveGeneration: s.Ledger.Generation, ClusterVersion: s.ClusterVersion}
	s.encoder.Begin(s.encoder.Bytes(), header)
	s.Ledger.Begin(header)
}

func (s *Shard) appendRecord(next record.Record) error {
	s.encoder.Append(next)
	return s.Ledger.Apply(next)
}

func (s *Shard) endEntry() { s.Entries = append(s.Entries, slices.Clone(s.encoder.Bytes())) }

// Write creates a guard's data directory, with sealed segments of about segmentBytes and an unsealed tail.
func (h *History) Write(t testing.TB, directory string, segmentBytes int) {
	writeGroup(t, filepath.Join(directory, "control"), protocol.ControlGroup, h.control,
		cmp.Or(h.ControlSegmentBytes, math.MaxInt))
	for index, shard := range h.Shards {
		writeGroup(
			t,
			filepath.Join(directory, fmt.Sprint("shard-", index)),
			protocol.ShardID(index).Group(),
			shard.Entries,
			segmentBytes,
		)
	}
}

func writeGroup(t testing.TB, directory string, group uint32, entries [][]byte, segmentBytes int) {
	var sealed [][][]byte
	first, size := 0, 0
	for index, entry := range entries {
		size += len(entry)
		if size >= segmentBytes {
			sealed = append(sealed, entries[first:index+1])
			first = index + 1
			size = 0
		}
	}
	waltest.WriteLog(t, directory, group, sealed, entries[first:])
}

// Load describes generated traffic: Zipf tenants, lognormal sizes and service times, 2% refusals
// of best-effort requests and 1% failures. Each shard gets the whole rate.
type Load struct {
	Seed              uint64
	Duration          time.Duration
	EntryInterval     time.Duration
	RequestsPerEntry  int
	Gateways          int
	GatewaysPerEntry  int
	TimeOrderedIDs    bool // UUIDv7 instead of UUIDv4
	GenerationEntries int  // closed tickets in each generation of request IDs
}

type generator struct {
	Load
	t           testing.TB
	shard       *Shard
	random      *rand.Rand
	tenants     []protocol.TenantID
	zipf        *rand.Zipf
	workerCount int
	handles     []uint64 // by gateway
	outcomes    map[int][]record.Outcome
}

// AppendLoad appends traffic from Start. Tickets that would end after the load stay open.
func (h *History) AppendLoad(t testing.TB, load Load) {
	for index, shard := range h.Shards {
		g := &generator{Load: load, t: t, shard: shard, random: rand.New(rand.NewPCG(load.Seed, uint64(index))),
			workerCount: h.Catalog.Workers.Len(), handles: make([]uint64, load.Gateways), outcomes: map[int][]record.Outcome{}}
		for tenant := range h.Catalog.Tenants.All() {
			if int(tenant.Shard) == index {
				g.tenants = append(g.tenants, tenant.ID)
			}
		}
		g.zipf = rand.NewZipf(g.random, 1.01, 1, uint64(len(g.tenants)-1))
		for step := range int(load.Duration / load.EntryInterval) {
			g.appendEntry(
				step,
				Start.Start().Add(time.Duration(step+1)*load.EntryInterval+time.Duration(g.random.IntN(100))*time.Microsecond),
			)
		}
	}
}

func (g *generator) appendRecord(next record.Record) {
	if err := g.shard.appendRecord(next); err != nil {
		require.NoError(g.t, err, "%+v", next)
	}
}

func (g *generator) appendGateway(index int) {
	g.appendRecord(
		&record.Gateway{Incarnation: protocol.Incarnation(index+1) * 0x9e3779b97f4a7c15, DecidedBelow: g.handles[index]},
	)
}

func (g *generator) appendEntry(step int, now protocol.Time) {
	previous := g.shard.Ledger.Time.Window()
	g.shard.beginEntry(now)
	for gateway := 0; gateway < g.Gateways && now.Window() > previous; gateway++ {
		g.appendGateway(gateway)
		g.appendRecord(&record.Counts{Counts: protocol.Counts{From: previous, Through: now.Window() - 1}})
	}
	for index := range g.outcomes[step] {
		g.appendRecord(&g.outcomes[step][index])
	}
	delete(g.outcomes, step)
	gateway, perGateway := 0, max(g.RequestsPerEntry/cmp.Or(g.GatewaysPerEntry, 1), 1)
	for index := range g.RequestsPerEntry {
		if index%perGateway == 0 {
			gateway = g.random.IntN(g.Gateways)
			g.appendGateway(gateway)
		}
		g.handles[gateway]++
		g.appendRequest(step, now, g.handles[gateway])
	}
	if g.shard.Ledger.GetClosedTickets().Len() >= g.GenerationEntries {
		g.appendRecord(&record.Evict{PruneThrough: now.Add(-catalog.DefaultSettings.RequestIDRetention).Window()})
	}
	g.shard.endEntry()
}

func (g *generator) drawLognormal(median, sigma float64) float64 {
	return median * math.Exp(sigma*g.random.NormFloat64())
}

func (g *generator) drawWorker() protocol.WorkerID {
	return protocol.WorkerID(1 + g.random.IntN(g.workerCount))
}

func (g *generator) drawRequestID(now protocol.Time) []byte {
	var id uuid.UUID
	high, version := g.random.Uint64(), byte(0x40)
	if g.TimeOrderedIDs {
		high, version = uint64(now/1000)<<16|high&0xffff, 0x70
	}
	binary.BigEndian.PutUint64(id[:], high)
	binary.BigEndian.PutUint64(id[8:], g.random.Uint64())
	id[6], id[8] = id[6]&0x0f|version, id[8]&0x3f|0x80
	return []byte(id.String())
}

func (g *generator) appendRequest(step int, now protocol.Time, handle uint64) {
	tenant := g.tenants[g.zipf.Uint64()]
	prompt := uint32(g.drawLognormal(500, 1))
	output := uint32(g.drawLognormal(100, 1))
	execution := time.Duration(g.drawLognormal(100e6, 0.8))
	decision := record.Decision{ID: g.shard.Ledger.LastDecision + 1, Attempt: protocol.Attempt{
		Handle:    handle,
		Tenant:    tenant,
		Model:     1,
		Key:       protocol.KeyID(tenant),
		RequestID: g.drawRequestID(now),
		BodyHash:  g.random.Uint64(),
		Arrival:   max(now-protocol.Time(g.drawLognormal(1500, 0.5)), Start.Start()),
		Size: protocol.RequestSize{
			BodyBytes:    4*prompt + 80 + g.random.Uint32N(4),
			PromptTokens: prompt,
			MaxTokens:    output,
		},
	}}
	if g.shard.Ledger.GetFloorStatus(&decision.Attempt).Entitlement == ledger.Reserved {
		decision.Class, decision.Conforming = protocol.Assured, true
	} else if g.random.IntN(50) == 0 {
		decision.Cause, decision.Override = protocol.CodeOverloaded, protocol.OverrideNoCapacity
	}
	decision.Proposal = protocol.Proposal{
		Present: true,
		Admit:   true,
		Class:   decision.Class,
		Median:  time.Duration(g.drawLognormal(float64(execution), 0.2)),
		Workers: [protocol.MaxProposedWorkers]protocol.WorkerID{g.drawWorker(), g.drawWorker(), g.drawWorker()},
	}
	g.appendRecord(&decision)
	if decision.Cause != protocol.CodeNone {
		return
	}
	g.appendRecord(
		&record.Assign{
			Ticket:     decision.ID,
			Assignment: g.shard.Ledger.LastAssignment + 1,
			Worker:     decision.Proposal.Workers[0],
			Priority:   protocol.PriorityBestEffort * protocol.Priority(1-decision.Class),
		},
	)
	outcome := protocol.Outcome{Billed: true, PromptTokens: prompt, CompletionTokens: output,
		WorkerQueue: time.Duration(g.drawLognormal(50e3, 1)), Execution: execution}
	if g.random.IntN(100) == 0 {
		outcome = protocol.Outcome{Cause: protocol.CodeWorkerError, Execution: execution}
	}
	end := step + 1 + int(execution/g.EntryInterval)
	g.outcomes[end] = append(g.outcomes[end], record.Outcome{Ticket: decision.ID, Outcome: outcome})
}
