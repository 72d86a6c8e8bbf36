package main

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
)

func TestOperatorCommands(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "2", "--capacity-rps", "200")
	// The steps build on each other, in this order.
	for _, step := range []struct {
		name string
		run  func(*testCluster)
	}{{"apply", checkApply}, {"keys", checkKeys}, {"tokens", checkTokens}, {"drain", checkDrain}, {"failover", checkFailover}} {
		require.True(t, t.Run(step.name, func(t *testing.T) {
			step.run(&testCluster{T: t, directory: cluster.directory, file: cluster.file})
		}))
	}
}

func writeTenants(t *testing.T, floorRPS int) string {
	return writeFile(
		t,
		fmt.Sprintf(
			"tenants:\n- name: acme\n  contracts: [{model: sim, floor_rps: %d, deadline_ms: 300, burst: 43}]\n- name: société\n",
			floorRPS,
		),
	)
}

func checkApply(c *testCluster) {
	const difference = "~ contract acme/sim: floor_rps 200 -> 350\n+ tenant société: weight 1, require_idempotency_key false, opaque_idempotency_keys false\n"
	c.requireFailure(
		`the models with live workers are ["sim"]`,
		"apply",
		"-f",
		writeFile(c.T, "tenants: [{name: a, contracts: [{model: SIM, floor_rps: 1, deadline_ms: 300}]}]"),
	)
	c.requireFailure("above its live capacity of 400", "apply", "-f", writeTenants(c.T, 401))
	path := writeTenants(c.T, 350)
	require.Contains(c, c.requireSuccess("apply", "-f", path, "--dry-run"), difference+"Dry run")
	require.Equal(
		c,
		[]string{"acme", "hobby"},
		c.waitForStatus(isHealthy).Tenants,
		"a refusal or dry run changed the tenants",
	)

	require.Contains(c, c.requireSuccess("apply", "-f", path), difference+"Applied. The contracts take effect in window")
	c.waitForStatus(func(status admin.Status) bool { return status.Contracts[0].ReservedRPS == 350 })
	repeated := c.requireSuccess("apply", "-f", path, "--json")
	for _, expected := range []string{`"changes": []`, "deadlines (P7) need 1.25 times", "--prune deletes"} {
		require.Contains(c, repeated, expected)
	}

	settings := writeFile(c.T, "settings: {queue_timeout: 7s}")
	c.requireFailure(`prune needs a "tenants" list`, "apply", "-f", settings, "--prune")
	require.Contains(c, c.requireSuccess("apply", "-f", settings), "~ settings: queue_timeout 10s -> 7s")
	c.waitForCompletionStatus(c.file.APIKeys["hobby"], http.StatusOK)
	require.Contains(c, c.requireSuccess("apply", "-f", path, "--prune"), "- tenant hobby")
	c.waitForCompletionStatus(c.file.APIKeys["hobby"], http.StatusUnauthorized)
}

func checkKeys(c *testCluster) {
	c.requireFailure(`tenant "hobby" does not exist`, "key", "create", "hobby")
	key := c.createKey("key", "create", "société", "--label", "test")
	c.waitForCompletionStatus(key.Secret, http.StatusOK)
	c.requireFailure("none of the tokens has ID", "token", "revoke", fmt.Sprint(key.ID))
	c.requireSuccess("key", "revoke", fmt.Sprint(key.ID))
	c.waitForCompletionStatus(key.Secret, http.StatusUnauthorized)
	require.Regexp(
		c,
		`^ID .*\n\d+ +société +test +\S+ +revoked\n$`,
		c.requireSuccess("key", "list", "--tenant", "société"),
	)
	require.NotContains(c, c.requireSuccess("key", "list", "--json"), key.Secret)
}

func checkTokens(c *testCluster) {
	token := c.createKey("token", "create", "--read-only")
	c.requireSuccess("status", "--token", token.Secret)
	c.requireSuccess("key", "list", "--token", token.Secret)
	c.requireFailure("read-only", "token", "create", "--token", token.Secret)
	c.requireSuccess("token", "revoke", fmt.Sprint(token.ID))
	c.requireFailure("unknown or revoked", "key", "list", "--token", token.Secret)
	c.requireFailure("last admin token", "token", "revoke", "1")
	c.requireFailure("unknown or revoked", "status", "--token", c.file.APIKeys["acme"])
	c.waitForCompletionStatus(c.file.AdminToken, http.StatusUnauthorized)

	for _, role := range pki.Roles {
		credentials, err := pki.Load(filepath.Join(c.directory, string(role)+"-1", "credentials"))
		require.NoError(c, err)
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.GetClientConfig(pki.RoleGuard)}}
		for _, path := range []string{"/v1/status", "/v1/node", "/v1/audit/groups/0/segments"} {
			status, _ := sendRequest(c, client, http.MethodGet, c.file.FindNode("guard-1").AdminURL+path, "", "")
			require.Equal(c, http.StatusUnauthorized, status, "%s certificate on %s", role, path)
		}
		for _, guard := range c.file.ListNodes(pki.RoleGuard) {
			status, body := sendRequest(
				c,
				client,
				http.MethodPost,
				guard.AdminURL+"/v1/apply",
				c.file.AdminToken,
				`{"tenants": [], "prune": tru`,
			)
			require.Contains(c, []int{http.StatusBadRequest, http.StatusServiceUnavailable}, status, body)
		}
	}
}

func checkDrain(c *testCluster) {
	c.requireFailure("not registered", "worker", "drain", "worker-9")
	c.requireFailure("use --force", "worker", "drain", "worker-1")
	c.requireSuccess("worker", "drain", "worker-1", "--force", "--wait")
	status := c.waitForStatus(func(status admin.Status) bool { return status.Models[0].ShortfallRPS == 150 })
	require.Equal(c, "drained", status.Workers[0].State)
	require.Equal(c, "shortfall", status.Contracts[0].State)
	c.requireFailure("shortfall of 150", "status", "--check")
	c.requireSuccess("worker", "undrain", "worker-1")
	c.waitForStatus(isHealthy)
}

func checkFailover(c *testCluster) {
	leader := c.waitForStatus(isHealthy).Control.Leader
	for _, guard := range c.file.ListNodes(pki.RoleGuard) {
		c.requireSuccess("key", "create", "acme", "--admin-urls", guard.AdminURL)
	}
	require.NoError(c, syscall.Kill(c.file.FindNode(leader).PID, syscall.SIGSTOP))
	c.requireSuccess("key", "create", "acme", "--label", "during-failover")
	require.Equal(c, 1, strings.Count(c.requireSuccess("key", "list"), "during-failover"))

	successor := c.waitForStatus(
		func(status admin.Status) bool { return !status.Stale && status.Control.Leader != leader },
	).Control.Leader
	c.killNode(leader)
	c.killNode(successor)
	stale := c.waitForStatus(func(status admin.Status) bool { return status.Stale && status.Control.Leader == "" })
	require.Equal(c, uint32(350), stale.Contracts[0].FloorRPS)
	require.Contains(c, c.requireSuccess("status"), "STALE")
	c.requireFailure("no confirmation from the cluster", "key", "create", "acme", "--timeout", "500ms")
}
