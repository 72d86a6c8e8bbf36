package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func parseTestFlags(t *testing.T, fileContent string, arguments ...string) (*pflag.FlagSet, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "node.yaml")
	require.NoError(t, os.WriteFile(path, []byte(fileContent), 0o600))
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	flags.String(configFlagName, "", "")
	flags.String("listen", "", "")
	flags.String("data-dir", "", "")
	flags.Int("slots", 1, "")
	flags.StringSlice("guards", []string{"default"}, "")
	require.NoError(t, flags.Parse(append(arguments, "--config", path)))
	return flags, loadFlagValues(flags)
}

func TestFlagOverridesEnvironmentWhichOverridesFile(t *testing.T) {
	t.Setenv("FLOORGUARD_LISTEN", "environment")
	t.Setenv("FLOORGUARD_DATA_DIR", "environment")
	flags, err := parseTestFlags(
		t,
		"\uFEFF# comment\r\nlisten: file\r\ndata_dir: file\r\nslots: 8\r\nguards: [a, b]\r\n",
		"--listen",
		"flag",
	)
	require.NoError(t, err)
	for name, expected := range map[string]string{"listen": "flag", "data-dir": "environment", "slots": "8", "guards": "[a,b]"} {
		require.Equal(t, expected, flags.Lookup(name).Value.String(), name)
	}
}

func TestUnexpectedArgumentIsNotCalledACommand(t *testing.T) {
	root := NewRootCommand()
	root.SetArgs([]string{"apply", "tenants.yaml"})
	require.EqualError(
		t,
		root.Execute(),
		`unexpected argument "tenants.yaml": this command takes only flags (see 'floorguard apply --help')`,
	)
}

func TestInvalidFlagValuesNameTheirSource(t *testing.T) {
	for content, expected := range map[string]string{
		"slots: 1\nlisen: x":       `node.yaml: line 2: unknown flag "lisen"`,
		"slots: many":              `node.yaml: line 1: invalid argument "many"`,
		"listen: [a, b]":           "line 1: listen must be a single value",
		"data-dir: a\ndata_dir: b": "set the same flag",
	} {
		_, err := parseTestFlags(t, content)
		require.ErrorContains(t, err, expected)
	}
	t.Setenv("FLOORGUARD_SLOTS", "many")
	_, err := parseTestFlags(t, "")
	require.ErrorContains(t, err, "environment variable FLOORGUARD_SLOTS")
}

func TestBenchIgnoresTheClusterVariable(t *testing.T) {
	t.Setenv("FLOORGUARD_CLUSTER", "production/cluster.json")
	for _, path := range [][]string{{"bench"}, {"bench", "prepare"}} {
		command, _, err := NewRootCommand().Find(path)
		require.NoError(t, err)
		require.NoError(t, command.ParseFlags(nil))
		require.NoError(t, loadFlagValues(command.Flags()))
		require.Empty(t, command.Flags().Lookup("cluster").Value.String(), path)
	}
}

func TestRepeatedFlagIsRejectedWhereAListCouldBeMeant(t *testing.T) {
	parseTwice := func(path, flag string) error {
		command, _, err := NewRootCommand().Find(strings.Fields(path))
		require.NoError(t, err)
		return command.ParseFlags([]string{flag, "1", flag, "2"})
	}
	for path, flags := range map[string]string{
		"worker": "--model --backend --backend-model", "dev": "--model --backend --tenants", "apply": "-f",
		"usage": "--tenant --model", "report": "--tenant --model", "audit export": "--tenant --model --request-id",
		"key create": "--tenant", "bench": "--scenario --backend",
	} {
		for flag := range strings.FieldsSeq(flags) {
			require.ErrorContains(t, parseTwice(path, flag), "the flag is repeated", "%s %s", path, flag)
		}
	}
	for _, flag := range []string{"--gomaxprocs", "--slots", "--guards"} {
		require.NoError(t, parseTwice("worker", flag))
	}
}
