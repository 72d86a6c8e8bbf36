package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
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
	knownbug.ExpectFailure(t, "are missing before", func(t *testing.T) {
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
		c.startGuards(guards)
		c.waitUntilServing()
		for _, arguments := range [][]string{{"backup"}, {"audit", "archive"}} {
			_, err := runCommand(t, append(arguments, "--data-dir", data, "--to", t.TempDir())...)
			assert.NoError(t, err, "%v", arguments)
		}
	})
}
