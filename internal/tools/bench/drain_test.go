package bench_test

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

func TestDrainWaitsForARequestThatNoClientWaitsFor(t *testing.T) {
	tenants := writeScenario(t, "tenants: [{name: other}]")
	cluster, err := devcluster.Start(
		t.Context(),
		devcluster.Options{
			Directory:     t.TempDir(),
			TenantsFile:   tenants,
			Workers:       1,
			ServiceTimeMS: 3000,
			ExecutionLogs: true,
		},
	)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Stop()) })
	file := cluster.GetFile()
	request, err := http.NewRequestWithContext(
		t.Context(),
		http.MethodPost,
		file.ListNodes(pki.RoleGateway)[0].URL+"/v1/completions",
		strings.NewReader(`{"model": "`+cluster.GetModel()+`", "prompt": "text", "max_tokens": 24}`),
	)
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + file.APIKeys["other"]}, "Prefer": {"respond-async"}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusAccepted, response.StatusCode)

	arguments := []string{"drain", "--cluster", cluster.GetFilePath(), "--output", t.TempDir()}
	_, err = runCommand(t, append(arguments, "--timeout", "0s")...)
	require.ErrorContains(t, err, "shard 0 has 1 open tickets")
	_, err = runCommand(t, arguments...)
	require.NoError(t, err)
	executions, err := os.ReadFile(file.ListNodes(pki.RoleWorker)[0].ExecutionLog)
	require.NoError(t, err)
	require.Contains(t, string(executions), `"event":"end"`)
}
