package worker

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Every process of a machine has that directory, so sweeps at their starts would take quadratic time.
func TestStartingWorkerDoesNotSweepTheDefaultDirectory(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	openDefaultAgent := func(name string) *agent {
		config := newClusterConfig(t, "", "cluster", name)
		config.UsesDefaultDataDirectory = true
		return openAgent(t, config)
	}
	other, starting := openDefaultAgent("other"), openDefaultAgent("starting")
	require.NoError(t, other.stores.local.Write(t.Context(), testName, newResult("expired").Output))
	starting.host.OldestResultWindow = testName.Window + 1
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	starting.maintainStores(ctx)
	require.FileExists(t, other.stores.local.GetPath(testName.String()))
}
