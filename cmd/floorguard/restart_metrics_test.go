package main

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
)

// The first guard opens its shard without cluster time, which needs a majority.
func TestRestartOfAllGuardsCountsNoOldRequest(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--guards", "3", "--service-time-ms", "2")
	guards, key := c.file.ListNodes(pki.RoleGuard), c.file.APIKeys["acme"]
	pattern := regexp.MustCompile(`(?m)^floorguard_admitted_total\S* (\d+)$`)
	waitForAdmittedCount := func(expected int) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			response, err := http.Get(guards[0].OpsURL + "/metrics")
			require.NoError(collect, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(collect, response.Body.Close())
			require.NoError(collect, err)
			matches, admittedCount := pattern.FindAllStringSubmatch(string(body), -1), 0
			require.NotEmpty(collect, matches)
			for _, match := range matches {
				count, err := strconv.Atoi(match[1])
				require.NoError(collect, err)
				admittedCount += count
			}
			require.Equal(collect, expected, admittedCount)
		}, waitTimeout, pollInterval)
	}
	c.completeRequests(key, "before", 20)
	c.stopGuards(guards)
	c.startGuards(guards[:1])
	waitForAdmittedCount(0)
	c.startGuards(guards[1:])
	c.waitUntilServing()
	c.completeRequests(key, "after", 5)
	waitForAdmittedCount(5)
}
