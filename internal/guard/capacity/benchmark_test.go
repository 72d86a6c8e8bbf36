package capacity

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

func newPeakShape(gatewayCount, attemptCount int) shape {
	return shape{gatewayCount: gatewayCount, attemptCount: attemptCount, workerCount: 2000, maxServiceSteps: 35}
}

func requireAllAdmitted(t testing.TB, w *workload) (requestCount int) {
	requestCount = w.stepCount * w.attemptCount * w.gatewayCount
	require.Zero(t, w.counts.Voided)
	admitted := w.counts.SumRequests().Admitted
	require.EqualValues(t, requestCount, admitted[protocol.Assured]+admitted[protocol.BestEffort])
	return requestCount
}

// BenchmarkStages reports the time that a request and its outcome take in each stage of a shard.
// Each stage finds the cache as cold as after a thread's migration.
func BenchmarkStages(b *testing.B) {
	for _, size := range []shape{newPeakShape(64, 6), newPeakShape(64, 24), newPeakShape(384, 1)} {
		b.Run(fmt.Sprintf("rate=%d/batches=%d", size.getRate(), size.gatewayCount), func(b *testing.B) {
			w, totals := newWorkload(size, new(shard.Watchdog)), map[string]time.Duration{}
			for b.Loop() {
				times := w.runStep()
				totals["prepare"] += times.prepare
				totals["decide"] += times.decide
				totals["encode"] += times.encode
				totals["apply"] += times.apply
			}
			requestCount := float64(requireAllAdmitted(b, w))
			b.ReportMetric(float64(w.logBytes)/requestCount, "log-bytes/request")
			for name, total := range totals {
				b.ReportMetric(float64(total)/requestCount, name+"-ns/request")
			}
		})
	}
}

func BenchmarkMeasureCosts(b *testing.B) {
	var costs Costs
	for b.Loop() {
		costs = NewCalibration().MeasureCosts()
	}
	b.ReportMetric(float64(costs.Decide), "decide-ns/request")
	b.ReportMetric(float64(costs.Total), "total-ns/request")
}

// BenchmarkTakeover reports the time from an election to the end of the new leader's first step. Use -benchtime 5x.
func BenchmarkTakeover(b *testing.B) {
	for _, ticketCount := range []int{1000, 40_000, 1_000_000} {
		random, now, size := rand.New(rand.NewPCG(1, 1)), startTime, newPeakShape(64, 12)
		current, committed := size.newCatalog(), ledger.New()
		for worker := range current.Workers.All() {
			worker.Slots += uint32(3 * ticketCount / current.Workers.Len())
		}
		config := shard.Config{GenerationSize: shard.DefaultGenerationSize}
		previous := shard.NewLeader(config, committed)
		gateways, batch := size.newGateways()
		input := shard.Input{Now: now, SinceLastStep: stepInterval, Catalog: current, Batch: batch}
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
