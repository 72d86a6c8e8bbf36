package main

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/storage/audit"
)

func TestRecreatedTenantInheritsNothing(t *testing.T) {
	t.Parallel()
	tenants := writeFile(t, "tenants: [{name: acme, contracts: [{model: sim, floor_rps: 10, deadline_ms: 5000}]}]")
	c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "1", "--workers", "1", "--tenants", tenants)
	gatewayURL := c.file.ListNodes(pki.RoleGateway)[0].URL
	sendKeyedRequest := func(apiKey, prompt string) (ticket string) {
		body := strings.NewReader(`{"model": "sim", "prompt": "` + prompt + `"}`)
		request, err := http.NewRequest(http.MethodPost, gatewayURL+"/v1/completions", body)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+apiKey)
		request.Header.Set("Idempotency-Key", "order-1")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		content, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode, string(content))
		return response.Header.Get("Floorguard-Ticket")
	}
	oldKey := c.file.APIKeys["acme"]
	oldTicket := sendKeyedRequest(oldKey, "old")
	c.waitForCompletionStatus(oldKey, http.StatusOK)

	c.requireSuccess("apply", "--prune", "-f", writeFile(t, "tenants: []"))
	c.requireSuccess("apply", "-f", tenants)
	newKey := c.createKey("key", "create", "--tenant", "acme").Secret
	c.waitForCompletionStatus(oldKey, http.StatusUnauthorized)
	require.Eventually(t, func() bool {
		status, _ := sendRequest(t, http.DefaultClient, http.MethodGet, gatewayURL+"/v1/usage", newKey, "")
		return status == http.StatusOK
	}, waitTimeout, pollInterval)

	_, usage := sendRequest(t, http.DefaultClient, http.MethodGet, gatewayURL+"/v1/usage", newKey, "")
	require.Contains(t, usage, `"billed_requests":0`)
	status, body := sendRequest(t, http.DefaultClient, http.MethodGet, gatewayURL+"/v1/requests/order-1", newKey, "")
	require.Equal(t, http.StatusNotFound, status, body)
	require.NotEqual(t, oldTicket, sendKeyedRequest(newKey, "new"))

	getBilledCounts := func(arguments ...string) map[string]int64 {
		var usage audit.Usage
		require.NoError(t, json.Unmarshal([]byte(c.requireSuccess(append(arguments, "--json")...)), &usage))
		counts := map[string]int64{}
		for _, tenant := range usage.Tenants {
			counts[tenant.Name] = tenant.BilledRequests
		}
		return counts
	}
	require.Equal(t, map[string]int64{"acme": 1, "acme#1": 2}, getBilledCounts("usage"))
	require.Equal(t, map[string]int64{"acme": 1}, getBilledCounts("usage", "--tenant", "acme"))
	require.Equal(t, map[string]int64{"acme#1": 2}, getBilledCounts("usage", "--tenant", "acme#1"))
	c.requireSuccess("audit", "replay")
}
