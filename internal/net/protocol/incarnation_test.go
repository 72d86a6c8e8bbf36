package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestNameTagStartsWithThatOfEarlierReleases(t *testing.T) {
	incarnation := (^protocol.Incarnation(0)).WithNameTag("gateway-1")
	require.Equal(t, uint16(xxh3.HashString("gateway-1")), uint16(incarnation>>48))
	require.Zero(t, incarnation&1)
}
