// Package stats counts a shard's committed records, for status and metrics. It is
// volatile and decides nothing; bills and reports come from the log.
package stats

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit/coverage"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// WindowCount is the count of recent windows kept for each contract.
const WindowCount = 128

const codeCount = int(protocol.CodeCount)

// Counts are one contract's requests in some windows.
type Counts struct {
	// These count by the window of arrival. Offered includes the requests that gateways shed.
	Offered, Assured, BestEffort, FloorMissed uint64
	// FloorUnknown is the most that shed attempts add to FloorMissed, if they may be duplicates or the
	// admissions of their window are unknown.
	FloorUnknown uint64
	// The others count by the window of the outcome, so that a request of any length is in a recent one.
	// Ended, LatencySum and LatencyMax describe the assured tickets, failed ones included.
	Ended                  uint64
	LatencySum, LatencyMax time.Duration
	// Conforming is the conforming part of Ended, and DeadlineMissed the part of that which was late or failed.
	Conforming, DeadlineMissed uint64
	Tokens                     catalog.TokenCounts
	// HasUnknownModel is set if Offered includes shed requests that may have been for another model.
	HasUnknownModel bool
	// HasUnconfirmed is set if Offered omits shed attempts that may be duplicates, FloorMissed may omit shed
	// requests, or DeadlineMissed may omit late responses.
	HasUnconfirmed bool
}

// Window is one contract's counts in one window.
type Window struct {
	Window protocol.Window
	// Floor is the contract's floor, and Reserved the lowest reservation that a request met, in the contract's unit.
	Floor, Reserved uint32
	// Deadline is the shortest one of the Ended tickets.
	Deadline time.Duration
	Counts
	floor protocol.FloorCounts
	// provisional is the part of the account's totals that a delayed admission in this window may still lower.
	provisional ContractTotals
	// decidedCount is the part of floor.Eligible that this shard decided, and inheritedCount
	// what other shards decided in the window of a move.
	decidedCount, inheritedCount uint32
}

// ContractTotals are one contract's counts since the process started.
type ContractTotals struct {
	FloorMissed, FloorUnknown, Conforming, DeadlineMissed uint64
	Tokens                                                catalog.TokenCounts
}

// account is the counts of the ledger's account with the same index.
type account struct {
	index  uint32
	totals ContractTotals
	// windows holds window w at index w % WindowCount, or nil. Most contracts of a large catalog have few.
	windows [WindowCount]*Window
	// latestEnded has the conforming tickets of latestEndedWindow, the last window in which any ended.
	latestEnded       ContractTotals
	latestEndedWindow protocol.Window
}

// Totals are the counts of one replica since its process started.
type Totals struct {
	Credits   [codeCount]uint64 // by cause
	Overrides [protocol.OverrideCount]uint64
	// Proposed counts the decisions that had a proposal.
	Proposed uint64
	Voided   uint64

	OpenTickets, UnsettledTickets int
	LearnerFallback               bool
}

// latencyWindow holds the latencies of the tickets that completed in one window.
type latencyWindow struct {
	window protocol.Window
	Histogram
}

// refusalWindow counts the refused and shed requests that arrived in one window.
type refusalWindow struct {
	window protocol.Window
	count  uint64
}

func (c *Collector) addRefusals(window protocol.Window, count uint64) {
	recent := &c.refusals[uint64(window)%WindowCount]
	if recent.window < window {
		*recent = refusalWindow{window: window}
	}
	if recent.window == window {
		recent.count += count
	}
}

