package shard

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// maxBatchesPerSecond is the leader's budget over all gateways, kept by the
	// flush interval that it asks of them. See journal/fan-in.md.
	maxBatchesPerSecond = 40_000
)

// session is the leader's side of a gateway's session; see protocol.SessionHeader.
type session struct {
	reply          protocol.ShardReply // the next reply, being built
	via            protocol.MemberID
	lastReceivedAt time.Duration
	decidedBelow   uint64 // from its latest batch
	synchronized   bool   // the gateway has restated all its holds in this epoch
	broken         bool   // this epoch had a gap
	expired        bool
	dirty          bool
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
	if !isUsable || current == nil || current.broken || request.Epoch != current.reply.Epoch ||
		request.Sequence != current.reply.Received {
		if current != nil {
			current.broken = true
		}
		l.output.addReply(request.Via, &protocol.ShardReply{SessionHeader: request.SessionHeader, Reset: true})
		return nil
	}
	current.reply.Received++
	current.via, current.lastReceivedAt = request.Via, l.elapsed
	l.markDirty(current)
	return current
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
	update := appendZero(&to.reply.Updates)
	update.Handle = handle
	return update
}

func (l *Leader) flushSession(to *session) {
	reply := &to.reply
	reply.FlushInterval = min(
		time.Duration(len(l.sessions))*time.Second/maxBatchesPerSecond,
		protocol.SessionHeartbeatInterval/2,
	)
	reply.IsCongested, reply.ShedFor = l.IsCongested, max(l.recoveryEnd-l.elapsed, 0)
	if l.IsCongested {
		reply.ShedFor = max(reply.ShedFor, shedInterval)
	}
	if gateway := l.ledger.FindGateway(reply.Gateway); gateway != nil {
		reply.CountedThrough = gateway.CountedThrough
	}
	spare := l.output.addReply(to.via, reply)
	reply.Sequence += uint64(countReplyFrames(reply))
	reply.Updates = spare
	reply.Usage = nil
	to.dirty = false
}

// expireSessions ends silent sessions. The ticket sweep then drops their holds.
func (l *Leader) expireSessions() {
	l.sessionOrder = slices.DeleteFunc(l.sessionOrder, func(current *session) bool {
		current.expired = l.elapsed-current.lastReceivedAt > protocol.SessionTimeout
		if current.expired {
			delete(l.sessions, current.reply.Gateway)
		}
		return current.expired
	})
}
