package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// The worker reports the outcome to the guards in time, while the gateway is paused.
func TestResponseThatAPausedGatewayDelaysIsLateOrUnknown(t *testing.T) {
	const deadline = 2 * time.Second
	var gatewayPID atomic.Int64
	backend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if r.Method == http.MethodGet {
			fmt.Fprint(w, `{"data": [{"id": "sim"}]}`)
			return
		}
		if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), "pause the gateway") {
			pid := int(gatewayPID.Load())
			assert.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
			time.AfterFunc(deadline+deadline/4, func() { _ = syscall.Kill(pid, syscall.SIGCONT) })
		}
		fmt.Fprint(w, `{"choices": [{"index": 0, "text": "a", "finish_reason": "stop"}],
			"usage": {"prompt_tokens": 1, "completion_tokens": 1}}`)
	}))
	t.Cleanup(backend.Close)
	tenants := writeFile(t, fmt.Sprintf(
		`tenants: [{name: acme, contracts: [{model: sim, floor_rps: 5, deadline_ms: %d}]}]`, deadline.Milliseconds()))
	// Without a second gateway, every window of the pause would be incomplete for lack of a ready one.
	c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "2", "--workers", "1", "--capacity-rps", "30",
		"--backend", backend.URL, "--model", "sim", "--tenants", tenants)
	gateway := c.file.FindNode("gateway-1")
	gatewayPID.Store(int64(gateway.PID))

	for _, prompt := range []string{"pause the gateway", "a request of a later window"} {
		status, body := sendRequest(t, http.DefaultClient, http.MethodPost, gateway.URL+"/v1/completions",
			c.file.APIKeys["acme"], fmt.Sprintf(`{"model": "sim", "prompt": %q, "max_tokens": 1}`, prompt))
		require.Equal(t, http.StatusOK, status, body)
	}
	var rows []gjson.Result
	require.Eventually(t, func() bool {
		rows = gjson.Get(c.requireSuccess("report", "--json"), "contracts.0.windows.#(assured==1)#").Array()
		return len(rows) == 2 && !rows[1].Get("incomplete").Bool()
	}, time.Minute, 100*time.Millisecond, "the gateway's counts are not logged")
	// The row is incomplete if the gateway got the outcome only in a new session.
	require.True(t, rows[0].Get("late").Int() == 1 || rows[0].Get("incomplete").Bool(), rows[0].Raw)
}

// delayedConn is a connection whose link holds each response for delay.
type delayedConn struct {
	net.Conn
	delay time.Duration
}

func (c delayedConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	time.Sleep(c.delay)
	return byteCount, err
}

func TestResponseThatIsDelayedAfterItsWriteIsLate(t *testing.T) {
	const reason = "the report has the request on time"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		const deadline = 3 * time.Second
		tenants := writeFile(t, fmt.Sprintf(
			`tenants: [{name: acme, contracts: [{model: sim, floor_rps: 5, deadline_ms: %d}]}]`, deadline.Milliseconds()))
		c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "2", "--workers", "1", "--tenants", tenants)
		client := &http.Client{Transport: &http.Transport{
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, network, address)
				return delayedConn{conn, deadline + deadline/10}, err
			},
		}}
		status, body := sendRequest(t, client, http.MethodPost, c.file.FindNode("gateway-1").URL+"/v1/completions",
			c.file.APIKeys["acme"], `{"model": "sim", "prompt": "a", "max_tokens": 1}`)
		require.Equal(t, http.StatusOK, status, body)
		var row gjson.Result
		require.Eventually(t, func() bool {
			row = gjson.Get(c.requireSuccess("report", "--json"), "contracts.0.windows.#(assured==1)")
			return row.Exists() && !row.Get("incomplete").Bool()
		}, time.Minute, 100*time.Millisecond, "the gateway's counts are not logged")
		require.EqualValues(t, 1, row.Get("late").Int(), reason)
	})
}
