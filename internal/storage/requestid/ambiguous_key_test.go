package requestid

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestKeyInTheFormOfAULIDCarriesATimeUnlessItIsOpaque(t *testing.T) {
	for key, isIndexed := range map[string]bool{
		"01QZK7WX3M9TVB2HGRD5NJ8YSP": true, // 26 random base-32 characters
		"01arz3ndekTSV4RRFFQ69G5FAV": false,
	} {
		created, indexed := GetAttemptWindows(&protocol.Attempt{RequestID: []byte(key)})
		require.NotZero(t, created, key)
		require.Equal(t, isIndexed, indexed == created, key)

		created, indexed = GetAttemptWindows(&protocol.Attempt{RequestID: []byte(key), OpaqueID: true})
		require.Zero(t, created, key)
		require.Zero(t, indexed, key)
	}
}
