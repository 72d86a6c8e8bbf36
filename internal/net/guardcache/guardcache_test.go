package guardcache

import (
	"bytes"
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheSameClusterAndConfigurationReadTheDiscoveredGuards(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	logger := slog.New(slog.DiscardHandler)
	cache := Open("a", []string{"g1:1", "g2:1"}, logger)
	cache.Update([]string{"g1:1", "g2:1"})
	cache.Close()
	require.NoFileExists(t, cache.path)

	cache.Update([]string{"g2:1", "g3:1"})
	cache.Update([]string{"g5:1", "g4:1"})
	cache.Close()
	require.Equal(t, []string{"g4:1", "g5:1", "g6:1"},
		Open("a", []string{"g2:1", "g1:1"}, logger).Merge([]string{"g6:1", "g4:1", "g1:1"}))
	require.Empty(t, Open("b", []string{"g1:1", "g2:1"}, logger).Merge(nil))
	require.Empty(t, Open("a", []string{"g1:1"}, logger).Merge(nil))

	require.NoError(t, os.WriteFile(cache.path, []byte("\x00\xff g4:1 g5"), 0o600))
	require.Equal(t, []string{"g4:1"}, Open("a", []string{"g1:1", "g2:1"}, logger).Merge(nil))
}

func TestUnwritableDirectoryIsAWarning(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", os.DevNull)
	var output bytes.Buffer
	cache := Open("a", []string{"g1:1"}, slog.New(slog.NewTextHandler(&output, nil)))
	cache.Update([]string{"g2:1"})
	cache.Close()
	require.Contains(t, output.String(), "set XDG_STATE_HOME")
}
