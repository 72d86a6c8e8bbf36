package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
)

// startIsolatedGuard returns the only running guard of a cluster, and a token whose revocation it has missed.
func startIsolatedGuard(t *testing.T) (c *testCluster, guard clusterfile.Node, revokedToken string) {
	c = startDev(t, t.TempDir(), "--guards", "3", "--gateways", "1", "--workers", "1")
	guards, token := c.file.ListNodes(pki.RoleGuard), c.createKey("token", "create")
	c.waitForDisk(guards[0].DataDirectory, 0)
	c.stopGuards(guards[:1])
	c.requireSuccess("token", "revoke", fmt.Sprint(token.ID))
	revokedAt := time.Now()
	c.stopGuards(guards[1:])
	c.startGuards(guards[:1])
	c.waitForStatus(func(status admin.Status) bool { return status.Stale && time.Since(revokedAt) > time.Second })

	return c, guards[0], token.Secret
}

func TestIsolatedGuardRefusesItsLogToARevokedToken(t *testing.T) {
	t.Parallel()
	c, guard, token := startIsolatedGuard(t)
	for _, client := range []*http.Client{{Transport: c.newAdminTransport()}, c.newCertificateClient("operator")} {
		status, _ := sendRequest(t, client, http.MethodGet, guard.AdminURL+"/v1/audit/groups/0/verify", token, "")
		require.Equal(t, http.StatusServiceUnavailable, status)
	}
}

func TestIsolatedGuardRefusesItsStatusToARevokedToken(t *testing.T) {
	t.Parallel()
	c, guard, token := startIsolatedGuard(t)
	var requests sync.WaitGroup
	for _, client := range []*http.Client{{Transport: c.newAdminTransport()}, c.newCertificateClient("worker-1")} {
		for _, path := range []string{"/v1/status", "/v1/node", "/v1/activity?windows=1", "/v1/keys"} {
			requests.Go(func() {
				status, body := sendRequest(t, client, http.MethodGet, guard.AdminURL+path, token, "")
				assert.Equal(t, http.StatusServiceUnavailable, status, path)
				assert.Contains(t, body, "--role operator", path)
			})
		}
	}
	requests.Wait()
}

// newCertificateClient returns a client of the admin API that presents the certificate called name.
func (c *testCluster) newCertificateClient(name string) *http.Client {
	credentials, err := pki.Load(filepath.Join(c.directory, name, "credentials"))
	require.NoError(c, err)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.GetClientConfig(pki.RoleGuard)}}
}

func TestStatusWithoutAMajorityNeedsAnOperatorCertificateOfTheCluster(t *testing.T) {
	t.Parallel()
	c, _, _ := startIsolatedGuard(t)
	require.NoError(t, os.RemoveAll(filepath.Join(c.directory, "operator")))
	c.requireFailure("--role operator", "status")

	foreignDirectory := t.TempDir()
	authority, err := pki.NewAuthority("foreign")
	require.NoError(t, err)
	require.NoError(
		t,
		authority.Issue(foreignDirectory, pki.Identity{Role: pki.RoleOperator, Name: "operator"}, time.Hour),
	)
	c.requireFailure("--role operator", "status", "--operator-credentials", foreignDirectory)

	c.requireSuccess("cert", "issue", "--role", "operator", "--name", "operator")
	require.Contains(t, c.requireSuccess("status", "--json"), `"stale": true`)
}
