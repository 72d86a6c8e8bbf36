package control_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestPreviewRefusesAChangeThatIsTooLargeToCommit(t *testing.T) {
	current := new(catalog.Catalog).Apply(&catalog.Change{Version: 1, Shards: []catalog.Shard{{}}})
	specs := make([]control.TenantSpec, 3000)
	for index := range specs {
		specs[index].Name = fmt.Sprintf("%0250d", index)
	}
	command := control.ApplyTenants(specs, false)
	_, expected := control.NewLeader(current).Step(1, 0, 1, command)
	require.ErrorContains(t, expected, "above the limit")
	_, err := control.Preview(current, 1, command)
	require.ErrorContains(t, err, "above the limit")
}
