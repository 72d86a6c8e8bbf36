package timerheap

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestHeapMatchesLinearScan(t *testing.T) {
	type item struct {
		timer Timer[item]
		index int
	}
	random := rand.New(rand.NewPCG(1, 2))
	items, deadlines := make([]item, 50), slices.Repeat([]protocol.Time{Never}, 50)
	var heap Heap[item]
	for range 20000 {
		index, now := random.IntN(len(items)), protocol.Time(random.IntN(1000))
		items[index].index, items[index].timer.Owner = index, &items[index]
		switch random.IntN(4) {
		case 0:
			heap.Cancel(&items[index].timer)
			deadlines[index] = Never
		case 1:
			expired := heap.PopExpired(now)
			require.Equal(t, slices.Min(deadlines) <= now, expired != nil)
			if expired != nil {
				require.Equal(t, slices.Min(deadlines), deadlines[expired.index])
				deadlines[expired.index] = Never
			}
		default:
			heap.Schedule(&items[index].timer, now)
			deadlines[index] = now
		}
		require.Equal(t, slices.Min(deadlines), heap.GetNextDeadline())
	}
}
