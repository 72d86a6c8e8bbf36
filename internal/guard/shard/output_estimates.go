package shard

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

const (
	// initialOutputTokens is the estimate for a tenant of which this leader has seen no completion without a limit.
	initialOutputTokens = 1024
	// outputSmoothing is the inverse of one completion's weight in the estimate.
	outputSmoothing = 8
)

// outputEstimator estimates the output of the open metered tickets that have no token limit, for tokens_per_minute.
type outputEstimator struct {
	tickets *ticketTable
	// byTenant is nil until the first estimate, so a shard without such limits keeps nothing.
	byTenant map[protocol.TenantID]*outputEstimate
}

type outputEstimate struct{ openSequenceCount, meanTokens uint64 }

// sumOpenTokens returns the estimated output of the tenant's open tickets.
func (e *outputEstimator) sumOpenTokens(tenant protocol.TenantID) uint64 {
	if e.byTenant == nil {
		e.byTenant = map[protocol.TenantID]*outputEstimate{}
		for index, state := range e.tickets.ledger.GetTickets() {
			if state.ID != 0 {
				e.addTicket(e.tickets.get(int32(index)))
			}
		}
	}
	if estimate := e.byTenant[tenant]; estimate != nil {
		return estimate.openSequenceCount * estimate.meanTokens
	}
	return 0
}

func (e *outputEstimator) isEstimated(open *ticket, state *ledger.Ticket) bool {
	return e.byTenant != nil && state.IsMetered && state.Size.MaxTokens == 0 && !open.isEmbedding
}

func (e *outputEstimator) addTicket(open *ticket) {
	if state := e.tickets.getState(open); e.isEstimated(open, state) {
		tenant := state.Key.Tenant()
		if e.byTenant[tenant] == nil {
			e.byTenant[tenant] = &outputEstimate{meanTokens: initialOutputTokens}
		}
		e.byTenant[tenant].openSequenceCount += uint64(state.Size.GetSequences())
	}
}

// removeTicket must precede the Outcome record.
func (e *outputEstimator) removeTicket(open *ticket, outcome *protocol.Outcome) {
	if state := e.tickets.getState(open); e.isEstimated(open, state) {
		estimate, sequenceCount := e.byTenant[state.Key.Tenant()], uint64(state.Size.GetSequences())
		estimate.openSequenceCount -= sequenceCount
		if outcome.Cause == protocol.CodeNone && outcome.CompletionTokens > 0 {
			tokens := uint64(outcome.CompletionTokens) / sequenceCount
			estimate.meanTokens = ((outputSmoothing-1)*estimate.meanTokens + tokens) / outputSmoothing
		}
	}
}
