package batching

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Costs are the terms of a step's duration, in nanoseconds.
type Costs struct {
	// Step is the fixed part, which is mostly the time to read the weights.
	Step float64
	// PromptToken is the cost of each token that is prefilled, and AttentionPair that of each token before it.
	PromptToken, AttentionPair float64
	// Sequence is the cost of each decoding sequence, and ContextToken that of each of its tokens.
	Sequence, ContextToken float64
}

// Scale returns the costs of a device that takes prefillFactor and decodeFactor times as long.
func (c Costs) Scale(prefillFactor, decodeFactor float64) Costs {
	return Costs{Step: c.Step * decodeFactor,
		PromptToken: c.PromptToken * prefillFactor, AttentionPair: c.AttentionPair * prefillFactor,
		Sequence: c.Sequence * decodeFactor, ContextToken: c.ContextToken * decodeFactor}
}

// getPrefillCost returns the cost of the tokens at the indexes [from, to).
func (c *Costs) getPrefillCost(from, to int) float64 {
	return float64(to-from) * (c.PromptToken + c.AttentionPair*float64(from+to)/2)
}

// getDecodeCost returns the cost of one output token after contextTokens.
func (c *Costs) getDecodeCost(contextTokens float64) float64 {
	return c.Sequence + c.ContextToken*contextTokens
}

// Config describes one server. All counts are positive, except ChunkTokens.
type Config struct {
	Costs Costs
	// MemoryTokens is the size of the KV memory, which is allocated and cached in blocks of BlockTokens.
	MemoryTokens, BlockTokens int
	// ContextTokens is the model's limit for a prompt and its output.
	ContextTokens int
	// StepTokens is the budget of a step. ChunkTokens, unless 0, limits one sequence's part of it.
	StepTokens, ChunkTokens int
	// MaxSequences limits the running sequences.
	MaxSequences int
	// UsesPriority orders admission and preemption by Sequence.Priority before arrival.
	UsesPriority bool
}

// profiles has the hardware that can be simulated. journal/batching-simulator.md derives the numbers.
var profiles = map[string]struct {
	costs        Costs
	memoryTokens int
}{
	"8b-h100": {
		Costs{Step: 5_753_000, PromptToken: 17_250, AttentionPair: 0.84, Sequence: 6_000, ContextToken: 39},
		467_280,
	},
	"70b-4xh100": {
		Costs{Step: 12_601_000, PromptToken: 76_420, AttentionPair: 1.05, Sequence: 66_840, ContextToken: 24.5},
		2_052_368,
	},
}

// The settings that are the same in every profile.
const (
	DefaultBlockTokens = 16
	DefaultStepTokens  = 8192
	contextTokens      = 128 << 10
)

// ListProfiles returns the profiles' names, for a message.
func ListProfiles() string { return strings.Join(slices.Sorted(maps.Keys(profiles)), " or ") }

// NewConfig returns the configuration of the named profile.
func NewConfig(name string, maxSequences int) (Config, error) {
	profile, found := profiles[name]
	if !found {
		return Config{}, fmt.Errorf("--batching is %q, expected %s", name, ListProfiles())
	}
	return Config{Costs: profile.costs, MemoryTokens: profile.memoryTokens, BlockTokens: DefaultBlockTokens,
		ContextTokens: contextTokens, StepTokens: DefaultStepTokens, MaxSequences: maxSequences}, nil
}

// GetMaxTokens returns the limit for the sum of a sequence's prompt and output tokens.
func (c *Config) GetMaxTokens() int {
	return min(c.ContextTokens, c.MemoryTokens/c.BlockTokens*c.BlockTokens)
}

func (c *Config) getChunkLimit() int {
	if c.ChunkTokens == 0 {
		return c.StepTokens
	}
	return min(c.ChunkTokens, c.StepTokens)
}

// PredictAlone returns the times to the first and the last token of a request on an idle server with an empty cache.
// Each prompt has choiceCount sequences of outputTokens. It is exact for one sequence. For several, it assumes
// that the choices share their prompt's blocks, and that all sequences fit in memory.
func (c *Config) PredictAlone(prompts []Prompt, choiceCount, outputTokens int) (firstToken, total time.Duration) {
	var prefill, decode float64
	var promptTokens, longestPrompt int
	decodeSteps := float64(outputTokens - 1) // The prefill's last step generates the first token.
	for _, prompt := range prompts {
		promptTokens += prompt.Tokens
		longestPrompt = max(longestPrompt, prompt.Tokens)
		prefill += c.Costs.getPrefillCost(0, prompt.Tokens)
		meanContext := float64(prompt.Tokens) + float64(outputTokens)/2
		decode += float64(choiceCount) * decodeSteps * c.Costs.getDecodeCost(meanContext)
	}
	prefillSteps := max(divideRoundingUp(promptTokens, c.StepTokens), divideRoundingUp(longestPrompt, c.getChunkLimit()))
	prefill += float64(prefillSteps) * c.Costs.Step
	batchCount := float64(divideRoundingUp(len(prompts)*choiceCount, min(c.MaxSequences, c.StepTokens)))
	decode += (batchCount*float64(outputTokens) - 1) * c.Costs.Step
	return time.Duration(prefill), time.Duration(prefill + decode)
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
