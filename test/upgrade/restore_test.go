package upgrade

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// waitForShardEntry waits until the last entry of shard 0 in a guard's directory has that cluster version.
func waitForShardEntry(t *testing.T, directory string, version codec.ClusterVersion) {
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		segments, err := audit.Directories{directory}.ListSegments(t.Context(), protocol.ShardID(0).Group())
		require.NoError(collect, err)
		entries, err := segments[len(segments)-1].Read(t.Context())
		require.NoError(collect, err)
		require.NotEmpty(collect, entries)
		header, err := new(record.Decoder).Begin(entries[len(entries)-1].Data)
		require.NoError(collect, err)
		require.Equal(collect, version, header.ClusterVersion)
	}, waitTimeout, pollInterval)
}

func TestRestoredControlGroupTakesTheVersionOfAFinalizedShard(t *testing.T) {
	current, err := os.Executable()
	require.NoError(t, err)
	c, backup := startCluster(t, buildPreviousRelease(t), current), t.TempDir()
	guards := c.GetFile().ListNodes(pki.RoleGuard)
	requireCommand := func(arguments ...string) string {
		output, err := c.runCommand(current, arguments...)
		require.NoError(t, err, output)
		return strings.TrimSpace(output)
	}
	requireCommand("backup", "--data-dir", guards[0].DataDirectory, "--to", backup)
	c.selectRelease(current)
	for _, node := range c.GetFile().Nodes {
		c.startNode(node.Name)
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := c.admin.FinalizeUpgrade(t.Context())
		assert.NoError(collect, err)
	}, waitTimeout, pollInterval)
	for _, guard := range guards {
		waitForShardEntry(t, guard.DataDirectory, 1)
	}

	for _, guard := range guards {
		require.NoError(t, c.KillNode(guard.Name))
	}
	for _, guard := range guards {
		restored, control := t.TempDir(), filepath.Join(guard.DataDirectory, "control")
		requireCommand("restore", "--from", backup, "--name", guard.Name, "--data-dir", restored)
		require.NoError(t, os.RemoveAll(control))
		require.NoError(t, os.Rename(filepath.Join(restored, "control"), control))
		require.NoError(t, c.RestartNode(guard.Name))
	}
	token := requireCommand("token", "recover",
		"--credentials", guards[0].Argv[slices.Index(guards[0].Argv, "--credentials")+1])
	requireCommand("restore", "acknowledge", "--token", token)
	assert.Contains(t, requireCommand("upgrade", "status", "--token", token), "Cluster version: 1\n")
}
