package shard_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A watermark above an open assignment would abort its job. One that never rises would leak the worker's memory.
func TestWatermarkFollowsTheLowestOpenAssignment(t *testing.T) {
	const maxLag = 250 * time.Millisecond
	f, random := newFixture(t, shard.DefaultGenerationSize), rand.New(rand.NewPCG(1, 1))
	var open []protocol.Update
	closedAt := map[protocol.AssignmentID]protocol.Time{}
	for step := range 3000 {
		f.now = f.now.Add(time.Duration(random.IntN(5000)) * time.Microsecond)
		f.changeCatalog(catalog.Change{})
		if index := random.IntN(8); index < len(open) {
			f.report(1, open[index], protocol.ReportFinished)
			closedAt[open[index].Assignment.ID], open = f.now, slices.Delete(open, index, index+1)
			continue
		}
		update := f.admit(1, strconv.Itoa(step))
		require.Equal(t, protocol.StateAssigned, update.State)
		open = append(open, update)
		for _, other := range open {
			if other.Worker == update.Worker {
				require.LessOrEqual(t, update.Assignment.Watermark, other.Assignment.ID)
			}
		}
		require.NotZero(t, update.Assignment.Watermark)
		if closed, isClosed := closedAt[update.Assignment.Watermark]; isClosed {
			require.Less(t, f.now.Sub(closed), maxLag)
		}
	}
}
