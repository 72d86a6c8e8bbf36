package catalog_test

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestRatesFitWhileTheirFractionsSumToAtMostOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	sumFractions := func(rates, capacity catalog.Rates) *big.Rat {
		sum := big.NewRat(int64(rates.Requests), int64(capacity.Requests))
		return sum.Add(sum, big.NewRat(int64(rates.Tokens), int64(capacity.Tokens)))
	}
	for range 20_000 {
		limit := uint64(2) << random.IntN(40)
		capacity := catalog.Rates{Requests: 1 + random.Uint64N(limit), Tokens: 1 + random.Uint64N(limit)}
		floors := catalog.Rates{Requests: random.Uint64N(limit), Tokens: random.Uint64N(limit)}
		load, one := sumFractions(floors, capacity), big.NewRat(1, 1)
		require.Equal(t, load.Cmp(one) <= 0, floors.Fits(capacity), "%v of %v", floors, capacity)
		backed := floors.ScaleToFit(capacity)
		require.True(t, backed.Fits(capacity) && !backed.Exceeds(floors), "%v of %v", floors, capacity)
		if backed != floors {
			raised := backed.Add(catalog.Rates{Requests: 1, Tokens: 1})
			require.Positive(t, sumFractions(raised, capacity).Cmp(one), "%v of %v loses more than rounding", floors, capacity)
		}
	}
}

func TestTokenFloorsWithoutTokenCapacityLeaveRequestFloorsWhole(t *testing.T) {
	model := catalog.Model{LiveCapacityRPS: 100, FloorSumRPS: 60, FloorSumTokens: 1}
	require.Positive(t, model.GetShortfallRPS())
	require.Equal(t, catalog.Rates{Requests: 60}, model.GetFloorSum().ScaleToFit(model.GetCapacity()))
}
