package shard_test

import (
	"testing"
	"time"

	"github.com/oklog/ulid/v2"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// runWithClocks is run with the control leader's record of the clocks. The wall clocks equal cluster time.
func (f *fixture) runWithClocks(duration time.Duration) {
	for range duration / shard.IdleTickInterval {
		f.now = f.now.Add(shard.IdleTickInterval)
		change := catalog.Change{Time: f.now, Elapsed: f.catalog.Elapsed + shard.IdleTickInterval}
		f.catalog.RecordClocks(&change, f.now, shard.IdleTickInterval, 0, 0)
		f.changeCatalog(change)
		f.step(nil)
	}
}

func TestRestartWithSteppedClocksAgesNoRequestIDOrTicket(t *testing.T) {
	const step, retention = 48 * time.Hour, 80 * time.Second
	f := newFixture(t, 1)
	f.changeCatalog(catalog.Change{Settings: []catalog.Settings{
		{RequestTimeout: retention / 2, QueueTimeout: time.Second, RequestIDRetention: retention}}})
	closed := f.admit(1, "closed")
	f.report(1, closed, protocol.ReportFinished)
	f.admit(1, "open")

	f.now = f.now.Add(step)
	f.elect()
	f.runWithClocks(retention / 4)
	require.Less(t, f.committed.PruneThrough, closed.Window)
	require.Equal(t, protocol.StateAssigned, f.query(2, protocol.QueryLookup, "open").State)
	for _, clientTime := range []protocol.Time{f.now, f.now.Add(-step)} {
		key := ulid.MustNew(ulid.Timestamp(clientTime.UTC()), nil).String()
		require.NotZero(t, f.admit(2, key).Assignment.ID, "the ULID of %s is refused", clientTime.UTC())
	}

	f.runWithClocks(retention / 2)
	require.Equal(t, protocol.CodeTimeout, f.query(3, protocol.QueryLookup, "open").Outcome.Cause)
	require.Less(t, f.committed.PruneThrough, closed.Window)
	f.runWithClocks(retention / 2)
	require.GreaterOrEqual(t, f.committed.PruneThrough, closed.Window)
}

func TestOnlineStepAgesNoAttemptOrLatency(t *testing.T) {
	const step = 48 * time.Hour
	f := newFixture(t, 2)
	f.runWithClocks(time.Second)
	open, inFlight := f.admit(1, "open"), f.newAttempt("in flight")

	f.now = f.now.Add(step)
	change := catalog.Change{Time: f.now, Elapsed: f.catalog.Elapsed}
	f.catalog.RecordClocks(&change, f.now, 0, step, 0)
	f.changeCatalog(change)
	admitted := f.send(1, protocol.ShardRequest{Attempts: []protocol.Attempt{inFlight}})[0]
	require.Equal(t, protocol.Assured, admitted.Class)
	require.Equal(t, f.now.Window(), admitted.Window)

	closed := f.send(1, protocol.ShardRequest{Reports: []protocol.Report{
		{Handle: open.Handle, Ticket: open.Decision, Assignment: open.Assignment.ID, Kind: protocol.ReportFinished},
	}})[0]
	require.Equal(t, protocol.StateClosed, closed.State)
	require.Equal(t, protocol.CodeNone, closed.Outcome.Cause)
	require.Equal(t, open.Window, closed.Window)
	require.Less(t, closed.LoggedLatency, time.Second)
}

// runWithCorrections is runWithClocks while cluster time runs 25% fast.
func (f *fixture) runWithCorrections(duration time.Duration) {
	const correction = shard.IdleTickInterval / 4
	for range duration / shard.IdleTickInterval {
		f.now = f.now.Add(shard.IdleTickInterval + correction)
		change := catalog.Change{ClusterVersion: 1, Time: f.now, Elapsed: f.catalog.Elapsed + shard.IdleTickInterval}
		f.catalog.RecordClocks(&change, f.now, shard.IdleTickInterval, 0, correction)
		f.changeCatalog(change)
		f.send(1, protocol.ShardRequest{})
	}
}

func TestCorrectionsOfClusterTimeAgeNoTicketOrLatency(t *testing.T) {
	const timeout = 20 * time.Second
	f := newFixture(t, 2)
	f.changeCatalog(catalog.Change{ClusterVersion: 1, Time: f.now, Settings: []catalog.Settings{
		{RequestTimeout: timeout, QueueTimeout: time.Second, RequestIDRetention: time.Hour}}})
	completed := f.admit(1, "completed")
	f.admit(1, "open")
	f.runWithCorrections(timeout - time.Second)
	closed := f.send(1, protocol.ShardRequest{Reports: []protocol.Report{{Handle: completed.Handle,
		Ticket: completed.Decision, Assignment: completed.Assignment.ID, Kind: protocol.ReportFinished}}})[0]
	require.Equal(t, protocol.CodeNone, closed.Outcome.Cause)
	require.InDelta(t, (timeout - time.Second).Seconds(), closed.LoggedLatency.Seconds(), 0.1)
	require.Equal(t, protocol.StateAssigned, f.query(2, protocol.QueryLookup, "open").State)
	f.runWithCorrections(2 * time.Second)
	require.Equal(t, protocol.CodeTimeout, f.query(3, protocol.QueryLookup, "open").Outcome.Cause)
}
