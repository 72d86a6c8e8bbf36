package quantile

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestGetReturnsNearestRank(t *testing.T) {
	for fraction, expected := range map[float64]int{0: 10, 0.25: 10, 0.26: 20, 0.5: 20, 0.99: 40, 1: 40} {
		assert.Equal(t, expected, Get([]int{10, 20, 30, 40}, fraction), "fraction %v", fraction)
	}
	assert.Zero(t, Get([]int(nil), 0.5))
}
