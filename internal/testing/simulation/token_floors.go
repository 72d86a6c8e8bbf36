package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
)

const (
	// tokensPerRequest is the ratio of the workers' two capacities, and about the mean cost of a request.
	tokensPerRequest = 100
	costScale        = 1000
)

// DrawTokenScenario returns a scenario in which every other contract has a token floor. Two in three move tenants.
func DrawTokenScenario(seed uint64) Scenario {
	drawn := DrawScenario(seed)
	if seed%3 != 0 {
		drawn = DrawMoveScenario(seed)
	}
	drawn.HasTokenFloors = true
	return drawn
}

// convertToTokenFloor makes the contract of the tenant with an even index a token floor of the same capacity.
func (s *Scenario) convertToTokenFloor(tenantIndex int, spec *control.ContractSpec) {
	if !s.HasTokenFloors || tenantIndex%2 != 0 {
		return
	}
	variant := uint32(s.Seed/15) + uint32(tenantIndex)
	spec.FloorRPS, spec.FloorTokens = 0, spec.FloorRPS*tokensPerRequest
	spec.Burst = spec.FloorTokens * [...]uint32{1, 3, 10}[variant%3]
	spec.MaxConcurrency = [...]uint32{0, 2, 100, 100}[variant%4]
	spec.RejectsOverflow = variant%5 == 0
}

// tokenWindow is one window of a token floor, in thousandths of a token.
type tokenWindow struct {
	offered, assured int64
	// These have the lowest and the highest value in any plans that a shard had for the window.
	floors, gains, bursts, backedBursts [2]int64
	isBacked                            [2]bool
	isPlanned                           bool
	// mayBeSpent is set once a decision may have found no balance.
	mayBeSpent bool
}

// tokenAccount is the reference for one token floor, over all shards. It adds up the whole history for each decision.
// Its lower and upper bound are equal, unless a reservation has changed or an outcome came after a move.
type tokenAccount struct {
	windows     map[protocol.Window]*tokenWindow
	firstWindow protocol.Window
	openCount   uint32
	// remoteCost and remoteCount are of the outcomes on former owners, which the deciding one learns of later.
	remoteCost  int64
	remoteCount uint32
	// fullTimes are those of the commits of decisions that may have found max_concurrency reached.
	fullTimes []time.Duration
	lastShard protocol.ShardID // of the latest decision
}

func (h *history) getTokenAccount(tenant protocol.TenantID) *tokenAccount {
	if h.tokenAccounts[tenant] == nil {
		h.tokenAccounts[tenant] = &tokenAccount{
			windows: map[protocol.Window]*tokenWindow{}, firstWindow: math.MaxInt64,
		}
	}
	return h.tokenAccounts[tenant]
}

func (t *tokenAccount) getWindow(window protocol.Window) *tokenWindow {
	if t.windows[window] == nil {
		t.windows[window], t.firstWindow = new(tokenWindow), min(t.firstWindow, window)
	}
	return t.windows[window]
}

// recordGains notes what the shard's plans give each token floor in the windows since a time, and in those that still
// accept an arrival. The gains of a shard that does not own a tenant are not used.
func (a *audit) recordGains(since protocol.Time) {
	if !a.scenario.HasTokenFloors || a.version == 0 {
		return
	}
	source := a.findLastCatalog(a.version)
	first := max(min(since, a.header.Time.Add(-protocol.MaxAttemptAge)).Window(), source.Plans[0].From)
	for window := first; window <= a.header.Time.Window()+1; window++ {
		for _, contract := range source.Plans.FindPlan(window).Contracts {
			if !contract.IsTokenFloor() || !source.HasOwner(source.GetTenant(contract.Tenant), a.shard, catalog.OwnerSealed) {
				continue
			}
			a.getTokenAccount(contract.Tenant).getWindow(window).addContract(&contract)
		}
	}
}

func (w *tokenWindow) addContract(contract *catalog.Contract) {
	extend := func(bounds *[2]int64, tokens int64) {
		if !w.isPlanned {
			*bounds = [2]int64{math.MaxInt64, 0}
		}
		*bounds = [2]int64{min(bounds[0], tokens*costScale), max(bounds[1], tokens*costScale)}
	}
	floor, reserved, burst := int64(contract.FloorTokens), int64(contract.ReservedTokens), int64(contract.BurstTokens)
	extend(&w.floors, floor)
	extend(&w.gains, reserved)
	extend(&w.bursts, burst)
	extend(&w.backedBursts, burst*reserved/floor)
	w.isBacked = [2]bool{reserved == floor && (w.isBacked[0] || !w.isPlanned), reserved == floor || w.isBacked[1]}
	w.isPlanned = true
}

// computeCarries returns the lowest and the highest balance at the end of the window before window: what the floor
// owes, and the part of that which the reservation backs.
func (t *tokenAccount) computeCarries(window protocol.Window, version codec.ClusterVersion) (owed, backed [2]int64) {
	for earlier := t.firstWindow; earlier < window; earlier++ {
		for bound, w := 0, t.getWindow(earlier); bound < len(owed); bound++ {
			if version == 0 {
				backed[bound] = min(backed[bound]+w.gains[bound], w.bursts[bound]) - w.assured
				owed[bound] = backed[bound]
				continue
			}
			owed[bound] = min(owed[bound]+w.floors[bound], w.bursts[bound])
			if backed[bound] = min(backed[bound]+w.gains[bound], w.backedBursts[bound]); w.isBacked[bound] {
				backed[bound] = owed[bound]
			}
			owed[bound], backed[bound] = owed[bound]-w.assured, backed[bound]-w.assured
		}
	}
	return owed, backed
}

