package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// findSegmentBeforeSnapshots returns the first sealed segment of a replica, if it precedes every snapshot, so that no
// replay seals it again. File names start with an index of fixed width.
func findSegmentBeforeSnapshots(t *testing.T, directory string) (path string, found bool) {
	segments, err := filepath.Glob(filepath.Join(directory, "sealed", "*.seg"))
	require.NoError(t, err)
	snapshots, err := filepath.Glob(filepath.Join(directory, "snapshots", "*.snap"))
	require.NoError(t, err)
	if len(segments) < 2 || len(snapshots) == 0 || filepath.Base(snapshots[0]) < filepath.Base(segments[1]) {
		return "", false
	}
	return segments[0], true
}

func TestLostSegmentBlocksNoLaterBackupOrArchive(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, 1)
	data := guards[0].DataDirectory
	var segment string
	for batch, found := 0, false; !found; batch++ {
		require.Less(t, batch, 1000, "shard-0 has no snapshot after its second segment")
		c.sendCompletions(c.file.APIKeys["acme"], fmt.Sprint("batch-", batch), 200)
		segment, found = findSegmentBeforeSnapshots(t, filepath.Join(data, "shard-0"))
	}
	c.stopGuards(guards)
	require.NoError(t, os.Remove(segment))
	_, err := runCommand(t, "backup", "--data-dir", data, "--to", t.TempDir())
	require.ErrorContains(t, err, "are missing", "no replica has confirmed the loss")
	c.startGuards(guards)
	c.waitUntilServing()
	backup, archive := t.TempDir(), t.TempDir()
	for target, arguments := range map[string][]string{backup: {"backup"}, archive: {"audit", "archive"}} {
		output, err := newCommand(t, append(arguments, "--data-dir", data, "--to", target)...).CombinedOutput()
		require.NoError(t, err, "%v: %s", arguments, output)
		assert.Contains(t, string(output), "lacks entries 1 to")
	}
	require.NotContains(t, c.requireOffline("audit", "prune", "--data-dir", data, "--archive", archive), "deleted 0 ")

	c.stopGuards(guards)
	require.NoError(t, os.RemoveAll(data))
	c.requireOffline("restore", "--from", backup, "--name", guards[0].Name, "--data-dir", data)
	c.startGuards(guards)
	c.recoverToken(guards[0])
	c.requireSuccess("restore", "acknowledge")
	c.waitUntilServing()
	c.requireFailure("shard-0 was lost or pruned", "usage")
	for _, source := range [][]string{{"--data-dir", backup}, {"--archive", archive}} {
		_, err = runCommand(t, append([]string{"usage"}, source...)...)
		require.ErrorContains(t, err, "shard-0 was lost or pruned")
		_, err = runCommand(t, append([]string{"audit", "verify"}, source...)...)
		require.ErrorContains(t, err, "are missing")
	}
}

func TestClusterServesThePeriodsAfterALostControlSegment(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, 1)
	key := c.file.APIKeys["acme"]
	c.completeRequests(key, "before", 5)
	var segment string
	for step, found := 0, false; !found; step++ {
		require.Less(t, step, 10000, "the control log has no snapshot after its second segment")
		c.requireSuccess("apply", "-f", writeFile(t, fmt.Sprintf("tenants: [{name: other, weight: %d}]", step%2+1)))
		segment, found = findSegmentBeforeSnapshots(t, filepath.Join(guards[0].DataDirectory, "control"))
	}
	c.stopGuards(guards)
	require.NoError(t, os.Remove(segment))
	c.startGuards(guards)
	from := fmt.Sprint(c.waitUntilServing().Time.Unix())
	c.completeRequests(key, "after", 3)
	c.requireBilledCount(8)
	c.requireFailure("of the control log are lost", "audit", "export")
	require.Equal(t, 3, strings.Count(c.requireSuccess("audit", "export", "--from", from), `"type":"outcome"`))
	require.Contains(t, c.requireSuccess("report", "--from", from), "acme")
}
