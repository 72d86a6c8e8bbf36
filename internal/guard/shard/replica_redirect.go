package shard

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/requestid"
	"github.com/floorguard/floorguard/internal/trusted/admission"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// A sealed owner's request IDs and window counts cannot grow. So one replica that has applied the seal can redirect
// without a majority, just as a deposed leader can. If it has missed a move back, the next owner returns the request
// with a sequence number that this replica does not have.

// NewRedirectBatch returns the archive lookups for AnswerRedirectRequest.
func NewRedirectBatch(request *protocol.RedirectRequest) *Batch {
	batch := &Batch{Archived: make([]requestid.Entry, len(request.Queries))}
	for _, query := range request.Queries {
		batch.Keys = append(batch.Keys, query.Key)
		batch.EmbeddedWindows = append(batch.EmbeddedWindows, query.EmbeddedWindow)
	}
	return batch
}

// AnswerRedirectRequest reads a replica's committed ledger. lookups is the completed result of NewRedirectBatch.
func AnswerRedirectRequest(
	committed *ledger.Ledger,
	request *protocol.RedirectRequest,
	lookups *Batch,
) *protocol.RedirectReply {
	reply := &protocol.RedirectReply{Shard: request.Shard}
	if lookups.ArchiveGeneration < committed.GetReleasedGeneration() {
		return reply
	}
	admitter, gateway := admission.New(committed), committed.FindGateway(request.Gateway)
	for index, query := range request.Queries {
		prior := admitter.FindPrior(query.Key, &lookups.Archived[index])
		if prior.Open != nil || prior.Closed != nil || gateway != nil && gateway.FindDecided(query.Handle) != nil {
			continue
		}
		if answer, isRedirected := redirectUnknownKey(committed, query); isRedirected {
			reply.Answers = append(reply.Answers, answer)
		}
	}
	return reply
}

func redirectUnknownKey(
	committed *ledger.Ledger,
	query protocol.RedirectQuery,
) (answer protocol.RedirectAnswer, isRedirected bool) {
	tenant, window, isAttempt := query.Key.Tenant(), catalog.NoWindow, query.Arrival != 0
	if isAttempt {
		window = query.Arrival.Window()
		// Only a leader knows whether an old timestamped ID has expired, and the ledger keeps only recent counts.
		expiryWindow := max(committed.PruneThrough, query.Arrival.Add(-protocol.MaxAttemptAge).Window())
		if query.EmbeddedWindow != 0 && query.EmbeddedWindow <= expiryWindow ||
			query.Arrival < committed.Time.Add(-protocol.MaxAttemptAge) || query.Redirect.Window > window {
			return answer, false
		}
	}
	next := committed.FindRoute(tenant, query.Redirect.Sequence, window, query.EmbeddedWindow).Next
	if next == nil || !committed.Ownerships.IsFormerOwner(tenant, committed.Shard) {
		return answer, false
	}
	answer.Query, answer.NextShard, answer.Redirect.Sequence = query, next.Shard, next.Sequence
	if isAttempt {
		attempt := protocol.Attempt{Tenant: tenant, Model: query.Model, Arrival: query.Arrival, Redirect: query.Redirect}
		answer.Redirect = committed.NewRedirect(&attempt, next)
		answer.Redirect.Window = window
		committed.AddMeterLoad(&answer.Redirect, tenant, window)
	}
	return answer, true
}
