package faults

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/tools/checker"
)

// The gateway's stops alone break P7: without any best-effort load, 89% of the requests are on time.
func TestStarvedGatewayKeepsItsFloors(t *testing.T) {
	for _, promise := range runBench(t, "testdata/starved-gateway-twice.yaml").Promises {
		if promise.ID != "P7" {
			assert.NotEqual(t, checker.VerdictFail, promise.Verdict, "%s failed: %+v", promise.ID, promise.Violations)
		}
	}
}
