package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestOutcomeOfAnAssuredTicketHasItsLoggedLatency(t *testing.T) {
	const latency = 40 * time.Millisecond
	f := newFixture(t, 100)
	ticket := f.admit(1, "a")
	require.Equal(t, protocol.Assured, ticket.Class)
	f.now = f.now.Add(latency)
	closed := f.send(1, protocol.ShardRequest{Reports: []protocol.Report{
		{Handle: ticket.Handle, Ticket: ticket.Decision, Assignment: ticket.Assignment.ID, Kind: protocol.ReportFinished},
	}})[0]
	require.Equal(t, []any{latency, true}, []any{closed.LoggedLatency, closed.Conforming})
}
