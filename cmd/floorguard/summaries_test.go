package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
)

// A client scans if the guard refuses a request for a summary, so only the guard's files show that it was served.
func TestQueriesRebuildMissingSummaries(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, 1)
	shardDirectory := filepath.Join(guards[0].DataDirectory, "shard-0")
	for batch, found := 0, false; !found; batch++ {
		require.Less(t, batch, 1000, "shard-0 has no snapshot after its second segment")
		c.sendCompletions(c.file.APIKeys["acme"], fmt.Sprint("batch-", batch), 200)
		_, found = findSegmentBeforeSnapshots(t, shardDirectory)
	}
	for _, arguments := range [][]string{{"usage"}, {"audit", "export", "--request-id", "absent"}} {
		require.NoError(t, os.RemoveAll(filepath.Join(shardDirectory, "summaries")))
		c.requireSuccess(arguments...)
		paths, err := filepath.Glob(filepath.Join(shardDirectory, "summaries", "*.rollup"))
		require.NoError(t, err)
		require.NotEmpty(t, paths, arguments)
	}
	c.requireSuccess("audit", "verify")
}

func TestGatewayCertificateReadsUsageButNoRecords(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "1", "--workers", "1")
	const usage = "usage?tenant=1&from=0&to=1&through=0"
	for _, test := range []struct {
		node, resource string
		expected       int
	}{
		{"gateway-1", usage, http.StatusOK},
		{"gateway-1", "segments?through=0", http.StatusUnauthorized},
		{"gateway-1", "rollup?first=1&last=1", http.StatusUnauthorized},
		{"worker-1", usage, http.StatusUnauthorized},
	} {
		credentials, err := pki.Load(filepath.Join(c.directory, test.node, "credentials"))
		require.NoError(t, err)
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.GetClientConfig(pki.RoleGuard)}}
		status, body := sendRequest(t, client, http.MethodGet,
			c.file.FindNode("guard-1").AdminURL+"/v1/audit/groups/1/"+test.resource, "", "")
		require.Equal(t, test.expected, status, "%+v: %s", test, body)
	}
}
