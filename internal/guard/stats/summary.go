package stats

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit/coverage"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

const (
	// MinuteWindowCount is the length of Contract.LastMinute.
	MinuteWindowCount = 60
	// HealthWindowCount is that of Contract.Recent. It is short, so that a contract is healthy soon after its misses stop.
	HealthWindowCount = 10
	// CountingLag is the age in windows by which a healthy gateway's counts of a window are logged.
	CountingLag = 3
	// silenceWindowCount is the age of a gateway's last counts at which it is one of Summary.SilentGateways.
	silenceWindowCount = 5
	// maxMissRatio is the part of conforming requests that P7 allows to miss the deadline.
	maxMissRatio = 0.001
)

// Summary is a copy of one replica's counts at one time.
type Summary struct {
	Totals
	// ClusterVersion is that of the last entry.
	ClusterVersion codec.ClusterVersion
	// Models has the counts of each model that had a request.
	Models map[protocol.ModelID]*RequestCounts
	// CountedWindow is the last one that all gateways have counted, or that a healthy gateway would have.
	CountedWindow protocol.Window
	// Contracts omits those without a request.
	Contracts []Contract
	// IsIncomplete is set if the last minute lacks a gateway's counts, or began before this replica's snapshot.
	IsIncomplete bool
	// SilentGateways are the open registrations whose counts have stopped.
	SilentGateways []protocol.Incarnation
	// CountedThrough has the last window that each of them has counted, or 0.
	CountedThrough map[protocol.Incarnation]protocol.Window
	// DecisionRates has the recent decisions per second of each tenant that had any.
	DecisionRates map[protocol.TenantID]float64
}

// Contract is the counts of one tenant and model.
type Contract struct {
	Tenant protocol.TenantID
	Model  protocol.ModelID
	// Totals omits the missed floors of the windows that may still get an admission.
	Totals ContractTotals
	// LastWindow is the last one that healthy gateways have counted. The arrivals in LastMinute end with
	// Summary.CountedWindow; its outcomes, and Recent, end with the open window.
	LastWindow, Recent, LastMinute Counts
	// LatestEnded has the conforming tickets of LatestEndedWindow, the last window in which any ended.
	LatestEnded       ContractTotals
	LatestEndedWindow protocol.Window
	// Overdue counts the open conforming tickets that have missed their deadline, and OverdueAge is the oldest's age.
	Overdue    uint64
	OverdueAge time.Duration
	// HasUnknownOverdue is set if Overdue may lack a stream that was reported late before this replica's snapshot.
	HasUnknownOverdue bool
}

// IsIdle reports whether Recent and Overdue have no conforming ticket, and so show nothing about the deadline.
func (c *Contract) IsIdle() bool { return c.Recent.Conforming+c.Recent.DeadlineMissed+c.Overdue == 0 }

// IsMissingDeadlines reports whether more of the recent and overdue tickets missed their deadline than P7 allows.
// For an idle contract it considers LatestEnded.
func (c *Contract) IsMissingDeadlines() bool {
	missedCount, conformingCount := c.Recent.DeadlineMissed+c.Overdue, c.Recent.Conforming+c.Overdue
	if c.IsIdle() {
		missedCount, conformingCount = c.LatestEnded.DeadlineMissed, c.LatestEnded.Conforming
	}
	return float64(missedCount) > maxMissRatio*float64(conformingCount)
}

// GetMeanLatency returns the mean latency of the Ended tickets, or 0 without one.
func (c *Counts) GetMeanLatency() time.Duration { return c.LatencySum / time.Duration(max(c.Ended, 1)) }

func (c *Counts) addArrivals(other *Counts) {
	c.Offered += other.Offered
	c.Assured += other.Assured
	c.BestEffort += other.BestEffort
	c.FloorMissed += other.FloorMissed
	c.FloorUnknown += other.FloorUnknown
	c.HasUnconfirmed = c.HasUnconfirmed || other.HasUnconfirmed
	c.HasUnknownModel = c.HasUnknownModel || other.HasUnknownModel
}

