package main

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/floorguard/floorguard/experiments/learnerhop/client"
	"github.com/floorguard/floorguard/internal/base/cputime"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	workerCount     = 2000
	batchInterval   = time.Millisecond
	workersInterval = 200 * time.Millisecond
	connectTimeout  = 5 * time.Second
)

type measurement struct {
	waits                     []time.Duration // one per request, sorted
	batchCount, answeredCount int
	cpu                       time.Duration
}

// offerLoad spreads rate over streamCount callers. The feed always has one source, the leader:
// with a single caller it shares that caller's stream, and otherwise it has its own.
func offerLoad(
	credentials *pki.Credentials,
	addresses []string,
	streamCount, rate int,
	duration time.Duration,
) (total measurement) {
	connect := func() *client.Client {
		caller := client.New(
			client.Config{Addresses: addresses, Credentials: credentials, Logger: slog.New(slog.DiscardHandler)},
		)
		for start := time.Now(); len(addresses) > 0 && !caller.IsAvailable() && time.Since(start) < connectTimeout; {
			time.Sleep(time.Millisecond)
		}
		return caller
	}
	leader := connect()
	defer leader.Close()
	callers := []*client.Client{leader}
	if streamCount > 1 {
		callers = nil
		for range streamCount {
			caller := connect()
			defer caller.Close()
			callers = append(callers, caller)
		}
	}

	var group sync.WaitGroup
	results, cpuAtStart := make([]measurement, streamCount), cputime.Get()
	group.Go(func() { publishFeed(leader, rate, duration) })
	for index, caller := range callers {
		group.Go(func() { results[index] = proposeBatches(caller, float64(rate)/float64(streamCount), duration) })
	}
	group.Wait()
	total.cpu = cputime.Get() - cpuAtStart
	for _, result := range results {
		total.waits = append(total.waits, result.waits...)
		total.batchCount = total.batchCount + result.batchCount
		total.answeredCount = total.answeredCount + result.answeredCount
	}
	slices.Sort(total.waits)
	return total
}

// runBatches calls handleBatch every batchInterval, from a random phase, with the count of requests that are due.
func runBatches(rate float64, duration time.Duration, handleBatch func(rowCount int)) {
	time.Sleep(rand.N(batchInterval))
	ticker := time.NewTicker(batchInterval)
	defer ticker.Stop()
	for start, sentCount := time.Now(), 0; time.Since(start) < duration; <-ticker.C {
		if rowCount := int(time.Since(start).Seconds()*rate) - sentCount; rowCount > 0 {
			sentCount += rowCount
			handleBatch(rowCount)
		}
	}
}

func drawFeatures() protocol.Features {
	return protocol.Features{Tenant: rand.N[protocol.TenantID](400) + 1, Model: 1,
		Size: protocol.RequestSize{BodyBytes: 500, PromptTokens: rand.Uint32N(200) + 1, MaxTokens: rand.Uint32N(40) + 1}}
}

func proposeBatches(caller *client.Client, rate float64, duration time.Duration) (result measurement) {
	result.waits = make([]time.Duration, 0, int(rate*duration.Seconds()*1.01))
	runBatches(rate, duration, func(rowCount int) {
		features, proposals := make([]protocol.Features, rowCount), make([]protocol.Proposal, rowCount)
		for index := range features {
			features[index] = drawFeatures()
		}
		start := time.Now()
		caller.Propose(start.Add(client.DefaultBudget), features, proposals)
		wait := time.Since(start)
		result.batchCount++
		for _, proposal := range proposals {
			result.waits = append(result.waits, wait)
			if proposal.Present {
				result.answeredCount++
			}
		}
	})
	return result
}

// publishFeed publishes one start and one end per request.
func publishFeed(leader *client.Client, rate int, duration time.Duration) {
	var workersDueAt time.Time
	runBatches(float64(rate), duration, func(rowCount int) {
		feed := protocol.Feed{Starts: make([]protocol.JobStart, rowCount), Ends: make([]protocol.JobEnd, rowCount)}
		for index := range rowCount {
			id, features := rand.N[protocol.WorkerID](workerCount)+1, drawFeatures()
			execution := time.Duration(
				features.Size.MaxTokens,
			) * (2*time.Millisecond + time.Duration(id)*time.Microsecond + rand.N(300*time.Microsecond))
			feed.Starts[index].Worker = id
			feed.Ends[index] = protocol.JobEnd{
				Worker:          id,
				AssignedAtStart: 4,
				Features:        features,
				Outcome: protocol.Outcome{
					PromptTokens:     features.Size.PromptTokens,
					CompletionTokens: features.Size.MaxTokens,
					Execution:        execution,
				},
			}
		}
		if now := time.Now(); now.After(workersDueAt) {
			workersDueAt = now.Add(workersInterval)
			for id := range protocol.WorkerID(workerCount) {
				feed.Workers = append(
					feed.Workers,
					protocol.WorkerLoad{Worker: id + 1, Model: 1, Slots: 8, CapacityRPS: 100, Assigned: 4},
				)
			}
		}
		leader.Publish(feed)
	})
}
