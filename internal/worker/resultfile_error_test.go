package worker

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// Reading a directory fails like a disk error: after a successful open, and without any damaged content.
func TestUnreadableResultFileIsKept(t *testing.T) {
	a := loadAgent(t, t.TempDir(), "cluster", "w")
	path := a.files.unfetched
	require.NoError(t, os.Mkdir(path, 0o700))
	require.ErrorContains(t, a.loadResults(), "--data-dir")
	require.DirExists(t, path)
}

func TestUnreadableLegacyResultFileIsKept(t *testing.T) {
	a := loadAgent(t, t.TempDir(), "cluster", "w")
	result := newSavedResult("new")
	a.host.RestoreResult(&result)
	require.NoError(t, a.saveResults())
	require.NoError(t, os.Mkdir(a.files.legacy, 0o700))
	require.ErrorContains(t, a.loadResults(), "--data-dir")
	require.DirExists(t, a.files.legacy)
	require.FileExists(t, a.takeover.savedPath)
}
