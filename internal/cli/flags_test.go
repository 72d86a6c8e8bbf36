package cli

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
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

func TestEveryCommandRejectsARepeatedSingleValueFlag(t *testing.T) {
	var checkCommand func(command *cobra.Command)
	checkCommand = func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			_, isList := flag.Value.(pflag.SliceValue)
			argument := "--" + flag.Name + "=" + cmp.Or(flag.Value.String(), "2027-01")
			if isList {
				argument = "--" + flag.Name + "=1"
			}
			require.NoError(t, command.ParseFlags([]string{argument}), command.CommandPath())
			if err := command.ParseFlags([]string{argument}); isList {
				require.NoError(t, err, command.CommandPath())
			} else {
				require.ErrorContains(t, err, "--"+flag.Name+`" flag: the flag is repeated`, command.CommandPath())
			}
		})
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	checkCommand(NewRootCommand())
}
