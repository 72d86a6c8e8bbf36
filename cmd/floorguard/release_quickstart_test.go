package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/testenv"
)

func TestReleasedQuickstartAndTenantsFileWork(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "curl")
	testenv.RequireProgram(t, "jq")
	directory := t.TempDir()
	c := startDev(t, filepath.Join(directory, ".floorguard"))
	script, err := os.ReadFile(filepath.Join(releaseDirectory, "quickstart.sh"))
	require.NoError(t, err)
	floorguard := newCommand(t)
	require.NoError(t, os.Symlink(floorguard.Path, filepath.Join(directory, "floorguard")))
	command := exec.CommandContext(t.Context(), "sh", "-e", "-c", string(script))
	command.Dir, command.Env = directory, append(floorguard.Env, "PATH="+directory+":"+os.Getenv("PATH"))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `(?s)200 OK.*Floorguard-Class: assured.*"chat.completion".*"type":"admit".*"type":"outcome".*`+
		`\nacme +.*\b1\b.*globex.*fgk_.*"state": ?"completed".*\bdown\b`, string(output))

	tenantsPath := filepath.Join(releaseDirectory, "tenants.yaml")
	require.Contains(t, c.requireSuccess("apply", "-f", tenantsPath), "floor_rps 200 -> 100")
}
