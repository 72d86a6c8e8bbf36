package upgrade

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The last release, 0.4.0, and its newest cluster version.
const (
	previousCommit  = "b0f72e4b"
	previousVersion = 0
)

// buildPreviousRelease returns the path of a floorguard binary of previousCommit.
func buildPreviousRelease(t *testing.T) string {
	directory := t.TempDir()
	archive, executable := filepath.Join(directory, "source.tar"), filepath.Join(directory, "floorguard")
	if output, err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", "-o", archive, previousCommit).
		CombinedOutput(); err != nil {
		t.Skipf("the test needs a clone with commit %s: %s", previousCommit, output)
	}
	for _, arguments := range [][]string{
		{"tar", "-xf", archive},
		{"go", "build", "-trimpath", "-buildvcs=false", "-ldflags", "-s -w", "-o", executable, "./cmd/floorguard"},
	} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	return executable
}
