package audit_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// openCreditedHistory returns a log with the bills of "lost" and "kept" in second 1, and a credit of "lost" in second 30.
func openCreditedHistory(t *testing.T) *audit.Log {
	history := audittest.NewHistory(1, 1, 1)
	lost, completion := newDecision(1, 1, protocol.BestEffort, "lost", getTime(1)), newCompletion(1)
	history.Shards[0].AppendEntry(getTime(1), gatewayRecord, lost, newAssign(1), completion,
		newDecision(2, 1, protocol.BestEffort, "kept", getTime(1)), newAssign(2), newCompletion(2))
	history.Shards[0].AppendEntry(getTime(30), &record.Credit{
		Ticket: 1, Key: protocol.NewRequestKey(1, lost.Attempt.RequestID), Model: lost.Attempt.Model,
		Cause:        protocol.CodeWorkerLost,
		PromptTokens: completion.Outcome.PromptTokens, CompletionTokens: completion.Outcome.CompletionTokens,
	})
	history.Shards[0].AppendEntry(getTime(100), &record.LearnerMode{})
	history.RenewLeases()
	return openHistory(t, history)
}

func TestCreditIsBookedInItsOwnWindow(t *testing.T) {
	log, bill := openCreditedHistory(t), newCompletion(1).Outcome
	getTotals := func(billedCount, creditedCount int64) audit.Totals {
		return audit.Totals{BilledRequests: billedCount, CreditedRequests: creditedCount,
			PromptTokens: billedCount * int64(bill.PromptTokens), CompletionTokens: billedCount * int64(bill.CompletionTokens)}
	}
	for bounds, expected := range map[[2]float64]audit.Totals{
		{0, 30}: getTotals(2, 0), {30, 31}: getTotals(-1, 1), {31, 60}: {}, {0, 60}: getTotals(1, 1),
	} {
		usage, err := log.ComputeUsage(t.Context(), audit.Query{From: getTime(bounds[0]).UTC(), To: getTime(bounds[1]).UTC()})
		require.NoError(t, err)
		require.True(t, usage.Final)
		require.Equal(t, expected, usage.Tenants[0].Totals, bounds)
	}
}

func TestExportNamesTheTicketOfACredit(t *testing.T) {
	log := openCreditedHistory(t)
	lines := exportLines(t, log, audit.Query{RequestID: "lost"})
	require.Len(t, lines, 4)
	admission, credit := gjson.Parse(lines[0]), gjson.Parse(lines[3])
	require.Equal(t, "credit", credit.Get("type").Str)
	require.Equal(t, "worker_lost", credit.Get("code").Str)
	require.EqualValues(t, audittest.Start+30, credit.Get("window").Int())
	for _, name := range []string{"id", "tenant", "model", "class"} {
		require.Equal(t, admission.Get(name).Str, credit.Get(name).Str)
	}
	require.Equal(t, gjson.Get(lines[2], "completion_tokens").Raw, credit.Get("completion_tokens").Raw)
	require.Len(t, exportLines(t, log, audit.Query{RequestID: "kept"}), 3)
}

func TestReplayAcceptsTheCreditOfAnEvictedTicket(t *testing.T) {
	history := audittest.NewHistory(1, 1, 1)
	lost := newDecision(1, 1, protocol.BestEffort, "lost", getTime(1))
	history.Shards[0].AppendEntry(getTime(1), gatewayRecord, lost, newAssign(1), newCompletion(1), &record.Evict{})
	history.Shards[0].AppendEntry(
		getTime(30),
		new(history.Shards[0].Ledger.FindUnsettled(1).NewCredit(protocol.CodeWorkerLost)),
	)
	history.RenewLeases()
	replay, err := openHistory(t, history).Replay(t.Context())
	require.NoError(t, err)
	require.NoError(t, replay.Err())
	require.EqualValues(t, 1, replay.Tenants[0].CreditedRequests)
}
