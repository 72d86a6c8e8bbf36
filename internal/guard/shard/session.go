package shard

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/codec"
	"github.com/floorguard/floorguard/internal/guard/record"
	"github.com/floorguard/floorguard/internal/protocol"
)

const (
	// maxReplyUpdates bounds one reply frame.
	maxReplyUpdates = 8192
	// maxBatchesPerSecond is the leader's budget over all gateways, kept by the
	// flush interval that it asks of them. See journal/fan-in.md.
	maxBatchesPerSecond = 40_000
)

// session is the leader's side of a gateway's session; see protocol.SessionHeader.
type session struct {
	reply        protocol.ShardReply // the next reply, being built
	via          protocol.MemberID
	lastHeard    time.Duration
	synchronized bool // the gateway has restated all its holds in this epoch
	broken       bool // this epoch had a gap
	expired      bool
	dirty        bool
}

// HandleBatch handles the requests of a prepared batch.
func (l *Leader) HandleBatch(batch *Batch) {
	// Advance also runs without lookups, since it releases the evicted generations.
	isUsable := l.hasLease && (l.admitter.Advance(batch.ArchiveGeneration) || len(batch.Keys) == 0)
	for _, request := range batch.Requests {
		if session := l.acceptRequest(request, isUsable); session != nil {
			l.handleRequest(session, request, batch)
		} else {
			batch.skip(request)
		}
	}
}

// acceptRequest returns the request's session if it is the next batch of it.
func (l *Leader) acceptRequest(request *Request, isUsable bool) *session {
	current := l.sessions[request.Gateway]
	if current != nil && request.Epoch < current.reply.Epoch {
		return nil
	}
	if isUsable && request.Sequence == 0 && (current == nil || request.Epoch > current.reply.Epoch) {
		if current == nil {
			current = new(session)
			l.sessions[request.Gateway], l.sessionOrder = current, append(l.sessionOrder, current)
		}
		*current = session{reply: protocol.ShardReply{SessionHeader: request.SessionHeader}, dirty: current.dirty}
	}
	if !isUsable || current == nil || current.broken || request.Epoch != current.reply.Epoch || request.Sequence != current.reply.Received {
		if current != nil {
			current.broken = true
		}
		l.output.Replies = append(l.output.Replies, NewResetReply(request.SessionHeader, request.Via))
		return nil
	}
	current.reply.Received++
	current.via, current.lastHeard = request.Via, l.elapsed
	l.markDirty(current)
	return current
}

func (l *Leader) handleRequest(from *session, request *Request, batch *Batch) {
	l.output.gateway = record.Gateway{Incarnation: request.Gateway, DecidedBelow: request.DecidedBelow}
	l.output.gatewayLogged = false
	l.prefetchRequest(request, batch)
	for _, watch := range request.Watches {
		l.resumeHold(from, watch.Handle, watch.Ticket, l.admitter.FindPrior(watch.Key, batch.takeArchived()))
	}
	for index := range request.Reports {
		l.handleReport(from, &request.Reports[index])
	}
	for _, release := range request.Releases {
		l.handleRelease(from, release)
	}
	if len(request.Reports) > 0 {
		l.drainQueue()
	}
	for index := range request.Attempts {
		l.handleAttempt(from, &request.Attempts[index], batch)
	}
	for _, query := range request.Queries {
		l.handleQuery(from, query, l.admitter.FindPrior(query.Key, batch.takeArchived()))
	}
	for _, counts := range request.Counts {
		_ = l.tryLog(&record.Counts{Counts: counts}) // The ledger refuses counts that it already has.
	}
	from.synchronized = request.Synchronized
}

func (l *Leader) markDirty(to *session) {
	if !to.dirty {
		to.dirty, l.output.dirtySessions = true, append(l.output.dirtySessions, to)
	}
}

// addUpdate returns a new, zeroed update in the session's next reply.
func (l *Leader) addUpdate(to *session, handle uint64) *protocol.Update {
	l.markDirty(to)
	l.output.needsCommit = true
	to.reply.Updates = append(to.reply.Updates, protocol.Update{Handle: handle})
	return &to.reply.Updates[len(to.reply.Updates)-1]
}

func (l *Leader) flushSession(to *session) {
	reply, updates := &to.reply, to.reply.Updates
	reply.FlushInterval = min(time.Duration(len(l.sessions))*time.Second/maxBatchesPerSecond, protocol.SessionHeartbeatInterval/2)
	if gateway := l.ledger.FindGateway(reply.Gateway); gateway != nil {
		reply.CountedThrough = gateway.CountedThrough
	}
	for start := 0; start == 0 || start < len(updates); start += maxReplyUpdates {
		reply.Updates = updates[start:min(start+maxReplyUpdates, len(updates))]
		payload := codec.Append(make([]byte, 0, 32+40*len(reply.Updates)), reply)
		l.output.Replies = append(l.output.Replies, Reply{Gateway: reply.Gateway, Via: to.via, Payload: payload})
		reply.Sequence++
		reply.Usage = nil
	}
	reply.Updates, to.dirty = updates[:0], false
}

// expireSessions ends silent sessions. The ticket sweep then drops their holds.
func (l *Leader) expireSessions() {
	l.sessionOrder = slices.DeleteFunc(l.sessionOrder, func(current *session) bool {
		if current.expired = l.elapsed-current.lastHeard > protocol.SessionTimeout; current.expired {
			delete(l.sessions, current.reply.Gateway)
		}
		return current.expired
	})
}
