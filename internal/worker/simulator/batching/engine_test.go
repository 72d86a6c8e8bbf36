package batching

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testBlockTokens = 4

// newTestConfig has costs that make each term of a step's duration a separate decimal digit group.
func newTestConfig() Config {
	return Config{Costs: Costs{Step: 1_000_000, PromptToken: 1000, Sequence: 1}, MemoryTokens: 1000,
		BlockTokens: testBlockTokens, ContextTokens: 1000, StepTokens: 100, MaxSequences: 8}
}

func tokenizeText(tenant uint64, text string) Prompt {
	tokenizer := NewTokenizer(testBlockTokens, tenant)
	tokenizer.AddText(text)
	return tokenizer.GetPrompt()
}

// addSequence adds a sequence whose prompt is word, repeated promptTokens times.
func addSequence(engine *Engine, word string, promptTokens, outputTokens int, priority uint8) *Sequence {
	sequence := &Sequence{Prompt: tokenizeText(1, strings.Repeat(word+" ", promptTokens)),
		OutputTokens: outputTokens, Priority: priority}
	engine.AddSequence(sequence)
	return sequence
}

func runStep(engine *Engine) time.Duration {
	duration := engine.StartStep()
	engine.FinishStep()
	return duration
}

func runUntilIdle(engine *Engine) (durations []time.Duration) {
	for !engine.IsIdle() {
		durations = append(durations, runStep(engine))
	}
	return durations
}

func TestLongPromptIsChunkedAndStretchesTheStepsOfOthers(t *testing.T) {
	engine := NewEngine(newTestConfig())
	addSequence(engine, "a", 10, 6, 0)
	require.EqualValues(t, 1_010_000, runStep(engine))
	addSequence(engine, "b", 250, 2, 0)
	require.Equal(t, []time.Duration{1_099_001, 1_099_001, 1_052_001, 1_000_002, 1_000_001}, runUntilIdle(engine))
}

func TestRunningPromptDelaysAHigherPriorityUnlessItsChunkIsLimited(t *testing.T) {
	for chunkTokens, expectedTokens := range map[int]int{0: 0, 50: 1} {
		config := newTestConfig()
		config.UsesPriority, config.ChunkTokens = true, chunkTokens
		engine := NewEngine(config)
		addSequence(engine, "a", 500, 1, 2)
		runStep(engine)
		urgent := addSequence(engine, "b", 10, 5, 0)
		runStep(engine)
		require.Equal(t, expectedTokens, urgent.GetGeneratedTokens())
	}
}

func TestPriorityOrdersAdmission(t *testing.T) {
	for _, usesPriority := range []bool{false, true} {
		config := newTestConfig()
		config.UsesPriority, config.MaxSequences = usesPriority, 1
		engine := NewEngine(config)
		earlier, urgent := addSequence(engine, "a", 10, 1, 2), addSequence(engine, "b", 10, 1, 0)
		runStep(engine)
		require.Equal(t, []bool{!usesPriority, usesPriority}, []bool{earlier.IsFinished(), urgent.IsFinished()})
	}
}

func TestFullMemoryPreemptsTheLatestOrTheLowestPriority(t *testing.T) {
	for _, usesPriority := range []bool{false, true} {
		config := newTestConfig()
		config.UsesPriority, config.MemoryTokens = usesPriority, 32
		engine := NewEngine(config)
		survivor := addSequence(engine, "a", 8, 20, 2)
		runStep(engine)
		victim := addSequence(engine, "b", 8, 20, 0)
		if usesPriority {
			survivor, victim = victim, survivor
		}
		for !survivor.IsFinished() {
			runStep(engine)
		}
		require.Less(t, victim.GetGeneratedTokens(), 12)
		prefillTokens, lostTokens := engine.Counters.PrefillTokens, victim.countTokens()
		runUntilIdle(engine)
		require.EqualValues(t, 1, engine.Counters.Preemptions)
		require.EqualValues(t, lostTokens-testBlockTokens, engine.Counters.PrefillTokens-prefillTokens,
			"the survivor's 7 blocks left 1 of the victim's in the cache")
		require.True(t, victim.IsFinished())
		require.Zero(t, victim.GetCachedTokens())
	}
}

func TestCacheKeepsTheRecentlyUsedPrefixes(t *testing.T) {
	config := newTestConfig()
	config.MemoryTokens = 40
	engine := NewEngine(config)
	var cachedCounts []int
	for _, word := range []string{"a", "b", "a", "c", "a", "b"} {
		sequence := addSequence(engine, word, 16, 1, 0)
		runUntilIdle(engine)
		cachedCounts = append(cachedCounts, sequence.GetCachedTokens())
	}
	require.Equal(t, []int{0, 0, 12, 0, 12, 4}, cachedCounts,
		"a hit computes its last block again; b lost 2 of its 4 blocks to c, and 1 to that block of a")
}

