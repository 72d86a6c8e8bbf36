package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestTimelineFollowsEditsOfFutureContracts(t *testing.T) {
	history := newControlHistory()
	history.keepsOnlyTimeline = true
	future := []catalog.Contract{{Tenant: 1, Model: 1, FloorRPS: 1, StartsAt: 100}}
	change := new(catalog.Change)
	require.NoError(t, codec.Decode(history.catalog.EncodeChange(&catalog.Change{
		ClusterVersion: 1, Version: 1, PlansVersion: 1, ReplacesFutureContracts: true, FutureContracts: future,
	}), change))
	history.addChange(controlChange{index: 1, Change: change})
	require.Equal(t, future, history.catalog.FutureContracts)
}
