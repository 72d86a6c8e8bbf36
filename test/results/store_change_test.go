package results_test

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