func (c *Counts) addOutcomes(other *Counts) {
	c.Ended += other.Ended
	c.Tokens.Add(other.Tokens)
	c.LatencySum += other.LatencySum
	c.LatencyMax = max(c.LatencyMax, other.LatencyMax)
	c.Conforming += other.Conforming
	c.DeadlineMissed += other.DeadlineMissed
	c.HasUnconfirmed = c.HasUnconfirmed || other.HasUnconfirmed
}

// Summarize returns the counts while window now is open. state is the ledger that Apply gets.
func (c *Collector) Summarize(state *ledger.Ledger, current *catalog.Catalog, now protocol.Window) *Summary {
	gateways := current.Gateways
	summary := &Summary{Totals: c.Totals, Models: c.CopyModelCounts(), CountedWindow: now - 1}
	summary.ClusterVersion = state.ClusterVersion
	for _, gap := range c.listUncounted(gateways, now-CountingLag+1, now-1) {
		summary.CountedWindow = min(summary.CountedWindow, gap.First-1)
	}
	summary.IsIncomplete = len(c.ListGaps(gateways, summary.CountedWindow-MinuteWindowCount+1, now)) > 0
	summary.SilentGateways = c.ListSilentGateways(gateways, now)
	summary.CountedThrough = map[protocol.Incarnation]protocol.Window{}
	for _, id := range summary.SilentGateways {
		summary.CountedThrough[id] = c.coverage.GetCountedThrough(id)
	}
	summary.DecisionRates = c.rates.getRates(state, max(state.Time, now.Start()))
	overdue := c.countOverdueTickets(state, &current.Clocks)
	for index := range uint32(len(state.GetAccounts())) {
		isCounted := int(index) < len(c.accounts) && c.accounts[index] != nil
		if !isCounted && overdue[index] == nil {
			continue
		}
		var contract Contract
		if found := overdue[index]; found != nil {
			contract = *found
		}
		if isCounted {
			contract.Totals = c.accounts[index].getSettledTotals(state)
			c.accounts[index].sumWindows(now, summary.CountedWindow, &contract)
		}
		if contract != (Contract{}) {
			contract.Tenant, contract.Model = state.GetAccounts()[index].Tenant, state.GetAccounts()[index].Model
			summary.Contracts = append(summary.Contracts, contract)
		}
	}
	return summary
}

// ListSilentGateways returns the open registrations whose counts have stopped.
func (c *Collector) ListSilentGateways(gateways catalog.Gateways, now protocol.Window) (silent []protocol.Incarnation) {
	for _, gateway := range gateways {
		expected := now - silenceWindowCount
		if gateway.IsOpen() && gateway.Windows.First <= expected &&
			c.coverage.GetCountedThrough(gateway.Incarnation) < expected {
			silent = append(silent, gateway.Incarnation)
		}
	}
	return silent
}

// GetMinuteLatency returns the latencies of the tickets that completed in the last minute.
func (c *Collector) GetMinuteLatency(now protocol.Window) *Histogram {
	sum := new(Histogram)
	for index := range c.latencies {
		if recent := &c.latencies[index]; recent.window > now-MinuteWindowCount {
			sum.merge(&recent.Histogram)
		}
	}
	return sum
}

// ListRefusals returns the count of refused and shed requests that arrived in each window from first to last.
func (c *Collector) ListRefusals(first, last protocol.Window) []uint64 {
	counts := make([]uint64, last-first+1)
	for _, recent := range &c.refusals {
		if first <= recent.window && recent.window <= last {
			counts[recent.window-first] = recent.count
		}
	}
	return counts
}

func (a *account) getSettledTotals(state *ledger.Ledger) ContractTotals {
	totals, firstOpen := a.totals, getFirstOpenWindow(state)
	for _, counts := range a.windows {
		if counts != nil && counts.Window >= firstOpen {
			totals.FloorMissed -= counts.provisional.FloorMissed
			totals.FloorUnknown -= counts.provisional.FloorUnknown
		}
	}
	return totals
}

