package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

func TestControlHistoryRetainsNoPredecessors(t *testing.T) {
	change := catalog.Change{Workers: []catalog.Worker{{ID: 2, Predecessors: []catalog.Predecessor{{ID: 1}}}}}
	changes, err := decodeChanges([]wal.Entry{{Index: 1, Data: codec.Append(nil, &change)}}, 0)
	require.NoError(t, err)
	require.Equal(t, []catalog.Worker{{ID: 2}}, changes[0].Workers)
}
