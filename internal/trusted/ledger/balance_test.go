package ledger_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// tokenContract has estimates of half the prompt.
var tokenContract = catalog.Contract{
	Tenant: 1, Model: 1, FloorTokens: 100, ReservedTokens: 100, BurstTokens: 300, MaxConcurrency: 4, MaxRequestBytes: 100,
	Weights: catalog.TokenWeights{Input: 1000, CachedInput: 500, Output: 2000},
}

// tokenShard is the ledger of a shard whose contract starts in the window of start.
type tokenShard struct {
	*ledger.Ledger
	t  *testing.T
	id protocol.ShardID
}

func newTokenShard(t *testing.T, id protocol.ShardID) *tokenShard {
	shard := &tokenShard{ledger.New(), t, id}
	beginEntry(shard.Ledger, start)
	shard.setPlans(tokenContract, nil)
	return shard
}

func (s *tokenShard) setPlans(contract catalog.Contract, owners []catalog.Owner) {
	plans := &record.Plans{
		Version: s.PlansVersion + 1, CapacityRPS: []uint64{10}, CapacityTokens: []uint64{100}, Shard: s.id,
		Plans: catalog.Plans{{From: start.Window(), Contracts: []catalog.Contract{contract}}},
	}
	if owners != nil {
		plans.Ownerships = catalog.Ownerships{{Tenant: 1, Owners: owners}}
	}
	require.NoError(s.t, s.Apply(plans))
}

// advance continues from a snapshot, as a new leader may.
func (s *tokenShard) advance(duration time.Duration) {
	restored, err := ledger.Restore(s.Snapshot().Encode())
	require.NoError(s.t, err)
	s.Ledger = restored
	beginEntry(s.Ledger, s.Time.Add(duration))
}

func (s *tokenShard) newAttempt(promptTokens uint32) protocol.Attempt {
	return protocol.Attempt{Tenant: 1, Model: 1, Arrival: s.Time, Size: protocol.RequestSize{PromptTokens: promptTokens}}
}

func (s *tokenShard) getRemaining() int64 {
	return s.GetFloorStatus(new(s.newAttempt(0))).Remaining / catalog.TokenWeightScale
}

// decide logs the only decision that the ledger accepts, and assigns an assured ticket.
func (s *tokenShard) decide(attempt protocol.Attempt) ledger.Entitlement {
	entitlement := s.GetFloorStatus(&attempt).Entitlement
	attempt.RequestID = []byte(strconv.Itoa(int(s.LastDecision)))
	decision := &record.Decision{ID: s.LastDecision + 1, Attempt: attempt, Class: protocol.Assured}
	if entitlement == ledger.Reserved {
		require.NoError(s.t, s.Apply(decision))
		require.NoError(s.t, s.Apply(&record.Assign{Ticket: decision.ID, Assignment: s.LastAssignment + 1, Worker: 1}))
		return entitlement
	}
	require.ErrorIs(s.t, s.Apply(decision), ledger.ErrReservationExceeded)
	decision.Class, decision.Cause = protocol.BestEffort, protocol.CodeOverloaded
	if entitlement == ledger.Shortfall {
		decision.Cause = protocol.CodeCapacityShortfall
	}
	require.NoError(s.t, s.Apply(decision))
	return entitlement
}

func (s *tokenShard) complete(ticket protocol.DecisionID, promptTokens, cachedTokens, completionTokens uint32) {
	require.NoError(s.t, s.Apply(&record.Outcome{Ticket: ticket, Outcome: protocol.Outcome{
		Billed: true, PromptTokens: promptTokens, CachedTokens: cachedTokens, CompletionTokens: completionTokens,
	}}))
}

