package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The times are virtual, so the result does not depend on the machine.
func TestLearnerCutsP99OnUnequalWorkersAndRequests(t *testing.T) {
	reference := getSettings()[0]
	reference.duration = 10 * time.Second
	baseline := simulate(reference, 101, newBaselinePolicy)
	learned := simulate(reference, 101, newLearnedPolicy)
	assert.Less(t, learned.p99, baseline.p99*3/4)
	assert.Less(t, learned.p99, simulate(reference, 101, newFastestPolicy).p99)
	assert.Greater(t, learned.completedShare, 0.97*baseline.completedShare)
	assert.Zero(t, learned.fallbackShare)
	assert.Equal(t, learned, simulate(reference, 101, newLearnedPolicy), "the simulation is deterministic")
}
