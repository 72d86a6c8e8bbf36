package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
)

func TestPartialStepsHaveASeparateLimit(t *testing.T) {
	for isPartial, expectedCount := range map[bool]int{false: 2, true: 12} {
		pipeline := shard.Pipeline{SendOutput: func(shard.Output) {}}
		pipeline.AddOutput(shard.Output{Entries: make([][]byte, 1)})
		for range expectedCount {
			require.False(t, pipeline.IsFull())
			pipeline.AddOutput(shard.Output{Entries: make([][]byte, 1), IsPartial: isPartial})
		}
		require.True(t, pipeline.IsFull())
		pipeline.ConfirmEntry()
		require.Equal(t, isPartial, pipeline.IsFull())
	}
}