func TestHashesIdentifyThePrefixAndTheTenant(t *testing.T) {
	prompt := tokenizeText(1, "a b c d extraordinary\nf g")
	require.Equal(t, 9, prompt.Tokens)
	require.Equal(t, prompt.Hashes, tokenizeText(1, "a b c d extraordinary\nf other").Hashes)
	require.Equal(t, prompt.Hashes[:1], tokenizeText(1, "a b c d e").Hashes)
	for _, other := range []Prompt{
		tokenizeText(2, "a b c d extraordinary\nf g"), tokenizeText(1, "x b c d extraordinary\nf g"),
	} {
		require.NotEqual(t, prompt.Hashes[0], other.Hashes[0])
		require.NotEqual(t, prompt.Hashes[1], other.Hashes[1])
	}
}

func TestPredictAloneMatchesTheSteps(t *testing.T) {
	for name := range profiles {
		for _, size := range [][3]int{{1, 1, 0}, {1000, 200, 0}, {8193, 2, 0}, {100_000, 500, 2048}} {
			config, err := NewConfig(name, 4)
			require.NoError(t, err)
			config.BlockTokens, config.ChunkTokens = testBlockTokens, size[2]
			engine := NewEngine(config)
			sequence := addSequence(engine, "a", size[0], size[1], 0)
			var firstToken, total time.Duration
			for !engine.IsIdle() {
				if total += runStep(engine); sequence.GetGeneratedTokens() == 1 {
					firstToken = total
				}
			}
			expectedFirstToken, expectedTotal := config.PredictAlone([]Prompt{sequence.Prompt}, 1, size[1])
			require.InDelta(t, expectedFirstToken, firstToken, 1000)
			require.InDelta(t, expectedTotal, total, 1000)
		}
	}
}

func requireConsistentStep(t *testing.T, engine *Engine) {
	t.Helper()
	references, privateCount, scheduledTokens := map[blockIndex]int32{}, 0, 0
	for _, sequence := range engine.running {
		scheduledTokens += sequence.scheduledTokens
		require.GreaterOrEqual(t, sequence.allocatedTokens, sequence.computedTokens+sequence.scheduledTokens)
		privateCount += sequence.allocatedTokens/testBlockTokens - len(sequence.cachedBlocks)
		for number, index := range sequence.cachedBlocks {
			references[index]++
			require.Equal(t, sequence.Prompt.Hashes[number], engine.pool.blocks[index].hash)
		}
	}
	for _, index := range engine.pool.byHash {
		require.Equal(t, references[index], engine.pool.blocks[index].referenceCount)
	}
	require.Len(t, engine.pool.byHash, len(references)+engine.pool.evictableCount)
	require.Equal(t, engine.config.MemoryTokens/testBlockTokens, privateCount+len(references)+engine.pool.countAvailable())
	require.GreaterOrEqual(t, engine.pool.emptyCount, 0)
	require.LessOrEqual(t, scheduledTokens, engine.config.StepTokens)
	require.LessOrEqual(t, len(engine.running), engine.config.MaxSequences)
}

func TestRandomLoadConservesMemoryAndFinishes(t *testing.T) {
	var preemptionCount uint64
	for seed := range uint64(100) {
		random, config := rand.New(rand.NewPCG(seed, 0)), newTestConfig()
		config.MemoryTokens, config.UsesPriority = 80+random.IntN(100), seed%2 == 0
		config.StepTokens, config.ChunkTokens = 1+random.IntN(64), random.IntN(16)
		engine := NewEngine(config)
		var sequences []*Sequence
		for step := 0; step < 100 || !engine.IsIdle(); step++ {
			require.Less(t, step, 20_000, "seed %d makes no progress", seed)
			if step < 100 && (engine.IsIdle() || random.IntN(3) == 0) {
				sequences = append(sequences, addSequence(engine, fmt.Sprint(random.IntN(4)),
					1+random.IntN(50), 1+random.IntN(30), uint8(random.IntN(3))))
			}
			engine.StartStep()
			requireConsistentStep(t, engine)
			engine.FinishStep()
			if index := random.IntN(500); index < len(sequences) {
				engine.RemoveSequence(sequences[index])
				sequences = slices.Delete(sequences, index, index+1)
			}
		}
		requireConsistentStep(t, engine)
		for _, sequence := range sequences {
			require.True(t, sequence.IsFinished())
		}
		preemptionCount += engine.Counters.Preemptions
	}
	require.Greater(t, preemptionCount, uint64(100))
}
