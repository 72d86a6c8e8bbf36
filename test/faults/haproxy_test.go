package faults

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/testenv"
)

func TestHAProxyKeepsEveryStarvedGateway(t *testing.T) {
	testenv.RequireProgram(t, "haproxy")
	run := runScenario(t, "haproxy")
	log, err := os.ReadFile(filepath.Join(run.directory, "haproxy.log"))
	require.NoError(t, err)
	require.NotContains(t, string(log), "no server available")
}
