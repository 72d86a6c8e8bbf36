package main

import (
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

func TestEstimatedBillIsMarkedInEveryRecord(t *testing.T) {
	t.Parallel()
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

func TestStreamIsOnTimeIfItsFirstTokenWasThoughItsOutcomeIsLoggedLate(t *testing.T) {
	const deadline = 2 * time.Second
	tenants := writeFile(t, "tenants: [{name: acme, contracts: [{model: sim, floor_rps: 1, deadline_ms: 2000}]}]")
	c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "1", "--workers", "1", "--service-time-ms", "500",
		"--tenants", tenants)
	request, err := http.NewRequest(http.MethodPost, c.file.FindNode("gateway-1").URL+"/v1/completions",
		strings.NewReader(`{"model": "sim", "prompt": "Hello", "stream": true}`))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+c.file.APIKeys["acme"])
	start := time.Now()
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	_, err = response.Body.Read(make([]byte, 1))
	require.NoError(t, err)
	require.Less(t, time.Since(start), deadline)

	guardPID := c.file.FindNode("guard-1").PID
	require.NoError(t, syscall.Kill(guardPID, syscall.SIGSTOP))
	time.Sleep(deadline + time.Second)
	require.NoError(t, syscall.Kill(guardPID, syscall.SIGCONT))
	rest, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(rest), "[DONE]")

	totals := gjson.Get(c.requireSuccess("report", "--json"), "contracts.0")
	require.EqualValues(t, 1, totals.Get("on_time").Int(), totals.Raw)
	minute := gjson.Get(c.requireSuccess("status", "--json"), "contracts.0.last_minute")
	require.Equal(t, "0", minute.Get("deadline_missed").Raw, minute.Raw)
}
