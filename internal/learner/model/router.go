package model

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The router minimizes, over a sample of workers,
//
//	time³ + slotPrice × utilization⁴ × speed³ × time
//
// where time is the predicted execution time in units of the pool's 95th percentile. The cube
// matters only for the large requests that form the tail, so they get the fastest workers. The
// second term prices the slot, so that small requests leave the last fast slots free.
const (
	slotPrice = 0.5
	// maxCandidates is the usual size of the sample; a pool up to twice that size is scanned whole.
	maxCandidates = 12
	// A large batch has batchCandidates in all, and at least minCandidates a request, so that it is answered in time.
	minCandidates, batchCandidates = 4, 2000
	// fullPenalty ranks every worker with a free slot ahead of the others.
	fullPenalty = 1e9
	// With explorationProbability, a small request goes to a random free worker,
	// which reveals a slow worker that has recovered.
	explorationProbability = 0.005
	// failurePenalty is the score added for a worker that fails every request.
	failurePenalty = 100
)

// rankingShares holds the prompt share for which each ranking is computed.
var rankingShares = [...]float64{0.1, 0.7}

// router ranks a pool's workers, so that a sample can favour the fast ones.
type router struct {
	// rankings lists the workers, fastest first, for output-heavy and for prompt-heavy requests.
	rankings [len(rankingShares)][]choice
}

// choice is a worker with a score; lower is better.
type choice struct {
	worker *worker
	score  float64
}

type choices [protocol.MaxProposedWorkers]choice

func (p *pool) rankWorkers() {
	keys := make([]int64, len(p.members))
	for index, share := range rankingShares {
		getScore := func(w *worker) float64 { return w.speed.Mean[0] + share*w.speed.Mean[1] }
		// A key is the score in fixed point, then the member's position. No batch is answered
		// during the sort, and integers sort several times faster.
		for position, w := range p.members {
			keys[position] = int64(getScore(w)*(1<<20))<<32 | int64(position)
		}
		slices.Sort(keys)
		ranking := p.rankings[index][:0]
		for _, key := range keys {
			ranking = append(ranking, choice{p.members[uint32(key)], getScore(p.members[uint32(key)])})
		}
		p.rankings[index] = ranking
	}
	for _, w := range p.members {
		medianSlowdown := p.rankings[0][len(p.members)/2].score
		w.price = slotPrice * math.Exp(3*(medianSlowdown-w.speed.Mean[0]))
	}
}

// getCandidateCount returns the size of the sample in a batch of rowCount requests. A busy pool
// keeps a large one, because few of its workers have a free slot (journal/learner-hop.md).
func (p *pool) getCandidateCount(rowCount int) int {
	utilization := float64(p.assigned) / float64(max(p.slots, 1))
	return min(
		max(batchCandidates/rowCount, minCandidates, int(math.Ceil(maxCandidates*utilization*utilization))),
		maxCandidates,
	)
}

// chooseWorkers returns the best workers for a request, best first.
func (p *pool) chooseWorkers(random *rand.Rand, c cost, candidateCount int) (best choices) {
	ranking := p.rankings[0]
	if c.shares[1] > (rankingShares[0]+rankingShares[1])/2 {
		ranking = p.rankings[1]
	}
	if len(ranking) == 0 {
		return best
	}
	// Separate passes let the cache misses of all candidates overlap.
	var buffer [2 * maxCandidates]choice
	candidates := buffer[:candidateCount]
	if len(ranking) <= len(buffer) {
		// The random start spreads requests over workers with equal scores.
		start := random.IntN(len(ranking))
		candidates = append(append(buffer[:0], ranking[start:]...), ranking[:start]...)
	} else {
		for index := range candidates {
			fraction := random.Float64() // its square favours the fast workers
			candidates[index] = ranking[int(fraction*fraction*float64(len(ranking)))]
		}
	}
	typicalTime := c.seconds / p.tailSeconds
	for index := range candidates {
		candidates[index].score = candidates[index].worker.getScore(typicalTime, c.shares[1])
	}
	for _, candidate := range candidates {
		if w := candidate.worker; w.slots > 0 && w.pool == p { // else delisted since the ranking
			best.insertChoice(candidate)
		}
	}
	if c.seconds < p.MeanSeconds && random.Float64() < explorationProbability {
		if w := ranking[random.IntN(len(ranking))].worker; w.getLoad() < w.slots {
			best.insertChoice(choice{w, 0})
		}
	}
	return best
}

// getScore returns the router's objective for a request that takes typicalTime on a typical worker.
func (w *worker) getScore(typicalTime, promptShare float64) float64 {
	utilization := float64(w.getLoad()+1) / float64(w.slots)
	execution := typicalTime * approximateExp(w.predictSlowdown(promptShare, utilization))
	squared := utilization * utilization
	score := execution*(execution*execution+w.price*squared*squared) + failurePenalty*w.failureRate*w.failureRate
	if utilization > 1 {
		score += fullPenalty
	}
	return score
}

// approximateExp returns (1 + x/32)^32, which increases for x > -32 and is within 2% of math.Exp for |x| < 1.
func approximateExp(x float64) float64 {
	x = 1 + x/32
	x *= x
	x *= x
	x *= x
	x *= x
	return x * x
}

// insertChoice keeps the choices sorted and distinct.
func (c *choices) insertChoice(added choice) {
	if last := &c[len(c)-1]; last.worker != nil && last.score <= added.score {
		return
	}
	for index := range c {
		if c[index].worker == added.worker {
			return
		}
	}
	for index := range c {
		if added.worker != nil && (c[index].worker == nil || added.score < c[index].score) {
			c[index], added = added, c[index]
		}
	}
}
