package main

import (
	"io/fs"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestMetricsNameNoTenantWithoutCredentials(t *testing.T) {
	t.Parallel()
	const reason = "the metrics name a tenant"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "1", "--workers", "1")
		url := c.file.ListNodes(pki.RoleGuard)[0].OpsURL + "/metrics"
		require.Never(t, func() bool {
			_, body := sendRequest(t, http.DefaultClient, http.MethodGet, url, "", "")
			return strings.Contains(body, `tenant="acme"`)
		}, waitTimeout, pollInterval, reason)
	})
}

func TestStoredResultIsEncrypted(t *testing.T) {
	t.Parallel()
	const reason = "a file has the response in plain text"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		directory := t.TempDir()
		c, key := startDeployedCluster(t)
		c.startSecondWorker("--data-dir", directory)
		require.Eventually(t, func() bool {
			header := http.Header{"Idempotency-Key": {"unfetched"}, "Prefer": {"respond-async"}}
			return c.sendToOtherModel(key, header) == http.StatusAccepted
		}, waitTimeout, pollInterval)
		url := c.file.FindNode("gateway-1").URL + "/v1/requests/unfetched?wait=30s"
		sendRequest(t, http.DefaultClient, http.MethodHead, url, key, "")
		files := os.DirFS(directory)
		require.NoError(t, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				content, _ := fs.ReadFile(files, path) // A temporary file may be gone.
				require.False(t, strings.Contains(string(content), `"choices"`), "%s: %s", reason, path)
			}
			return err
		}))
	})
}
