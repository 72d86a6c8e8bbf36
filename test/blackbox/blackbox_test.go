package blackbox

import (
	"cmp"
	"context"
	"flag"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var recordDirectory = flag.String("record-dir", "", "keep the record in this directory")

// TestPromisesUnderFaults runs the whole check on one machine. Its time limits allow for a loaded
// 2-core machine; the command's defaults are the product's.
func TestPromisesUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	directory := cmp.Or(*recordDirectory, t.TempDir())
	backend, err := NewBackend(directory)
	require.NoError(t, err)
	server := httptest.NewServer(backend)
	t.Cleanup(server.Close)
	plan := &Plan{Deadline: 3 * time.Second, DecisionTimeout: 3 * time.Second, Tolerance: 500 * time.Millisecond, LearnerTolerance: 100 * time.Millisecond}
	plan.SetScale(1)
	cluster := startLocalCluster(t, plan, server.URL)
	require.NoError(t, Setup(t.Context(), plan, directory))

	ctx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	loadResult := make(chan error, 1)
	go func() { loadResult <- RunLoad(ctx, plan, directory, 1) }()
	time.Sleep(time.Second)
	cluster.injectFault(backend, "pause", time.Second, "learner")
	cluster.injectFault(backend, "kill", time.Second, "guard-1")
	cluster.injectFault(backend, "pause", time.Second, "guard-2")
	cluster.injectFault(backend, "wipe", time.Second, "guard-3")
	cluster.injectFault(backend, "kill", time.Second, "gateway-1")
	cluster.injectFault(backend, "pause", 2*time.Second, "spare-1")
	cluster.injectFault(backend, "kill", 6*time.Second, "exact-1")
	cluster.injectFault(backend, "kill", 3500*time.Millisecond, "guard-1", "guard-2", "guard-3")
	time.Sleep(3 * time.Second)
	stopLoad()
	require.NoError(t, <-loadResult)
	require.NoError(t, Collect(t.Context(), plan, directory))

	record, err := ReadRecord(directory)
	require.NoError(t, err)
	result, err := Check(record)
	require.NoError(t, err)
	var report strings.Builder
	result.WriteReport(&report)
	t.Log("\n" + report.String())
	require.Empty(t, result.GetViolatedRules())
	t.Run("EveryRuleCanFail", func(t *testing.T) { checkMutations(t, record, result) })
}
