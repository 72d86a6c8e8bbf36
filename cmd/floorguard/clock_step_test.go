package main

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/oklog/ulid/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
)

// fetchTicket sends a request of acme with requestID, and returns the ticket of its completion.
func (c *testCluster) fetchTicket(requestID string) string {
	request, err := http.NewRequestWithContext(c.Context(), http.MethodPost,
		c.file.FindNode("gateway-1").URL+"/v1/completions", strings.NewReader(`{"model": "sim", "prompt": "a"}`))
	require.NoError(c, err)
	request.Header.Set("Authorization", "Bearer "+c.file.APIKeys["acme"])
	request.Header.Set("Idempotency-Key", requestID)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c, err)
	require.NoError(c, response.Body.Close())
	require.Equal(c, http.StatusOK, response.StatusCode, requestID)
	return response.Header.Get("Floorguard-Ticket")
}

func (c *testCluster) setClockOffset(guard clusterfile.Node, offset time.Duration) {
	require.EventuallyWithT(c, func(collect *assert.CollectT) {
		statusCode, body := sendRequest(collect, http.DefaultClient, http.MethodPut, guard.OpsURL+"/fault", "",
			"clock-offset="+offset.String())
		require.Less(collect, statusCode, http.StatusMultipleChoices, body)
	}, waitTimeout, pollInterval)
}

func TestRetryAfterARestartWithSteppedClocksGetsItsFirstTicket(t *testing.T) {
	t.Parallel()
	const step = 48 * time.Hour
	c := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "1")
	c.requireSuccess("apply", "-f", writeFile(t, "settings: {request_timeout: 40s, request_id_retention: 40s}"))
	requestIDs, tickets := []string{"key", ulid.Make().String()}, []string{}
	for _, requestID := range requestIDs {
		tickets = append(tickets, c.fetchTicket(requestID))
	}

	// No two guards run together until both have their offset.
	guards := c.file.ListNodes(pki.RoleGuard)
	c.stopGuards(guards)
	c.startGuards(guards[:1])
	c.setClockOffset(guards[0], step)
	firstPID := c.file.FindNode(guards[0].Name).PID
	require.NoError(t, syscall.Kill(firstPID, syscall.SIGSTOP))
	c.startGuards(guards[1:2])
	c.setClockOffset(guards[1], step)
	require.NoError(t, syscall.Kill(firstPID, syscall.SIGCONT))
	restartedAt := time.Now()
	c.waitForStatus(func(status admin.Status) bool {
		return time.Until(status.Time) > step/2 && time.Since(restartedAt) > 15*time.Second
	})
	c.waitForCompletionStatus(c.file.APIKeys["acme"], http.StatusOK)
	for index, requestID := range requestIDs {
		require.Equal(t, tickets[index], c.fetchTicket(requestID))
	}
	c.fetchTicket(ulid.Make().String())
}

func TestRetryAfterAStepOfAllClocksGetsItsFirstTicket(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{48 * time.Hour, -48 * time.Hour} {
		t.Run(step.String(), func(t *testing.T) {
			c := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "1")
			// The shard then prunes every 5 s.
			c.requireSuccess("apply", "-f", writeFile(t, "settings: {request_timeout: 40s, request_id_retention: 40s}"))
			ticket := c.fetchTicket("key")
			for _, guard := range c.file.ListNodes(pki.RoleGuard) {
				c.setClockOffset(guard, step)
			}
			steppedAt := time.Now()
			c.waitForStatus(func(status admin.Status) bool {
				hasStepped := time.Until(status.Time) > step-time.Minute
				hasWarning := slices.ContainsFunc(status.Warnings,
					func(warning string) bool { return strings.Contains(warning, "behind cluster time") })
				return time.Since(steppedAt) > 11*time.Second && hasStepped && hasWarning == (step < 0)
			})
			require.Equal(t, ticket, c.fetchTicket("key"))
			c.fetchTicket(ulid.Make().String())
			if step > 0 { // The clients' clocks may have stepped too.
				c.fetchTicket(ulid.MustNew(ulid.Timestamp(time.Now().Add(step)), nil).String())
			}
		})
	}
}
