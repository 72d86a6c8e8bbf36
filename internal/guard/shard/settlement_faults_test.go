package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// runWithGateway is run with the heartbeats of gateway.
func (f *fixture) runWithGateway(gateway protocol.Incarnation, duration time.Duration) {
	delete(f.sessions, gateway)
	for range duration / shard.IdleTickInterval {
		f.send(gateway, protocol.ShardRequest{})
		f.run(shard.IdleTickInterval)
	}
}

func TestResultThatAKeyedReadDeliversIsNotCredited(t *testing.T) {
	const reason = "a delivered result is credited"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f, ticket := newCompletedFixture(t, false)
		require.True(t, f.query(3, protocol.QueryLookup, "a").IsUnsettled)
		f.reportReadFailure(ticket, protocol.ReadUnavailable) // Only gateway 2 is cut off from the worker.
		f.runWithGateway(3, resultRetention+2*time.Second)
		f.send(3, protocol.ShardRequest{Delivered: []protocol.DecisionID{ticket.Decision}})
		require.Zero(t, f.getUsage().CreditedRequests, reason)
	})
}
