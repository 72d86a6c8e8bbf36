package shard_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	benchmarkGateways, benchmarkWorkers, benchmarkTenants = 64, 2000, 400
	benchmarkStep                                         = 2 * time.Millisecond
	// A request runs for minServiceSteps to maxServiceSteps.
	minServiceSteps, maxServiceSteps = 10, 35
)

func newBenchmarkCatalog(rate int, now protocol.Time) *catalog.Catalog {
	slots, capacity := uint32(rate*3/25/benchmarkWorkers+1), uint32(rate*13/10/benchmarkWorkers)
	change := catalog.Change{
		Version:      1,
		Time:         now,
		LastWorkerID: benchmarkWorkers,
		Settings:     []catalog.Settings{catalog.DefaultSettings},
		Shards:       []catalog.Shard{{}},
		PlansVersion: 1,
		Plans:        make(catalog.Plans, 1),
		Models: []catalog.Model{
			{
				ID:              1,
				Name:            "model",
				LiveWorkers:     benchmarkWorkers,
				LiveSlots:       uint64(slots) * benchmarkWorkers,
				LiveCapacityRPS: uint64(capacity) * benchmarkWorkers,
			},
		},
	}
	for id := protocol.TenantID(1); id <= benchmarkTenants; id++ {
		change.Tenants = append(change.Tenants, catalog.Tenant{ID: id, Name: fmt.Sprint(id), Weight: 1})
		if floor := uint32(rate / 10 / int(id)); id <= benchmarkTenants/10 {
			change.Plans[0].Contracts = append(
				change.Plans[0].Contracts,
				catalog.Contract{Tenant: id, Model: 1, FloorRPS: floor, ReservedRPS: floor,
					Burst: floor / 10, Deadline: 320 * time.Millisecond, MaxRequestBytes: catalog.DefaultMaxRequestBytes},
			)
		}
	}
	for id := 1; id <= benchmarkWorkers; id++ {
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

// benchmarkGateway has the reports that are due in each of the next steps.
type benchmarkGateway struct {
	batch      protocol.ShardRequest
	reply      protocol.ShardReply
	lastHandle uint64
	reports    [maxServiceSteps + 1][]protocol.Report
}

// newBenchmarkGateways returns gateways, and a batch with one request for each.
func newBenchmarkGateways(count int) ([]benchmarkGateway, *shard.Batch) {
	gateways, batch := make([]benchmarkGateway, count), new(shard.Batch)
	for index := range gateways {
		gateways[index].batch = protocol.ShardRequest{
			SessionHeader: protocol.SessionHeader{Gateway: protocol.Incarnation(index + 1), Epoch: 1},
			Synchronized:  true,
		}
		batch.Requests = append(batch.Requests, new(shard.Request))
	}
	return gateways, batch
}

func (g *benchmarkGateway) encodeBatch(random *rand.Rand, now protocol.Time, step, attemptCount int) []byte {
	due := &g.reports[step%len(g.reports)]
	g.batch.DecidedBelow, g.batch.Attempts, g.batch.Reports, *due = g.lastHandle+1, g.batch.Attempts[:0], *due, (*due)[:0]
	for range attemptCount {
		var id [16]byte
		var text requestid.UUIDText
		binary.LittleEndian.PutUint64(id[8:], random.Uint64())
		binary.LittleEndian.PutUint32(id[:], random.Uint32())
		text.Format(&id)
		g.lastHandle++
		tenant := protocol.TenantID(math.Pow(benchmarkTenants, random.Float64()))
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
					MaxTokens:    maxServiceSteps,
				},
			},
		)
	}
	payload := codec.Append(nil, &g.batch)
	g.batch.Sequence++
	return payload
}

func (g *benchmarkGateway) scheduleReports(t testing.TB, random *rand.Rand, step int, encodedReply []byte) {
	require.NoError(t, codec.Decode(encodedReply, &g.reply))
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
						Execution:        time.Duration(stepCount-1) * benchmarkStep,
					},
				},
			)
		}
	}
}

// BenchmarkStages reports the time that a request and its outcome take in each stage of a shard, without I/O.
// The stages take turns on one core, so each finds the cache as cold as after a thread's migration.
func BenchmarkStages(b *testing.B) {
	for _, test := range []struct{ gatewayCount, attemptCount int }{{64, 6}, {64, 24}, {384, 1}} {
		rate := test.attemptCount * test.gatewayCount * int(time.Second/benchmarkStep)
		b.Run(fmt.Sprintf("rate=%d/batches=%d", rate, test.gatewayCount), func(b *testing.B) {
			benchmarkStages(b, rate, test.gatewayCount, test.attemptCount)
		})
	}
}

func benchmarkStages(b *testing.B, rate, gatewayCount, attemptCount int) {
	random, now := rand.New(rand.NewPCG(1, 1)), protocol.Time(1_800_000_000e6)
	current, committed := newBenchmarkCatalog(rate, now), ledger.New()
	config := shard.Config{GenerationSize: shard.DefaultGenerationSize, Watchdog: new(shard.Watchdog)}
	leader := shard.NewLeader(config, committed.Clone())
	gateways, batch := newBenchmarkGateways(gatewayCount)
	var (
		decoder  record.Decoder
		counts   stats.Collector
		payloads = make([][]byte, gatewayCount)
		logBytes int
		draft    *shard.Draft
		output   shard.Output
	)
	counts.Reset(committed)
	totals := map[string]time.Duration{}
	timeStage := func(name string, run func()) {
		start := time.Now()
		run()
		totals[name] += time.Since(start)
	}
	for step := 0; b.Loop(); step++ {
		now = now.Add(benchmarkStep)
		if step%100 == 0 {
			current = current.Apply(&catalog.Change{Version: current.Version + 1, Time: now, LastWorkerID: benchmarkWorkers})
		}
		for index := range gateways {
			payloads[index] = gateways[index].encodeBatch(random, now, step, attemptCount)
		}
		timeStage("prepare", func() {
			for index, request := range batch.Requests {
				if err := request.Decode(0, payloads[index]); err != nil {
					b.Fatal(err)
				}
			}
			batch.Now, batch.ArchiveGeneration = now, committed.Generation
			batch.Prepare(current)
		})
		timeStage("decide", func() {
			draft = leader.Step(shard.Input{Now: now, SinceLastStep: benchmarkStep, Catalog: current, Batch: batch})
		})
		timeStage("encode", func() { output = draft.Encode() })
		timeStage("apply", func() {
			for _, entry := range output.Entries {
				logBytes += len(entry)
				header, _ := decoder.Begin(entry)
				committed.Begin(header)
				for records := decoder.NextBatch(); len(records) > 0; records = decoder.NextBatch() {
					committed.Prefetch(records)
					for _, next := range records {
						_ = counts.Apply(committed, next) // counts.Voided has the errors.
					}
				}
			}
		})
		for _, encoded := range output.Replies {
			gateways[encoded.Gateway-1].scheduleReports(b, random, step, encoded.Payload)
		}
	}
	requestCount := b.N * attemptCount * gatewayCount
	require.Zero(b, counts.Voided)
	admitted := counts.SumRequests().Admitted
	require.EqualValues(b, requestCount, admitted[protocol.Assured]+admitted[protocol.BestEffort])
	b.ReportMetric(float64(logBytes)/float64(requestCount), "log-bytes/request")
	for name, total := range totals {
		b.ReportMetric(float64(total)/float64(requestCount), name+"-ns/request")
	}
}
