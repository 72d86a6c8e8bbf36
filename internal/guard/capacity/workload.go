package capacity

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/guard/stats"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/requestid"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

const (
	tenantCount  = 400
	stepInterval = 2 * time.Millisecond
	startTime    = protocol.Time(1_800_000_000e6)
)

// shape is the size of a workload.
type shape struct {
	// Each gateway sends attemptCount attempts in each step.
	gatewayCount, attemptCount, workerCount int
	// A request runs for a third of maxServiceSteps to all of them.
	maxServiceSteps int
}

func (s shape) getRate() int { return s.attemptCount * s.gatewayCount * int(time.Second/stepInterval) }

// newCatalog returns a catalog whose floors are about 40% of the rate, and whose workers can serve all of it.
func (s shape) newCatalog() *catalog.Catalog {
	rate, workerCount := s.getRate(), uint64(s.workerCount)
	slots, capacity := uint32(rate*3/25/s.workerCount+1), uint32(rate*13/10/s.workerCount)
	change := catalog.Change{
		Version:      1,
		Time:         startTime,
		LastWorkerID: protocol.WorkerID(workerCount),
		Settings:     []catalog.Settings{catalog.DefaultSettings},
		Shards:       []catalog.Shard{{}},
		PlansVersion: 1,
		Plans:        make(catalog.Plans, 1),
		Models: []catalog.Model{
			{
				ID:              1,
				Name:            "model",
				LiveWorkers:     workerCount,
				LiveSlots:       uint64(slots) * workerCount,
				LiveCapacityRPS: uint64(capacity) * workerCount,
			},
		},
	}
	for id := protocol.TenantID(1); id <= tenantCount; id++ {
		change.Tenants = append(change.Tenants, catalog.Tenant{ID: id, Name: fmt.Sprint(id), Weight: 1})
		if floor := uint32(rate / 10 / int(id)); id <= tenantCount/10 {
			change.Plans[0].Contracts = append(
				change.Plans[0].Contracts,
				catalog.Contract{Tenant: id, Model: 1, FloorRPS: floor, ReservedRPS: floor,
					Burst: floor / 10, Deadline: 320 * time.Millisecond, MaxRequestBytes: catalog.DefaultMaxRequestBytes},
			)
		}
	}
	for id := 1; id <= s.workerCount; id++ {
		name := "worker-" + strconv.Itoa(id)
		change.Workers = append(
			change.Workers,
			catalog.Worker{
				ID:          protocol.WorkerID(id),
				Incarnation: protocol.Incarnation(id),
				ModelID:     1,
				Registration: protocol.Registration{
					Name:        name,
					Address:     name,
					Model:       "model",
					Slots:       slots,
					CapacityRPS: capacity,
				},
			},
		)
	}
	return new(catalog.Catalog).Apply(&change)
}

// gateway has the reports that are due in each of the next steps.
type gateway struct {
	batch      protocol.ShardRequest
	reply      protocol.ShardReply
	lastHandle uint64
	reports    [][]protocol.Report
}

// newGateways returns gateways, and a batch with one request for each.
func (s shape) newGateways() ([]gateway, *shard.Batch) {
	gateways, batch := make([]gateway, s.gatewayCount), new(shard.Batch)
	for index := range gateways {
		gateways[index].batch = protocol.ShardRequest{
			SessionHeader: protocol.SessionHeader{Gateway: protocol.Incarnation(index + 1), Generation: 1},
			Synchronized:  true,
		}
		gateways[index].reports = make([][]protocol.Report, s.maxServiceSteps+1)
		batch.Requests = append(batch.Requests, new(shard.Request))
	}
	return gateways, batch
}

func (g *gateway) encodeBatch(random *rand.Rand, now protocol.Time, step, attemptCount int) []byte {
	due := &g.reports[step%len(g.reports)]
	g.batch.DecidedBelow, g.batch.Attempts, g.batch.Reports, *due = g.lastHandle+1, g.batch.Attempts[:0], *due, (*due)[:0]
	for range attemptCount {
		var id [16]byte
		var text requestid.UUIDText
		binary.LittleEndian.PutUint64(id[8:], random.Uint64())
		binary.LittleEndian.PutUint32(id[:], random.Uint32())
		text.Format(&id)
		g.lastHandle++
		tenant := protocol.TenantID(math.Pow(tenantCount, random.Float64()))
		g.batch.Attempts = append(
			g.batch.Attempts,
			protocol.Attempt{
				Handle:    g.lastHandle,
				Tenant:    tenant,
				Model:     1,
				Key:       protocol.KeyID(tenant),
				RequestID: text[:],
				BodyHash:  random.Uint64(),
				Arrival:   now - protocol.Time(random.IntN(4000)),
				Size: protocol.RequestSize{
					BodyBytes:    200 + random.Uint32N(400),
					PromptTokens: 30 + random.Uint32N(130),
					MaxTokens:    uint32(len(g.reports)),
				},
			},
		)
	}
	payload := codec.Append(nil, &g.batch)
	g.batch.Sequence++
	return payload
}

