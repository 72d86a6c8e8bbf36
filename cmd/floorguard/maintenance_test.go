package main

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

// TestMaintenanceUnderLoad follows the procedures of docs/operations.md. No request may fail, although
// the client never retries, and each one must be billed once.
func TestMaintenanceUnderLoad(t *testing.T) {
	c := startDev(t, t.TempDir(), "--workers", "3")
	extraArguments := map[pki.Role][]string{
		pki.RoleGateway: {"--drain-delay", "1s"},
		pki.RoleGuard:   {"--segment-bytes", "65536"},
	}
	for _, node := range c.file.ListNodes(pki.RoleGateway) {
		c.stopNode(node)
		c.startNode(node, extraArguments[node.Role]...)
	}
	oldKey := c.createKey("key", "create", "acme")
	c.waitForKey(oldKey.Secret, http.StatusOK)
	load := c.startLoad(oldKey.Secret)

	c.requireSuccess("worker", "drain", "worker-1", "--wait")
	load.waitForCompletions(t, 20)
	c.requireSuccess("worker", "undrain", "worker-1")

	newKey := c.createKey("key", "create", "acme")
	c.waitForKey(newKey.Secret, http.StatusOK)
	load.apiKey.Store(&newKey.Secret)
	load.waitForCompletions(t, 50)
	c.requireSuccess("key", "revoke", fmt.Sprint(oldKey.ID))
	c.waitForKey(oldKey.Secret, http.StatusUnauthorized)

	// Peers that connect after the restarts below see only renewed certificates.
	for _, node := range c.file.Nodes {
		c.requireSuccess("cert", "issue", "--role", string(node.Role), "--name", node.Name, "--validity", "1h")
	}
	for _, node := range c.file.Nodes {
		c.stopNode(node)
		load.waitForCompletions(t, 20)
		c.startNode(node, extraArguments[node.Role]...)
		c.waitForStatus(func(status admin.Status) bool { return isHealthy(status) && status.Models[0].LiveWorkers == 3 })
	}

	archive := filepath.Join(t.TempDir(), "archive")
	for _, guard := range c.file.ListNodes(pki.RoleGuard) {
		c.archiveAndPrune(guard.DataDirectory, archive)
	}

	// The new guard joins a group whose first segments exist only in the archive.
	c.replaceGuard(c.waitForStatus(isHealthy).Shards[0].Leader)
	load.waitForCompletions(t, 50)
	require.Empty(t, load.stop())
	c.requireFailure("pruned", "report")
	c.requireBilledCount(load.completedCount.Load(), "--archive", archive)
	for _, guard := range c.file.ListNodes(pki.RoleGuard) { // The new guard lacks the rollup of the pruned segments.
		for _, arguments := range [][]string{{"archive", "--to"}, {"prune", "--archive"}} {
			_, err := runCommand(t, "audit", arguments[0], arguments[1], archive, "--data-dir", guard.DataDirectory)
			require.NoError(t, err)
		}
	}
	c.requireBilledCount(load.completedCount.Load())
	c.requireSuccess("audit", "replay", "--archive", archive)
	c.requireSuccess("audit", "verify")
}

// archiveAndPrune repeats both commands until a segment has been deleted.
func (c *testCluster) archiveAndPrune(dataDirectory, archive string) {
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(10 * pollInterval) {
		_, err := runCommand(c.T, "audit", "archive", "--data-dir", dataDirectory, "--to", archive)
		require.NoError(c, err)
		output, err := runCommand(c.T, "audit", "prune", "--data-dir", dataDirectory, "--archive", archive)
		require.NoError(c, err)
		if regexp.MustCompile(`deleted [1-9]`).MatchString(output) {
			return
		}
		require.True(c, time.Now().Before(deadline), "no segment of %s was pruned", dataDirectory)
	}
}

func (c *testCluster) startNode(node clusterfile.Node, extraArguments ...string) {
	arguments := clusterfile.OverrideFlags(node.Argv[1:], extraArguments)
	c.file.FindNode(node.Name).PID = startProcess(c.T, arguments...).command.Process.Pid
	require.Eventually(c, func() bool { return isReady(node) }, waitTimeout, pollInterval, node.Name)
}

// waitForKey waits until every gateway answers apiKey with the expected status.
func (c *testCluster) waitForKey(apiKey string, expected int) {
	for _, gateway := range c.file.ListNodes(pki.RoleGateway) {
		require.EventuallyWithT(c, func(collect *assert.CollectT) {
			status, body := sendRequest(collect, http.DefaultClient, http.MethodGet, gateway.URL+"/v1/models", apiKey, "")
			require.Equal(collect, expected, status, body)
		}, waitTimeout, pollInterval)
	}
}

func (c *testCluster) stopNode(node clusterfile.Node) {
	require.NoError(c, syscall.Kill(node.PID, syscall.SIGTERM))
	require.Eventually(c, func() bool { return !isRunning(node.PID) }, waitTimeout, pollInterval, node.Name)
}

func (c *testCluster) getFourthDataDirectory() string {
	return filepath.Join(c.directory, "guard-4", "data")
}

