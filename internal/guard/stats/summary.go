package stats

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit/coverage"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

const (
	// MinuteWindowCount is the length of Contract.LastMinute, with the open window.
	MinuteWindowCount = 60
	// HealthWindowCount is that of Contract.Recent. It is short, so that a contract is healthy soon after its misses stop.
	HealthWindowCount = 10
	// CountingLag is the age in windows by which a healthy gateway's counts of a window are logged.
	CountingLag = 3
	// maxMissRatio is the part of conforming requests that P7 allows to miss the deadline.
	maxMissRatio = 0.001
)

// Summary is a copy of one replica's counts at one time.
type Summary struct {
	Totals
	// Contracts omits those without a request.
	Contracts []Contract
	// IsIncomplete is set if the last minute lacks a gateway's counts, or began before this replica's snapshot.
	IsIncomplete bool
	Silences     Silences
	// DecisionRates has the recent decisions per second of each tenant that had any.
	DecisionRates map[protocol.TenantID]float64
}

// Contract is the counts of one tenant and model.
type Contract struct {
	Tenant protocol.TenantID
	Model  protocol.ModelID
	// Totals omits the missed floors of the windows that may still get an admission.
	Totals ContractTotals
	// LastWindow is the last one that healthy gateways have counted.
	LastWindow, Recent, LastMinute Counts
	// Overdue counts the open conforming tickets that have missed their deadline, and OverdueAge is the oldest's age.
	Overdue    uint64
	OverdueAge time.Duration
	// HasUnknownOverdue is set if Overdue may lack a stream that was reported late before this replica's snapshot.
	HasUnknownOverdue bool
}

// IsMissingDeadlines reports whether more of the recent and overdue tickets missed their deadline than P7 allows.
func (c *Contract) IsMissingDeadlines() bool {
	return float64(c.Recent.DeadlineMissed+c.Overdue) > maxMissRatio*float64(c.Recent.Conforming+c.Overdue)
}

// GetMeanLatency returns the mean latency of the Ended tickets, or 0 without one.
func (c *Counts) GetMeanLatency() time.Duration { return c.LatencySum / time.Duration(max(c.Ended, 1)) }

func (c *Counts) add(other *Counts) {
	c.Offered += other.Offered
	c.Assured += other.Assured
	c.BestEffort += other.BestEffort
	c.FloorMissed += other.FloorMissed
	c.FloorUnknown += other.FloorUnknown
	c.HasUnconfirmed = c.HasUnconfirmed || other.HasUnconfirmed
	c.Ended += other.Ended
	c.LatencySum += other.LatencySum
	c.LatencyMax = max(c.LatencyMax, other.LatencyMax)
	c.Conforming += other.Conforming
	c.DeadlineMissed += other.DeadlineMissed
	c.HasUnknownModel = c.HasUnknownModel || other.HasUnknownModel
}

// Summarize returns the counts while window now is open. state is the ledger that Apply gets.
func (c *Collector) Summarize(state *ledger.Ledger, now protocol.Window) *Summary {
	first := now - MinuteWindowCount + 1
	summary := &Summary{Totals: c.Totals, IsIncomplete: len(c.ListGaps(first, now)) > 0}
	summary.Silences = c.GetSilences(now)
	summary.DecisionRates = c.rates.getRates(state, max(state.Time, now.Start()))
	contracts := make([]Contract, len(state.GetAccounts()))
	c.countOpenTickets(state, contracts)
	for index, owner := range c.accounts {
		if owner != nil {
			contracts[index].Totals = owner.getSettledTotals(state)
			owner.sumWindows(now, &contracts[index])
		}
	}
	summary.Contracts = contracts[:0]
	for index, contract := range contracts {
		if contract != (Contract{}) {
			contract.Tenant = state.GetAccounts()[index].Tenant
			contract.Model = state.GetAccounts()[index].Model
			summary.Contracts = append(summary.Contracts, contract)
		}
	}
	return summary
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

func (a *account) getSettledTotals(state *ledger.Ledger) ContractTotals {
	totals, firstOpen := a.totals, getFirstOpenWindow(state)
	for index := range a.windows {
		if counts := &a.windows[index]; counts.Window >= firstOpen {
			totals.FloorMissed -= counts.provisional.FloorMissed
			totals.FloorUnknown -= counts.provisional.FloorUnknown
		}
	}
	return totals
}

func (a *account) sumWindows(now protocol.Window, target *Contract) {
	for age := range protocol.Window(MinuteWindowCount) {
		counts := &a.windows[uint64(now-age)%WindowCount]
		if counts.Window != now-age {
			continue
		}
		target.LastMinute.add(&counts.Counts)
		if age < HealthWindowCount {
			target.Recent.add(&counts.Counts)
		}
		if age == CountingLag {
			target.LastWindow = counts.Counts
		}
	}
}

func (c *Collector) countOpenTickets(state *ledger.Ledger, contracts []Contract) {
	tickets := state.GetTickets()
	for ticketIndex := range tickets {
		ticket := &tickets[ticketIndex]
		if ticket.ID == 0 || !ticket.Conforming {
			continue
		}
		age, contract := state.Time.Sub(ticket.Arrival), c.findTicketContract(state, ticket)
		if contract == nil || age <= contract.Deadline {
			continue
		}
		target := &contracts[ticket.Account]
		if ticket.Stream && ticket.Assignment != 0 && !c.lateStreams[ticket.ID] {
			target.HasUnknownOverdue = target.HasUnknownOverdue || c.restoredAt.Sub(ticket.Arrival) > contract.Deadline
			continue
		}
		target.Overdue++
		target.OverdueAge = max(target.OverdueAge, age)
	}
}

// ListGaps returns the ranges of windows from first on, possibly overlapping, whose counts are missing or too low.
// The windows that healthy gateways have yet to count while window now is open are no gap.
func (c *Collector) ListGaps(first, now protocol.Window) []coverage.Range {
	gaps := c.coverage.ListGaps(coverage.Range{First: max(first, c.coverage.GetFirstWindow()), Last: now - CountingLag})
	if first < c.firstWindow {
		gaps = append(gaps, coverage.Range{First: first, Last: c.firstWindow - 1})
	}
	return gaps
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
		if counts := &c.accounts[index].windows[uint64(window)%WindowCount]; counts.Window == window {
			windows = append(windows, *counts)
		}
	}
	return windows
}
