package requestid

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestOnlyAGeneratedULIDCarriesATime(t *testing.T) {
	knownbug.ExpectFailure(t, "the key is misread", func(t *testing.T) {
		for key, isULID := range map[string]bool{
			"01QZK7WX3M9TVB2HGRD5NJ8YSP": false, // 26 random base-32 characters
			"01arz3ndekTSV4RRFFQ69G5FAV": true,
		} {
			require.Equal(t, isULID, ParseEmbeddedWindow([]byte(key)) != 0, "the key is misread: %s", key)
		}
	})
}
