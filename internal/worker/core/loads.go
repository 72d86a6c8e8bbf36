package core

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/resultstore"
)

// The Read of a missing result that an earlier process may have stored waits for the driver to load it. A gateway has
// few unanswered Reads on a link, for all tenants. So a slow load's Reads are told to ask again, and it continues.

const (
	// maxReadDeferral is the time after which a load is overdue. No Read waits while any is.
	maxReadDeferral = 100 * time.Millisecond
	// absenceRetention is the time for which the miss of an overdue load answers the Reads that ask again.
	absenceRetention = 2 * time.Second
	// maxPendingLoads bounds the memory of the loads from a hung directory.
	maxPendingLoads = 4096
)

type loadTable struct {
	// loads has the names of pendingLoads that the driver has not taken.
	loads        []resultstore.Name
	pendingLoads map[resultstore.Name]*pendingLoad
	// recentLoads has those that were not overdue at the last Advance, oldest first.
	recentLoads  []*pendingLoad
	overdueCount int
	// absences has the misses of overdue loads until absencesExpireAt.
	absences         map[resultstore.Name]bool
	absencesExpireAt protocol.Time
}

type pendingLoad struct {
	firstRead             protocol.Read
	reads                 []pendingRead
	overdueAt             protocol.Time
	isOverdue, isFinished bool
}

type pendingRead struct {
	session *Session
	read    protocol.Read
}

func newLoadTable() loadTable {
	return loadTable{pendingLoads: map[resultstore.Name]*pendingLoad{}, absences: map[resultstore.Name]bool{}}
}

// deferRead answers the Read of a missing result at FinishLoad, or earlier if that is slow.
func (h *Host) deferRead(now protocol.Time, session *Session, read *protocol.Read) {
	s := &h.store
	name := resultstore.Name{Window: read.Window, Tenant: read.Tenant, Shard: read.Shard, Ticket: read.Ticket}
	load := s.pendingLoads[name]
	if load == nil && !s.absences[name] && len(s.pendingLoads) < maxPendingLoads {
		load = &pendingLoad{firstRead: *read, overdueAt: now.Add(maxReadDeferral)}
		s.pendingLoads[name], s.loads, s.recentLoads = load, append(s.loads, name), append(s.recentLoads, load)
	}
	if load == nil || s.overdueCount > 0 {
		h.answerRead(session, read, nil, !s.absences[name])
	} else {
		load.reads = append(load.reads, pendingRead{session, *read})
	}
}

func (h *Host) answerOverdueLoads(now protocol.Time) {
	s := &h.store
	for len(s.recentLoads) > 0 && s.recentLoads[0].overdueAt <= now {
		if load, _ := takeFirst(&s.recentLoads); !load.isFinished {
			load.isOverdue = true
			s.overdueCount++
			h.answerDeferredReads(now, load, true)
		}
	}
	if len(s.absences) > 0 && s.absencesExpireAt <= now {
		clear(s.absences)
	}
}

func (h *Host) answerDeferredReads(now protocol.Time, load *pendingLoad, mayExist bool) {
	for _, pending := range load.reads {
		h.answerRead(pending.session, &pending.read, h.store.findForRead(now, pending.session, &pending.read), mayExist)
	}
	load.reads = nil
}

// TakeLoad returns the next Read of a result that an earlier process may have stored. FinishLoad must follow.
func (h *Host) TakeLoad() (resultstore.Name, protocol.Read, bool) {
	name, found := takeFirst(&h.store.loads)
	if !found {
		return name, protocol.Read{}, false
	}
	return name, h.store.pendingLoads[name].firstRead, true
}

// FinishLoad answers the Reads of name, after RestoreResult if it was found. hasFailed says that it may still exist.
func (h *Host) FinishLoad(now protocol.Time, name resultstore.Name, hasFailed bool) {
	s, load := &h.store, h.store.pendingLoads[name]
	delete(s.pendingLoads, name)
	if load.isFinished = true; load.isOverdue {
		s.overdueCount--
	}
	if len(load.reads) == 0 && !hasFailed && s.find(now, name.Tenant, name.Window, getKey(name)) == nil {
		if len(s.absences) == 0 {
			s.absencesExpireAt = now.Add(absenceRetention)
		}
		s.absences[name] = true
	}
	h.answerDeferredReads(now, load, hasFailed)
}
