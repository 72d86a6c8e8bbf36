package results_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/config"
)

func TestAnotherURLOfTheSameStoreLosesNoResult(t *testing.T) {
	c, shared := startCluster(t, 1, 5, "--data-dir="), t.TempDir()
	c.setResultStore("file://" + shared)
	c.submitAsync(newEmbeddings(assured, "async", 1))
	c.setResultStore("file://" + shared + "/")
	require.NoError(t, c.StopNode(worker, waitTimeout))
	c.requireResult("async", 1)
}

func TestMistypedStoreDelaysNoResultAndBlocksNoFinalAnswer(t *testing.T) {
	c, shared := startCluster(t, 1, 5, "--data-dir="), t.TempDir()
	require.Equal(t, http.StatusOK, c.send(newEmbeddings(assured, "delivered", 1), nil).status)
	c.setResultStore("file://" + filepath.Join(shared, "missing"))
	c.setResultStore("file://" + shared)
	require.NoError(t, c.KillNode(worker))
	require.NoError(t, c.RestartNode(worker))
	require.Eventually(t, func() bool {
		return c.send(newEmbeddings(assured, "delivered", 1), nil).status == http.StatusGone
	}, waitTimeout, 20*time.Millisecond)

	c.setResultStore("file://" + filepath.Join(shared, "missing"))
	c.submitAsync(newEmbeddings(assured, "async", 1))
	require.Len(t, listObjects(shared), 1)
}

func TestWorkerWritesNothingToAnEmptyMountPoint(t *testing.T) {
	c, shared := startCluster(t, 1, 5), filepath.Join(t.TempDir(), "shared")
	require.NoError(t, os.Mkdir(shared, 0o700))
	c.setResultStore("file://" + shared)
	c.submitAsync(newEmbeddings(assured, "before", 1))
	require.NoError(t, c.KillNode(worker))
	require.NoError(t, os.Rename(shared, shared+"-unmounted"))
	require.NoError(t, os.Mkdir(shared, 0o700))
	require.NoError(t, c.RestartNode(worker))
	require.Eventually(t, func() bool { return c.send(newEmbeddings(assured, "", 1), nil).status == http.StatusOK },
		waitTimeout, 20*time.Millisecond)
	request := newEmbeddings(assured, "during", 1)
	request.isAsync = true
	require.Equal(t, http.StatusAccepted, c.send(request, nil).status)
	time.Sleep(settingDelay)
	require.Equal(
		t,
		"result_unavailable",
		c.send(newLookup(second, assured, "before"), nil).get("response_error.code").Str,
	)

	require.NoError(t, os.Remove(shared), "the mount point is not empty")
	require.NoError(t, os.Rename(shared+"-unmounted", shared))
	c.requireResult("before", 1)
	c.requireResult("during", 1)
}

func TestUnfetchedResultOutlastsAShortRequestIDRetention(t *testing.T) {
	t.Parallel()
	const retention = 9 * time.Second // The deadline of the contract.
	c := startCluster(t, 1, 5)
	c.applySettings(config.Settings{RequestTimeout: retention, RequestIDRetention: retention})
	c.submitAsync(newEmbeddings(assured, "async", 1))
	time.Sleep(retention + 4*time.Second)
	c.requireResult("async", 1)
}

func TestUnusablePendingDirectoryLeavesTheDataDirectoryInUse(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5)
	c.setResultStore("file://" + filepath.Join(t.TempDir(), "absent"))
	c.submitAsync(newEmbeddings(assured, "pending", 1))
	c.requireResult("pending", 1)
}
