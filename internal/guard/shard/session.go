package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// session is the leader's side of a gateway's session; see protocol.SessionHeader.
type session struct {
	reply            protocol.ShardReply // the next reply, being built
	via              protocol.MemberID
	lastReceivedAt   time.Duration
	decidedBelow     uint64        // from its latest batch
	echoedBarrier    uint64        // from its latest batch
	delay, roundTrip time.Duration // from its latest batch
	host             uint32        // from its latest batch
	synchronized     bool          // the gateway has restated all its holds in this generation
	broken           bool          // this generation had a gap
	expired          bool
	dirty            bool
	isRelayed        bool // from its latest batch
	credit           sessionCredit
	failures         map[protocol.ModelID]*deliveryFailures
}

// lastContact is the last batch of an expired session.
type lastContact struct {
	receivedAt time.Duration
	via        protocol.MemberID
	// header is that of the idle Counts which the gateway sends without a session.
	header protocol.SessionHeader
}

// sessionTable has the gateways' sessions, and builds their replies.
type sessionTable struct {
	log       *logWriter
	byGateway map[protocol.Incarnation]*session
	ordered   []*session // by creation, since the order of a map is random
	dirty     []*session // need a reply in this step
	// unheldKeys are those of this step, for every session.
	unheldKeys []protocol.RequestKey
	// lastContacts has the gateways whose sessions have recently expired.
	lastContacts     map[protocol.Incarnation]lastContact
	barrier          uint64 // see protocol.ShardReply.Barrier
	issuer           creditIssuer
	hostPressures    hostPressures
	nextWeightUpdate time.Duration
	relayedCount     int // of ordered
}

// acceptRequest returns the request's session if it is the next batch of it.
func (t *sessionTable) acceptRequest(request *Request, isUsable bool, elapsed time.Duration) *session {
	current := t.byGateway[request.Gateway]
	if current != nil && request.Generation < current.reply.Generation {
		return nil
	}
	if isUsable && request.Sequence == 0 && (current == nil || request.Generation > current.reply.Generation) {
		if current == nil {
			current = &session{credit: newSessionCredit()}
			t.byGateway[request.Gateway], t.ordered = current, append(t.ordered, current)
		}
		*current = session{
			reply:     protocol.ShardReply{SessionHeader: request.SessionHeader},
			dirty:     current.dirty,
			isRelayed: current.isRelayed,
			credit:    current.credit,
		}
	}
	if !isUsable || current == nil || current.broken || request.Generation != current.reply.Generation ||
		request.Sequence != current.reply.Received {
		if current != nil {
			current.broken = true
		}
		t.log.addReply(request.Via, &protocol.ShardReply{SessionHeader: request.SessionHeader, Reset: true})
		return nil
	}
	current.reply.Received++
	t.setRelayed(current, request.IsRelayed)
	current.credit.addBatch(&request.ShardRequest)
	current.echoedBarrier = request.Barrier
	current.delay, current.host = request.Delay, request.Host
	t.hostPressures.record(&request.ShardRequest, elapsed)
	current.roundTrip = request.RoundTrip
	current.via, current.lastReceivedAt = request.Via, elapsed
	t.markDirty(current)
	return current
}

func (t *sessionTable) markDirty(to *session) {
	if !to.dirty {
		to.dirty, t.dirty = true, append(t.dirty, to)
	}
}

// addUpdate returns a new, zeroed update in the session's next reply.
func (t *sessionTable) addUpdate(to *session, handle uint64) *protocol.Update {
	t.markDirty(to)
	t.log.needsCommit = true
	update := appendZero(&to.reply.Updates)
	update.Handle = handle
	return update
}

// flushReplies adds the step's replies to the draft.
func (t *sessionTable) flushReplies(elapsed time.Duration) {
	t.distributeUnheldKeys()
	t.updateWeights(elapsed)
	t.issuer.updateCredits(elapsed, t.ordered)
	fanIn := t.getFanIn()
	for _, to := range t.dirty {
		reply := &to.reply
		reply.FanIn = fanIn
		reply.HostPressure = t.hostPressures.getPressure(to.host, elapsed)
		reply.Credit, reply.Barrier = uint32(to.credit.granted), t.barrier
		if gateway := t.log.ledger.FindGateway(reply.Gateway); gateway != nil {
			reply.CountedThrough = gateway.CountedThrough
		}
		spare := t.log.addReply(to.via, reply)
		reply.Sequence += uint64(countReplyFrames(reply))
		reply.Updates = spare
		reply.Usage = nil
		reply.UnheldKeys = nil
		to.dirty = false
	}
	t.dirty = t.dirty[:0]
}

// resetAll tells the gateway of each session, and of each of requests, to open a new session.
func (t *sessionTable) resetAll(requests []*Request) {
	for _, to := range t.ordered {
		t.log.addReply(to.via, &protocol.ShardReply{SessionHeader: to.reply.SessionHeader, Reset: true})
	}
	for _, request := range requests {
		t.log.addReply(request.Via, &protocol.ShardReply{SessionHeader: request.SessionHeader, Reset: true})
	}
}

// expireSessions ends silent sessions. The ticket sweep then drops their holds.
func (t *sessionTable) expireSessions(elapsed time.Duration) {
	t.ordered = slices.DeleteFunc(t.ordered, func(current *session) bool {
		current.expired = elapsed-current.lastReceivedAt > protocol.SessionTimeout
		if current.expired {
			delete(t.byGateway, current.reply.Gateway)
			t.setRelayed(current, false)
			t.recordExpiry(current, elapsed)
		}
		return current.expired
	})
}

// recordExpiry keeps the time of an expired session's last batch for protocol.DeliveryTimeout. A gateway without
// such a time has been silent for longer, or for this whole leadership.
func (t *sessionTable) recordExpiry(expired *session, elapsed time.Duration) {
	maps.DeleteFunc(t.lastContacts, func(_ protocol.Incarnation, contact lastContact) bool {
		return elapsed-contact.receivedAt > protocol.DeliveryTimeout
	})
	t.lastContacts[expired.reply.Gateway] = lastContact{expired.lastReceivedAt, expired.via,
		protocol.NewIdleCountsHeader(expired.reply.Shard, expired.reply.Gateway)}
}
