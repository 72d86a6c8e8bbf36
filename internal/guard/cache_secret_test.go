package guard

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestGuardsKeepTheOldestCacheSecret(t *testing.T) {
	openKeeper := func(directory string) *cacheSecretKeeper {
		config := &Config{DataDirectory: directory, Logger: slog.New(slog.DiscardHandler)}
		return openCacheSecret(config, new(atomic.Pointer[protocol.DatedCacheSecret]))
	}
	first, directory := openKeeper(t.TempDir()), t.TempDir()
	expected := *first.current.Load()
	second := openKeeper(directory)
	require.NotEqual(t, expected.Secret, second.current.Load().Secret)

	first.adoptIfOlder(*second.current.Load())
	first.adoptIfOlder(protocol.DatedCacheSecret{})
	require.Equal(t, expected, *first.current.Load())
	second.adoptIfOlder(expected)
	require.Equal(t, expected, *openKeeper(directory).current.Load(), "the secret after a restart")

	require.NoError(t, os.WriteFile(filepath.Join(directory, cacheSecretFileName), []byte("{}"), 0o600))
	replaced := openKeeper(directory)
	require.NotZero(t, replaced.current.Load().Secret)
	replaced.adoptIfOlder(expected)
	require.Equal(t, expected, *replaced.current.Load(), "the secret after damage")
}
