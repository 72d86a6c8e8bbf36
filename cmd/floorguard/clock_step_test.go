package main

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/oklog/ulid/v2"
	"github.com/stretchr/testify/require"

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

func TestRetryAfterAStepOfAllClocksGetsItsFirstTicket(t *testing.T) {
	t.Parallel()
	for step, direction := range map[time.Duration]string{48 * time.Hour: "ahead of", -48 * time.Hour: "behind"} {
		t.Run(step.String(), func(t *testing.T) {
			c := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "1")
			// The shard then prunes every 5 s.
			c.requireSuccess("apply", "-f", writeFile(t, "settings: {request_timeout: 40s, request_id_retention: 40s}"))
			ticket := c.fetchTicket("key")
			for _, guard := range c.file.ListNodes(pki.RoleGuard) {
				statusCode, body := sendRequest(t, http.DefaultClient, http.MethodPut, guard.OpsURL+"/fault", "",
					"clock-offset="+step.String())
				require.Less(t, statusCode, http.StatusMultipleChoices, body)
			}
			steppedAt := time.Now()
			c.waitForStatus(func(status admin.Status) bool {
				return time.Since(steppedAt) > 11*time.Second && slices.ContainsFunc(status.Warnings,
					func(warning string) bool { return strings.Contains(warning, direction+" cluster time") })
			})
			require.Equal(t, ticket, c.fetchTicket("key"))
			c.fetchTicket(ulid.Make().String())
			if step > 0 { // The clients' clocks may have stepped too.
				c.fetchTicket(ulid.MustNew(ulid.Timestamp(time.Now().Add(step)), nil).String())
			}
		})
	}
}
