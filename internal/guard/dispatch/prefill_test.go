package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// newPrefillScheduler has workers that read 75 prompt tokens in the longest allowed cancel delay.
func newPrefillScheduler(workerCount int) *Scheduler {
	s := newTestScheduler(workerCount)
	var change catalog.Change
	for _, entry := range s.inventory.catalog.Workers.ToSlice() {
		entry.PrefillTokenTime = time.Millisecond
		change.Workers = append(change.Workers, entry)
	}
	applyChange(s, testStart, change)
	return s
}

func newLongPromptJob() *Job {
	job := newJob(bestEffortTenant, testStart)
	job.Features.Size.PromptTokens = 76
	return job
}

func TestUncancellablePromptIsRefusedWithoutASpareWorker(t *testing.T) {
	s := newPrefillScheduler(3)
	assert.False(t, s.Submit(testStart, newLongPromptJob()).Admitted)
	assert.NotZero(t, s.Submit(testStart, newJob(bestEffortTenant, testStart)).Placement.Worker)
	assert.Contains(t, GetLending(s.inventory.catalog)[0].Explain(), "best-effort prompts of over 75 tokens are refused")
}

func TestUncancellablePromptPinsAWorkerBeyondTheReserve(t *testing.T) {
	s := newPrefillScheduler(4)
	assert.Empty(t, GetLending(s.inventory.catalog)[0].Explain())
	pinned := s.Submit(testStart, newLongPromptJob()).Placement
	require.True(t, pinned.IsExclusive)
	assert.Zero(t, s.Submit(testStart, newLongPromptJob()).Placement.Worker, "the other workers are the reserve")
	for range 3 * testSlots {
		s.Submit(testStart, newJob(bestEffortTenant, testStart))
	}
	for range 3 * testSlots {
		worker := s.Submit(testStart, newJob(assuredTenant, testStart)).Placement.Worker
		assert.NotZero(t, worker)
		assert.NotEqual(t, pinned.Worker, worker)
	}
}

func TestMultibyteTextCountsTowardThePromptLimit(t *testing.T) {
	for multibyteTokens, isAdmitted := range map[uint32]bool{50: true, 51: false} {
		job := newJob(bestEffortTenant, testStart)
		job.Features.Size.PromptTokens, job.Features.Size.MultibyteTokens = 25, multibyteTokens
		assert.Equal(t, isAdmitted, newPrefillScheduler(3).Submit(testStart, job).Admitted, multibyteTokens)
	}
}

func TestPromptLimitAppliesToEachEmbeddingInput(t *testing.T) {
	for inputTokens, isAdmitted := range map[uint32]bool{75: true, 76: false} {
		job := newJob(bestEffortTenant, testStart)
		job.Features.Size.PromptTokens, job.Features.Size.MaxTokens, job.MaxInputTokens = 1000, 0, inputTokens
		assert.Equal(t, isAdmitted, newPrefillScheduler(3).Submit(testStart, job).Admitted, inputTokens)
	}
}

func newNonPreemptiveScheduler() *Scheduler {
	setup := newScenario(neverCancels, shortCommit)
	setup.workers, setup.tenants = 1, []tenantSpec{{floorRPS: 100}, {}}
	s := New(Config{})
	s.SetCatalog(testStart, setup.buildCatalog())
	return s
}

func TestBestEffortEmbeddingIsShortByItsInput(t *testing.T) {
	s := newNonPreemptiveScheduler()
	first := newJob(bestEffortTenant, testStart)
	s.prepareJob(testStart, first)
	p := first.flow.pool
	for range 4 * trainedSampleCount {
		p.cost.train(8, 0, 0.005/p.cost.predict(8, 0))
	}
	for _, test := range []struct {
		promptTokens, inputTokens uint32
		isShort                   bool
	}{{8, 8, true}, {8, 0, false}, {100_000, 8, false}} {
		job := newJob(bestEffortTenant, testStart)
		job.Features.Size.PromptTokens, job.Features.Size.MaxTokens = test.promptTokens, 0
		job.MaxInputTokens, job.flow = test.inputTokens, first.flow
		p.estimateJob(testStart, job, p.maxWorkerSlots)
		assert.Equal(t, test.isShort, job.isShort, test)
	}
}

// isEmbeddingShort classifies a best-effort request of inputCount one-token inputs, after sampleCount completions of
// 1,000 tokens in 5 ms.
func isEmbeddingShort(sampleCount int, inputCount uint32) bool {
	first := newJob(bestEffortTenant, testStart)
	newNonPreemptiveScheduler().prepareJob(testStart, first)
	p := first.flow.pool
	for range sampleCount {
		p.cost.train(1000, 0, 0.005/p.cost.predict(1000, 0))
	}
	job := newJob(bestEffortTenant, testStart)
	job.Features.Size.PromptTokens, job.Features.Size.MaxTokens = inputCount, 0
	job.MaxInputTokens, job.IsBatch, job.flow = 1, inputCount > 1, first.flow
	p.estimateJob(testStart, job, p.maxWorkerSlots)
	return job.isShort
}

func TestEmbeddingBatchIsNotShortByItsTokenSum(t *testing.T) {
	assert.True(t, isEmbeddingShort(4*trainedSampleCount, 1))
	assert.False(t, isEmbeddingShort(4*trainedSampleCount, 1000))
}

func TestSmallEmbeddingBatchMayBorrowTheReserve(t *testing.T) {
	const reason = "a batch of 2 tokens is not short"
	assert.True(t, isEmbeddingShort(4*trainedSampleCount, 2), reason)
}

func TestNewLeaderLendsTheReserveToAnEmbedding(t *testing.T) {
	const reason = "an input of 1 token is not short"
	assert.True(t, isEmbeddingShort(0, 1), reason)
}
