package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAbandonedReplicaIsNeitherBackedUpNorArchived(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, 3)
	key, data := c.file.APIKeys["acme"], guards[0].DataDirectory
	c.completeRequests(key, "before", 20)
	c.requireSuccess("member", "remove", guards[0].Name, "--groups", "shard-0", "--allow-fewer-voters")
	c.completeRequests(key, "after", 20)
	require.DirExists(t, filepath.Join(data, "shard-0"))

	partial, complete, archive := t.TempDir(), t.TempDir(), t.TempDir()
	require.NotContains(t, c.requireOffline("backup", "--data-dir", data, "--to", partial), "shard-0")
	require.NoDirExists(t, filepath.Join(partial, "shard-0"))
	c.requireOffline("audit", "archive", "--data-dir", data, "--to", archive)
	require.NoDirExists(t, filepath.Join(archive, "shard-0"))
	for _, source := range []string{partial, data} {
		_, err := runCommand(t, "restore", "--from", source, "--name", guards[1].Name, "--data-dir", t.TempDir())
		require.ErrorContains(t, err, "no backup has a current replica of shard-0")
	}

	c.requireOffline("backup", "--data-dir", guards[1].DataDirectory, "--to", complete)
	c.stopGuards(guards)
	for _, guard := range guards {
		require.NoError(t, os.RemoveAll(guard.DataDirectory))
		c.requireOffline("restore", "--from", partial, "--from", complete, "--name", guard.Name,
			"--data-dir", guard.DataDirectory)
	}
	require.NoDirExists(t, filepath.Join(data, "shard-0"))
	c.startGuards(guards)
	c.recoverToken(guards[0])
	c.requireBilledCount(40)
}

// TestInconsistentDirectoryIsNotBackedUp replaces one part of a data directory at a time.
func TestInconsistentDirectoryIsNotBackedUp(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, 3)
	data, early, late := guards[0].DataDirectory, t.TempDir(), t.TempDir()
	c.requireOffline("backup", "--data-dir", data, "--to", early)
	c.requireSuccess("member", "remove", guards[2].Name, "--groups", "shard-0", "--allow-fewer-voters")
	c.completeRequests(c.file.APIKeys["acme"], "request", 1000)
	c.requireOffline("backup", "--data-dir", data, "--to", late)

	for _, test := range []struct{ name, replacement, expected string }{
		{"control", filepath.Join(early, "control"), "before a change on which shard-0 depends"},
		{"shard-0", filepath.Join(early, "shard-0"), "the log of shard-0 has the voter with member ID 3"},
		{"shard-0-ids", t.TempDir(), "request IDs are missing"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			source := t.TempDir()
			replaceDirectory(t, source, late)
			replaceDirectory(t, filepath.Join(source, test.name), test.replacement)
			_, err := runCommand(t, "backup", "--data-dir", source, "--to", t.TempDir())
			require.ErrorContains(t, err, test.expected)
		})
	}
}

func TestInterruptedExportRepeatsNothing(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--guards", "1", "--service-time-ms", "2")
	c.completeRequests(c.file.APIKeys["acme"], "request", 100)
	c.requireBilledCount(100)
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	// export appends to path. The shell's file size limit, in blocks, stands for a full disk.
	export := func(blockLimit, cursor string) (string, error) {
		command := newCommand(t, "audit", "export", "--cluster", c.directory, "--after", cursor)
		shell := exec.CommandContext(t.Context(), "sh",
			slices.Concat([]string{"-c", fmt.Sprintf(`ulimit -f %s; "$@" >> "$0"`, blockLimit), path}, command.Args)...)
		shell.Env = command.Env
		output, err := shell.CombinedOutput()
		return string(output), err
	}
	output, err := export("16", "")
	require.Error(t, err)
	require.Contains(t, output, "file too large")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	lines := slices.Collect(strings.Lines(string(content)))
	var last struct{ Cursor string }
	require.NoError(t, json.Unmarshal([]byte(lines[len(lines)-1]), &last))

	output, err = export("unlimited", "")
	require.Error(t, err)
	require.Contains(t, output, "--after is empty")
	output, err = export("unlimited", last.Cursor)
	require.NoError(t, err, output)
	content, err = os.ReadFile(path)
	require.NoError(t, err)
	assert.Equal(t, 100, strings.Count(string(content), `"type":"outcome"`))
}

func TestClusterFlagOverridesTheDataDirectoryVariable(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--guards", "1")
	command := newCommand(t, "usage", "--cluster", c.directory)
	command.Env = append(command.Env, "FLOORGUARD_DATA_DIR="+t.TempDir())
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "acme")
}
