package dispatch

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/worker/simulator"
)

// newTurnJob returns a stream whose prompt has blockCount blocks of the conversation.
func newTurnJob(tenant protocol.TenantID, now protocol.Time, conversation, blockCount uint32) *Job {
	drawn := turn{PromptTokens: blockCount * blockTokens}
	for index := range blockCount {
		drawn.Blocks = append(drawn.Blocks, conversation<<8|index)
	}
	job := newJob(tenant, now)
	job.Features.Stream, job.Prefixes = true, drawn.getPrefixHashes()
	job.Features.Size.PromptTokens, job.Features.Size.BodyBytes = drawn.PromptTokens, 4*drawn.PromptTokens
	return job
}

// runTurn places and completes a job.
func runTurn(s *Scheduler, job *Job) SubmitResult {
	s.Tick(job.Arrival)
	result := s.Submit(job.Arrival, job)
	s.Finish(job.Arrival, job, &protocol.Outcome{Cause: protocol.CodeCancelled})
	return result
}

func TestNextTurnFollowsItsPrefixUnlessTheWorkerIsSilent(t *testing.T) {
	s := newTestScheduler(64)
	first := runTurn(s, newTurnJob(bestEffortTenant, testStart, 1, 10)).Placement
	assert.Zero(t, first.CachedTokens)

	job := newTurnJob(bestEffortTenant, testStart.Add(time.Second), 1, 40)
	job.Proposal = protocol.Proposal{Present: true, Admit: true}
	job.Proposal.Workers[0] = first.Worker%64 + 1
	second := runTurn(s, job)
	assert.Equal(t, first.Worker, second.Placement.Worker)
	assert.EqualValues(t, 10*blockTokens, second.Placement.CachedTokens)
	assert.Equal(t, protocol.OverridePrefixCache, second.Override)

	setLiveness(s, first.Worker, catalog.Silent)
	third := runTurn(s, newTurnJob(bestEffortTenant, testStart.Add(2*time.Second), 1, 41)).Placement
	assert.NotContains(t, []protocol.WorkerID{0, first.Worker}, third.Worker)
	assert.Zero(t, third.CachedTokens)
}

func TestEqualHashesOfTwoTenantsDoNotMatch(t *testing.T) {
	s := newTestScheduler(1)
	runTurn(s, newTurnJob(bestEffortTenant, testStart, 1, 10))
	assert.Zero(t, runTurn(s, newTurnJob(assuredTenant, testStart, 1, 10)).Placement.CachedTokens)
	assert.NotZero(t, runTurn(s, newTurnJob(assuredTenant, testStart, 1, 10)).Placement.CachedTokens)
}

func TestUnstartedJobLeavesItsPrefixWithTheFormerWorker(t *testing.T) {
	s := newTestScheduler(64)
	cachingWorker := runTurn(s, newTurnJob(bestEffortTenant, testStart, 1, 10)).Placement.Worker
	now := testStart.Add(time.Second)
	job := newTurnJob(bestEffortTenant, now, 1, 11)
	require.Equal(t, cachingWorker, s.Submit(now, job).Placement.Worker)
	s.Unassign(now, job, false)
	s.Enqueue(now, job)
	_, placement := s.Next(now)
	require.NotContains(t, []protocol.WorkerID{0, cachingWorker}, placement.Worker)
	s.Finish(now, job, &protocol.Outcome{Cause: protocol.CodeTimeout, NeverStarted: true})
	assert.Equal(t, cachingWorker, runTurn(s, newTurnJob(bestEffortTenant, now, 1, 11)).Placement.Worker)
}

func TestPrefixesAddBoundedConnectionsToASubset(t *testing.T) {
	const workerCount = 4 * maxOutsideAddresses
	s, now := newLargeScheduler(workerCount), testStart
	connected := map[protocol.WorkerID]bool{}
	for conversation := range uint32(workerCount) {
		for _, gateway := range []protocol.Incarnation{2 + protocol.Incarnation(conversation), 1} {
			job := newTurnJob(bestEffortTenant, now, conversation, 10)
			job.Gateway = gateway
			id := s.Submit(now, job).Placement.Worker
			s.Finish(now, job, &protocol.Outcome{Cause: protocol.CodeCancelled})
			if gateway == 1 {
				connected[id] = true
			}
		}
	}
	assert.InDelta(t, maxOutsideAddresses+minRangeLength, len(connected), minRangeLength)
}