// Collector counts the records that one replica applies. It needs Reset before any other call.
type Collector struct {
	Totals
	// StartTime is when the process started. Earlier entries, which it applies again, are in no counter of
	// requests: its rise would show them as new, or raise an alert.
	StartTime protocol.Time
	// hasReplayEnded is set by EndReplay.
	hasReplayEnded bool
	// replayedTotals takes the place of Totals for those entries, and is never read.
	replayedTotals Totals
	models         modelCounter
	// accounts has nil for an account that had no request under a contract.
	accounts  []*account
	latencies [WindowCount]latencyWindow
	plans     planHistory
	// firstWindow is the first one whose records were all applied here, and not restored from a snapshot.
	firstWindow protocol.Window
	// restoredAt is the time of that snapshot, which lacks lateStreams.
	restoredAt protocol.Time
	coverage   *coverage.Tracker
	gateway    protocol.Incarnation // of the latest Gateway record
	prunedAt   protocol.Window
	// lateStreams are the open tickets that a gateway has listed in protocol.Counts.LateStreams.
	lateStreams map[protocol.DecisionID]bool
	rates       rateMeter
	sampler     sampler
	refusals    [WindowCount]refusalWindow
}

// Reset starts counting for a new or restored ledger.
func (c *Collector) Reset(state *ledger.Ledger) {
	c.accounts = nil
	c.rates = rateMeter{}
	c.sampler = sampler{slices: map[protocol.Window]*timeSlice{}, next: state.Time.Window()}
	c.refusals = [WindowCount]refusalWindow{}
	c.lateStreams = map[protocol.DecisionID]bool{}
	c.plans = planHistory{}
	c.plans.setPlans(state)
	c.OpenTickets, c.UnsettledTickets = state.GetOpenTicketCount(), state.GetUnsettledCount()
	c.LearnerFallback = state.LearnerFallback
	c.firstWindow = state.Time.Add(protocol.MaxAttemptLead).Window() + 1
	c.restoredAt = state.Time
	c.coverage = coverage.NewTracker()
	for gateway := range state.GetGateways() {
		c.coverage.RestoreGateway(gateway.Incarnation, gateway.LastSeen.Window(), gateway.CountedThrough)
	}
}

// Apply applies a record to state and, unless it is void, counts it.
func (c *Collector) Apply(state *ledger.Ledger, next record.Record) error {
	var closing ledger.Ticket
	if outcome, isOutcome := next.(*record.Outcome); isOutcome {
		if ticket := state.FindTicket(outcome.Ticket); ticket != nil {
			closing = *ticket
		}
	}
	if err := state.Apply(next); err != nil {
		c.Voided++
		return err
	}
	switch next := next.(type) {
	case *record.Decision:
		c.countDecision(state, next)
	case *record.Outcome:
		c.countOutcome(state, &closing, &next.Outcome)
	case *record.Credit:
		c.selectTotals(state).Credits[min(next.Cause, protocol.CodeCount-1)]++
	case *record.Gateway:
		c.gateway = next.Incarnation
		c.rates.advanceTo(state.Time)
		c.sampler.next = cmp.Or(c.sampler.next, state.Time.Window()) // An empty ledger has no time.
		c.coverage.ObserveGateway(next.Incarnation, state.Time.Window())
	case *record.Counts:
		c.addGatewayCounts(state, &next.Counts)
	case *record.Plans:
		c.plans.setPlans(state)
	}
	c.OpenTickets, c.UnsettledTickets = state.GetOpenTicketCount(), state.GetUnsettledCount()
	c.LearnerFallback = state.LearnerFallback
	return nil
}

// findContract returns an account's contract in a window, or nil.
func (c *Collector) findContract(state *ledger.Ledger, index uint32, window protocol.Window) *catalog.Contract {
	if len(state.Plans) > 0 && window >= state.Plans[0].From {
		return state.GetContract(index, window)
	}
	owner := &state.GetAccounts()[index]
	return c.plans.findFormerContract(owner.Tenant, owner.Model, window)
}

// findTicketContract returns the contract of an assured ticket. The oldest retained plan stands for earlier ones.
func (c *Collector) findTicketContract(state *ledger.Ledger, ticket *ledger.Ticket) *catalog.Contract {
	if len(state.Plans) == 0 {
		return nil
	}
	return c.findContract(state, ticket.Account, max(ticket.Arrival.Window(), c.plans.firstWindow))
}

