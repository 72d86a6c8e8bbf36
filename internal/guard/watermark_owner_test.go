package guard

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEmptyOwnerFileHidesNoWatermarks(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, watermarkOwnerFileName), nil, 0o600))
	_, err := claimWatermarkDirectory(directory, "guard-1")
	require.ErrorContains(t, err, "is empty")
}

func TestOneOfConcurrentGuardsOwnsTheWatermarkDirectory(t *testing.T) {
	directory, results := t.TempDir(), make([]string, 8)
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() {
			var err error
			results[index], err = claimWatermarkDirectory(directory, fmt.Sprint("guard-", index))
			assert.NoError(t, err)
		})
	}
	group.Wait()
	slices.Sort(results)
	require.Equal(t, directory, results[0])
	require.Len(t, slices.Compact(results), len(results))
}
