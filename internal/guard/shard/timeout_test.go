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

func TestDecreaseOfTheTimeoutExtendsNoStream(t *testing.T) {
	f := newFixture(t, 1000)
	attempt := f.newAttempt("stream")
	attempt.Stream = true
	f.send(1, protocol.ShardRequest{Attempts: []protocol.Attempt{attempt}})
	f.runWithTimeout(25*time.Second, 24*time.Second)
	f.runWithTimeout(24*time.Second, 1200*time.Millisecond)
	require.Equal(t, protocol.CodeTimeout, f.query(2, protocol.QueryLookup, "stream").Outcome.Cause)
}

func TestStreamKeepsItsMarginAfterASecondDecrease(t *testing.T) {
	f := newStreamFixture(t)
	f.runWithTimeout(time.Minute, 16*time.Second)
	f.runWithTimeout(9*time.Second, 200*time.Millisecond)
	f.runWithTimeout(8*time.Second, 500*time.Millisecond)
	require.Equal(t, protocol.CodeNone, f.getStreamCause())
	f.runWithTimeout(8*time.Second, 700*time.Millisecond)
	require.Equal(t, protocol.CodeTimeout, f.getStreamCause())
}

func TestStreamKeepsItsMarginAfterADecreaseAndAnElection(t *testing.T) {
	// With 0, the former leader has not seen the decrease.
	for _, electionDelay := range []time.Duration{0, 200 * time.Millisecond} {
		f := newStreamFixture(t)
		f.runWithTimeout(time.Minute, 16*time.Second)
		f.runWithTimeout(8*time.Second, electionDelay)
		f.elect()
		f.stops = nil
		f.runWithTimeout(8*time.Second, 500*time.Millisecond)
		require.Equal(t, protocol.CodeNone, f.getStreamCause())
		require.InDelta(t, time.Second, f.stops[0].TimeLeft, float64(200*time.Millisecond))
		require.NotEqual(t, protocol.StopTimeout, f.stops[len(f.stops)-1].Reason)
		f.runWithTimeout(8*time.Second, time.Second)
		require.Equal(t, protocol.StopTimeout, f.stops[len(f.stops)-1].Reason)
	}
}

func TestElectionLongAfterADecreaseExtendsNoStream(t *testing.T) {
	f := newStreamFixture(t)
	f.runWithTimeout(8*time.Second, 7800*time.Millisecond)
	f.commitStream("other") // The ledger's time advances only with a record.
	f.elect()
	f.runWithTimeout(8*time.Second, 400*time.Millisecond)
	require.Equal(t, protocol.CodeTimeout, f.getStreamCause())
}

func newStreamFixture(t *testing.T) *fixture {
	f := newFixture(t, 1000)
	f.commitStream("stream")
	return f
}

func (f *fixture) commitStream(requestID string) {
	attempt := f.newAttempt(requestID)
	attempt.Stream = true
	f.send(1, protocol.ShardRequest{Attempts: []protocol.Attempt{attempt}})
}

func (f *fixture) getStreamCause() protocol.Code {
	return f.query(2, protocol.QueryLookup, "stream").Outcome.Cause
}

// runWithTimeout sets request_timeout, and runs for duration with a live gateway.
func (f *fixture) runWithTimeout(timeout, duration time.Duration) {
	settings := catalog.DefaultSettings
	settings.RequestTimeout = timeout
	f.changeCatalog(catalog.Change{Settings: []catalog.Settings{settings}})
	for range duration / shard.IdleTickInterval {
		f.run(shard.IdleTickInterval)
		f.send(1, protocol.ShardRequest{})
	}
}
