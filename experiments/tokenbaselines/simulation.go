package main

import (
	"fmt"
	"math"
	"time"

	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/bench/workload"
	"github.com/floorguard/floorguard/internal/worker/simulator/batching"
)

const unlimited = math.MaxInt

// policy is a router with exact load information and no latency. It has one FIFO queue for each class, serves the
// assured one first, and never drops or preempts a request.
type policy struct {
	name string
	// assuredLimit and bestEffortLimit are the worker's request counts at which the class waits in the router.
	assuredLimit, bestEffortLimit int
	// reservedWorkers, unless 0, serve the assured class, and the others serve the best-effort class.
	reservedWorkers int
	// avoidsPrefill sends an assured request to the worker with the fewest prompt tokens before a first token.
	avoidsPrefill bool
}

func listPolicies(workerCount, slots int) []policy {
	policies := []policy{{name: "unprotected", assuredLimit: unlimited, bestEffortLimit: unlimited}}
	for count := 1; count < workerCount; count++ {
		policies = append(policies, policy{fmt.Sprint("partition ", count), unlimited, unlimited, count, false})
	}
	for limit := 2; limit <= slots; limit += 2 {
		policies = append(policies,
			policy{fmt.Sprint("queue ", limit), limit, limit, 0, false},
			policy{fmt.Sprint("bypass ", limit), slots, limit, 0, false},
			policy{fmt.Sprint("prefill-aware ", limit), slots, limit, 0, true})
	}
	return policies
}

type request struct {
	result
	prompt batching.Prompt
}

// buildRequests returns the scenario's schedule. Two prompts of a tenant share the blocks that bench makes them share.
func buildRequests(s *scenario.Scenario, blockTokens int) (requests []request, _ error) {
	schedule, err := workload.NewSchedule(s, 0, 1, s.Cluster.Gateways)
	if err != nil {
		return nil, err
	}
	tenants := s.ListTenants()
	for next, found := schedule.Next(); found; next, found = schedule.Next() {
		tokenizer := batching.NewTokenizer(blockTokens, uint64(next.Tenant))
		remaining := next.PromptTokens
		addBlock := func(label string, tokenCount int) {
			tokenizer.AddLabel(label)
			for range tokenCount {
				tokenizer.AddToken("a")
			}
			remaining -= tokenCount
		}
		for _, id := range next.Prefix.BlockIDs {
			addBlock(fmt.Sprint(id, next.Prefix.Repetition), min(next.Prefix.BlockTokens, remaining))
		}
		addBlock(fmt.Sprint("request ", next.Request), remaining)
		requests = append(requests, request{prompt: tokenizer.GetPrompt(), result: result{
			isAssured: isAssured(s, &tenants[next.Tenant]), arrival: convertMicroseconds(next.Offset),
			promptTokens: next.PromptTokens, outputTokens: max(next.OutputTokens, 1),
		}})
	}
	return requests, nil
}

type worker struct {
	engine *batching.Engine
	// stepEnd is unlimited between steps.
	stepEnd                     time.Duration
	requestCount, prefillTokens int
}

func (w *worker) finishStep() {
	for _, sequence := range w.engine.FinishStep() {
		r := sequence.Owner.(*result)
		if sequence.GetGeneratedTokens() == 1 {
			r.firstToken = w.stepEnd
			w.prefillTokens -= sequence.Prompt.Tokens
		}
		if sequence.IsFinished() {
			r.lastToken, r.isCompleted = w.stepEnd, true
			w.requestCount--
		}
	}
	w.stepEnd = unlimited
}

// chooseWorker returns the least loaded worker that the class may use, or nil.
func (p *policy) chooseWorker(workers []worker, isAssured bool) (best *worker) {
	limit := p.bestEffortLimit
	if isAssured {
		limit = p.assuredLimit
	}
	for index := range workers {
		w := &workers[index]
		switch {
		case w.requestCount >= limit, p.reservedWorkers != 0 && isAssured != (index < p.reservedWorkers):
		case best == nil:
			best = w
		case isAssured && p.avoidsPrefill && w.prefillTokens != best.prefillTokens:
			if w.prefillTokens < best.prefillTokens {
				best = w
			}
		case w.requestCount < best.requestCount:
			best = w
		}
	}
	return best
}

// simulatePolicy runs requests, which are in order of arrival, to completion.
func simulatePolicy(p policy, config batching.Config, workerCount int, requests []request) []result {
	results, workers := make([]result, len(requests)), make([]worker, workerCount)
	for index := range workers {
		workers[index] = worker{engine: batching.NewEngine(config), stepEnd: unlimited}
	}
	dispatchQueue := func(queue []int) []int {
		for ; len(queue) > 0; queue = queue[1:] {
			r, prompt := &results[queue[0]], requests[queue[0]].prompt
			w := p.chooseWorker(workers, r.isAssured)
			if w == nil {
				break
			}
			w.requestCount++
			w.prefillTokens += prompt.Tokens
			w.engine.AddSequence(&batching.Sequence{Owner: r, Prompt: prompt, OutputTokens: r.outputTokens})
		}
		return queue
	}
	var assuredQueue, bestEffortQueue []int
	for now, next := time.Duration(0), 0; now != unlimited; {
		for ; next < len(requests) && requests[next].arrival <= now; next++ {
			if results[next] = requests[next].result; results[next].isAssured {
				assuredQueue = append(assuredQueue, next)
			} else {
				bestEffortQueue = append(bestEffortQueue, next)
			}
		}
		for index := range workers {
			if workers[index].stepEnd == now {
				workers[index].finishStep()
			}
		}
		assuredQueue = dispatchQueue(assuredQueue)
		bestEffortQueue = dispatchQueue(bestEffortQueue)
		nextEvent := time.Duration(unlimited)
		if next < len(requests) {
			nextEvent = requests[next].arrival
		}
		for index := range workers {
			w := &workers[index]
			if w.stepEnd == unlimited && !w.engine.IsIdle() {
				w.stepEnd = now + w.engine.StartStep()
			}
			nextEvent = min(nextEvent, w.stepEnd)
		}
		now = nextEvent
	}
	return results
}
