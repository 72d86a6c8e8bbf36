package simulator

import (
	"cmp"
	"fmt"

	"github.com/floorguard/floorguard/internal/worker/simulator/batching"
)

// BatchingConfig selects and adjusts the model of a batching server.
type BatchingConfig struct {
	// Profile names the hardware. If it is empty, each request has an independent service time.
	Profile string
	// MemoryTokens, unless 0, replaces the profile's. It and the next three are those of batching.Config.
	MemoryTokens, BlockTokens, StepTokens, ChunkTokens int
	// UsesPriority lets conforming requests overtake the server's queue and be preempted last. It is off, as in vLLM;
	// turn it on to simulate --backend-priority (journal/batching-simulator.md).
	UsesPriority bool
	// MeanOutputTokens is the mean of the geometric distribution of output lengths, before max_tokens applies.
	MeanOutputTokens int
}

func newDefaultBatchingConfig() BatchingConfig {
	return BatchingConfig{BlockTokens: batching.DefaultBlockTokens, StepTokens: batching.DefaultStepTokens,
		MeanOutputTokens: 256}
}

// buildEngineConfig requires a Profile.
func (c *BatchingConfig) buildEngineConfig(slots int) (batching.Config, error) {
	config, err := batching.NewConfig(c.Profile, slots)
	config.MemoryTokens = cmp.Or(c.MemoryTokens, config.MemoryTokens)
	config.BlockTokens, config.StepTokens, config.ChunkTokens = c.BlockTokens, c.StepTokens, c.ChunkTokens
	config.UsesPriority = c.UsesPriority
	return config, err
}

func (c *BatchingConfig) validate() error {
	if c.Profile == "" {
		return nil
	}
	config, err := c.buildEngineConfig(1)
	if err != nil {
		return err
	}
	for _, parameter := range []struct {
		flag                    string
		value, minimum, maximum int
	}{
		{"kv-block-tokens", config.BlockTokens, 2, 4096},
		{"kv-cache-tokens", config.MemoryTokens, config.BlockTokens, 1 << 30},
		{"step-tokens", config.StepTokens, 1, 1 << 20},
		{"prefill-chunk-tokens", config.ChunkTokens, 0, 1 << 20},
		{"mean-output-tokens", c.MeanOutputTokens, 1, 1 << 30},
	} {
		if parameter.value < parameter.minimum || parameter.value > parameter.maximum {
			return fmt.Errorf("--%s is %d, expected %d to %d",
				parameter.flag, parameter.value, parameter.minimum, parameter.maximum)
		}
	}
	return nil
}
