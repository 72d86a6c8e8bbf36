package main

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWorkerWithoutADataDirectoryKeepsItsResultsThroughACrashAndWaitsAtAStop(t *testing.T) {
	t.Parallel()
	c, key := startDeployedCluster(t)
	worker, url := c.startSecondWorker(), c.file.FindNode("gateway-1").URL+"/v1/requests/unfetched"
	require.Eventually(t, func() bool {
		header := http.Header{"Idempotency-Key": {"unfetched"}, "Prefer": {"respond-async"}}
		return c.sendToOtherModel(key, header) == http.StatusAccepted
	}, waitTimeout, pollInterval)
	sendRequest(t, http.DefaultClient, http.MethodHead, url+"?wait=30s", key, "")
	require.NoError(t, worker.command.Process.Kill())
	require.Error(t, worker.wait())

	worker = c.startSecondWorker()
	worker.waitForOutput(t, "lease granted")
	require.NoError(t, worker.command.Process.Signal(syscall.SIGTERM))
	worker.waitForOutput(t, "waiting until every result is fetched")
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, body := sendRequest(collect, http.DefaultClient, http.MethodGet, url, key, "")
		require.Contains(collect, body, `"choices"`)
	}, waitTimeout, pollInterval)
	require.NoError(t, worker.wait())
}
