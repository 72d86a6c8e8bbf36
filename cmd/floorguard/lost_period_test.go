package main

import (
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/pki"
)

// The gateways keep running, and offer the restored shard their counts of the windows after the lost ones.
func TestReportMarksTheLostPeriodAsIncomplete(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, 3)
	key, backup := c.file.APIKeys["acme"], t.TempDir()
	c.requireOffline("backup", "--data-dir", guards[0].DataDirectory, "--to", backup)
	lostWindow := time.Now().Unix() + 1
	for round := 0; time.Now().Unix() < lostWindow+4; round++ {
		c.completeRequests(key, fmt.Sprint("lost-", round), 1)
	}
	c.stopGuards(guards)
	for _, guard := range guards {
		require.NoError(t, os.RemoveAll(guard.DataDirectory))
		c.requireOffline("restore", "--from", backup, "--name", guard.Name, "--data-dir", guard.DataDirectory)
	}
	c.startGuards(guards)
	c.recoverToken(guards[0])
	c.requireSuccess("restore", "acknowledge")
	c.waitUntilServing()
	for _, gateway := range c.file.ListNodes(pki.RoleGateway) {
		c.waitForCompletionStatusAt(gateway.URL, key, http.StatusOK)
	}
	report := c.requireSuccess("report", "--json", "--tenant", "acme",
		"--from", fmt.Sprint(lostWindow), "--to", fmt.Sprint(lostWindow+1))
	require.True(t, gjson.Get(report, "contracts.0.incomplete").Bool(), report)
}