// checkTokenDecision checks a decision on a request that a token floor covers, and returns what it has charged.
func (a *audit) checkTokenDecision(logged *record.Decision, contract *catalog.Contract) (estimate int64) {
	account, window := a.getTokenAccount(contract.Tenant), logged.Attempt.Arrival.Window()
	account.lastShard = a.shard
	w := account.getWindow(window)
	owedCarries, carries := account.computeCarries(window, a.header.ClusterVersion)
	floor, reserved := int64(contract.FloorTokens)*costScale, int64(contract.ReservedTokens)*costScale
	burst := int64(contract.BurstTokens) * costScale
	backedBurst := int64(contract.BurstTokens) * int64(contract.ReservedTokens) / int64(contract.FloorTokens) * costScale
	var owed, backed [2]int64
	for bound, slack := range [2]int64{-account.remoteCost, account.remoteCost} {
		owed[bound] = min(owedCarries[bound]+floor, burst) - w.offered + slack
		backed[bound] = min(carries[bound]+reserved, backedBurst) - w.assured + slack
		if reserved == floor {
			backed[bound] = owed[bound] + w.offered - w.assured
		}
	}
	openCounts := [2]uint32{account.openCount, account.openCount + account.remoteCount}
	isInFloor, mayBeInFloor := owed[0] > 0 && openCounts[1] < contract.MaxConcurrency,
		owed[1] > 0 && openCounts[0] < contract.MaxConcurrency
	isAssured := logged.Cause == protocol.CodeNone && logged.Class == protocol.Assured
	isShortfall := logged.Cause == protocol.CodeCapacityShortfall
	fail := func(promise Promise, problem string) {
		a.fail(promise, "decision %d-%d %s: owed %d, backed %d, open %d in window %d of %+v",
			a.shard, logged.ID, problem, owed, backed, openCounts, window, contract)
	}
	switch {
	case isInFloor && backed[0] > 0 && !isAssured:
		fail(P1, "denies an in-floor request")
	case isAssured && (!mayBeInFloor || backed[1] <= 0):
		fail(P3, "exceeds the reservation")
	case isShortfall && !mayBeInFloor, isInFloor && !isAssured && !isShortfall:
		fail(P2, "has the cause "+logged.Cause.String())
	case contract.RejectsOverflow && logged.Cause == protocol.CodeNone && !isAssured:
		fail(P3, "spills")
	}
	w.mayBeSpent = w.mayBeSpent || owed[0] <= 0
	if openCounts[1] >= contract.MaxConcurrency {
		account.fullTimes = append(account.fullTimes, *a.now)
	}
	if owed[0] == owed[1] {
		a.exactTokenDecisionCount++
	}
	estimate = int64(logged.Attempt.Size.PromptTokens) * int64(contract.Weights.CachedInput)
	if isAssured || isShortfall {
		w.offered += estimate
	}
	if !isAssured {
		return 0
	}
	w.assured += estimate
	account.openCount++
	return estimate
}

// settleTokens charges the rest of an assured ticket of a token floor.
func (a *audit) settleTokens(closed *decision) {
	account, outcome, window := a.getTokenAccount(closed.tenant), &closed.outcome, a.header.Time.Window()
	var rest int64
	weights := a.findLastCatalog(a.version).GetTokenWeights(modelName)
	if !outcome.Billed && outcome.Cause == protocol.CodeCancelled && !outcome.NeverStarted {
		rest = closed.estimate/int64(weights.CachedInput)*int64(weights.Input) - closed.estimate
	} else if outcome.Billed {
		rest = int64(outcome.PromptTokens-outcome.CachedTokens)*int64(weights.Input) - closed.estimate +
			int64(outcome.CachedTokens)*int64(weights.CachedInput) + int64(outcome.CompletionTokens)*int64(weights.Output)
	}
	if rest < 0 {
		window++
	}
	w := account.getWindow(window)
	w.offered, w.assured = w.offered+rest, w.assured+rest
	account.openCount--
	if a.findDecidingOwner(closed.tenant).Shard != a.shard || account.lastShard != a.shard {
		account.remoteCost, account.remoteCount = account.remoteCost+max(rest, -rest), account.remoteCount+1
	}
}

// checkUndecidedTokenRequest checks an attempt of a token floor that got no assured ticket. The audit has checked one
// with a decision.
func (c *checker) checkUndecidedTokenRequest(sent *attempt, window protocol.Window) {
	account := c.getTokenAccount(sent.request.tenant)
	isDuringAttempt := func(at time.Duration) bool { return sent.submittedAt <= at && at <= sent.finishedAt }
	if sent.Status.Decision == 0 && !account.getWindow(window).mayBeSpent &&
		!slices.ContainsFunc(account.fullTimes, isDuringAttempt) {
		c.fail(P1, "%v ends with reason %d and no decision, but no request has found a limit of window %d reached",
			sent, sent.EndReason, window)
	}
}