func (c *Collector) getOrCreateAccount(index uint32) *account {
	if missingCount := int(index) + 1 - len(c.accounts); missingCount > 0 {
		c.accounts = append(c.accounts, make([]*account, missingCount)...)
	}
	if c.accounts[index] == nil {
		c.accounts[index] = &account{index: index}
	}
	return c.accounts[index]
}

// getWindow returns the counts of a window, which are discarded if it is too old.
func (a *account) getWindow(window protocol.Window, contract *catalog.Contract) *Window {
	counts := a.windows[uint64(window)%WindowCount]
	if counts == nil {
		counts = new(Window)
		a.windows[uint64(window)%WindowCount] = counts
	}
	if counts.Window > window {
		counts = new(Window)
	}
	if counts.Window < window {
		*counts = Window{Window: window, Floor: contract.GetFloorRate(), Reserved: contract.GetReservedRate()}
	}
	return counts
}

// addOffered counts count requests in w, a window of owner. added has those that may be in-floor.
func (c *Collector) addOffered(
	state *ledger.Ledger,
	owner *account,
	w *Window,
	contract *catalog.Contract,
	count uint64,
	added protocol.FloorCounts,
) {
	w.Floor, w.Reserved = contract.GetFloorRate(), min(w.Reserved, contract.GetReservedRate())
	w.Offered += count
	w.Assured += added.Assured
	w.floor.Add(added)
	previousMissed, previousUnknown := w.FloorMissed, w.FloorUnknown
	remainingFloor := max(contract.GetInFloorLimit(), w.inheritedCount) - w.inheritedCount
	w.FloorMissed, w.FloorUnknown = w.floor.GetMissedCount(remainingFloor), w.floor.GetUnknownCount(remainingFloor)
	if state.Time < c.StartTime {
		return
	}
	missedChange := int64(w.FloorMissed - previousMissed)
	unknownChange := int64(w.FloorUnknown - previousUnknown)
	if w.Window < getFirstOpenWindow(state) {
		w.provisional = ContractTotals{}
	}
	// The totals are counters, and fall only by what no Summary has included.
	missedChange = max(missedChange, -int64(w.provisional.FloorMissed))
	unknownChange = max(unknownChange, -int64(w.provisional.FloorUnknown))
	for _, totals := range []*ContractTotals{&owner.totals, &w.provisional} {
		totals.FloorMissed += uint64(missedChange)
		totals.FloorUnknown += uint64(unknownChange)
	}
	c.addMisses(state, missKey{w.Window, owner.index, MissFloor}, uint64(missedChange))
	c.addMisses(state, missKey{w.Window, owner.index, MissFloorUnknown}, uint64(unknownChange))
}

// getFirstOpenWindow returns the first window in which state may still admit a request.
func getFirstOpenWindow(state *ledger.Ledger) protocol.Window {
	return state.Time.Add(-protocol.MaxAttemptAge).Window()
}

func (c *Collector) addTotals(state *ledger.Ledger, owner *account, added ContractTotals) {
	if now := state.Time.Window(); added.Conforming > 0 && now != owner.latestEndedWindow {
		owner.latestEnded, owner.latestEndedWindow = ContractTotals{}, now
	}
	owner.latestEnded.Conforming += added.Conforming
	owner.latestEnded.DeadlineMissed += added.DeadlineMissed
	if state.Time >= c.StartTime {
		owner.totals.Conforming += added.Conforming
		owner.totals.DeadlineMissed += added.DeadlineMissed
	}
}

// selectTotals returns the Totals that count the requests of state's current entry.
func (c *Collector) selectTotals(state *ledger.Ledger) *Totals {
	if state.Time < c.StartTime {
		return &c.replayedTotals
	}
	return &c.Totals
}

