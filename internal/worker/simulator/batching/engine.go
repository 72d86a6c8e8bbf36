// Package batching models a model server with continuous batching, after the scheduling rules of vLLM's V1 engine.
// An Engine is a deterministic state machine without a clock: its driver calls StartStep, lets the returned
// duration pass, and calls FinishStep.
package batching

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/prefetch"
)

// Sequence is one generation. The driver sets the exported fields before Engine.AddSequence.
type Sequence struct {
	// Owner is the driver's own state.
	Owner  any
	Prompt Prompt
	// OutputTokens is at least 1. With the prompt's tokens, it is at most Config.GetMaxTokens.
	OutputTokens int
	// Priority is the rank under Config.UsesPriority; 0 is the highest.
	Priority uint8

	wasAdmitted     bool
	arrival         uint64
	generatedTokens int
	cachedTokens    int
	// computedTokens have their keys and values in memory, and scheduledTokens get them in the current step.
	computedTokens, scheduledTokens int
	// allocatedTokens is the capacity of the sequence's blocks: first cachedBlocks, then private ones.
	allocatedTokens int
	cachedBlocks    []blockIndex
}

// GetGeneratedTokens returns the count of output tokens so far. A preemption does not lower it.
func (s *Sequence) GetGeneratedTokens() int { return s.generatedTokens }

// GetCachedTokens returns the prompt tokens that the prefix cache had at the sequence's first admission.
func (s *Sequence) GetCachedTokens() int { return s.cachedTokens }

// IsFinished reports whether the sequence has all its output, and so has left the engine.
func (s *Sequence) IsFinished() bool { return s.generatedTokens == s.OutputTokens }

func (s *Sequence) countTokens() int { return s.Prompt.Tokens + s.generatedTokens }

// Counters are an Engine's totals.
type Counters struct {
	Steps, Preemptions uint64
	// PrefillTokens includes the tokens that are computed again after a preemption.
	PrefillTokens uint64
}

// Engine is one server. It is not safe for concurrent use.
type Engine struct {
	Counters Counters

	config Config
	pool   blockPool
	// running is in the order of admission, and waiting in that of compareRanks.
	running, waiting []*Sequence
	advanced         []*Sequence
	arrivalCount     uint64
}

// NewEngine returns an idle engine with an empty cache.
func NewEngine(config Config) *Engine {
	return &Engine{config: config, pool: newBlockPool(config.MemoryTokens / config.BlockTokens)}
}

// IsIdle reports whether the engine has no sequence.
func (e *Engine) IsIdle() bool { return len(e.running)+len(e.waiting) == 0 }

// AddSequence queues a new sequence. It may be called during a step.
func (e *Engine) AddSequence(sequence *Sequence) {
	e.arrivalCount++
	sequence.arrival = e.arrivalCount
	e.enqueueSequence(sequence)
}

// RemoveSequence aborts a sequence, unless it is finished. It must not be called during a step.
func (e *Engine) RemoveSequence(sequence *Sequence) {
	if index := slices.Index(e.running, sequence); index >= 0 {
		e.running = slices.Delete(e.running, index, index+1)
		e.releaseMemory(sequence)
	} else if index, isWaiting := slices.BinarySearchFunc(e.waiting, sequence, e.compareRanks); isWaiting {
		e.waiting = slices.Delete(e.waiting, index, index+1)
	}
}

// StartStep chooses the tokens of the next step and returns its duration. The engine must not be idle.
// Running sequences take the budget first, whatever their priority, and waiting ones get the rest.
func (e *Engine) StartStep() time.Duration {
	earlierPreemptions := e.Counters.Preemptions
	budget := e.scheduleRunning()
	cost := e.config.Costs.Step
	for _, sequence := range e.running {
		cost += e.commitTokens(sequence)
	}
	// After a preemption, an admission would take the memory that was just freed.
	for e.Counters.Preemptions == earlierPreemptions && budget > 0 &&
		len(e.waiting) > 0 && len(e.running) < e.config.MaxSequences {
		sequence := e.waiting[0]
		if !e.admitSequence(sequence, budget) {
			break
		}
		e.waiting[0], e.waiting, e.running = nil, e.waiting[1:], append(e.running, sequence)
		budget -= sequence.scheduledTokens
		cost += e.commitTokens(sequence)
	}
	e.Counters.Steps++
	return time.Duration(cost)
}

// FinishStep returns the sequences that generated a token in the step. The slice is valid until the next call.
func (e *Engine) FinishStep() []*Sequence {
	for _, sequence := range e.running {
		prefetch.Value(sequence)
	}
	clear(e.advanced)
	e.advanced = e.advanced[:0]
	e.running = slices.DeleteFunc(e.running, func(sequence *Sequence) bool {
		sequence.computedTokens += sequence.scheduledTokens
		sequence.scheduledTokens = 0
		if sequence.computedTokens == sequence.countTokens() {
			sequence.generatedTokens++
			e.advanced = append(e.advanced, sequence)
		}
		if sequence.IsFinished() {
			e.releaseMemory(sequence)
		}
		return sequence.IsFinished()
	})
	return e.advanced
}

