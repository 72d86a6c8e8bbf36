package clusterfile_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/pki"
)

func TestWriteIsPrivateAndReadResolvesRelativePaths(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, clusterfile.FileName)
	guard := clusterfile.Node{Name: "guard-1", Role: pki.RoleGuard}
	file := clusterfile.File{CAFile: "ca.pem", Nodes: []clusterfile.Node{guard, {Name: "worker-1", Role: pki.RoleWorker}}}
	require.NoError(t, os.WriteFile(path, nil, 0o644))
	require.NoError(t, file.Write(path))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())

	loaded, err := clusterfile.Read(directory)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(directory, "ca.pem"), loaded.CAFile)
	require.Equal(t, []clusterfile.Node{guard}, loaded.ListNodes(pki.RoleGuard))
	require.Nil(t, loaded.FindNode("guard-2"))
}

func TestReadRejectsNewerVersion(t *testing.T) {
	path := filepath.Join(t.TempDir(), clusterfile.FileName)
	require.NoError(t, os.WriteFile(path, []byte("\uFEFF{\"version\": 2}\r\n"), 0o600))
	_, err := clusterfile.Read(path)
	require.ErrorContains(t, err, "has version 2")
}
