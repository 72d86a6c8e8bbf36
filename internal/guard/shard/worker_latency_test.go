package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestStreamThatItsWorkerReportsLateHasTheLatencyOfItsFirstToken(t *testing.T) {
	const firstToken, reportDelay = 20 * time.Millisecond, 700 * time.Millisecond
	f := newFixture(t, shard.DefaultGenerationSize)
	attempt := f.newAttempt("a")
	attempt.Stream = true
	ticket := f.send(1, protocol.ShardRequest{Attempts: []protocol.Attempt{attempt}})[0]
	f.report(1, ticket, protocol.ReportUnreachable)
	f.run(reportDelay)
	require.NotEmpty(t, f.stops, "the leader asks a worker that the gateway cannot reach")
	updates := f.step(&protocol.StopReply{
		Incarnation:   f.stops[0].Incarnation,
		Ticket:        ticket.Decision,
		Assignment:    ticket.Assignment.ID,
		State:         protocol.JobFinished,
		Outcome:       protocol.Outcome{FirstToken: firstToken, Execution: 2 * firstToken},
		FirstTokenAge: f.now.Sub(attempt.Arrival) - firstToken,
	})
	require.Equal(t, firstToken, updates[0].LoggedLatency)
}
