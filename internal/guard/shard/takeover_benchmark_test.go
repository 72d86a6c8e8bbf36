package shard_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// BenchmarkTakeover reports the time from an election to the new leader's first request, at the open tickets of the peak.
func BenchmarkTakeover(b *testing.B) {
	const attemptsPerGateway = 400
	random, now := rand.New(rand.NewPCG(1, 1)), protocol.Time(1_800_000_000e6)
	current, committed := newBenchmarkCatalog(400_000, now), ledger.New()
	previous := shard.NewLeader(shard.Config{GenerationSize: shard.DefaultGenerationSize}, committed)
	gateways, batch := newBenchmarkGateways(benchmarkGateways)
	for index, request := range batch.Requests {
		require.NoError(b, request.Decode(0, gateways[index].encodeBatch(random, now, 0, attemptsPerGateway)))
	}
	batch.Now = now
	batch.Prepare(current)
	input := shard.Input{Now: now, SinceLastStep: benchmarkStep, Catalog: current, Batch: batch}
	previous.Step(input)
	input.Batch = new(shard.Batch)
	for b.Loop() {
		b.StopTimer()
		config := shard.Config{GenerationSize: shard.DefaultGenerationSize}
		for range committed.GetOpenTicketCount() {
			committed.PrepareClone()
			config.Spare.Grow(len(committed.GetTickets()))
		}
		b.StartTimer()
		shard.NewLeader(config, committed.Clone()).Step(input)
	}
	b.ReportMetric(float64(committed.GetOpenTicketCount()), "tickets")
}
