package startcheck_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/trusted/startcheck"
)

func TestAssignmentMayStartOnlyAtItsFirstClaimAboveTheWatermark(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var check startcheck.Check[protocol.AssignmentID]
	var watermark protocol.AssignmentID
	isClaimed, isRunning := map[protocol.AssignmentID]bool{}, map[protocol.AssignmentID]bool{}
	for step := range 10_000 {
		id := protocol.AssignmentID(step/4 + random.IntN(40))
		if random.IntN(20) == 0 {
			watermark = max(watermark, id/40*40)
			check.RaiseWatermark(id/40*40, func(job *protocol.AssignmentID) { delete(isRunning, *job) })
			for running := range isRunning {
				require.GreaterOrEqual(t, running, watermark)
			}
			continue
		}
		entry, mayStart := check.Claim(id)
		require.Equal(t, !isClaimed[id] && id != 0 && id >= watermark, mayStart, "assignment %d", id)
		isClaimed[id] = true
		if mayStart {
			entry.Job, isRunning[id] = &id, true
		}
	}
}
