package shard

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyTheBusiestOfManySessionsAreDirect(t *testing.T) {
	for _, test := range []struct {
		name                                         string
		sessionCount, busyCount, expectedDirectCount int
		expectedFlushInterval                        time.Duration
	}{
		{"few gateways", 64, 3, 64, 1600 * time.Microsecond},
		{"even load", 640, 640, 0, 4 * time.Millisecond},
		{"tenants on a subset of the gateways", 640, 53, 53, 4 * time.Millisecond},
		{"too many busy gateways", 640, maxDirectSessions + 1, 0, 4 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			var table sessionTable
			for range test.sessionCount {
				table.ordered = append(table.ordered, new(session))
			}
			random := rand.New(rand.NewPCG(1, 0))
			for review := range time.Duration(100) {
				for index, current := range table.ordered {
					current.load.itemCount += random.IntN(20)
					if index < test.busyCount {
						current.load.itemCount += 2000 + random.IntN(1500)
					}
				}
				table.reviewRoutes(review * loadHalfLife)
				directCount := 0
				for _, current := range table.ordered {
					if !table.getFanIn(current).NeedsRelay {
						directCount++
					}
				}
				assert.Equal(t, test.expectedDirectCount, directCount, "review %d", review)
			}
			assert.Equal(t, test.expectedFlushInterval, table.getFanIn(table.ordered[0]).FlushInterval)
		})
	}
}
