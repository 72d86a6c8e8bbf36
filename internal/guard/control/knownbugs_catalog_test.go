package control_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestRevokedKeysLeaveRoomForANewKey(t *testing.T) {
	knownbug.ExpectFailure(t, "above the limit of 60 MiB", func(t *testing.T) {
		c := newCluster(t, 1, 1)
		require.NoError(t, c.setFloors(1))
		revoked := buildKeys(1, 0, 230_000, strings.Repeat("x", 250))
		for index := range revoked {
			revoked[index].ID, revoked[index].Revoked = protocol.KeyID(index+1), true
		}
		c.catalog = c.catalog.Apply(&catalog.Change{Version: c.catalog.Version, Time: c.catalog.Time, Keys: revoked})
		c.elect()
		require.NoError(t, c.step(control.CreateKeys(buildKeys(1, len(revoked), 1, ""))))
	})
}
