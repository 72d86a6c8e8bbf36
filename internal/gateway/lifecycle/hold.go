package lifecycle

import "github.com/floorguard/floorguard/internal/net/protocol"

// holdState is what the leader has been told of a request.
type holdState struct {
	// statedGeneration is the last generation of the session that has stated the attempt or its hold.
	statedGeneration uint64
	// isSuperseded says that the leader no longer finds the held ticket under its request ID.
	isSuperseded bool
	duplicate    duplicateEntry
}

// restateRequest enqueues what the leader must know of the request in its present phase.
func restateRequest(request *Request) {
	s := request.owner
	switch request.phase {
	case phaseUndecided:
		request.hold.statedGeneration = s.session.getGeneration()
		s.attempts.queueRequest(request)
	case phaseHolding:
		ensureWatched(request)
		if report, found := request.call.getReport(); found {
			s.session.queueReport(report)
		}
		reportAbsence(request)
	case phaseVerifying:
		sendVerification(request)
	}
}

func needsWatch(request *Request) bool {
	return request.phase == phaseHolding && !isSuspended(request) &&
		request.hold.statedGeneration != request.owner.session.getGeneration()
}

// ensureWatched restates a hold, unless this generation has stated it. It must precede any other item about the ticket.
func ensureWatched(request *Request) {
	if !needsWatch(request) {
		return
	}
	s, key := &request.owner.session, request.getKey()
	if request.hold.isSuperseded {
		key = protocol.NewFreedTicketKey(request.Attempt.Tenant, request.Status.Decision)
	}
	request.hold.statedGeneration = s.getGeneration()
	s.queueWatch(protocol.Watch{
		Handle:      request.Attempt.Handle,
		Ticket:      request.Status.Decision,
		Assignment:  request.call.getAssignment(),
		Key:         key,
		IsUnawaited: isDetached(request),
	})
}

// watchSupersededTicket restates a hold under the key of a freed ticket. It reports false if it has done so before.
func watchSupersededTicket(request *Request) bool {
	if request.hold.isSuperseded {
		return false
	}
	request.hold.isSuperseded, request.hold.statedGeneration = true, 0
	ensureWatched(request)
	return true
}

func sendRelease(request *Request, release protocol.Release) {
	ensureWatched(request)
	release.Handle, release.Ticket = request.Attempt.Handle, request.Status.Decision
	request.owner.session.queueRelease(release)
}

// reportAbsence tells the leader if the client of a held ticket has left. A stream that keeps
// running says so too, because it must not keep the client's retry from cancelling.
func reportAbsence(request *Request) {
	if request.client.isStopped() {
		sendRelease(request, protocol.Release{Reason: request.client.getStop()})
	} else if request.hasDeparted() {
		sendRelease(request, protocol.Release{KeepsHold: true, HasDeliveredContent: request.Delivery.HasDeliveredContent})
	}
}