func newConversationScenario(floodFactor float64, newTurns func() func(*rand.Rand) turn) *scenario {
	s := newBatchingScenario(batchingLoads["long conversations"], floodFactor)
	s.runTime = 65 * time.Second
	for index := range s.tenants {
		s.tenants[index].drawTurn = newTurns()
	}
	return s
}

func requireStreamPromises(t *testing.T, c *cluster) (share, bound float64) {
	result := measureStreams(c, batchingLoads["long conversations"].deadline)
	share, bound = measureCaching(c)
	t.Logf("cached %.3f of %.3f; %+v; best-effort %+v", share, bound, result, c.tenantResults[1])
	require.Greater(t, result.covered, 500)
	assert.LessOrEqual(t, 1000*result.late, result.covered, "P7")
	assert.LessOrEqual(t, 100*result.slow, result.covered, "P10")
	return share, bound
}

func TestConversationsFindTheirCachesBehindACommonSystemPrompt(t *testing.T) {
	t.Parallel()
	newTurns := func() func(*rand.Rand) turn { return newConversations(50, 5, 3, 8) }
	share, bound := requireStreamPromises(t, newConversationScenario(0.3, newTurns).run())
	assert.Greater(t, share, 0.9*bound)
}

func newHotPrefixTurns() func(*rand.Rand) turn { return newConversations(1, 1, 32, 4) }

func TestHotPrefixKeepsThePromises(t *testing.T) {
	for name, change := range map[string]func(*scenario){
		"alone":           func(*scenario) {},
		"flood":           func(s *scenario) { s.tenants[1].rate *= 20 },
		"hostile learner": func(s *scenario) { s.newLearner = newRealLearner("hotspot") },
		"slow workers":    func(s *scenario) { s.setWorkerFault(20*time.Second, 2, simulator.Fault{Slowdown: 2}) },
		"new leader": func(s *scenario) {
			s.actions = append(s.actions, action{20 * time.Second, (*cluster).failOver})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newConversationScenario(0.3, newHotPrefixTurns)
			change(s)
			share, bound := requireStreamPromises(t, s.run())
			assert.Greater(t, share, 0.9*bound)
		})
	}
}

func TestHotPrefixIsAsFastAsWithoutHashes(t *testing.T) {
	t.Parallel()
	measureP99 := func(omitsHashes bool) time.Duration {
		s := newConversationScenario(0.3, newHotPrefixTurns)
		s.omitsPrefixHashes = omitsHashes
		c := s.run()
		c.requests = c.requests[len(c.requests)/4:] // Each worker has read the prefix by then.
		return measureStreams(c, time.Minute).firstTokenP99
	}
	actual, expected := measureP99(false), measureP99(true)
	assert.Less(t, actual, 2*expected)
}

// BenchmarkPrefixPlacement places and cancels the turns of 100,000 conversations on 2,000 workers.
func BenchmarkPrefixPlacement(b *testing.B) {
	for _, hasHashes := range []bool{false, true} {
		b.Run(fmt.Sprint("hashes=", hasHashes), func(b *testing.B) {
			s, template := newTestScheduler(2000), newTurnJob(bestEffortTenant, testStart, 0, 40)
			random := rand.NewPCG(1, 1)
			var job Job
			for b.Loop() {
				job = *template
				conversation := random.Uint64() % 100_000
				for index := range job.Prefixes.Hashes {
					job.Prefixes.Hashes[index] = uint32(mixBits(4*conversation+uint64(index)) >> 32)
				}
				if !hasHashes {
					job.Prefixes = protocol.PrefixHashes{}
				}
				s.Submit(job.Arrival, &job)
				s.Finish(job.Arrival, &job, &protocol.Outcome{Cause: protocol.CodeCancelled})
			}
		})
	}
}
