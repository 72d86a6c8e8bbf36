package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestFlushIntervalBoundsPacketsAndBatches(t *testing.T) {
	for _, test := range []struct {
		name                       string
		sessionCount, relayedCount int
		expectedFlushInterval      time.Duration
	}{
		{"few gateways", 64, 0, 1600 * time.Microsecond},
		{"one large cell", 640, 0, 16 * time.Millisecond},
		{"unsteered load", 640, 587, 4 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			var table sessionTable
			for index := range test.sessionCount {
				current := new(session)
				table.ordered = append(table.ordered, current)
				table.setRelayed(current, true)
				table.setRelayed(current, index < test.relayedCount)
			}
			assert.Equal(t, test.expectedFlushInterval, table.getFanIn().FlushInterval)
		})
	}
}

func TestOnlySmallStepsOfManyGatewaysAreDelayed(t *testing.T) {
	getInterval := func(gatewayCount, attemptCount int) time.Duration {
		request := new(Request)
		request.Attempts = make([]protocol.Attempt, attemptCount)
		current := &catalog.Catalog{Shards: make([]catalog.Shard, 2), Gateways: make(catalog.Gateways, gatewayCount)}
		return ExtendStepInterval(time.Millisecond, []*Request{request}, current)
	}
	assert.Equal(t, time.Millisecond, getInterval(63, 1))
	assert.Equal(t, 3*time.Millisecond, getInterval(64, 31))
	assert.Equal(t, time.Millisecond, getInterval(64, 500))
}
