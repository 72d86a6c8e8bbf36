package faults

import (
	"testing"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestLeaderFaultsAtThePeakDelayNoRequest(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "on 32 cores with 2 to 11% steal",
		assertNoPromiseFails("scenarios/corvane-failover.yaml"))
}
