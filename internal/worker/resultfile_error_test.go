package worker

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Reading a directory fails like a disk error: after a successful open, and without any damaged content.
func TestUnreadableResultFileIsKept(t *testing.T) {
	config := newTestConfig([]string{"127.0.0.1:1"}, nil)
	config.DataDirectory = t.TempDir()
	path := filepath.Join(config.DataDirectory, resultFileName)
	require.NoError(t, os.Mkdir(path, 0o700))
	a := &agent{config: &config}
	require.ErrorContains(t, a.loadResults(), "--data-dir")
	require.DirExists(t, path)
}
