package catalog

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
)

func TestContractKeepsItsByteLimits(t *testing.T) {
	var decoded Contract
	for _, rate := range []uint32{1, math.MaxUint32, 0} {
		contract := Contract{MaxRequestBytes: DefaultMaxRequestBytes, FloorBytesPerSecond: rate, ReservedRPS: 7}
		require.NoError(t, codec.Decode(codec.Append(nil, &contract), &decoded))
		require.Equal(t, contract, decoded)
	}
}
