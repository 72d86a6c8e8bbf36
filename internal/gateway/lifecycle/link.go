package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// linkName identifies one of the two links to a worker process. A connection is a FIFO queue through both kernels, so
// only a second one lets assured calls pass the uploads and the output of best-effort ones.
type linkName struct {
	address string
	bulk    bool
}

// Link is one connection to a worker process, shared by the workers that it
// hosts. It is never reused after it closes.
type Link struct {
	Address string
	// Attachment is for the Output's own use.
	Attachment any

	name              linkName
	connected, closed bool
	usedAt            time.Duration
	// lastReceivedAt is the uptime of the last frame. silentSince is that, or the later start of a wait for one.
	lastReceivedAt, silentSince time.Duration
	// pingedAt is the uptime of an unanswered Ping, or 0. roundTrip is that of the last one, or of the dial.
	pingedAt, roundTrip time.Duration
	// These are call handles, which ascend: of the last Dispatch without an upload, of the last one before a Ping,
	// and of the last one that is known to have arrived. A reply about an earlier call says nothing of a later one.
	dispatchedCall, pingedCall, confirmedCall uint64
	// workerID is the worker of the last call, or 0.
	workerID protocol.WorkerID
	// suspected says that the Ping is overdue, or that the dial is one of linkPool.redial.
	// The link then takes no new assignment.
	suspected bool
	// nextRouteTestAt is the earliest time of the next Output.TestWorkerRoute.
	nextRouteTestAt time.Duration
	// hasHeldCalls says that calls may wait for the answer to that Ping.
	hasHeldCalls bool
	streamCheck  streamCheck
	acks         ackQueue
	// streamGap is that of the last protocol.LinkOptions. hasStream says that it has had a stream since it had no call.
	streamGap time.Duration
	hasStream bool
	// inlineBytes counts the bodies in Dispatches since the last Ping of recordInlineDispatch.
	inlineBytes int
	// pendingPingCount Pings have no answer yet.
	pendingPingCount int

	calls linkCalls
	reads readQueue
}

// IsBulk is protocol.LinkOptions.IsBulk.
func (l *Link) IsBulk() bool { return l.name.bulk }

func (l *Link) isConnected() bool { return l.connected }

func (l *Link) isSuspected() bool { return l.suspected }

// getLastFrameTime returns the uptime of the last frame.
func (l *Link) getLastFrameTime() time.Duration { return l.lastReceivedAt }

func (l *Link) resetSilence(uptime time.Duration) {
	l.silentSince = uptime
	l.pingedAt = 0
	l.suspected = false
}

// beginCall precedes the addition of a call to the link.
func (l *Link) beginCall(uptime time.Duration, isStream bool) {
	if len(l.getCalls()) == 0 && l.connected && !l.suspected {
		l.resetSilence(uptime)
	}
	l.hasStream = l.hasStream || isStream
}

// endCall follows the removal of a call from the link.
func (l *Link) endCall(now time.Duration) { l.usedAt = now }

// confirmCall takes the handle of a call that the worker has answered.
func (l *Link) confirmCall(handle uint64) { l.confirmedCall = max(l.confirmedCall, handle) }

func (l *Link) recordPong(uptime time.Duration) {
	l.streamCheck.recordPong(uptime)
	l.pendingPingCount = max(l.pendingPingCount-1, 0)
	l.confirmCall(l.pingedCall)
}

// canSendInline reports whether a body of byteCount bytes may go in its Dispatch, ahead of the uploadQueue.
// The unanswered Pings of recordInlineDispatch limit such bodies to the minimal window.
func (l *Link) canSendInline(byteCount int) bool {
	return byteCount == 0 ||
		byteCount < protocol.LargeBodyBytes && l.pendingPingCount*protocol.BodyBlockBytes < uploadLimits.MinBytes
}

// recordInlineDispatch takes a Dispatch with a body of byteCount bytes, and follows each protocol.BodyBlockBytes of
// such bodies with a Ping. A worker does not answer their Dispatches at once, so a slow link would otherwise be silent
// until it has carried them all.
func (p *linkPool) recordInlineDispatch(link *Link, handle uint64, byteCount int) {
	link.dispatchedCall = handle
	link.inlineBytes += byteCount
	if link.inlineBytes >= protocol.BodyBlockBytes {
		link.inlineBytes = 0
		p.sendPing(link)
	}
}
