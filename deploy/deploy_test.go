// Package deploy_test holds the deployment files to the command line and to their own checkers.
package deploy_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/floorguard/floorguard/internal/cli"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/testing/testenv"
)

func readFile(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

func listFiles(t *testing.T, pattern string) []string {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

// requireValidArguments parses a command line and its --config file, without running the command.
func requireValidArguments(t *testing.T, arguments ...string) {
	root := cli.NewRootCommand()
	command, _, err := root.Find(arguments)
	require.NoError(t, err)
	command.RunE = func(*cobra.Command, []string) error { return nil }
	root.SetArgs(arguments)
	require.NoError(t, root.ExecuteContext(context.Background()), "%v", arguments)
}

func TestKubernetesArgumentsAreValid(t *testing.T) {
	var roles []pki.Role
	for _, path := range listFiles(t, "kubernetes/*.yaml") {
		for decoder := yaml.NewDecoder(bytes.NewReader(readFile(t, path))); ; {
			var object struct {
				Spec struct {
					Template struct {
						Spec struct{ Containers []struct{ Args []string } }
					}
				}
			}
			err := decoder.Decode(&object)
			if errors.Is(err, io.EOF) {
				break
			}
			require.NoError(t, err, path)
			for _, container := range object.Spec.Template.Spec.Containers {
				requireValidArguments(t, container.Args...)
				roles = append(roles, pki.Role(container.Args[0]))
			}
		}
	}
	require.ElementsMatch(t, pki.Roles, roles)
}

func TestSystemdCommandsAreValid(t *testing.T) {
	for _, path := range listFiles(t, "systemd/*.service") {
		line := string(regexp.MustCompile(`ExecStart=/usr/local/bin/floorguard (.*)`).FindSubmatch(readFile(t, path))[1])
		for _, role := range pki.Roles {
			requireValidArguments(
				t,
				strings.Fields(strings.NewReplacer("%i", string(role), "/etc/floorguard", "systemd").Replace(line))...)
		}
	}
}

func TestAlertRules(t *testing.T) {
	promtool := testenv.RequireProgram(t, "promtool")
	for _, arguments := range [][]string{{"check", "rules", "prometheus/alerts.yaml"}, {"test", "rules", "prometheus/alerts_test.yaml"}} {
		output, err := exec.CommandContext(t.Context(), promtool, arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
}

func TestPartitionedShardMajorityRaisesACriticalAlert(t *testing.T) {
	promtool := testenv.RequireProgram(t, "promtool")
	command := exec.CommandContext(t.Context(), promtool, "test", "rules", "testdata/partitioned_majority.yaml")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestEveryAlertHasARunbookAndATest(t *testing.T) {
	runbooks := string(readFile(t, "../docs/runbooks.md"))
	tests := string(readFile(t, "prometheus/alerts_test.yaml"))
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(readFile(t, "prometheus/alerts.yaml")), -1)
	require.Len(t, alerts, strings.Count(runbooks, "\n## "))
	for _, alert := range alerts {
		require.Contains(t, runbooks, "\n## "+alert[1]+"\n")
		require.Contains(t, tests, "alertname: "+alert[1]+"\n")
	}
}
