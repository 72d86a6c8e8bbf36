package requestid

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestKeyInTheFormOfAULIDCarriesATimeUnlessItIsOpaque(t *testing.T) {
	for key, hasTime := range map[string]bool{
		"01QZK7WX3M9TVB2HGRD5NJ8YSP": true, // 26 random base-32 characters
		"01arz3ndektsv4rrffq69g5fav": true,
		"01arz3ndekTSV4RRFFQ69G5FAV": false,
	} {
		require.Equal(t, hasTime, GetAttemptWindow(&protocol.Attempt{RequestID: []byte(key)}) != 0, key)
		require.Zero(t, GetAttemptWindow(&protocol.Attempt{RequestID: []byte(key), OpaqueID: true}), key)
	}
}

func TestRandomKeyIsNotTakenForAULIDByDefault(t *testing.T) {
	const reason = "a random key carries a time"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		require.Zero(t, GetAttemptWindow(&protocol.Attempt{RequestID: []byte("01QZK7WX3M9TVB2HGRD5NJ8YSP")}), reason)
	})
}