func (g *gateway) scheduleReports(random *rand.Rand, step int, encodedReply []byte) {
	_ = codec.Decode(encodedReply, &g.reply) // The leader has just encoded it.
	minServiceSteps, maxServiceSteps := len(g.reports)/3+1, len(g.reports)-1
	for _, update := range g.reply.Updates {
		if update.State == protocol.StateAssigned {
			stepCount := minServiceSteps + random.IntN(maxServiceSteps-minServiceSteps)
			due := &g.reports[(step+stepCount)%len(g.reports)]
			*due = append(
				*due,
				protocol.Report{
					Handle:     update.Handle,
					Ticket:     update.Decision,
					Assignment: update.Assignment.ID,
					Outcome: protocol.Outcome{
						Billed:           true,
						PromptTokens:     64,
						CompletionTokens: uint32(stepCount),
						Execution:        time.Duration(stepCount-1) * stepInterval,
					},
				},
			)
		}
	}
}

// stageTimes has the time of each stage of a shard, without I/O.
type stageTimes struct{ prepare, decide, encode, apply time.Duration }

// workload runs a leader and one replica on synthetic requests and their outcomes. The stages take turns on one
// goroutine.
type workload struct {
	shape
	random    *rand.Rand
	now       protocol.Time
	stepCount int
	catalog   *catalog.Catalog
	leader    *shard.Leader
	gateways  []gateway
	payloads  [][]byte
	batch     *shard.Batch

	committed *ledger.Ledger
	decoder   record.Decoder
	counts    stats.Collector
	logBytes  int
}

func newWorkload(size shape, watchdog *shard.Watchdog) *workload {
	w := &workload{
		shape: size, random: rand.New(rand.NewPCG(1, 1)), now: startTime, catalog: size.newCatalog(),
		payloads: make([][]byte, size.gatewayCount), committed: ledger.New(),
	}
	config := shard.Config{GenerationSize: shard.DefaultGenerationSize, Watchdog: watchdog}
	if watchdog != nil {
		config.OverlapItems = shard.DefaultOverlapItems
	}
	w.leader = shard.NewLeader(config, w.committed.Clone())
	w.gateways, w.batch = size.newGateways()
	w.counts.Reset(w.committed)
	return w
}

func timeCall(call func()) time.Duration {
	start := time.Now()
	call()
	return time.Since(start)
}

func (w *workload) runStep() (times stageTimes) {
	w.now = w.now.Add(stepInterval)
	if w.stepCount%100 == 0 {
		w.catalog = w.catalog.Apply(
			&catalog.Change{Version: w.catalog.Version + 1, Time: w.now, LastWorkerID: w.catalog.LastWorkerID})
	}
	for index := range w.gateways {
		w.payloads[index] = w.gateways[index].encodeBatch(w.random, w.now, w.stepCount, w.attemptCount)
	}
	var draft *shard.Draft
	var output shard.Output
	times.prepare = timeCall(w.prepareBatch)
	times.decide = timeCall(func() {
		draft = w.leader.Step(shard.Input{Now: w.now, SinceLastStep: stepInterval, Catalog: w.catalog, Batch: w.batch})
	})
	times.encode = timeCall(func() { output = draft.Encode() })
	times.apply = timeCall(func() { w.applyEntries(output.Entries) })
	for _, encoded := range output.Replies {
		w.gateways[encoded.Gateway-1].scheduleReports(w.random, w.stepCount, encoded.Payload)
	}
	w.stepCount++
	return times
}

func (w *workload) prepareBatch() {
	for index, request := range w.batch.Requests {
		_ = request.Decode(0, w.payloads[index]) // encodeBatch has just encoded it.
	}
	w.batch.Now, w.batch.ArchiveGeneration = w.now, w.committed.Generation
	w.batch.Prepare(w.catalog)
}

func (w *workload) applyEntries(entries [][]byte) {
	for _, entry := range entries {
		w.logBytes += len(entry)
		header, _ := w.decoder.Begin(entry)
		w.committed.Begin(header)
		for records := w.decoder.NextBatch(); len(records) > 0; records = w.decoder.NextBatch() {
			w.committed.Prefetch(records)
			for _, next := range records {
				_ = w.counts.Apply(w.committed, next) // counts.Voided has the errors.
			}
		}
	}
}
