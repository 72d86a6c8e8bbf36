package eventqueue

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOrderMatchesAStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var queue Queue[int64, int64]
	var expected [][2]int64
	for now := range int64(2000) {
		at := now + random.Int64N(100)
		queue.Push(at, now)
		expected = append(expected, [2]int64{at, now})
		slices.SortStableFunc(expected, func(a, b [2]int64) int { return cmp.Compare(a[0], b[0]) })
		for ; len(expected) > 0 && expected[0][0] <= now; expected = expected[1:] {
			require.True(t, queue.IsDue(now))
			at, value := queue.Pop()
			require.Equal(t, expected[0], [2]int64{at, value})
		}
		require.False(t, queue.IsDue(now))
	}
}
