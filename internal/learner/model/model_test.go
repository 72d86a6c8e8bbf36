package model

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// fixture trains a model on workers with known per-token times.
type fixture struct {
	*Model
	random *rand.Rand
	now    protocol.Time
	loads  []protocol.WorkerLoad
	// getFactors returns a worker's multipliers of 0.1 ms per prompt token and 2 ms per output token.
	getFactors func(protocol.WorkerID) (prompt, output float64)
}

func newFixture(workerCount int, getFactors func(protocol.WorkerID) (prompt, output float64)) *fixture {
	f := &fixture{
		Model:      New(1),
		random:     rand.New(rand.NewPCG(2, 0)),
		now:        protocol.Window(1).Start(),
		getFactors: getFactors,
	}
	for id := range protocol.WorkerID(workerCount) {
		f.loads = append(f.loads, protocol.WorkerLoad{Worker: id + 1, Slots: 8})
	}
	f.trainFor(10 * time.Second)
	return f
}

func getEqualFactors(protocol.WorkerID) (prompt, output float64) { return 1, 1 }

// getGradedFactors makes worker 1 the fastest, and every tenth worker three times slower.
func getGradedFactors(id protocol.WorkerID) (prompt, output float64) {
	factor := math.Pow(3, float64((id-1)%10)/9)
	return factor, factor
}

func newRequest(promptTokens, maxTokens uint32) protocol.Features {
	return protocol.Features{Tenant: 1, Size: protocol.RequestSize{PromptTokens: promptTokens, MaxTokens: maxTokens}}
}

func (f *fixture) drawRequest() protocol.Features {
	return newRequest(uint32(200*math.Exp(f.random.NormFloat64())), 1+uint32(16*math.Exp(f.random.NormFloat64())))
}

func (f *fixture) drawEnd(id protocol.WorkerID, request protocol.Features) protocol.JobEnd {
	prompt, output := f.getFactors(id)
	seconds := (1e-4*prompt*float64(request.Size.PromptTokens) + 2e-3*output*float64(request.Size.MaxTokens)) * math.Exp(
		0.1*f.random.NormFloat64(),
	)
	return protocol.JobEnd{
		Worker:          id,
		AssignedAtStart: 1 + f.random.Uint32N(8),
		Features:        request,
		Outcome: protocol.Outcome{
			CompletionTokens: request.Size.MaxTokens,
			Execution:        time.Duration(seconds * float64(time.Second)),
		},
	}
}

func (f *fixture) sendFeed(feed protocol.Feed) {
	f.ApplyLoad(f.now, &feed)
	f.Train(f.now, &feed)
}

// trainFor completes 20 requests a second on each worker.
func (f *fixture) trainFor(duration time.Duration) {
	for end := f.now.Add(duration); f.now < end; f.now = f.now.Add(200 * time.Millisecond) {
		feed := protocol.Feed{Workers: f.loads}
		for index := range 4 * len(f.loads) {
			feed.Ends = append(feed.Ends, f.drawEnd(f.loads[index%len(f.loads)].Worker, f.drawRequest()))
		}
		f.sendFeed(feed)
	}
}

func (f *fixture) previewRequest(request protocol.Features) protocol.Proposal {
	proposals := make([]protocol.Proposal, 1)
	f.Preview(f.now, []protocol.Features{request}, proposals)
	return proposals[0]
}

func (f *fixture) proposeCopies(request protocol.Features, count int) []protocol.Proposal {
	features, proposals := make([]protocol.Features, count), make([]protocol.Proposal, count)
	for index := range features {
		features[index] = request
	}
	f.Propose(f.now, features, proposals)
	return proposals
}

func TestQuantilesAreCalibrated(t *testing.T) {
	const sampleCount = 20_000
	f := newFixture(40, getGradedFactors)
	belowMedianCount, belowP99Count := 0.0, 0.0
	for range sampleCount {
		request := f.drawRequest()
		proposal := f.previewRequest(request)
		execution := f.drawEnd(proposal.Workers[0], request).Outcome.Execution
		if execution <= proposal.Median {
			belowMedianCount++
		}
		if execution <= proposal.P99 {
			belowP99Count++
		}
	}
	assert.InDelta(t, 0.5, belowMedianCount/sampleCount, 0.1)
	assert.InDelta(t, 0.99, belowP99Count/sampleCount, 0.01)
}

