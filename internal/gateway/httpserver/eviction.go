package httpserver

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// minHeavyEvictionAge is how long a connection must have made no progress to be closed for one of a heavy
// source. The client of a younger one may only be lagging, and its next request would be reset.
// One that has sent nothing is left to ReadTimeout, because its request may wait for a retransmission.
const minHeavyEvictionAge = 5 * time.Second

// minFloorEvictionAge is how long a connection of an account with a floor must have been idle to be closed. An in-floor
// request could cross the close.
const minFloorEvictionAge = time.Minute

type evictionCandidate struct {
	conn  *Conn
	phase phase
	since time.Duration
}

// evictConnections closes connections of the account that is furthest above its reserved count.
// Those with an accepted request count only once little else is left, and never for a heavy source. It closes none if
// that account has many connections, each with a request that only waits for its turn, which a close would reset.
func (s *Server) evictConnections(isForHeavySource bool) {
	byAccount := make(map[*Account][]evictionCandidate)
	acceptedByAccount := make(map[*Account][]evictionCandidate)
	idleByAccount := make(map[*Account][]evictionCandidate)
	protectedCount := 0
	for _, conn := range s.listConnections() {
		phase, since := conn.getPhase()
		if isForHeavySource && (phase == phaseAccepted || time.Duration(s.elapsed.Load())-since < minHeavyEvictionAge) {
			continue
		}
		// The handshake of a contract's client may be the only connection that is not waiting for its turn.
		if phase == phaseAccepted && s.getElapsed()-since < minHeavyEvictionAge && conn.isContractsHandshake() {
			continue
		}
		account, group := conn.socket.account.Load(), byAccount
		if phase == phaseIdle && account.ReservedConnections.Load() > 0 && s.getElapsed()-since < minFloorEvictionAge {
			group, protectedCount = idleByAccount, protectedCount+1
		} else if conn.getListener() != nil {
			group, protectedCount = acceptedByAccount, protectedCount+1
		}
		group[account] = append(group[account], evictionCandidate{conn, phase, since})
	}
	evictsAccepted := !isForHeavySource && protectedCount >= s.getHeavyLimit()
	if evictsAccepted {
		byAccount = acceptedByAccount
	}
	getExcess := func(account *Account) int64 {
		return int64(len(byAccount[account])) - account.ReservedConnections.Load()
	}
	for _, account := range slices.SortedFunc(maps.Keys(byAccount), func(a, b *Account) int {
		return cmp.Compare(getExcess(b), getExcess(a))
	}) {
		// An account could otherwise end its own streams, unbilled, by keeping idle connections.
		if evictsAccepted && s.evictCandidates(idleByAccount[account]) {
			return
		}
		// One account's flood must not close another's connections.
		if isForHeavySource && getExcess(account) <= 0 || s.evictCandidates(byAccount[account]) ||
			len(byAccount[account]) > s.MaxConnections/16+1 {
			return
		}
	}
}

// evictCandidates closes some of candidates, idle ones first and then the oldest, and reports whether it closed any.
func (s *Server) evictCandidates(candidates []evictionCandidate) bool {
	slices.SortFunc(candidates, func(a, b evictionCandidate) int {
		return cmp.Or(cmp.Compare(a.phase/phaseServing, b.phase/phaseServing), cmp.Compare(a.since, b.since))
	})
	closedCount := 0
	for _, next := range candidates {
		if next.phase <= phaseReading && next.conn.hasUnansweredRequest() {
			continue
		}
		next.conn.evict()
		s.evictionCount.Add(1)
		closedCount++
		if closedCount > s.MaxConnections/evictionDivisor {
			break
		}
	}
	return closedCount > 0
}
