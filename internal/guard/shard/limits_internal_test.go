package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/ledgerstate"
)

func TestTokenLimitEndsWhenEnoughBillsHaveExpired(t *testing.T) {
	meter := &ledgerstate.Meter{OpenTokens: 30, Windows: []ledgerstate.MeterWindow{
		{Window: 100, Tokens: 10}, {Window: 110, Tokens: 50}, {Window: 120, Tokens: 60}, {Window: 130, Tokens: 20},
	}}
	for now, expected := range map[protocol.Window]protocol.ReachedLimit{
		130: {Kind: protocol.LimitTokens, Until: 170},
		169: {Kind: protocol.LimitTokens, Until: 170},
		170: {Kind: protocol.LimitTokens},
		180: {},
	} {
		require.Equal(t, expected, checkTokenLimit(meter, 100, now, 0), now, 0)
	}
}