func TestBalanceGainsUpToTheBurstAndCarriesDebt(t *testing.T) {
	s := newTokenShard(t, 0)
	require.EqualValues(t, 100, s.getRemaining())
	s.advance(24 * time.Hour)
	require.EqualValues(t, 300, s.getRemaining())
	require.Equal(t, ledger.Reserved, s.decide(s.newAttempt(598)))
	require.Equal(t, ledger.Reserved, s.decide(s.newAttempt(400)), "any positive balance admits any size")
	require.Equal(t, ledger.AboveFloor, s.decide(s.newAttempt(2)))
	require.EqualValues(t, -199, s.getRemaining())
	s.advance(time.Second)
	s.complete(1, 598, 500, 1000)
	require.EqualValues(t, -99-49-2000, s.getRemaining())
	require.NoError(t, s.Apply(&record.Outcome{Ticket: 2, Outcome: protocol.Outcome{Cause: protocol.CodeWorkerLost}}))
	s.advance(21 * time.Second)
	require.EqualValues(t, -48, s.getRemaining(), "a failure costs its estimate")
	s.advance(time.Second)
	s.decide(s.newAttempt(40))
	cancellation := protocol.Outcome{Cause: protocol.CodeCancelled}
	require.NoError(t, s.Apply(&record.Outcome{Ticket: s.LastDecision, Outcome: cancellation}))
	require.EqualValues(t, 52-40, s.getRemaining(), "a cancellation costs its prompt")
}

func TestEstimateAboveTheBillIsRefundedInTheNextWindow(t *testing.T) {
	s := newTokenShard(t, 0)
	s.decide(s.newAttempt(400))
	s.complete(1, 10, 0, 0)
	require.EqualValues(t, -100, s.getRemaining(), "gateways may be shedding")
	s.advance(time.Second)
	require.EqualValues(t, 190, s.getRemaining())
}

func TestLateDecisionUsesTheBalanceOfItsWindow(t *testing.T) {
	s := newTokenShard(t, 0)
	contract := tokenContract
	contract.BurstTokens = contract.FloorTokens
	s.setPlans(contract, nil)
	s.advance(3 * time.Second)
	for age := range 4 {
		attempt := s.newAttempt(200)
		attempt.Arrival = attempt.Arrival.Add(-time.Duration(age) * time.Second)
		require.Equal(t, ledger.Reserved, s.decide(attempt))
		require.Equal(t, ledger.AboveFloor, s.decide(attempt))
	}
}

func TestRequestAtMaxConcurrencyUsesNoFloor(t *testing.T) {
	for _, contract := range []catalog.Contract{
		tokenContract, {Tenant: 1, Model: 1, FloorRPS: 5, ReservedRPS: 5, MaxConcurrency: 4, MaxRequestBytes: 100},
	} {
		s := newTokenShard(t, 0)
		contract.RejectsOverflow = true
		s.setPlans(contract, nil)
		for range 4 {
			require.Equal(t, ledger.Reserved, s.decide(s.newAttempt(40)))
		}
		require.Equal(t, ledger.AboveConcurrency, s.decide(s.newAttempt(40)))
		spilled := newDecision(s.Ledger, "spilled", protocol.CodeNone, protocol.BestEffort)
		require.ErrorIs(t, s.Apply(spilled), ledger.ErrInvalidRecord)
		s.complete(1, 20, 0, 0)
		spilled.Attempt.Size.IsFlex = true
		require.NoError(t, s.Apply(spilled))
		require.Equal(t, ledger.Reserved, s.decide(s.newAttempt(40)))
	}
}

func TestShortfallScalesTheGainAndKeepsTheSavings(t *testing.T) {
	s := newTokenShard(t, 0)
	s.advance(5 * time.Second)
	contract := tokenContract
	contract.ReservedTokens = 25
	s.setPlans(contract, nil)
	require.Equal(t, ledger.Reserved, s.decide(s.newAttempt(150)))
	require.Equal(t, ledger.Shortfall, s.decide(s.newAttempt(450)), "a quarter of the burst is backed")
	require.Equal(t, ledger.AboveFloor, s.decide(s.newAttempt(2)))
	s.complete(1, 275, 0, 0)
	s.advance(3 * time.Second)
	s.setPlans(tokenContract, nil)
	require.EqualValues(t, 25+2*25+100, s.getRemaining())
}

func newFinalizedTokenShard(t *testing.T, id protocol.ShardID) *tokenShard {
	shard := newTokenShard(t, id)
	shard.ClusterVersion = 1
	return shard
}

// startShortfall leaves a quarter of the floor and of the burst backed.
func (s *tokenShard) startShortfall() {
	contract := tokenContract
	contract.ReservedTokens = 25
	s.setPlans(contract, nil)
}