func TestRouterMatchesRequestShapeToWorker(t *testing.T) {
	f := newFixture(2, func(id protocol.WorkerID) (prompt, output float64) { return float64(id), float64(3 - id) })
	assert.Equal(t, protocol.WorkerID(1), f.previewRequest(newRequest(4000, 1)).Workers[0])
	assert.Equal(t, protocol.WorkerID(2), f.previewRequest(newRequest(10, 200)).Workers[0])
}

func TestLastFastSlotIsKeptForALargeRequest(t *testing.T) {
	f := newFixture(2, func(id protocol.WorkerID) (prompt, output float64) { return float64(id), float64(id) })
	f.loads[0].Assigned = 7
	f.sendFeed(protocol.Feed{Workers: f.loads})
	assert.NotEqual(t, protocol.WorkerID(1), f.previewRequest(newRequest(20, 2)).Workers[0])
	assert.Equal(t, protocol.WorkerID(1), f.previewRequest(newRequest(2000, 500)).Workers[0])
}

func TestBatchSpreadsOverWorkersAndStartsAreCountedOnce(t *testing.T) {
	f := newFixture(10, getGradedFactors)
	var feed protocol.Feed
	for _, proposal := range f.proposeCopies(newRequest(200, 100), 80) {
		feed.Starts = append(feed.Starts, protocol.JobStart{Worker: proposal.Workers[0]})
	}
	requireLoad := func(expected int32) {
		for _, w := range f.workers {
			require.Equal(t, expected, w.getLoad())
		}
	}
	requireLoad(8)
	f.sendFeed(protocol.Feed{Starts: feed.Starts[:40]})
	requireLoad(8)
	f.now = f.now.Add(proposalLifetime)
	f.proposeCopies(protocol.Features{}, 0)
	f.sendFeed(protocol.Feed{Workers: f.loads})
	requireLoad(0)
}

func TestModelFollowsASlowdownAndARecovery(t *testing.T) {
	f, request := newFixture(10, getGradedFactors), newRequest(200, 200)
	f.getFactors = func(id protocol.WorkerID) (prompt, output float64) {
		if id == 1 {
			return 5, 5
		}
		return getGradedFactors(id)
	}
	f.trainFor(time.Second)
	assert.Equal(t, protocol.WorkerID(1), f.GetSlowestWorkers(0)[0])
	assert.NotContains(t, f.previewRequest(request).Workers, protocol.WorkerID(1))
	f.getFactors = getGradedFactors
	f.trainFor(2 * time.Second)
	assert.Contains(t, f.previewRequest(request).Workers, protocol.WorkerID(1))
}

func TestRouterAvoidsFailingAndDelistedWorkers(t *testing.T) {
	f := newFixture(10, getGradedFactors)
	failure := protocol.JobEnd{Worker: 1, Outcome: protocol.Outcome{Cause: protocol.CodeWorkerError}}
	f.sendFeed(protocol.Feed{Ends: []protocol.JobEnd{failure, failure, failure}})
	assert.NotContains(t, f.previewRequest(newRequest(200, 30)).Workers, protocol.WorkerID(1))
	f.ApplyLoad(f.now, &protocol.Feed{Workers: f.loads[9:]})
	assert.Equal(t, [3]protocol.WorkerID{10}, f.previewRequest(newRequest(200, 30)).Workers)
}

func TestAdmitterRefusesHeavyTenantsOnlyAfterSustainedSaturation(t *testing.T) {
	f, heavy := newFixture(2, getEqualFactors), newRequest(200, 16)
	light, assured := heavy, heavy
	light.Tenant = 2
	assured.Tenant = 3
	assured.FloorRPS = 100
	f.loads[0].Assigned, f.loads[1].Assigned = 8, 8
	f.sendFeed(protocol.Feed{Workers: f.loads})
	assert.True(t, f.proposeCopies(heavy, 100)[99].Admit)

	f.now = f.now.Add(500 * time.Millisecond)
	assert.False(t, f.previewRequest(heavy).Admit)
	assert.True(t, f.proposeCopies(light, 5)[4].Admit)
	proposals := f.proposeCopies(assured, 200)
	assert.True(t, proposals[99].Admit)
	assert.Equal(
		t,
		[]protocol.Class{protocol.Assured, protocol.BestEffort},
		[]protocol.Class{proposals[99].Class, proposals[199].Class},
	)

	f.sendFeed(protocol.Feed{Ends: []protocol.JobEnd{f.drawEnd(1, heavy)}})
	assert.True(t, f.previewRequest(heavy).Admit)
}

