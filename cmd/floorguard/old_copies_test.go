package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/pki"
)

// No gateway or worker outlasts the rollback, so only the guards' files can reveal it. The guards have the default flags.
func TestOldCopiesOfAllDirectoriesServeOnlyAfterARestore(t *testing.T) {
	for name, test := range map[string]struct {
		replacedPaths []string
		isNewMachine  bool
		expectedCause string
	}{
		// Each replica keeps its identity file and the inode of its directory, as after the rollback of a volume.
		"rollback":                {[]string{"control/hot", "shard-0/hot"}, false, "rolled back"},
		"copy":                    {[]string{"."}, false, "rolled back"},
		"copy on another machine": {[]string{"."}, true, "copied"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, key := startDeployedCluster(t)
			revoked := c.createKey("key", "create", "acme")
			c.terminateGuards()
			copies := []string{t.TempDir(), t.TempDir(), t.TempDir()}
			for index, directory := range copies {
				replaceDirectory(t, directory, c.getDataDirectory(index+1))
				c.startGuard(index + 1)
			}
			c.waitForGateways(key)
			c.completeRequests(key, "lost", 5)
			c.requireSuccess("key", "revoke", fmt.Sprint(revoked.ID))
			end := time.Now().Unix() + 1
			for _, process := range c.processes {
				require.NoError(t, process.command.Process.Kill())
				require.Error(t, process.wait())
			}

			for index, directory := range copies {
				for _, path := range test.replacedPaths {
					replaceFiles(t, filepath.Join(c.getDataDirectory(index+1), path), filepath.Join(directory, path))
				}
				var flags []string
				if test.isNewMachine {
					flags = []string{"--watermark-dir", t.TempDir()}
				}
				c.startGuard(index+1, flags...)
			}
			for _, name := range []string{"gateway-1", "gateway-2", "worker-1"} {
				c.processes[name] = startProcess(t, c.processes[name].command.Args[1:]...)
			}
			require.Eventually(t, func() bool {
				output := c.processes["guard-1"].readOutput()
				return strings.Contains(output, test.expectedCause) && strings.Contains(output, "--restored")
			}, waitTimeout, pollInterval)
			require.Never(t, func() bool { return isReady(c.file.ListNodes(pki.RoleGateway)[0]) }, 3*time.Second, pollInterval)

			c.terminateGuards()
			for number := 1; number <= 3; number++ {
				c.startGuard(number, "--restored")
			}
			c.recoverToken(clusterfile.Node{Name: "guard-1"})
			c.waitForKey(revoked.Secret, http.StatusServiceUnavailable)
			usage := gjson.Parse(c.requireSuccess("usage", "--json", "--to", strconv.FormatInt(end, 10)))
			require.True(t, usage.Get("lost_data").Bool(), usage)
			require.False(t, usage.Get("final").Bool(), usage)
		})
	}
}

// replaceFiles is replaceDirectory, but keeps the inode of target.
func replaceFiles(t *testing.T, target, source string) {
	entries, err := os.ReadDir(target)
	require.NoError(t, err)
	for _, entry := range entries {
		require.NoError(t, os.RemoveAll(filepath.Join(target, entry.Name())))
	}
	require.NoError(t, os.CopyFS(target, os.DirFS(source)))
}

// It is serial, because a parallel test could take the ports of the stopped cluster.
func TestCopiedDevClusterResumesOnlyIfDeclaredMoved(t *testing.T) {
	original, directory := startDev(t, t.TempDir(), "--guards", "1"), t.TempDir()
	key := original.file.APIKeys["acme"]
	tickets := original.completeRequests(key, "request", 3)
	require.NoError(t, original.dev.terminate())
	replaceDirectory(t, directory, original.directory)
	_, err := runCommand(t, "dev", "--dir", directory)
	require.ErrorContains(t, err, "--moved")

	c := startDev(t, directory, "--moved")
	require.Nil(t, c.waitUntilServing().Restore)
	for index, result := range c.sendCompletions(key, "request", len(tickets)) {
		require.Equal(t, tickets[index], result.ticket)
	}
}

func TestGuardsThatShareAWatermarkDirectoryResumeAfterAKill(t *testing.T) {
	t.Parallel()
	c, key := startDeployedCluster(t)
	c.terminateGuards()
	directory := t.TempDir()
	for _, numbers := range [][]int{{1, 2, 3}, {3, 2, 1}} {
		for _, number := range numbers {
			c.startGuard(number, "--watermark-dir", directory)
		}
		c.waitForStatus(isHealthy)
		c.waitForGateways(key)
		for _, number := range numbers {
			process := c.processes[fmt.Sprint("guard-", number)]
			require.NoError(t, process.command.Process.Kill())
			require.Error(t, process.wait())
			require.NotContains(t, process.readOutput(), "rolled back")
		}
	}
	// Without guards, a graceful stop would wait to report the last request.
	require.NoError(t, c.processes["worker-1"].command.Process.Kill())
}

func TestGuardRefusesToRunWithoutWatermarks(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, err := runCommand(t, "init", "--dir", directory, "--guard", "g=127.0.0.1:1")
	require.NoError(t, err)
	data := filepath.Join(directory, "g", "data")
	arguments := []string{"guard", "--credentials", filepath.Join(directory, "g", "credentials"), "--data-dir", data,
		"--listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0"}
	_, err = runCommand(t, append(arguments, "--watermark-dir", filepath.Join(data, "watermarks"))...)
	require.ErrorContains(t, err, "would be rolled back with --data-dir")

	command := newCommand(t, arguments...)
	command.Env = append(command.Env, "XDG_STATE_HOME=", "HOME="+writeFile(t, ""))
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "set --watermark-dir")
}
