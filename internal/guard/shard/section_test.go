package shard_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

func TestRepeatedRequestIDsInOneBatchUseNoFloor(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	var attempts []protocol.Attempt
	for _, requestID := range []string{"a", "a", "b", "a", "b", "c", "d", "d"} {
		attempts = append(attempts, f.newAttempt(requestID))
	}
	updates := f.send(1, protocol.ShardRequest{Attempts: attempts})
	require.Len(t, updates, len(attempts))
	first := map[string]protocol.Update{}
	for _, attempt := range attempts {
		update := updates[slices.IndexFunc(updates, func(update protocol.Update) bool { return update.Handle == attempt.Handle })]
		original, isRepeated := first[string(attempt.RequestID)]
		require.Equal(t, isRepeated, update.Replayed)
		if isRepeated {
			require.Equal(t, original.Decision, update.Decision)
			continue
		}
		first[string(attempt.RequestID)] = update
		require.Equal(t, len(first) <= floorRPS, update.Class == protocol.Assured, "request ID %s", attempt.RequestID)
	}
}

func TestRefusedRequestIDIsDecidedAgainInTheSameBatch(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	f.leader.ShedBestEffort = true
	oversized := f.newAttempt("a")
	oversized.Size.BodyBytes = 1 << 30
	updates := f.send(1, protocol.ShardRequest{Attempts: []protocol.Attempt{oversized, f.newAttempt("a")}})
	require.Equal(t, protocol.StateRefused, updates[0].State)
	require.Equal(t, protocol.StateAssigned, updates[1].State)
	require.Equal(t, protocol.Assured, updates[1].Class)
}

// runOverloadedSteps returns the entries and replies of a seeded load that fills the queues, with duplicates and rejections.
func runOverloadedSteps(t *testing.T, hasHelper bool) (encoded [][]byte) {
	const gatewayCount, attemptCount, stepCount = 8, 80, 60
	random, now := rand.New(rand.NewPCG(1, 1)), protocol.Time(1_800_000_000e6)
	current := newBenchmarkCatalog(50_000, now)
	leader := shard.NewLeader(shard.Config{GenerationSize: shard.DefaultGenerationSize}, ledger.New())
	if hasHelper {
		go leader.RunHelper(t.Context())
	}
	gateways, batch := newBenchmarkGateways(gatewayCount)
	for step := range stepCount {
		now = now.Add(benchmarkStep)
		for index, request := range batch.Requests {
			require.NoError(t, request.Decode(0, gateways[index].encodeBatch(random, now, step, attemptCount)))
			request.Attempts[step].RequestID = []byte(strconv.Itoa(step / 2))
			if len(request.Reports) > 0 {
				request.Reports[0].Kind = protocol.ReportRejected
			}
		}
		batch.Now = now
		batch.Prepare(current)
		leader.Begin(now, benchmarkStep, current)
		leader.HandleBatch(batch)
		output := leader.End().Encode()
		require.Empty(t, output.Voided)
		for _, entry := range output.Entries {
			encoded = append(encoded, slices.Clone(entry))
		}
		for _, reply := range output.Replies {
			encoded = append(encoded, reply.Payload)
			gateways[reply.Gateway-1].scheduleReports(t, random, step, reply.Payload)
		}
	}
	return encoded
}

func TestHelperChangesNoOutput(t *testing.T) {
	require.True(t, slices.EqualFunc(runOverloadedSteps(t, false), runOverloadedSteps(t, true), slices.Equal))
}

// The leader sets Job.Index while the helper runs Tick. Only the race detector can find a read of it.
func TestTickDoesNotReadTheIndexOfAQueuedJob(t *testing.T) {
	now := protocol.Time(1_800_000_000e6)
	leader := shard.NewLeader(shard.Config{GenerationSize: shard.DefaultGenerationSize}, ledger.New())
	leader.Begin(now, benchmarkStep, newBenchmarkCatalog(50_000, now))
	scheduler := leader.GetScheduler()
	job := &dispatch.Job{Arrival: now, Features: protocol.Features{Tenant: 1, Model: 1}}
	scheduler.Enqueue(now, job)
	now = now.Add(100 * time.Millisecond)
	var helper sync.WaitGroup
	helper.Go(func() { scheduler.Tick(now) })
	job.Index = 1
	helper.Wait()
	placed, _ := scheduler.Next(now)
	require.Same(t, job, placed)
}
