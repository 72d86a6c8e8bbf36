package main

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/testing/testenv"
)

// mountNamespaceVariable marks the copy of a test that runs in its own mount namespace.
const mountNamespaceVariable = "TEST_HAS_MOUNT_NAMESPACE"

// TestDiskFillsUnderLoad fills a real file system under the shard's leader. No assured request may fail.
func TestDiskFillsUnderLoad(t *testing.T) {
	if os.Getenv(mountNamespaceVariable) == "" {
		unshare := []string{testenv.RequireProgram(t, "unshare"), "--user", "--map-root-user", "--mount"}
		testenv.SkipOnError(
			t,
			exec.Command(unshare[0], append(unshare[1:], "mount", "-t", "tmpfs", "none", t.TempDir())...).Run(),
			"allow user namespaces",
		)
		command := exec.CommandContext(
			t.Context(),
			unshare[0],
			append(unshare[1:], os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=5m")...)
		command.Env = append(os.Environ(), mountNamespaceVariable+"=1")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	const diskBytes = 16 << 20
	c, disks := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "2"), map[string]string{}
	for _, guard := range c.file.ListNodes(pki.RoleGuard) {
		disk := t.TempDir()
		require.NoError(t, syscall.Mount("none", disk, "tmpfs", 0, "size=16m"))
		t.Cleanup(func() { require.NoError(t, syscall.Unmount(disk, 0)) })
		disks[guard.Name] = disk
		c.stopNode(guard)
		c.startNode(
			guard,
			"--data-dir",
			filepath.Join(disk, "data"),
			"--segment-bytes",
			"65536",
			"--min-disk-free-bytes",
			"8000000",
		)
		c.waitForStatus(isHealthy)
	}
	c.waitForCompletionStatus(c.file.APIKeys["hobby"], http.StatusOK)
	load := c.startLoad(c.file.APIKeys["acme"])
	fillDisk := func(name string, size int) error {
		return os.WriteFile(filepath.Join(disks[name], "filler"), make([]byte, size), 0o600)
	}

	for name := range disks {
		require.NoError(t, fillDisk(name, diskBytes*5/8))
	}
	c.waitForCompletionStatus(c.file.APIKeys["hobby"], http.StatusTooManyRequests)
	c.requireFailure("less disk space", "status", "--check")
	for name := range disks {
		require.NoError(t, fillDisk(name, 0))
	}
	c.waitForCompletionStatus(c.file.APIKeys["hobby"], http.StatusOK)

	full := c.waitForStatus(isHealthy).Shards[0].Leader
	require.ErrorIs(t, fillDisk(full, diskBytes), syscall.ENOSPC)
	getLag := func(status admin.Status) uint64 {
		replicas := status.Shards[0].Replicas
		return replicas[slices.IndexFunc(replicas, func(replica admin.ReplicaStatus) bool { return replica.Name == full })].Lag
	}
	status := c.waitForStatus(
		func(status admin.Status) bool { return status.Shards[0].Leader != full && getLag(status) > 100 },
	)
	require.Contains(t, strings.Join(status.Problems, "\n"), full+" has less disk space")
	c.waitForCompletionStatus(c.file.APIKeys["hobby"], http.StatusOK)

	require.NoError(t, fillDisk(full, 0))
	c.waitForStatus(func(status admin.Status) bool { return isHealthy(status) && getLag(status) < 20 })
	require.Empty(t, load.stop())
	c.requireBilledCount(load.completedCount.Load())
	c.requireSuccess("audit", "verify")
}
