package shard_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// BenchmarkTakeover reports the time from an election to the end of the new leader's first step. Use -benchtime 5x.
func BenchmarkTakeover(b *testing.B) {
	for _, ticketCount := range []int{1000, 40_000, 1_000_000} {
		random, now := rand.New(rand.NewPCG(1, 1)), protocol.Time(1_800_000_000e6)
		current, committed := newBenchmarkCatalog(400_000, now), ledger.New()
		for index := range current.Workers {
			current.Workers[index].Slots += uint32(3 * ticketCount / len(current.Workers))
		}
		config := shard.Config{GenerationSize: shard.DefaultGenerationSize}
		previous := shard.NewLeader(config, committed)
		gateways, batch := newBenchmarkGateways(benchmarkGateways)
		input := shard.Input{Now: now, SinceLastStep: benchmarkStep, Catalog: current, Batch: batch}
		var entries [][]byte
		for committed.GetOpenTicketCount() < ticketCount {
			for index, request := range batch.Requests {
				require.NoError(b, request.Decode(0, gateways[index].encodeBatch(random, now, 0, 16)))
			}
			batch.Now = now
			batch.Prepare(current)
			for _, entry := range previous.Step(input).EncodeEntries() {
				entries = append(entries, append([]byte(nil), entry...))
			}
		}
		input.Batch = new(shard.Batch)

		b.Run(fmt.Sprint("clone/", ticketCount), func(b *testing.B) {
			for b.Loop() {
				committed.Clone()
			}
		})
		b.Run(fmt.Sprint("clone and restore/", ticketCount), func(b *testing.B) {
			for b.Loop() {
				shard.NewLeader(config, committed.Clone()).Step(input)
			}
		})
		b.Run(fmt.Sprint("standby/", ticketCount), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				standby := shard.NewStandby(config, ledger.New())
				for _, entry := range entries {
					require.NoError(b, standby.Apply(entry, current))
				}
				b.StartTimer()
				standby.Promote().Step(input)
			}
		})
	}
}
