package shard_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/requestid"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

const floorRPS = 3

// fixture is a shard whose entries commit at once, with one tenant and two workers.
type fixture struct {
	t                  *testing.T
	config             shard.Config
	now, lastStep      protocol.Time
	catalog            *catalog.Catalog
	committed, working *ledger.Ledger
	leader             *shard.Leader
	standby            *shard.Standby // unless nil, it follows the log and wins the next election
	archive            requestid.Table
	sessions           map[protocol.Incarnation]*protocol.SessionHeader // the next header of each gateway
	lastHandle         uint64
	lastGeneration     uint64
	resetCount         int
	lastReply          protocol.ShardReply
	wokenGateways      []protocol.Incarnation
	stops              []shard.Stop
	plantLookupFault   func(*shard.Batch)
	afterEntry         func() // unless nil, it is called after each commit
	isRestating        bool   // the gateways have not yet restated all their holds
	faults             []error
}

func newFixture(t *testing.T, generationSize int) *fixture {
	f := &fixture{
		t:         t,
		config:    shard.Config{GenerationSize: generationSize},
		now:       1_800_000_000e6,
		catalog:   new(catalog.Catalog),
		committed: ledger.New(),
	}
	f.committed.OnEvict = func(_ uint64, table *requestid.Table, _ protocol.Window) {
		for _, entry := range table.CopyEntries() {
			f.archive.Put(&entry)
		}
	}
	genesis := catalog.Change{
		Settings:     []catalog.Settings{catalog.DefaultSettings},
		Shards:       []catalog.Shard{{}},
		Tenants:      []catalog.Tenant{{ID: 1, Name: "tenant", Weight: 1}},
		PlansVersion: 1,
		Models: []catalog.Model{
			{
				ID:              1,
				Name:            "model",
				LiveWorkers:     2,
				LiveSlots:       16,
				LiveCapacityRPS: 20,
				FloorSumRPS:     floorRPS,
				ReservedRPS:     floorRPS,
			},
		},
		Plans: catalog.Plans{
			{Contracts: []catalog.Contract{{Tenant: 1, Model: 1, FloorRPS: floorRPS, ReservedRPS: floorRPS, Burst: floorRPS,
				Deadline: time.Minute, MaxRequestBytes: catalog.DefaultMaxRequestBytes}}},
		},
	}
	for id := 1; id <= 2; id++ {
		name := "worker-" + strconv.Itoa(id)
		genesis.Workers = append(
			genesis.Workers,
			catalog.Worker{ID: protocol.WorkerID(id), Incarnation: protocol.Incarnation(id), ModelID: 1,
				Registration: protocol.Registration{Name: name, Address: name, Model: "model", Slots: 8, CapacityRPS: 10}},
		)
	}
	f.changeCatalog(genesis)
	f.elect()
	return f
}

func (f *fixture) changeCatalog(change catalog.Change) {
	change.Version = f.catalog.Version + 1
	change.Time = f.now
	change.LastWorkerID = 2
	f.catalog = f.catalog.Apply(&change)
}

func (f *fixture) elect() {
	f.working, f.lastStep, f.sessions = f.committed.Clone(), f.now, map[protocol.Incarnation]*protocol.SessionHeader{}
	f.leader = shard.NewLeader(f.config, f.working)
	if f.standby != nil {
		f.leader = f.standby.Promote()
		f.standby = nil
	}
}

