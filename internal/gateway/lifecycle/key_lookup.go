package lifecycle

import (
	"maps"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// A request with an Idempotency-Key may be the retry of an admitted one, and only the leader knows. So where the
// gateway would shed it, it first sends a Query under the request's Handle. That costs the leader a lookup, but no log
// record, learner call or scheduling. The request is shed if its ID is free, and otherwise follows as an Attempt.

// minLookupQuota lookups may wait at any credit: the least one answers them in 16 round trips.
const minLookupQuota = 16 * (minLookupLimit + lookupsPerCredit)

type lookupState uint8

const (
	lookupNone    lookupState = iota
	lookupPending             // the request is sent as a Query
	lookupFound               // the request ID is taken, and the request is sent as an Attempt
)

// IsKeyUnchecked reports whether the request ends without the leader's word on its client's request ID,
// which may so have a ticket.
func (r *Request) IsKeyUnchecked() bool {
	isKeyFree := r.lookup == lookupPending && r.EndReason == EndShed
	return len(r.Attempt.RequestID) > 0 && !r.Attempt.GeneratedID && r.Status.Decision == 0 && !isKeyFree
}

// startKeyLookup makes a request that would be shed a lookup, and reports whether it did.
func (m *Machine) startKeyLookup(request *Request) bool {
	s := request.session
	if request.Attempt.GeneratedID || !s.lookupQuota.addRequest(request, m.getLookupQuotaLimit(s, request)) {
		return false
	}
	request.lookup = lookupPending
	return true
}

// hasLookupBacklog reports whether key lookups wait for the credit of a leader that answers.
func (s *session) hasLookupBacklog() bool {
	return len(s.pending.lookups) > s.credit.getLookupRoom(len(s.pending.bestEffort)) && !s.isStalled()
}

// hasStandingLookupBacklog reports whether lookups have waited for credit for getCreditWait, without as long a gap.
// A shorter backlog is that of a burst or of a new leader, whose credit is still growing.
func (m *Machine) hasStandingLookupBacklog(s *session) bool {
	wait := m.getCreditWait()
	return s.lookupBacklog.last-s.lookupBacklog.first >= wait && m.uptime-s.lookupBacklog.last <= wait
}

// shedStaleLookups sheds the requests whose lookups would time out behind a backlog.
func (m *Machine) shedStaleLookups(s *session) {
	if !s.hasLookupBacklog() {
		return
	}
	wait, wasStanding := m.getCreditWait(), m.hasStandingLookupBacklog(s)
	if m.uptime-s.lookupBacklog.last > wait {
		s.lookupBacklog.first = m.uptime
	}
	s.lookupBacklog.last = m.uptime
	waiting := slices.DeleteFunc(s.pending.lookups, func(request *Request) bool {
		return request.phase != phaseUndecided || request.session != s
	})
	if !wasStanding && m.hasStandingLookupBacklog(s) { // The limit now applies, also to those that began without it.
		for _, request := range waiting {
			if request.lookup == lookupPending {
				request.releaseQuota()
			}
		}
	}
	// Without a standing backlog, an old lookup has waited for an outage, and its answer is guard_unavailable.
	isBacklogAtFault := m.hasStandingLookupBacklog(s)
	s.pending.lookups = slices.DeleteFunc(waiting, func(request *Request) bool {
		isStale := isBacklogAtFault && request.deadline-m.now <= wait
		if request.lookup == lookupFound || !isStale && (request.quota != nil || m.startKeyLookup(request)) {
			return false
		}
		request.lookup = lookupNone // Its key stays unchecked.
		m.finishRequest(request, EndShed)
		return true
	})
}

// getLookupQuotaLimit returns, under a standing backlog, the count of lookups that the credit lets the leader answer in
// half of DecisionTimeout, or in half of the time that a late request has left. They are sent in order, so behind a
// longer queue every tenant's would time out.
func (m *Machine) getLookupQuotaLimit(s *session, request *Request) int {
	if !m.hasStandingLookupBacklog(s) {
		return maxQuota
	}
	timeout := m.config.DecisionTimeout
	if timeLeft := request.deadline - m.now; timeLeft < timeout/2 && s.hasLookupBacklog() {
		timeout = timeLeft
	}
	roundTrip := min(s.roundTrip, s.lastRoundTrip) // The smoothed one stays high after a pause.
	roundTripCount := timeout / 2 / max(roundTrip+s.flushInterval, time.Microsecond)
	limit := s.credit.getLookupLimit(len(s.pending.bestEffort)) * max(int(roundTripCount), 1)
	// The credit can double, if the round trip is no queue.
	return min(max(limit, 2*s.credit.granted, minLookupQuota), maxQuota)
}

func (r *Request) newKeyQuery() protocol.Query {
	return protocol.Query{
		Handle:         r.Attempt.Handle,
		Kind:           protocol.QueryLookup,
		Key:            r.getKey(),
		EmbeddedWindow: requestid.GetAttemptWindow(&r.Attempt),
		OwnerSequence:  r.Attempt.Redirect.Sequence,
	}
}

// handleKeyLookup takes the answer to newKeyQuery. The request stays in the lookup quota until its decision, so that
// the quota also bounds a flood of duplicates.
func (m *Machine) handleKeyLookup(request *Request, update *protocol.Update) {
	if isOpen(update.State) || update.State == protocol.StateClosed && !update.Outcome.FreesRequestID() {
		request.lookup = lookupFound
		request.Attempt.Redirect = protocol.Redirect{} // That of a query has no window counts.
		m.restateRequest(request)
		return
	}
	m.finishRequest(request, EndShed)
}

// recordUnheldKeys takes ShardReply.UnheldKeys. Each stays valid for a few of its repetitions.
func (m *Machine) recordUnheldKeys(keys []protocol.RequestKey) {
	for _, key := range keys {
		m.unheldKeys[key] = m.now + protocol.SessionTimeout
	}
}

func (m *Machine) expireUnheldKeys() {
	maps.DeleteFunc(m.unheldKeys, func(_ protocol.RequestKey, expiry time.Duration) bool { return expiry <= m.now })
}

// takeUnheldKey reports whether the request retries a ticket that fails without it.
// One retry for each announcement does.
func (m *Machine) takeUnheldKey(request *Request) bool {
	if len(m.unheldKeys) == 0 {
		return false
	}
	key := request.getKey()
	_, isUnheld := m.unheldKeys[key]
	delete(m.unheldKeys, key)
	return isUnheld
}

// isKeyUnheld is takeUnheldKey without its effect.
func (m *Machine) isKeyUnheld(request *Request) bool {
	return len(m.unheldKeys) > 0 && m.unheldKeys[request.getKey()] != 0
}
