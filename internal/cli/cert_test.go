package cli

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
)

func executeCommand(arguments ...string) error {
	root := NewRootCommand()
	root.SetArgs(arguments)
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	return root.Execute()
}

func TestRenewedCertificateKeepsItsHosts(t *testing.T) {
	directory, outputDirectory := filepath.Join(t.TempDir(), "cluster"), t.TempDir()
	require.NoError(t, executeCommand("init", "--dir", directory, "--replicas", "1",
		"--guard", "g=g.invalid:7000,admin=127.0.0.1:7001"))
	renewal := []string{"cert", "issue", "--cluster", directory, "--role", "guard", "--name", "g"}
	requireHosts := func(credentialsDirectory string, expected ...string) {
		hosts, _, err := pki.ReadScope(credentialsDirectory)
		require.NoError(t, err)
		require.Equal(t, expected, hosts)
	}
	require.NoError(t, executeCommand(renewal...))
	requireHosts(filepath.Join(directory, "g", "credentials"), "g.invalid", "127.0.0.1")
	require.NoError(t, executeCommand(append(renewal, "--output-dir", outputDirectory)...))
	requireHosts(outputDirectory, "g.invalid", "127.0.0.1")
	require.NoError(t, executeCommand(append(renewal, "--output-dir", outputDirectory, "--hosts", "other.invalid")...))
	requireHosts(outputDirectory, "other.invalid")
}
