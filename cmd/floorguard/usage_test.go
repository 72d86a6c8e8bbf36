package main

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

func TestEstimatedBillIsMarkedInEveryRecord(t *testing.T) {
	tenants := writeFile(t, "tenants: [{name: acme, contracts: [{model: sim, floor_rps: 5, deadline_ms: 5000}]}]")
	c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "1", "--workers", "1", "--capacity-rps", "10",
		"--backend", startDelayingBackend(t), "--model", "sim", "--tenants", tenants)
	gatewayURL, apiKey := c.file.FindNode("gateway-1").URL, c.file.APIKeys["acme"]
	for _, prompt := range []string{"0s", "no usage"} {
		status, body := sendRequest(t, http.DefaultClient, http.MethodPost, gatewayURL+"/v1/completions", apiKey,
			`{"model": "sim", "prompt": "`+prompt+`"}`)
		require.Equal(t, http.StatusOK, status, body)
	}
	_, tenantUsage := sendRequest(t, http.DefaultClient, http.MethodGet, gatewayURL+"/v1/usage", apiKey, "")
	for _, usage := range []gjson.Result{
		gjson.Parse(tenantUsage),
		gjson.Get(c.requireSuccess("usage", "--json"), "tenants.0"),
		gjson.Get(c.requireSuccess("audit", "replay", "--json"), "tenants.0"),
	} {
		require.EqualValues(t, 2, usage.Get("billed_requests").Int(), usage.Raw)
		require.EqualValues(t, 1, usage.Get("estimated_requests").Int(), usage.Raw)
	}
	require.Equal(t, 1, strings.Count(c.requireSuccess("audit", "export"), `"estimated":true`))
}
