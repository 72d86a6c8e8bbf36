package faults

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// A long pause causes an election, and short ones a handover. Either must end each slow leadership.
func TestSlowLeaderIsReplaced(t *testing.T) {
	const faultCount = 2
	logs := runScenario(t, "slow-leader").readGuardLogs()
	leaderships := regexp.MustCompile(`"became leader".*"group":"shard-0"`).FindAllString(logs, -1)
	shutdowns := regexp.MustCompile(`"group":"shard-0","reason":"shutdown","error":null`).FindAllString(logs, -1)
	require.Greater(t, len(leaderships)-len(shutdowns), faultCount)
}

// It asserts P7, and so runs alone.
func TestRepeatedLeaderPausesDelayNoRequest(t *testing.T) {
	assertNoPromiseFails("scenarios/faults/leader-pauses.yaml")(t)
}