func (a *account) sumWindows(now, counted protocol.Window, target *Contract) {
	target.LatestEnded, target.LatestEndedWindow = a.latestEnded, a.latestEndedWindow
	for age := range protocol.Window(CountingLag + MinuteWindowCount) {
		counts := a.windows[uint64(now-age)%WindowCount]
		if counts == nil || counts.Window != now-age {
			continue
		}
		if counts.Window <= counted && counts.Window > counted-MinuteWindowCount {
			target.LastMinute.addArrivals(&counts.Counts)
		}
		if age < MinuteWindowCount {
			target.LastMinute.addOutcomes(&counts.Counts)
		}
		if age < HealthWindowCount {
			target.Recent.addArrivals(&counts.Counts)
			target.Recent.addOutcomes(&counts.Counts)
		}
		if age == CountingLag {
			target.LastWindow = counts.Counts
		}
	}
}

// countOverdueTickets returns the counts of the accounts that have any, by index.
func (c *Collector) countOverdueTickets(state *ledger.Ledger, clocks *catalog.Clocks) map[uint32]*Contract {
	contracts, tickets := map[uint32]*Contract{}, state.GetTickets()
	for ticketIndex := range tickets {
		ticket := &tickets[ticketIndex]
		if ticket.ID == 0 || !ticket.Conforming {
			continue
		}
		age := state.Time.Sub(ticket.Arrival) - clocks.GetSkippedTime(ticket.Arrival, state.Time)
		contract := c.findTicketContract(state, ticket)
		if contract == nil || age <= contract.Deadline {
			continue
		}
		if contracts[ticket.Account] == nil {
			contracts[ticket.Account] = new(Contract)
		}
		target := contracts[ticket.Account]
		if ticket.Stream && ticket.Assignment != 0 && !c.lateStreams[ticket.ID] {
			target.HasUnknownOverdue = target.HasUnknownOverdue || c.restoredAt.Sub(ticket.Arrival) > contract.Deadline
			continue
		}
		target.Overdue++
		target.OverdueAge = max(target.OverdueAge, age)
	}
	return contracts
}

// ListGaps returns the ranges of windows from first on, possibly overlapping, whose counts are missing or too low.
// The windows that healthy gateways have yet to count while window now is open are no gap.
func (c *Collector) ListGaps(gateways catalog.Gateways, first, now protocol.Window) []coverage.Range {
	gaps := c.listUncounted(gateways, first, now-CountingLag)
	if first < c.firstWindow {
		gaps = append(gaps, coverage.Range{First: first, Last: c.firstWindow - 1})
	}
	return coverage.MergeRanges(gaps)
}

// listUncounted returns the ranges from first to last that lack a gateway's counts.
func (c *Collector) listUncounted(gateways catalog.Gateways, first, last protocol.Window) []coverage.Range {
	start := c.coverage.GetFirstWindow() // Before its first gateway, the cluster had no request.
	for index := range gateways {
		start = min(start, gateways[index].Windows.First)
	}
	return c.coverage.ListGaps(coverage.Range{First: max(first, start), Last: last}, gateways)
}

// ListWindows returns a contract's windows from first to last in which a request arrived or ended.
func (c *Collector) ListWindows(
	state *ledger.Ledger,
	tenant protocol.TenantID,
	model protocol.ModelID,
	first, last protocol.Window,
) (windows []Window) {
	index, found := state.FindAccount(tenant, model)
	if !found || int(index) >= len(c.accounts) || c.accounts[index] == nil {
		return nil
	}
	for window := first; window <= last; window++ {
		if counts := c.accounts[index].windows[uint64(window)%WindowCount]; counts != nil && counts.Window == window {
			windows = append(windows, *counts)
		}
	}
	return windows
}
