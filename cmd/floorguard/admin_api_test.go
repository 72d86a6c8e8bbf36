package main

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

func TestAdminAPIRefusesRequestsThatItWouldMisread(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "1", "--workers", "1")
	client, adminURL := &http.Client{Transport: c.newAdminTransport()}, c.file.FindNode("guard-1").AdminURL
	for _, test := range []struct {
		method, path, message string
		statusCode            int
	}{
		{http.MethodGet, "/v1/status?summary=true", "shards", http.StatusOK},
		{http.MethodGet, "/v1/activity?windows=1&tenant=acme&tenant=hobby", "", http.StatusOK},
		{http.MethodGet, "/v1/status?tenant=acme", "accepts summary", http.StatusBadRequest},
		{http.MethodGet, "/v1/status?summary=1", "true or false", http.StatusBadRequest},
		{http.MethodGet, "/v1/activity?windows=1&windows=2", "more than once", http.StatusBadRequest},
		{http.MethodGet, "/v1/keys?tenant=acme", "accepts after", http.StatusBadRequest},
		{http.MethodGet, "/v1/audit/groups/0/verify?from=1", "accepts none", http.StatusBadRequest},
		{http.MethodPost, "/v1/apply?dry_run=true", "accepts none", http.StatusBadRequest},
		{http.MethodPost, "/v1/apply", "POST /v1/fencing-tokens", http.StatusPreconditionRequired},
		{http.MethodPost, "/v1/shards", "POST /v1/fencing-tokens", http.StatusPreconditionRequired},
		{http.MethodDelete, "/v1/keys/2", "POST /v1/fencing-tokens", http.StatusPreconditionRequired},
	} {
		statusCode, body := sendRequest(t, client, test.method, adminURL+test.path, c.file.AdminToken, "")
		require.Equal(t, test.statusCode, statusCode, "%s: %s", test.path, body)
		require.Contains(t, body, test.message, test.path)
	}
}

func TestReadOnlyTokenAllowsOnlyADryRun(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "1")
	token, path := c.createKey("token", "create", "--read-only").Secret, writeFile(t, "tenants: [{name: added}]")
	client := &http.Client{Transport: c.newAdminTransport()}
	for _, name := range []string{"guard-1", "guard-2", "guard-3"} {
		adminURL := c.file.FindNode(name).AdminURL
		require.Contains(t,
			c.requireSuccess("apply", "-f", path, "--dry-run", "--token", token, "--admin-urls", adminURL), "+ tenant added")
		statusCode, _ := sendRequest(t, client, http.MethodPost, adminURL+"/v1/apply", token, `{"tenants": []}`)
		require.Equal(t, http.StatusForbidden, statusCode)
	}
	c.requireFailure("read-only", "apply", "-f", path, "--token", token)
	c.requireFailure(`tenant "added" does not exist`, "key", "create", "added")
}

func TestStatusShowsTheFloorAsSoonAsApplyHasWaited(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "2", "--capacity-rps", "400")
	client, err := admin.NewClientFromFile(c.file)
	require.NoError(t, err)
	defer client.Close()
	for floorRPS := 101; floorRPS <= 104; floorRPS++ {
		c.requireSuccess("apply", "--wait", "-f", writeFile(t,
			fmt.Sprintf("tenants: [{name: acme, contracts: [{model: sim, floor_rps: %d, deadline_ms: 300}]}]", floorRPS)))
		status, err := client.GetStatus(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, floorRPS, status.Contracts[0].FloorRPS)
	}
}
