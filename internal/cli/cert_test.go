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

func TestRenewedCertificateKeepsItsLimits(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	require.NoError(t, executeCommand("init", "--dir", directory, "--guard", "g=127.0.0.1:7000"))
	issue := func(role string, arguments ...string) (pki.Limits, error) {
		err := executeCommand(append([]string{"cert", "issue", "--cluster", directory, "--role", role, "--name", role + "-1"},
			arguments...)...)
		_, limits, _ := pki.ReadScope(filepath.Join(directory, role+"-1", "credentials"))
		return limits, err
	}
	expected := pki.Limits{WorkerNames: []string{"gpu-*"}, Models: []string{"org/a&worker=*", "b é"}}
	for _, arguments := range [][]string{{"--worker-names", "gpu-*", "--models", "org/a&worker=*,b é"}, nil} {
		limits, err := issue("worker", arguments...)
		require.NoError(t, err)
		require.Equal(t, expected, limits)
	}
	limits, err := issue("worker", "--models", "")
	require.NoError(t, err)
	require.Equal(t, pki.Limits{WorkerNames: expected.WorkerNames}, limits)
	_, err = issue("worker", "--worker-names", "gpu-[")
	require.ErrorContains(t, err, "syntax error in pattern")
	_, err = issue("gateway", "--models", "sim")
	require.ErrorContains(t, err, "only a worker's certificate")
}
