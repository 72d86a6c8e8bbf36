package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPIKeysStaySuspendedAfterAGatewayReportOfAnEarlierRelease(t *testing.T) {
	key := &Key{ID: 2, Tenant: 1}
	require.True(t, Suspension{LastKeyID: 2, AdminTokens: true}.Covers(key))
	require.False(t, Suspension{LastKeyID: 1, AdminTokens: true}.Covers(key), "the key follows the restore")
	require.False(t, Suspension{LastKeyID: 2}.Covers(key), "moved directories suspend nothing")
}
