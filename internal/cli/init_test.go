package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInitRefusesFewerThanThreeGuardsByDefault(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	arguments := []string{"init", "--dir", directory, "--guard", "a=a.invalid:7000"}
	require.ErrorContains(t, executeCommand(arguments...), "--replicas 1")
	arguments = append(arguments, "--guard", "b=127.0.0.1:7000")
	require.ErrorContains(t, executeCommand(arguments...), "--replicas 2")
	require.NoDirExists(t, directory)
	require.NoError(t, executeCommand(append(arguments, "--replicas", "2")...))
	require.NoError(t, executeCommand("init", "--dir", t.TempDir(), "--guard", "a=127.0.0.1:7000"))
}
