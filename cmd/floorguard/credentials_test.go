package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// issueFromFastClock returns a gateway's endpoint whose certificate is from a clock that is 30 minutes ahead.
func (c *testCluster) issueFromFastClock(name string) *transport.Endpoint {
	authority, err := pki.LoadAuthority(filepath.Join(c.directory, "authority"))
	require.NoError(c, err)
	directory, issuedAt := c.TempDir(), time.Now().Add(30*time.Minute)
	synctest.Test(c.T, func(t *testing.T) {
		time.Sleep(time.Until(issuedAt))
		require.NoError(t, authority.Issue(directory, pki.Identity{Role: pki.RoleGateway, Name: name}, time.Hour))
	})
	credentials, err := pki.Load(directory)
	require.NoError(c, err)
	return &transport.Endpoint{Credentials: credentials, Incarnation: transport.NewIncarnation()}
}

// dialGuard returns nil once the guard has accepted a connection, which stays open.
func (c *testCluster) dialGuard(endpoint *transport.Endpoint, name string) error {
	conn, err := endpoint.Dial(c.Context(), c.file.FindNode(name).Address, pki.RoleGuard)
	if err != nil {
		return err
	}
	c.Cleanup(conn.Close)
	conn.Send(protocol.FramePing, new(protocol.Ping))
	for frame := protocol.Frame(0); err == nil && frame != protocol.FramePong; {
		frame, _, err = conn.Read()
	}
	return err
}

func TestRevocationCoversAConnectedCertificateFromAFastClock(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "1")
	for _, guard := range c.file.ListNodes(pki.RoleGuard) {
		endpoint := c.issueFromFastClock("of-" + guard.Name)
		require.NoError(t, c.dialGuard(endpoint, guard.Name))
		require.Eventually(t, func() bool { // The leader does not wait for a busy guard's report.
			_, err := c.runCommand("cert", "revoke", "--name", "of-"+guard.Name)
			return err == nil && c.dialGuard(endpoint, guard.Name) != nil
		}, waitTimeout, pollInterval)
	}
}

func TestRevocationCoversAnUnconnectedCertificateFromAFastClock(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the revoked certificate was accepted", func(t *testing.T) {
		c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "1", "--workers", "1")
		endpoint := c.issueFromFastClock("spare")
		c.requireSuccess("cert", "revoke", "--name", "spare")
		require.Error(t, c.dialGuard(endpoint, "guard-1"), "the revoked certificate was accepted")
	})
}

func TestCommandsRefuseARevokedGuard(t *testing.T) {
	t.Parallel()
	c := startDevWithRevokedGuard(t)
	for _, command := range []string{"status", "usage"} {
		require.Eventually(t, func() bool { // A command does not wait long for a busy guard's answer.
			_, err := c.runCommand(command, "--admin-urls", c.file.FindNode("guard-3").AdminURL)
			return err != nil && strings.Contains(err.Error(), `certificate "guard-3" is revoked`)
		}, waitTimeout, pollInterval, "the revoked guard got the admin token")
	}
	c.requireSuccess("key", "list")
	c.requireSuccess("usage")
}

func startDevWithRevokedGuard(t *testing.T) *testCluster {
	c := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "1")
	c.waitForStatus(isHealthy)
	c.requireSuccess("cert", "revoke", "--name", "guard-3")
	return c
}

func TestCommandsRefuseARevokedGuardWithoutAnotherGuard(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the revoked guard got the admin token", func(t *testing.T) {
		c := startDevWithRevokedGuard(t)
		_, err := runCommand(t, "status", "--admin-urls", c.file.FindNode("guard-3").AdminURL,
			"--ca-file", c.file.CAFile, "--token", c.file.AdminToken)
		require.Error(t, err, "the revoked guard got the admin token")
	})
}

func TestIsolatedGuardRefusesARevokedTokenWithAnOperatorCertificate(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the revoked token read the status", func(t *testing.T) {
		c, guard, token := startIsolatedGuard(t)
		status, _ := sendRequest(
			t,
			c.newCertificateClient("operator"),
			http.MethodGet,
			guard.AdminURL+"/v1/status",
			token,
			"",
		)
		require.NotEqual(t, http.StatusOK, status, "the revoked token read the status")
	})
}

// It is serial, because a parallel test could take the ports of the stopped cluster.
func TestOldCopyDeclaredMovedRevivesNoKey(t *testing.T) {
	knownbug.ExpectFailure(t, "the revoked key was accepted", func(t *testing.T) {
		arguments, oldCopy := []string{"--guards", "1", "--gateways", "1", "--workers", "1"}, t.TempDir()
		c := startDev(t, t.TempDir(), arguments...)
		key := c.createKey("key", "create", "acme")
		require.NoError(t, c.dev.terminate())
		replaceDirectory(t, oldCopy, c.directory)
		c = startDev(t, c.directory)
		c.requireSuccess("key", "revoke", fmt.Sprint(key.ID))
		require.NoError(t, c.dev.terminate())
		c = startDev(t, oldCopy, "--moved")
		c.waitUntilServing()
		require.NotEqual(t, http.StatusOK, c.sendCompletions(key.Secret, "old", 1)[0].status, "the revoked key was accepted")
	})
}

func TestConcurrentRevocationsOfGuardsKeepAMajority(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "1")
	c.waitForStatus(isHealthy)
	client, err := admin.NewClientFromFile(c.file)
	require.NoError(t, err)
	defer client.Close()
	var revocations []admin.Revocation
	// All are refused if a guard reports late.
	for deadline := time.Now().Add(waitTimeout); len(revocations) == 0 && time.Now().Before(deadline); {
		var commands sync.WaitGroup
		for _, guard := range c.file.ListNodes(pki.RoleGuard) {
			commands.Go(func() {
				_, _ = client.RevokeCertificates(t.Context(), admin.Revocation{Name: guard.Name, IssuedUntil: time.Now()})
			})
		}
		commands.Wait()
		revocations, err = client.ListRevocations(t.Context())
		require.NoError(t, err)
	}
	require.Len(t, revocations, 1)
}

func TestGatewayRepeatsEveryRevocationThatARestoreHasLost(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, 1)
	client, err := admin.NewClientFromFile(c.file)
	require.NoError(t, err)
	defer client.Close()
	// Long labels make the keys exceed the size of one change.
	keys, err := client.CreateKeys(t.Context(), admin.APIKeys,
		slices.Repeat([]admin.KeySpec{{Tenant: "hobby", Label: strings.Repeat("x", 250)}}, 3000)...)
	require.NoError(t, err)
	backup := t.TempDir()
	c.requireOffline("backup", "--data-dir", guards[0].DataDirectory, "--to", backup)
	c.requireSuccess("cert", "revoke", "--name", "stolen")
	c.requireSuccess("apply", "--prune", "-f", writeFile(t, "tenants: [{name: acme}]"))
	c.waitForKey(keys[0].Secret, http.StatusUnauthorized)
	c.stopGuards(guards)
	require.NoError(t, os.RemoveAll(guards[0].DataDirectory))
	c.requireOffline("restore", "--from", backup, "--name", guards[0].Name, "--data-dir", guards[0].DataDirectory)
	c.startGuards(guards)
	c.recoverToken(guards[0])
	c.waitUntilServing()
	require.Greater(t, strings.Count(c.requireSuccess("key", "list", "--tenant", "hobby"), "revoked"), len(keys))
	require.Contains(t, c.requireSuccess("cert", "revocations"), "stolen")
}