func TestShortfallRefusesWhatTheWholeFloorWouldAdmit(t *testing.T) {
	s := newFinalizedTokenShard(t, 0)
	s.advance(5 * time.Second)
	s.startShortfall()
	require.Equal(t, ledger.Reserved, s.decide(s.newAttempt(2)))
	s.complete(1, 700, 0, 0)
	s.advance(4 * time.Second)
	require.Equal(t, ledger.AboveFloor, s.decide(s.newAttempt(2)))
	s.advance(time.Second)
	require.Equal(t, ledger.Shortfall, s.decide(s.newAttempt(2)), "the floor has repaid the debt, the reservation has not")
	s.setPlans(tokenContract, nil)
	require.Equal(t, ledger.Reserved, s.decide(s.newAttempt(2)), "no shortfall outlasts the lack of capacity")
}

func TestShortfallBacksOnlyItsShareOfTheSavedBurst(t *testing.T) {
	s := newFinalizedTokenShard(t, 0)
	s.advance(5 * time.Second)
	s.startShortfall()
	assuredTokens := 0
	for range 4 {
		for s.decide(s.newAttempt(5)) == ledger.Reserved {
			s.complete(s.LastDecision, 5, 0, 0)
			assuredTokens += 5
		}
		s.advance(time.Second)
	}
	require.Equal(t, 75+3*25, assuredTokens)
	s.setPlans(tokenContract, nil)
	require.EqualValues(t, 300, s.getRemaining(), "the savings are kept")
}

func TestRefusalsOfAShortfallSpendNoSavings(t *testing.T) {
	s := newFinalizedTokenShard(t, 0)
	s.advance(5 * time.Second)
	s.startShortfall()
	require.Equal(t, ledger.Reserved, s.decide(s.newAttempt(150)))
	require.Equal(t, ledger.Shortfall, s.decide(s.newAttempt(2000)))
	s.advance(time.Second)
	s.setPlans(tokenContract, nil)
	require.EqualValues(t, 300, s.getRemaining())
}

func TestMoveDoesNotChargeWhatTheGainsHaveRepaid(t *testing.T) {
	source, target := newFinalizedTokenShard(t, 0), newFinalizedTokenShard(t, 1)
	advance := func(duration time.Duration) {
		source.advance(duration)
		target.advance(duration)
	}
	owners := []catalog.Owner{{State: catalog.OwnerSealing}, {Sequence: 1, Shard: 1}}
	newAttempt := func() protocol.Attempt {
		attempt := source.newAttempt(2)
		attempt.Redirect = source.NewRedirect(&attempt, &owners[1])
		return attempt
	}
	advance(5 * time.Second)
	source.decide(source.newAttempt(2))
	source.setPlans(tokenContract, owners)
	target.setPlans(tokenContract, owners)
	advance(time.Second)
	require.Equal(t, ledger.Reserved, target.decide(newAttempt()))
	source.complete(1, 250, 0, 0)
	advance(10 * time.Second)
	target.complete(1, 301, 0, 0)
	advance(time.Second)
	require.EqualValues(t, 100*catalog.TokenWeightScale, target.GetFloorStatus(new(newAttempt())).Remaining)
}

func TestDebtOfAnIdleTenantOutlastsTheHandoverOfItsMove(t *testing.T) {
	const reason = "the move has forgiven the debt"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		source, target := newFinalizedTokenShard(t, 0), newFinalizedTokenShard(t, 1)
		source.decide(source.newAttempt(1_000_000))
		sealed := catalog.Owner{State: catalog.OwnerSealed, LastWindow: start.Add(catalog.MinHandoverTime).Window()}
		owners := []catalog.Owner{sealed, {Sequence: 1, Shard: 1}}
		for _, shard := range []*tokenShard{source, target} {
			shard.setPlans(tokenContract, owners)
			shard.advance(catalog.MinHandoverTime + time.Minute)
		}
		attempt := source.newAttempt(2)
		attempt.Redirect = source.NewRedirect(&attempt, &owners[1])
		require.Equal(t, ledger.AboveFloor, target.GetFloorStatus(&attempt).Entitlement, reason)
	})
}

func TestPlansBeyondTheTokenCapacityAreVoid(t *testing.T) {
	plans := &record.Plans{CapacityRPS: []uint64{10}, CapacityTokens: []uint64{200}, Plans: catalog.Plans{{
		Contracts: []catalog.Contract{tokenContract, {Tenant: 2, Model: 1, FloorRPS: 6, ReservedRPS: 5}},
	}}}
	require.NoError(t, ledger.CheckPlans(plans, start))
	plans.Plans[0].Contracts[1].ReservedRPS++
	require.ErrorIs(t, ledger.CheckPlans(plans, start), ledger.ErrCapacityExceeded)
}