func (c *Collector) countDecision(state *ledger.Ledger, decision *record.Decision) {
	totals := c.selectTotals(state)
	if decision.Proposal.Present {
		totals.Proposed++
		totals.Overrides[min(decision.Override, protocol.OverrideCount-1)]++
	}
	isAdmitted := decision.Cause == protocol.CodeNone
	if isAdmitted {
		c.selectCounts(state, decision.Attempt.Model).Admitted[decision.Class]++
	} else {
		c.selectCounts(state, decision.Attempt.Model).Refused[decision.Cause]++
		c.addRefusals(decision.Attempt.Arrival.Window(), 1)
	}
	attempt := &decision.Attempt
	index, found := state.FindAccount(attempt.Tenant, attempt.Model)
	if slice := c.selectSlice(state, attempt.Arrival.Window()); found && slice != nil {
		slice.addDecision(index, decision)
	}
	if !found || decision.Cause == protocol.CodeRequestIDConflict || decision.Cause == protocol.CodeRequestIDExpired {
		return
	}
	c.rates.addDecision(index)
	contract := state.GetContract(index, attempt.Arrival.Window())
	if contract == nil {
		return
	}
	owner := c.getOrCreateAccount(index)
	counts := owner.getWindow(attempt.Arrival.Window(), contract)
	added := contract.CountDecision(attempt.Size, decision.Cause, decision.Class)
	if added.Eligible > 0 {
		counts.inheritedCount = max(counts.decidedCount+counts.inheritedCount, attempt.Redirect.Offered) - counts.decidedCount
		counts.decidedCount++
	}
	if isAdmitted && decision.Class == protocol.BestEffort {
		counts.BestEffort++
	}
	if counts.Window < c.firstWindow { // Admissions before the snapshot may have filled the floor.
		added.Eligible = added.Assured
	}
	c.addOffered(state, owner, counts, contract, 1, added)
}

func (c *Collector) countOutcome(state *ledger.Ledger, ticket *ledger.Ticket, outcome *protocol.Outcome) {
	totals := c.selectCounts(state, state.GetAccounts()[ticket.Account].Model)
	totals.Outcomes[min(int(outcome.Cause), codeCount-1)]++
	if ticket.Stream {
		delete(c.lateStreams, ticket.ID)
	}
	now := state.Time.Window()
	latency := outcome.GetLatency(ticket.Arrival, state.Time)
	if outcome.Cause == protocol.CodeNone {
		totals.Execution += outcome.Execution
		totals.Latency[ticket.Class].add(latency)
		recent := &c.latencies[uint64(now)%WindowCount]
		if recent.window != now {
			*recent = latencyWindow{window: now}
		}
		recent.add(latency)
		if slice := c.selectSlice(state, now); slice != nil {
			slice.latency[ticket.Class].add(latency)
		}
	} else {
		c.addTenantCounts(state, ticket.Arrival.Window(), state.GetAccounts()[ticket.Account].Tenant, TenantCounts{Failed: 1})
	}
	if ticket.Class != protocol.Assured {
		return
	}
	contract := c.findTicketContract(state, ticket)
	if contract == nil {
		return
	}
	owner := c.getOrCreateAccount(ticket.Account)
	counts := owner.getWindow(now, contract)
	counts.Ended++
	counts.Deadline = min(cmp.Or(counts.Deadline, contract.Deadline), contract.Deadline)
	counts.LatencySum += latency
	counts.LatencyMax = max(counts.LatencyMax, latency)
	tokens := contract.CountTokens(ticket.Size, outcome)
	counts.Tokens.Add(tokens)
	if state.Time >= c.StartTime {
		owner.totals.Tokens.Add(tokens)
	}
	if !ticket.Conforming {
		return
	}
	added := ContractTotals{Conforming: 1}
	if outcome.GetTimeliness(latency, contract.Deadline).IsMiss() {
		added.DeadlineMissed = 1
		c.addMisses(state, missKey{ticket.Arrival.Window(), ticket.Account, MissDeadline}, 1)
	}
	counts.Conforming++
	counts.DeadlineMissed += added.DeadlineMissed
	c.addTotals(state, owner, added)
}

