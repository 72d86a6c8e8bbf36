package injector

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
)

// A control entry ends with one zero for each of its empty lists.
func TestTearKeepsTheZerosThatEndACompleteWrite(t *testing.T) {
	written := slices.Concat([]byte("frame"), make([]byte, 100))
	path := filepath.Join(t.TempDir(), "1.wal")
	require.NoError(t, os.WriteFile(path, slices.Concat(written, make([]byte, 4096)), 0o600))

	require.NoError(t, damageFile(path, scenario.DamageTear))

	data, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.Equal(t, written, data[:len(written)])
	assert.Positive(t, slices.Max(data[len(written):]))
}
