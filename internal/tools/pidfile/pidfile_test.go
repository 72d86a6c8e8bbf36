package pidfile_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/pidfile"
)

func TestOnlyALockedFileHasAHolder(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.pid")
	requireHolder := func(expected int) {
		t.Helper()
		owner, err := pidfile.FindOwner(path)
		require.NoError(t, err)
		require.Equal(t, expected, owner)
	}
	requireHolder(0)
	lock, err := pidfile.Acquire(path, 0)
	require.NoError(t, err)
	requireHolder(os.Getpid())
	_, err = pidfile.Acquire(path, 0)
	require.ErrorContains(t, err, "locked by running process")
	require.NoError(t, lock.Close())
	requireHolder(0)
}
