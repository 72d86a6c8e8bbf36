package lifecycle

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHandleTableMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table, expected := newHandleTable(), map[uint64]*Request{}
	for handle := uint64(1); handle <= 20_000; handle++ {
		expected[handle] = new(Request)
		table.addRequest(handle, expected[handle])
		for _, maxAge := range []uint64{8, 64, 4096} {
			other := handle - random.Uint64N(min(maxAge, handle+1))
			require.Same(t, expected[other], table.getRequest(other), "handle %d", other)
			table.removeRequest(other)
			delete(expected, other)
		}
		require.Len(t, expected, table.count)
	}
	require.NotEmpty(t, table.overflow)
	require.Greater(t, len(table.entries), minHandleEntries)
}
