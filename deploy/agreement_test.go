package deploy_test

import (
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/floorguard/floorguard/deploy"
	"github.com/floorguard/floorguard/internal/cli"
)

// getSystemdFlag returns the value of a flag for role under systemd: that of its file, or the default.
func getSystemdFlag(t *testing.T, role, name string) string {
	var settings map[string]any
	require.NoError(t, yaml.Unmarshal(readFile(t, "systemd/"+role+".yaml"), &settings))
	if value, isSet := settings[name]; isSet {
		return value.(string)
	}
	command, _, err := cli.NewRootCommand().Find([]string{role})
	require.NoError(t, err)
	return command.Flag(name).DefValue
}

func findValues(t *testing.T, pattern, text string) (values []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		values = append(values, match[1])
	}
	require.NotEmpty(t, values, pattern)
	return values
}

func TestHAProxyChecksTheGatewaysOperationsPort(t *testing.T) {
	for _, port := range findValues(t, `[ -]port (\d+)`, deploy.HAProxyConfig) {
		assert.Equal(t, ":"+port, getSystemdFlag(t, "gateway", "ops-listen"))
		assert.Contains(t, string(readFile(t, "kubernetes/gateway.yaml")), "--ops-listen=:"+port+"\n")
	}
}

func TestManualsCommandsUseTheSystemdGuardsDirectories(t *testing.T) {
	var text string
	for _, path := range append(listFiles(t, "systemd/*.service"), "../docs/operations.md", "../docs/audit.md") {
		text += strings.ReplaceAll(string(readFile(t, path)), "\\\n", "")
	}
	const command = "floorguard ((?:guard|backup|restore|token recover|audit archive|audit prune) --[^`)\n]*)"
	for _, line := range findValues(t, command, text) {
		arguments := strings.Fields(line)
		requireValidArguments(t, arguments...)
		for index, argument := range arguments {
			if argument == "--data-dir" || argument == "--credentials" {
				assert.Equal(t, getSystemdFlag(t, "guard", argument[2:]), arguments[index+1], line)
			}
		}
	}
}

func TestSystemdWaitsForAWorkerThatDrainsItself(t *testing.T) {
	var durations []time.Duration
	for _, name := range []string{"drain-timeout", "shutdown-timeout", "result-retention"} {
		duration, err := time.ParseDuration(getSystemdFlag(t, "worker", name))
		require.NoError(t, err)
		require.Positive(t, duration, name)
		durations = append(durations, duration)
	}
	seconds, err := strconv.Atoi(
		findValues(t, `TimeoutStopSec=(\d+)`, string(readFile(t, "systemd/floorguard@.service")))[0],
	)
	require.NoError(t, err)
	assert.Greater(t, time.Duration(seconds)*time.Second,
		durations[0]+durations[1]+durations[2]+max(durations[1], durations[2]))
}
