package gateway_test

import (
	"bufio"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// startClusterWithContract starts a cluster of one slot, in which hobby has a contract with floor_rps 40 and fields.
func startClusterWithContract(t *testing.T, fields string, serviceTimeMS float64, slotCount int) *cluster {
	c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 1, Workers: 1, Slots: slotCount, CapacityRPS: 100,
		ServiceTimeMS: serviceTimeMS})
	file := filepath.Join(t.TempDir(), "tenants.yaml")
	tenants := `tenants: [{name: hobby, contracts: [{model: sim, floor_rps: 40, ` + fields + `}]}]`
	require.NoError(t, os.WriteFile(file, []byte(tenants), 0o600))
	c.runCommand(t, "apply", "-f", file)
	contracts := call{tenant: "hobby", method: http.MethodGet, path: "/v1/contracts"}
	waitUntil(t, func() bool { return c.sendOnce(t, contracts).getField("data.0.floor_rps") == "40" })
	return c
}

func TestAssuredRequestWithoutMaxTokensIsNeverPreempted(t *testing.T) {
	const reason = "an assured request was preempted"
	c := startClusterWithContract(t, "deadline_ms: 1000, max_request_tokens: 3", 8000, 2)
	const body = `{"model":"sim","stream":true,"messages":[{"role":"user","content":"a"}]}`
	response, err := c.open(t.Context(), t, call{tenant: "hobby", body: body})
	require.NoError(t, err)
	defer func() { require.NoError(t, response.Body.Close()) }()
	require.Equal(t, "assured", response.Header.Get("Floorguard-Class"))
	reader := bufio.NewReader(response.Body)
	for range 2 * 4 { // An event has two lines.
		_, err = reader.ReadString('\n')
		require.NoError(t, err)
	}
	var requests sync.WaitGroup
	for range 2 { // The other contract has one slot too, so its second request needs the stream's.
		requests.Go(func() { c.sendOnce(t, call{body: formatChat(1, false)}) })
	}
	requests.Wait()
	rest, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.NotContains(t, string(rest), "preempted", reason)
}
