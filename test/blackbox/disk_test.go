package blackbox

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"
)

func (c *localCluster) runProgram(name string, arguments ...string) {
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(c.t, err, string(output))
}

// backUpDisk copies a guard's data directory for a later old-disk fault.
func (c *localCluster) backUpDisk(name string) {
	c.recordFault("backup", 0, func() {
		killProcess(c.nodes[name].command)
		c.runProgram("cp", "-a", c.getDataDirectory(name), c.getDataDirectory(name)+".old")
		c.startNode(name)
	}, c.waitUntilHealthy, name)
}

// damageDisk applies kind to a guard's data directory: wipe, old-disk, or "ACTION PATTERN". ACTION is bit-flip, truncate or
// delete, and hits every file that matches PATTERN. Any other kind changes nothing.
func (c *localCluster) damageDisk(name, kind string) {
	directory := c.getDataDirectory(name)
	action, pattern, hasPattern := strings.Cut(kind, " ")
	switch {
	case action == "wipe":
		require.NoError(c.t, os.RemoveAll(directory))
	case action == "old-disk": // The directories keep their inodes, so only the guard's peers can reveal the rollback.
		c.runProgram("find", directory, "-type", "f", "-delete")
		c.runProgram("cp", "-a", directory+".old/.", directory)
	case hasPattern:
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		require.NoError(c.t, err)
		require.NotEmpty(c.t, paths, "no file of %s matches %s", name, pattern)
		random := rand.New(rand.NewPCG(uint64(c.faultCount), 0))
		for _, path := range paths {
			// A running guard may have replaced the file since it was listed.
			if err := damageFile(path, action, random); !os.IsNotExist(err) {
				require.NoError(c.t, err)
			}
		}
	}
}

// damageFile damages path at a random offset before its trailing zeros, which hold no data in a hot log file.
func damageFile(path, action string, random *rand.Rand) error {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return err
	}
	offset := random.IntN(max(1, len(bytes.TrimRight(data, "\x00"))))
	switch action {
	case "delete":
		return os.Remove(path)
	case "truncate":
		return os.Truncate(path, int64(offset))
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{data[offset] ^ 1<<random.IntN(8)}, int64(offset))
	return errors.Join(err, file.Close())
}

// archiveAndPrune continues one archive from a running guard, and deletes that guard's archived segments.
func (c *localCluster) archiveAndPrune(name string) {
	archive := filepath.Join(c.directory, "archive")
	c.auditFlags = []string{"--archive", archive}
	c.recordFault("prune", 0, func() {
		c.runProgram(c.plan.Executable, "audit", "archive", "--data-dir", c.getDataDirectory(name), "--to", archive)
		c.runProgram(c.plan.Executable, "audit", "prune", "--data-dir", c.getDataDirectory(name), "--archive", archive)
	}, c.waitUntilHealthy, name)
}