// scheduleRunning gives the running sequences their tokens and blocks, and returns the rest of the budget.
func (e *Engine) scheduleRunning() (budget int) {
	budget = e.config.StepTokens
	chunkLimit := e.config.getChunkLimit()
	for index := 0; index < len(e.running) && budget > 0; index++ {
		sequence := e.running[index]
		tokenCount := min(sequence.countTokens()-sequence.computedTokens, chunkLimit, budget)
		for !e.allocateTokens(sequence, sequence.computedTokens+tokenCount) {
			victimIndex := len(e.running) - 1
			if e.config.UsesPriority {
				victimIndex = slices.Index(e.running, slices.MaxFunc(e.running, e.compareRanks))
			}
			victim := e.running[victimIndex]
			budget += victim.scheduledTokens
			e.RemoveSequence(victim)
			e.enqueueSequence(victim)
			e.Counters.Preemptions++
			if victim == sequence {
				return budget
			} else if victimIndex < index {
				index--
			}
		}
		sequence.scheduledTokens = tokenCount
		budget -= tokenCount
	}
	return budget
}

// admitSequence schedules the first chunk after a waiting sequence's cached prefix, if the memory has room for both.
func (e *Engine) admitSequence(sequence *Sequence, budget int) bool {
	blockTokens := e.config.BlockTokens
	// The last token is always computed, because the next one is sampled from its output.
	hashes := sequence.Prompt.Hashes[:min(len(sequence.Prompt.Hashes), (sequence.countTokens()-1)/blockTokens)]
	prefix, evictableCount := e.pool.findPrefix(slices.Grow(sequence.cachedBlocks, len(sequence.Prompt.Hashes)), hashes)
	cachedTokens := len(prefix) * blockTokens
	tokenCount := min(sequence.countTokens()-cachedTokens, e.config.getChunkLimit(), budget)
	if evictableCount+divideRoundingUp(tokenCount, blockTokens) > e.pool.countAvailable() {
		sequence.cachedBlocks = prefix[:0]
		return false
	}
	for _, index := range prefix {
		e.pool.retainBlock(index)
	}
	if !sequence.wasAdmitted {
		sequence.wasAdmitted, sequence.cachedTokens = true, cachedTokens
	}
	sequence.cachedBlocks, sequence.scheduledTokens = prefix, tokenCount
	sequence.computedTokens, sequence.allocatedTokens = cachedTokens, cachedTokens
	return e.allocateTokens(sequence, cachedTokens+tokenCount)
}

// allocateTokens extends the sequence's blocks to hold tokenCount tokens, unless too few are available.
func (e *Engine) allocateTokens(sequence *Sequence, tokenCount int) bool {
	if tokenCount <= sequence.allocatedTokens {
		return true
	}
	blockCount := divideRoundingUp(tokenCount-sequence.allocatedTokens, e.config.BlockTokens)
	if blockCount > e.pool.countAvailable() {
		return false
	}
	e.pool.allocatePrivate(blockCount)
	sequence.allocatedTokens += blockCount * e.config.BlockTokens
	return true
}

// commitTokens returns the cost of the sequence's scheduled tokens, and caches the prompt blocks that they fill.
// A sequence that is admitted later in the same step can use those.
func (e *Engine) commitTokens(sequence *Sequence) (cost float64) {
	end := sequence.computedTokens + sequence.scheduledTokens
	if sequence.scheduledTokens == 1 && end == sequence.countTokens() && end > sequence.Prompt.Tokens {
		return e.config.Costs.getDecodeCost(float64(end))
	}
	hashes := sequence.Prompt.Hashes
	for _, hash := range hashes[len(sequence.cachedBlocks):min(end/e.config.BlockTokens, len(hashes))] {
		sequence.cachedBlocks = append(sequence.cachedBlocks, e.pool.cacheBlock(hash))
	}
	e.Counters.PrefillTokens += uint64(sequence.scheduledTokens)
	return e.config.Costs.getPrefillCost(sequence.computedTokens, end)
}

// releaseMemory releases the last block first, so that a prefix is evicted after its extensions.
func (e *Engine) releaseMemory(sequence *Sequence) {
	e.pool.releasePrivate(sequence.allocatedTokens/e.config.BlockTokens - len(sequence.cachedBlocks))
	for _, index := range slices.Backward(sequence.cachedBlocks) {
		e.pool.releaseBlock(index)
	}
	sequence.cachedBlocks = sequence.cachedBlocks[:0]
	sequence.computedTokens, sequence.scheduledTokens, sequence.allocatedTokens = 0, 0, 0
}

func (e *Engine) enqueueSequence(sequence *Sequence) {
	index, _ := slices.BinarySearchFunc(e.waiting, sequence, e.compareRanks)
	e.waiting = slices.Insert(e.waiting, index, sequence)
}

func (e *Engine) compareRanks(first, second *Sequence) int {
	if e.config.UsesPriority && first.Priority != second.Priority {
		return cmp.Compare(first.Priority, second.Priority)
	}
	return cmp.Compare(first.arrival, second.arrival)
}