func TestExtremeOutcomesLeaveAValidCheckpoint(t *testing.T) {
	f := newFixture(4, getEqualFactors)
	drawExtreme := func() uint32 { return f.random.Uint32() >> f.random.IntN(33) }
	for range 20_000 {
		request := newRequest(drawExtreme(), drawExtreme())
		f.sendFeed(
			protocol.Feed{Ends: []protocol.JobEnd{
				{
					Worker:          protocol.WorkerID(f.random.IntN(6)),
					AssignedAtStart: drawExtreme(),
					Features:        request,
					Outcome: protocol.Outcome{
						CompletionTokens: drawExtreme(),
						Execution:        time.Duration(drawExtreme()) * time.Microsecond,
					},
				},
			}},
		)
		proposal := f.previewRequest(request)
		require.True(t, proposal.Median > 0 && proposal.Median <= proposal.P99, "%+v", proposal)
	}
	_, err := Restore(1, marshalCheckpoint(t, f.Model))
	require.NoError(t, err)
	f.trainFor(3 * time.Minute)
	assert.InEpsilon(t, 52*time.Millisecond, f.previewRequest(newRequest(200, 16)).Median, 0.25)
}

func marshalCheckpoint(t testing.TB, m *Model) []byte {
	data, err := json.Marshal(m.TakeCheckpoint())
	require.NoError(t, err)
	return data
}

func TestCheckpointRestoresPredictions(t *testing.T) {
	f, request := newFixture(10, getGradedFactors), newRequest(2000, 200)
	expected := f.previewRequest(request)
	var err error
	f.Model, err = Restore(1, marshalCheckpoint(t, f.Model))
	require.NoError(t, err)
	f.sendFeed(protocol.Feed{Workers: f.loads})
	assert.Equal(t, expected, f.previewRequest(request))

	_, err = Restore(1, []byte(`{"version":2}`))
	require.ErrorContains(t, err, "version 2, expected 1")
	_, err = Restore(1, []byte(`{"version":1,"workers":{"1":{"mean":[1e300,0,0]}}}`))
	require.ErrorContains(t, err, "worker 1 out of range")
}

func FuzzRestore(f *testing.F) {
	trained := newFixture(2, getGradedFactors)
	f.Add(marshalCheckpoint(f, trained.Model))
	f.Fuzz(func(t *testing.T, data []byte) {
		restored, err := Restore(1, data)
		if err != nil {
			return
		}
		resumed := *trained
		resumed.Model = restored
		resumed.sendFeed(protocol.Feed{Workers: resumed.loads})
		proposal := resumed.previewRequest(newRequest(200, 16))
		require.True(t, proposal.Median > 0 && proposal.Median <= proposal.P99, "%+v", proposal)
	})
}

// BenchmarkModel reports the time per request with 2,000 workers.
func BenchmarkModel(b *testing.B) {
	const rowCount = 200
	f := newFixture(2000, getGradedFactors)
	features := make([]protocol.Features, rowCount)
	proposals := make([]protocol.Proposal, rowCount)
	feeds := make([]protocol.Feed, 100)
	for index := range features {
		features[index] = f.drawRequest()
		for feedIndex := range feeds {
			feeds[feedIndex].Ends = append(
				feeds[feedIndex].Ends,
				f.drawEnd(protocol.WorkerID(1+f.random.IntN(2000)), f.drawRequest()),
			)
		}
	}
	for name, runBatch := range map[string]func(){
		"propose": func() { f.Propose(f.now, features, proposals) },
		"train":   func() { f.sendFeed(feeds[f.random.IntN(len(feeds))]) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				f.now = f.now.Add(time.Millisecond)
				runBatch()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowCount), "ns/request")
		})
	}
}
