package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGroupThatDoesNotAnswerIsNotCalledLeaderless(t *testing.T) {
	for state, expected := range map[string]string{"down": "its leader is unknown", "voter": "has no leader"} {
		status := GroupStatus{Replicas: []ReplicaStatus{{Name: "guard-1", State: "down"}, {Name: "guard-2", State: state}}}
		require.Contains(t, appendGroupProblems(nil, 1, status, nil)[0], expected)
	}
}
