package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestWorkerOfAStreamGetsAWholeMarginBeforeTheTimeout(t *testing.T) {
	const timeout, margin = 8 * time.Second, time.Second
	// The timeout is lowered at that age of the tickets.
	for _, age := range []time.Duration{0, 2 * timeout} {
		for _, isAnswered := range []bool{true, false} {
			f := newFixture(t, 1000)
			runGateway := func(duration time.Duration) {
				for range duration / shard.IdleTickInterval {
					f.run(shard.IdleTickInterval)
					f.send(1, protocol.ShardRequest{})
				}
			}
			attempt := f.newAttempt("stream")
			attempt.Stream = true
			ticket := f.send(1, protocol.ShardRequest{Attempts: []protocol.Attempt{attempt}})[0]
			runGateway(age)
			settings := catalog.DefaultSettings
			settings.RequestTimeout = timeout
			f.changeCatalog(catalog.Change{Settings: []catalog.Settings{settings}})
			runGateway(timeout - margin - age - shard.IdleTickInterval)
			require.Empty(t, f.stops)

			runGateway(margin / 2)
			require.NotEmpty(t, f.stops)
			stop := f.stops[0]
			require.Equal(t, protocol.StopProbe, stop.Reason)
			require.InDelta(t, margin, stop.TimeLeft, float64(100*time.Millisecond))
			if isAnswered {
				f.step(&protocol.StopReply{Incarnation: stop.Incarnation, Ticket: ticket.Decision, Assignment: stop.Assignment,
					State: protocol.JobFinished, Outcome: protocol.Outcome{Cause: protocol.CodeTimeout, Billed: true}})
			}
			runGateway(margin/2 + 100*time.Millisecond)
			closed := f.query(2, protocol.QueryLookup, "stream")
			require.Equal(t, protocol.CodeTimeout, closed.Outcome.Cause)
			require.Equal(t, isAnswered, closed.Outcome.Billed)
		}
	}
}
