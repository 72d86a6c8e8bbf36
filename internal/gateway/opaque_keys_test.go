package gateway_test

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

func TestOpaqueKeysRunOnceWhateverTimeTheySeemToCarry(t *testing.T) {
	c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 2, Workers: 1})
	keys := []string{
		"01ARZ3NDEKTSV4RRFFQ69G5FAV", "01arz3ndektsv4rrffq69g5fav", "02BZK7WX3M9TVB2HGRD5NJ8YSP", // 2016 and 2052
		"01600000-0000-7000-8000-000000000000",
	}
	body := formatChat(1, false)
	for _, key := range keys {
		require.Equal(t, "request_id_expired", c.send(t, 400, call{id: key, body: body}).getField("error.code"), key)
	}

	path := filepath.Join(t.TempDir(), "tenants.yaml")
	require.NoError(t, os.WriteFile(path, []byte("tenants: [{name: acme, opaque_idempotency_keys: true}]"), 0o600))
	c.runCommand(t, "apply", "-f", path)
	for _, key := range keys {
		ticket := c.send(t, 200, call{id: key, body: body}).Header.Get("Floorguard-Ticket")
		retry := c.send(t, 200, call{gateway: "gateway-2", id: key, body: body})
		require.Equal(t, ticket, retry.Header.Get("Floorguard-Ticket"), key)
		require.Equal(t, ticket, c.send(t, 200, newLookup(key, "")).getField("ticket"), key)
	}
	c.send(t, http.StatusBadRequest, call{tenant: "hobby", id: keys[0], body: body})
	c.runCommand(t, "audit", "replay")

	require.NoError(t, os.WriteFile(path, []byte("tenants: [{name: acme}]"), 0o600))
	output, err := exec.Command(os.Args[0], "apply", "-f", path, "--cluster", c.GetFilePath()).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "must keep opaque_idempotency_keys")
}