// startFourthGuard returns the argument of member add, and the guard's admin URL.
func (c *testCluster) startFourthGuard(peer string) (member, adminURL string) {
	addresses := testsupport.FindFreeAddresses(c.T, 2)
	c.requireSuccess("cert", "issue", "--role", "guard", "--name", "guard-4")
	startProcess(
		c.T,
		"guard",
		"--credentials",
		filepath.Join(c.directory, "guard-4", "credentials"),
		"--data-dir",
		c.getFourthDataDirectory(),
		"--listen",
		addresses[0],
		"--admin-listen",
		addresses[1],
		"--peers",
		c.file.FindNode(peer).Address,
	)
	return fmt.Sprintf("guard-4=%s,admin=%s", addresses[0], addresses[1]), "https://" + addresses[1]
}

func (c *testCluster) replaceGuard(name string) {
	member, adminURL := c.startFourthGuard(name)
	c.requireSuccess("member", "add", member)
	c.requireSuccess("member", "remove", name)
	c.stopNode(*c.file.FindNode(name))
	c.waitForStatus(isHealthy)
	c.file.FindNode(name).AdminURL, c.file.FindNode(name).DataDirectory = adminURL, c.getFourthDataDirectory()
	require.NoError(c, c.file.Write(filepath.Join(c.directory, clusterfile.FileName)))
}

func (c *testCluster) requireBilledCount(expected int64, arguments ...string) {
	var usage struct {
		Tenants []struct {
			BilledRequests int64 `json:"billed_requests"`
		}
	}
	require.NoError(
		c,
		json.Unmarshal(
			[]byte(c.requireSuccess(append([]string{"usage", "--json", "--tenant", "acme"}, arguments...)...)),
			&usage,
		),
	)
	require.Equal(c, expected, usage.Tenants[0].BilledRequests)
}

func TestCertificatesReloadWithoutARestart(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "1", "--workers", "1")
	address := testsupport.FindFreeAddresses(t, 1)[0]
	tenantDirectory := filepath.Join(t.TempDir(), "tenant-api")
	issueTenantCertificate := func(host string) {
		c.requireSuccess(
			"cert",
			"issue",
			"--role",
			"gateway",
			"--name",
			"public",
			"--hosts",
			host,
			"--output-dir",
			tenantDirectory,
		)
	}
	waitForHostName := func(address string, role pki.Role, expected string) {
		t.Helper()
		tlsConfig, err := pki.LoadAnonymousClientConfig(c.file.CAFile, role)
		require.NoError(t, err)
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			connection, err := tls.Dial("tcp", address, tlsConfig)
			require.NoError(collect, err)
			defer func() { _ = connection.Close() }()
			require.Contains(collect, connection.ConnectionState().PeerCertificates[0].DNSNames, expected)
		}, waitTimeout, pollInterval)
	}
	issueTenantCertificate("old.example")
	guard, keyFile := c.file.FindNode("guard-1"), filepath.Join(tenantDirectory, "key.pem")
	gateway := startProcess(
		t,
		"gateway",
		"--name",
		"public",
		"--credentials",
		filepath.Join(c.directory, "gateway-1", "credentials"),
		"--guards",
		guard.Address,
		"--listen",
		address,
		"--tls-cert",
		filepath.Join(tenantDirectory, "cert.pem"),
		"--tls-key",
		keyFile,
	)
	waitForHostName(address, pki.RoleGateway, "old.example")

	// A half-finished renewal keeps the previous certificate in use.
	require.NoError(t, os.WriteFile(keyFile, nil, 0o600))
	for deadline := time.Now().Add(waitTimeout); !strings.Contains(gateway.readOutput(), "keeping the previous certificate"); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "the gateway did not read the empty key file")
		waitForHostName(address, pki.RoleGateway, "old.example")
	}
	waitForHostName(address, pki.RoleGateway, "old.example")
	issueTenantCertificate("new.example")
	waitForHostName(address, pki.RoleGateway, "new.example")

	c.requireSuccess("cert", "issue", "--role", "guard", "--name", "guard-1", "--hosts", "renewed.example")
	waitForHostName(strings.TrimPrefix(guard.AdminURL, "https://"), pki.RoleGuard, "renewed.example")
}

func TestAlertRulesNameExportedMetrics(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "1", "--workers", "1")
	rules, err := os.ReadFile(repositoryRoot + "/deploy/prometheus/alerts.yaml")
	require.NoError(t, err)
	var metrics string
	for _, node := range c.file.Nodes {
		_, body := sendRequest(t, http.DefaultClient, http.MethodGet, node.OpsURL+"/metrics", "", "")
		metrics += body
	}
	for _, name := range regexp.MustCompile(`floorguard_\w+`).FindAllString(string(rules), -1) {
		assert.True(t, strings.Contains(metrics, "# TYPE "+name+" "), "no node exports %s", name)
	}
}

func TestNewKeyWorksAtOnce(t *testing.T) {
	c := startDev(t, t.TempDir())
	client, err := admin.NewClientFromFile(c.file)
	require.NoError(t, err)
	defer client.Close()
	const keyCount = 10
	refusedCount := 0
	for index := range keyCount {
		keys, err := client.CreateKeys(t.Context(), admin.APIKeys, admin.KeySpec{Tenant: "acme"})
		require.NoError(t, err)
		gateway := c.file.ListNodes(pki.RoleGateway)[index%2]
		status, _ := sendRequest(t, http.DefaultClient, http.MethodGet, gateway.URL+"/v1/models", keys[0].Secret, "")
		if status != http.StatusOK {
			refusedCount++
		}
	}
	require.LessOrEqual(t, refusedCount, 1, "only a stalled gateway may lag, for up to 1 s")
}