// TestMovesChangeNoDecision moves a tenant among three shards, and compares each decision with that of one shard.
func TestMovesChangeNoDecision(t *testing.T) {
	type openTicket struct {
		shard           *tokenShard
		id, referenceID protocol.DecisionID
	}
	for seed := range uint64(80) {
		random, reference := rand.New(rand.NewPCG(seed, 0)), newTokenShard(t, 0)
		shards := []*tokenShard{newTokenShard(t, 0), newTokenShard(t, 1), newTokenShard(t, 2)}
		for _, shard := range append(shards, reference) {
			shard.ClusterVersion = codec.ClusterVersion(seed / 40)
		}
		owners := []catalog.Owner{{}}
		var open []openTicket
		offerRequest := func() {
			attempt, shard := reference.newAttempt(random.Uint32N(40)), shards[owners[0].Shard]
			expected := reference.GetFloorStatus(&attempt)
			reference.decide(attempt)
			for next := shard.FindAttemptRoute(&attempt, 0).Next; next != nil; next = shard.FindAttemptRoute(&attempt, 0).Next {
				attempt.Redirect, shard = shard.NewRedirect(&attempt, next), shards[next.Shard]
			}
			require.Equal(t, expected.Remaining, shard.GetFloorStatus(&attempt).Remaining, "seed %d", seed)
			require.Equal(t, expected.Entitlement, shard.decide(attempt), "seed %d", seed)
			if expected.Entitlement == ledger.Reserved {
				open = append(open, openTicket{shard, shard.LastDecision, reference.LastDecision})
			}
		}
		for range 300 {
			switch choice := random.IntN(10); {
			case choice < 2:
				for _, shard := range append(shards, reference) {
					shard.advance(700 * time.Millisecond)
				}
			case choice < 4:
				owners = advanceMove(owners, protocol.ShardID(random.IntN(len(shards))))
				for _, shard := range shards {
					shard.setPlans(tokenContract, owners)
				}
			case choice < 6 && len(open) > 0:
				index, completionTokens := random.IntN(len(open)), random.Uint32N(80)
				open[index].shard.complete(open[index].id, 40, 0, completionTokens)
				reference.complete(open[index].referenceID, 40, 0, completionTokens)
				open = slices.Delete(open, index, index+1)
				offerRequest() // The deciding owner charges the outcome in the window of its next request.
			case choice < 8:
				offerRequest()
			}
		}
	}
}

// advanceMove returns the owners after the next step of a move, which it starts to target if none is in progress.
func advanceMove(owners []catalog.Owner, target protocol.ShardID) []catalog.Owner {
	next := catalog.Ownership{Owners: slices.Clone(owners)}
	active := owners[len(owners)-1]
	switch source, _ := next.GetMove(); {
	case source == nil && target != active.Shard:
		return append(next.Owners, catalog.Owner{Sequence: active.Sequence + 1, Shard: target})
	case source == nil:
	case source.State == catalog.OwnerActive:
		source.State = catalog.OwnerSealing
	default:
		source.State, source.LastWindow = catalog.OwnerSealed, start.Add(time.Hour).Window()
		return slices.DeleteFunc(next.Owners, func(owner catalog.Owner) bool {
			return owner.Shard == active.Shard && owner != active
		})
	}
	return next.Owners
}

func TestOwnerThatARequestPassesTwiceCountsItsTicketsOnce(t *testing.T) {
	source, target := newTokenShard(t, 0), newTokenShard(t, 1)
	for range tokenContract.MaxConcurrency - 1 {
		source.decide(source.newAttempt(2))
	}
	owners := []catalog.Owner{{State: catalog.OwnerSealing}, {Sequence: 1, Shard: 1}}
	source.setPlans(tokenContract, owners)
	target.setPlans(tokenContract, owners)
	attempt := source.newAttempt(2)
	for range 2 {
		attempt.Redirect = source.NewRedirect(&attempt, &owners[1])
	}
	require.Equal(t, ledger.Reserved, target.decide(attempt))
	require.Equal(t, ledger.AboveConcurrency, target.decide(attempt))
}
