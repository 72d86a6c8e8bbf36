package main

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// readFromIsolatedGuard returns the status of a GET of path from a guard that has missed its token's revocation.
func readFromIsolatedGuard(t *testing.T, path string) int {
	c := startDev(t, t.TempDir(), "--guards", "3", "--gateways", "1", "--workers", "1")
	guards, token := c.file.ListNodes(pki.RoleGuard), c.createKey("token", "create")
	c.waitForDisk(guards[0].DataDirectory, 0)
	c.stopGuards(guards[:1])
	c.requireSuccess("token", "revoke", fmt.Sprint(token.ID))
	revokedAt := time.Now()
	c.stopGuards(guards[1:])
	c.startGuards(guards[:1])
	c.waitForStatus(func(status admin.Status) bool { return status.Stale && time.Since(revokedAt) > time.Second })

	tlsConfig, err := pki.LoadAnonymousClientConfig(c.file.CAFile, pki.RoleGuard)
	require.NoError(t, err)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}
	status, _ := sendRequest(t, client, http.MethodGet, guards[0].AdminURL+path, token.Secret, "")
	return status
}

func TestIsolatedGuardRefusesItsLogToARevokedToken(t *testing.T) {
	t.Parallel()
	require.Equal(t, http.StatusServiceUnavailable, readFromIsolatedGuard(t, "/v1/audit/groups/0/verify"))
}

func TestIsolatedGuardRefusesItsStatusToARevokedToken(t *testing.T) {
	t.Parallel()
	const reason = "the revoked token has read the status"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		require.NotEqual(t, http.StatusOK, readFromIsolatedGuard(t, "/v1/status"), reason)
	})
}
