package ledger_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// completeTicket runs a best-effort ticket of a tenant without a contract, and returns its credit.
func completeTicket(t *testing.T, state *ledger.Ledger, tenant protocol.TenantID, isKeyless bool) *record.Credit {
	decision := newDecision(state, strconv.Itoa(int(state.LastDecision)), protocol.CodeNone, protocol.BestEffort)
	decision.Attempt.Tenant = tenant
	outcome := protocol.Outcome{Billed: true, PromptTokens: 3, CompletionTokens: uint32(decision.ID)}
	for _, next := range []record.Record{
		&record.Gateway{Incarnation: 1, DecidedBelow: 1},
		decision,
		&record.Assign{Ticket: decision.ID, Assignment: state.LastAssignment + 1, Worker: 1},
		&record.Outcome{Ticket: decision.ID, Outcome: outcome, IsKeyless: isKeyless},
	} {
		if err := state.Apply(next); err != nil {
			t.Fatal(err)
		}
	}
	return &record.Credit{Ticket: decision.ID, Key: protocol.NewRequestKey(tenant, decision.Attempt.RequestID), Model: 1,
		Cause: protocol.CodeWorkerLost, PromptTokens: outcome.PromptTokens, CompletionTokens: outcome.CompletionTokens}
}

func TestOnlyAnUnsettledTicketIsCreditedAndOnlyOnce(t *testing.T) {
	for seed := range uint64(20) {
		random, state := rand.New(rand.NewPCG(seed, 0)), newLedger(t, 1, 1)
		credits := []*record.Credit{completeTicket(t, state, 2, false)}
		isSettled, isCredited := map[*record.Credit]bool{}, map[*record.Credit]bool{}
		for range 500 {
			switch credit, action := credits[random.IntN(len(credits))], random.IntN(20); {
			case action < 8:
				credits = append(credits, completeTicket(t, state, 2, action%2 == 0))
			case action < 12:
				delivery := record.DeliveryState(action - 8)
				require.NoError(t, state.Apply(&record.Delivery{State: delivery, Tickets: []protocol.DecisionID{credit.Ticket}}))
				isSettled[credit] = isSettled[credit] || delivery <= record.DeliveryExpired
			case action == 12:
				restored, err := ledger.Restore(state.Snapshot().Encode())
				require.NoError(t, err)
				for index := range state.GetUnsettledCount() {
					require.Equal(t, state.GetUnsettled(index), restored.FindUnsettled(state.GetUnsettled(index).Ticket))
				}
				state = restored.Clone()
				beginEntry(state, start)
			case action == 13:
				require.NoError(t, state.Apply(&record.Evict{}))
			case isSettled[credit]:
				require.ErrorIs(t, state.Apply(credit), ledger.ErrTicketSettled)
			default:
				inflated := *credit
				inflated.CompletionTokens++
				require.ErrorIs(t, state.Apply(&inflated), ledger.ErrInvalidRecord)
				require.NoError(t, state.Apply(credit))
				isSettled[credit], isCredited[credit] = true, true
			}
		}
		var expected protocol.Usage
		for _, credit := range credits {
			require.Equal(t, isCredited[credit], state.FindClosedTicket(credit.Key).IsCredited)
			if isCredited[credit] {
				expected.CreditedRequests++
			} else {
				expected.Add(new(credit.GetBill()))
			}
		}
		account, _ := state.FindAccount(2, 1)
		require.Equal(t, expected, state.GetAccounts()[account].Usage[protocol.BestEffort])
	}
}

func TestSettlementChangesNoEarlierSnapshotOrClone(t *testing.T) {
	state := newLedger(t, 1, 1)
	var credits []*record.Credit
	for range 10_000 {
		credits = append(credits, completeTicket(t, state, 2, true))
	}
	expected := state.Snapshot().Encode()
	snapshot, clone := state.Snapshot(), state.Clone()
	for _, credit := range credits {
		failure := record.Delivery{State: record.DeliveryUnavailable, Tickets: []protocol.DecisionID{credit.Ticket}}
		require.NoError(t, state.Apply(&failure))
		require.NoError(t, state.Apply(credit))
	}
	completeTicket(t, state, 2, true)
	require.Equal(t, 1, state.GetUnsettledCount())
	require.Equal(t, expected, snapshot.Encode())
	require.Equal(t, expected, clone.Snapshot().Encode())
}

func TestCompletionOfAnOldEntryIsSettled(t *testing.T) {
	state := newLedger(t, 1, 1)
	state.Begin(record.Header{Time: start, LeaseUntil: start, PredatesVersion7: true})
	require.ErrorIs(t, state.Apply(completeTicket(t, state, 2, false)), ledger.ErrTicketSettled)
}

func TestCreditOfAPrunedRequestIDHidesNoLaterTicket(t *testing.T) {
	state := newLedger(t, 1, 1)
	credit := completeTicket(t, state, 2, false)
	require.NoError(t, state.Apply(&record.Evict{PruneThrough: start.Window()}))
	require.NoError(t, state.Apply(credit))
	require.Zero(t, state.GetClosedTickets().Len())
}

func TestTenantWithUnfetchedResultsLeavesRoomForOthers(t *testing.T) {
	const tenantLimit = 1 << 19
	state := newLedger(t, 1, 1)
	for range tenantLimit + 10 {
		completeTicket(t, state, 2, false)
	}
	require.Equal(t, tenantLimit, state.GetUnsettledCount())
	require.NoError(t, state.Apply(completeTicket(t, state, 3, false)))
	require.NoError(t, state.Apply(completeTicket(t, state, 2, true)))
}

func TestRoomForUnfetchedResultsIsIndependentOfOtherTenants(t *testing.T) {
	const reason = "another tenant's results took the room"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		state := newLedger(t, 1, 1)
		state.ClusterVersion = 1
		for range 1 << 12 {
			completeTicket(t, state, 2, false)
		}
		account, _ := state.FindAccount(2, 1)
		require.True(t, state.HasUnsettledRoom(account))
		other := *state.FindUnsettled(completeTicket(t, state, 3, false).Ticket)
		for range 1 << 20 {
			other.Ticket++
			state.InsertUnsettled(&other)
		}
		require.True(t, state.HasUnsettledRoom(account), reason)
	})
}

func TestResultBeyondAnAccountsRoomCanBeCredited(t *testing.T) {
	state := newLedger(t, 1, 1)
	state.ClusterVersion = 1
	for range 1 << 19 {
		completeTicket(t, state, 2, false)
	}
	account, _ := state.FindAccount(2, 1)
	require.False(t, state.HasUnsettledRoom(account))
	require.NoError(t, state.Apply(completeTicket(t, state, 2, false)))
}
