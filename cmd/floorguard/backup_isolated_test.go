package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestBackupOfARunningIsolatedGuardFails(t *testing.T) {
	t.Parallel()
	const reason = "the backup succeeded without a confirmed change"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c := startDev(t, t.TempDir(), "--guards", "3", "--gateways", "1", "--workers", "1")
		guards := c.file.ListNodes(pki.RoleGuard)
		c.waitForDisk(guards[0].DataDirectory, 0)
		c.stopGuards(guards[:1])
		c.createKey("token", "create")
		c.stopGuards(guards[1:])
		c.startGuards(guards[:1])
		c.waitForStatus(func(status admin.Status) bool { return status.Stale })
		_, err := runCommand(t, "backup", "--data-dir", guards[0].DataDirectory, "--to", t.TempDir())
		require.Error(t, err, reason)
	})
}