func (c *Collector) addGatewayCounts(state *ledger.Ledger, counts *protocol.Counts) {
	c.coverage.AddCounts(c.gateway, counts)
	if now := state.Time.Window(); now >= c.prunedAt+WindowCount {
		c.coverage.Prune(now - WindowCount)
		c.prunedAt = now
	}
	for _, id := range counts.LateStreams {
		if ticket := state.FindTicket(id); ticket != nil && ticket.Stream {
			c.lateStreams[id] = true
		}
	}
	for _, late := range counts.LateResponses {
		c.countLateResponses(state, &late)
	}
	for _, shed := range counts.Shed {
		c.selectCounts(state, shed.Model).Shed[min(int(shed.Cause), codeCount-1)] += uint64(shed.Count)
		c.addRefusals(shed.Window, uint64(shed.Count))
		c.addTenantCounts(state, shed.Window, shed.Tenant, TenantCounts{Refused: uint64(shed.Count)})
		if shed.Model != 0 {
			c.countShed(state, &shed, shed.Model)
			continue
		}
		for _, owner := range state.ListTenantAccounts(shed.Tenant) {
			c.countShed(state, &shed, owner.Model)
		}
	}
}

func (c *Collector) countLateResponses(state *ledger.Ledger, late *protocol.LateResponses) {
	index, found := state.FindAccount(late.Tenant, late.Model)
	if !found {
		return
	}
	contract := c.findTicketContract(state, &ledger.Ticket{Account: index, Arrival: late.Window.Start()})
	if contract == nil {
		return
	}
	owner := c.getOrCreateAccount(index)
	counts := owner.getWindow(state.Time.Window(), contract)
	if late.IsUnconfirmed {
		counts.HasUnconfirmed = true
	} else if late.Conforming {
		counts.DeadlineMissed += uint64(late.Count)
		c.addMisses(state, missKey{late.Window, index, MissDeadline}, uint64(late.Count))
		c.addTotals(state, owner, ContractTotals{DeadlineMissed: uint64(late.Count)})
	}
}

func (c *Collector) countShed(state *ledger.Ledger, shed *protocol.Shed, model protocol.ModelID) {
	index, found := state.FindAccount(shed.Tenant, model)
	if !found {
		return
	}
	contract := c.findContract(state, index, shed.Window)
	if contract == nil {
		return
	}
	owner := c.getOrCreateAccount(index)
	counts := owner.getWindow(shed.Window, contract)
	offeredCount, added := contract.CountShed(shed)
	isEvicted := counts != owner.windows[uint64(shed.Window)%WindowCount]
	if shed.Window < c.firstWindow || isEvicted || hasOtherOwner(state, shed.Tenant, shed.Window) {
		// counts may lack admissions of the window.
		added = protocol.FloorCounts{Unconfirmed: added.Eligible + added.Unconfirmed}
	}
	c.addOffered(state, owner, counts, contract, offeredCount, added)
	counts.HasUnconfirmed = counts.HasUnconfirmed || shed.MayBeDuplicate || added.Unconfirmed > 0
	counts.HasUnknownModel = counts.HasUnknownModel || shed.Model == 0
}

// hasOtherOwner reports whether another shard may have decided requests of tenant that arrived in window.
// A gateway with a stale catalog logs its counts on the tenant's former shard.
func hasOtherOwner(state *ledger.Ledger, tenant protocol.TenantID, window protocol.Window) bool {
	return slices.ContainsFunc(state.Ownerships.GetOwners(tenant), func(owner catalog.Owner) bool {
		return owner.Shard != state.Shard && (owner.State < catalog.OwnerSealed || window <= owner.LastWindow)
	})
}
