package guard

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyOwnerFileHidesNoWatermarks(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, watermarkOwnerFileName), nil, 0o600))
	_, err := claimWatermarkDirectory(directory, "guard-1")
	require.ErrorContains(t, err, "is empty")
}