// step runs one step of the leader, commits its entries, and returns the updates in its replies.
func (f *fixture) step(stopReply *protocol.StopReply, requests ...*shard.Request) (updates []protocol.Update) {
	batch := shard.Batch{Requests: requests, Now: f.now, ArchiveGeneration: f.committed.Generation}
	batch.Prepare(f.catalog)
	f.archive.FillMissing(batch.Keys, batch.Archived)
	if f.plantLookupFault != nil {
		f.plantLookupFault(&batch)
	}
	input := shard.Input{Now: f.now, SinceLastStep: f.now.Sub(f.lastStep), Catalog: f.catalog, Batch: &batch}
	f.lastStep = f.now
	if stopReply != nil {
		input.StopReplies = append(input.StopReplies, stopReply)
	}
	output := f.leader.Step(input).Encode()
	if output.SchedulerFault != nil {
		require.NotNil(f.t, f.config.NewScheduler, output.SchedulerFault)
		f.faults = append(f.faults, output.SchedulerFault)
	}
	require.Empty(f.t, output.Voided)
	var decoder record.Decoder
	for _, entry := range output.Entries {
		header, err := decoder.Begin(entry)
		require.NoError(f.t, err)
		if f.standby != nil {
			require.NoError(f.t, f.standby.Apply(entry, f.catalog))
		}
		f.committed.Begin(header)
		for next := decoder.Next(); next != nil; next = decoder.Next() {
			require.NoError(f.t, f.committed.Apply(next))
		}
		if f.afterEntry != nil {
			f.afterEntry()
		}
	}
	for _, encoded := range output.Replies {
		var reply protocol.ShardReply
		require.NoError(f.t, codec.Decode(encoded.Payload, &reply))
		if reply.IsIdleCounts() {
			f.wokenGateways = append(f.wokenGateways, reply.Gateway)
			continue
		}
		f.lastReply = reply
		updates = append(updates, reply.Updates...)
		if reply.Reset {
			f.resetCount++
		}
	}
	if len(updates) > 0 {
		require.NotEmpty(f.t, output.Entries, "an update must wait for a commit")
	}
	f.stops = append(f.stops, output.Stops...)
	return updates
}

// run lets time pass with a current catalog and silent gateways.
func (f *fixture) run(duration time.Duration) {
	for range duration / shard.IdleTickInterval {
		f.now = f.now.Add(shard.IdleTickInterval)
		f.changeCatalog(catalog.Change{})
		f.step(nil)
	}
}

// send sends a gateway's next batch, in a new session if it has none.
func (f *fixture) send(gateway protocol.Incarnation, batch protocol.ShardRequest) []protocol.Update {
	if f.sessions[gateway] == nil {
		f.lastGeneration++
		f.sessions[gateway] = &protocol.SessionHeader{Gateway: gateway, Generation: f.lastGeneration}
	}
	batch.SessionHeader, batch.Synchronized = *f.sessions[gateway], !f.isRestating
	f.sessions[gateway].Sequence++
	return f.step(nil, &shard.Request{ShardRequest: batch})
}

func (f *fixture) newAttempt(requestID string) protocol.Attempt {
	f.lastHandle++
	return protocol.Attempt{Handle: f.lastHandle, Tenant: 1, Model: 1, RequestID: []byte(requestID), Arrival: f.now}
}

func (f *fixture) admit(gateway protocol.Incarnation, requestID string) protocol.Update {
	return f.send(gateway, protocol.ShardRequest{Attempts: []protocol.Attempt{f.newAttempt(requestID)}})[0]
}

func (f *fixture) query(gateway protocol.Incarnation, kind protocol.QueryKind, requestID string) protocol.Update {
	f.lastHandle++
	return f.send(gateway, protocol.ShardRequest{Queries: []protocol.Query{{Handle: f.lastHandle, Kind: kind, Key: protocol.NewRequestKey(1, []byte(requestID))}}})[0]
}

func (f *fixture) report(gateway protocol.Incarnation, ticket protocol.Update, kind protocol.ReportKind) {
	f.send(
		gateway,
		protocol.ShardRequest{
			Reports: []protocol.Report{
				{Handle: ticket.Handle, Ticket: ticket.Decision, Assignment: ticket.Assignment.ID, Kind: kind},
			},
		},
	)
}

// answerStop answers the latest Stop.
func (f *fixture) answerStop(state protocol.JobState) {
	require.NotEmpty(f.t, f.stops)
	stop := f.stops[len(f.stops)-1]
	f.step(
		&protocol.StopReply{Incarnation: stop.Incarnation, Ticket: stop.Ticket, Assignment: stop.Assignment, State: state},
	)
}
