// Package stats counts a shard's committed records, for status and metrics. It is
// volatile and decides nothing; bills and reports come from the log.
package stats

import (
	"math/bits"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// WindowCount is the count of recent windows kept for each account.
const WindowCount = 16

const codeCount = int(protocol.CodeTimeout) + 1

// Histogram counts latencies in buckets that grow by a quarter of a power of two.
type Histogram struct {
	Buckets [96]uint64
	Sum     time.Duration
}

const histogramUnit = 250 * time.Microsecond

func (h *Histogram) add(latency time.Duration) {
	scaled := uint64(max(latency, 0)/histogramUnit) + 4
	exponent := bits.Len64(scaled) - 3
	h.Buckets[min(4*exponent+int(scaled>>exponent)-4, len(h.Buckets)-1)]++
	h.Sum += latency
}

// GetUpperBound returns the latency below which a bucket's values lie.
func GetUpperBound(bucket int) time.Duration {
	return time.Duration((5+bucket%4)<<(bucket/4)-4) * histogramUnit
}

// Counts are one account's requests, by the window in which they arrived.
type Counts struct {
	Window protocol.Window
	// Offered counts new requests, those shed by gateways included.
	Offered, Assured, BestEffort uint64
	// FloorMissed counts in-floor requests refused in a shortfall, and a contract's
	// requests that gateways answered with guard_unavailable.
	FloorMissed uint64
	// DeadlineMissed counts conforming tickets that failed or finished late, whatever the cause.
	DeadlineMissed uint64
	// Completed, LatencySum and LatencyMax describe completed assured tickets.
	Completed              uint64
	LatencySum, LatencyMax time.Duration
}

// Account is the counts of one tenant and model.
type Account struct {
	Tenant                      protocol.TenantID
	Model                       protocol.ModelID
	FloorMissed, DeadlineMissed uint64 // since the process started
	// Windows holds window w at index w % WindowCount.
	Windows [WindowCount]Counts
}

// Shard is the counts of one replica since its process started.
type Shard struct {
	Admitted  [2]uint64 // by class
	Refused   [codeCount]uint64
	Shed      [codeCount]uint64
	Outcomes  [codeCount]uint64
	Overrides [protocol.OverrideCount]uint64
	// Proposed counts the decisions that had a proposal.
	Proposed uint64
	Voided   uint64
	// Latency is by class, from arrival to the outcome, or to the first token of a stream.
	Latency  [2]Histogram
	Accounts []Account // in the ledger's order

	OpenTickets     int
	LearnerFallback bool
	LearnerReason   string
}

// Clone returns an independent copy.
func (s *Shard) Clone() *Shard {
	clone := *s
	clone.Accounts = slices.Clone(s.Accounts)
	return &clone
}

// Apply applies a record to state and, unless it is void, counts it.
func (s *Shard) Apply(state *ledger.Ledger, next record.Record) error {
	var closing ledger.Ticket
	if outcome, isOutcome := next.(*record.Outcome); isOutcome {
		if ticket := state.FindTicket(outcome.Ticket); ticket != nil {
			closing = *ticket
		}
	}
	if err := state.Apply(next); err != nil {
		s.Voided++
		return err
	}
	switch next := next.(type) {
	case *record.Decision:
		s.countDecision(state, next)
	case *record.Outcome:
		s.countOutcome(state, &closing, &next.Outcome)
	case *record.Counts:
		for _, shed := range next.Shed {
			s.countShed(state, shed)
		}
	case *record.LearnerMode:
		s.LearnerReason = next.Reason
	}
	s.OpenTickets, s.LearnerFallback = state.OpenTicketCount(), state.LearnerFallback
	return nil
}

// getCounts returns an account's counts in a window, which are discarded if it is too old.
func (s *Shard) getCounts(state *ledger.Ledger, index uint32, window protocol.Window) (*Account, *Counts) {
	for _, account := range state.GetAccounts()[min(len(s.Accounts), len(state.GetAccounts())):] {
		s.Accounts = append(s.Accounts, Account{Tenant: account.Tenant, Model: account.Model})
	}
	account := &s.Accounts[index]
	counts := &account.Windows[uint64(window)%WindowCount]
	if counts.Window > window {
		return account, new(Counts)
	} else if counts.Window < window {
		*counts = Counts{Window: window}
	}
	return account, counts
}

func (s *Shard) countDecision(state *ledger.Ledger, decision *record.Decision) {
	if decision.Proposal.Present {
		s.Proposed++
		s.Overrides[min(decision.Override, protocol.OverrideCount-1)]++
	}
	if decision.Cause == protocol.CodeNone {
		s.Admitted[decision.Class]++
	} else {
		s.Refused[decision.Cause]++
	}
	index, found := state.FindAccount(decision.Attempt.Tenant, decision.Attempt.Model)
	if !found || decision.Cause == protocol.CodeRequestIDConflict || decision.Cause == protocol.CodeRequestIDExpired {
		return
	}
	account, counts := s.getCounts(state, index, decision.Attempt.Arrival.Window())
	switch counts.Offered++; {
	case decision.Cause == protocol.CodeCapacityShortfall:
		counts.FloorMissed++
		account.FloorMissed++
	case decision.Cause != protocol.CodeNone:
	case decision.Class == protocol.Assured:
		counts.Assured++
	default:
		counts.BestEffort++
	}
}

func (s *Shard) countOutcome(state *ledger.Ledger, ticket *ledger.Ticket, outcome *protocol.Outcome) {
	s.Outcomes[min(int(outcome.Cause), codeCount-1)]++
	latency, completed := state.Time.Sub(ticket.Arrival), outcome.Cause == protocol.CodeNone
	if ticket.Stream && outcome.FirstToken > 0 {
		latency -= outcome.Execution - outcome.FirstToken
	}
	if completed {
		s.Latency[ticket.Class].add(latency)
	}
	if ticket.Class != protocol.Assured {
		return
	}
	account, counts := s.getCounts(state, ticket.Account, ticket.Arrival.Window())
	if completed {
		counts.Completed = counts.Completed + 1
		counts.LatencySum = counts.LatencySum + latency
		counts.LatencyMax = max(counts.LatencyMax, latency)
	}
	contract := state.GetContract(
		ticket.Account,
		max(ticket.Arrival.Window(), state.Time.Add(-protocol.MaxAttemptAge).Window()),
	)
	isClientFault := outcome.Cause == protocol.CodeCancelled || outcome.BackendStatus != 0
	if ticket.Conforming && contract != nil && !isClientFault && (!completed || latency > contract.Deadline) {
		counts.DeadlineMissed++
		account.DeadlineMissed++
	}
}

func (s *Shard) countShed(state *ledger.Ledger, shed protocol.Shed) {
	s.Shed[min(int(shed.Cause), codeCount-1)] += uint64(shed.Count)
	index, found := state.FindAccount(shed.Tenant, shed.Model)
	if !found {
		return
	}
	account, counts := s.getCounts(state, index, shed.Window)
	counts.Offered += uint64(shed.Count)
	if contract := state.GetContract(index, shed.Window); contract != nil && shed.Cause == protocol.CodeGuardUnavailable {
		missed := min(
			uint64(shed.Count),
			uint64(contract.FloorRPS)-min(counts.Assured+counts.FloorMissed, uint64(contract.FloorRPS)),
		)
		counts.FloorMissed += missed
		account.FloorMissed += missed
	}
}
