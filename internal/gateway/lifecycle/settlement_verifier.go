package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// verificationInterval is the time from a leader's answer that a credit is pending to the next question.
const verificationInterval = 50 * time.Millisecond

// resultVerifier delays the answer about an unsettled ticket until it is certain whether its bill is credited.
type resultVerifier struct {
	*environment
	requests *requestTable
	workers  *WorkerClient
	tickets  requestFinisher
}

func newResultVerifier(
	env *environment,
	requests *requestTable,
	workers *WorkerClient,
	tickets requestFinisher,
) resultVerifier {
	return resultVerifier{env, requests, workers, tickets}
}

// postponeAnswer reports whether the request of an unsettled ticket must wait before it is answered.
func (v *resultVerifier) postponeAnswer(request *Request) bool {
	switch {
	case !request.Status.IsUnsettled || request.client.isAbandoned() || request.phase == phaseVerifying:
		return false
	case request.phase == phaseFetching && request.Delivery.IsOutputUnavailable:
		v.verifyStatus(request, protocol.ReadUnavailable)
	case request.phase == phaseFetching && !request.Delivery.HasOutput:
		v.verifyStatus(request, protocol.ReadAbsent)
	case request.Delivery.HasOutput && request.mayBeCredited(v.now):
		v.verifyStatus(request, protocol.ReadFailureNone)
	case request.needsConfirmedClient() && !v.output.ConfirmClient(request):
		v.workers.endCall(request)
		request.phase = phaseConfirmingClient
		v.requests.addWaiting(request)
	default:
		return false
	}
	return true
}

// needsConfirmedClient reports whether the answer would count as a delivery, although its client may have left unseen.
// A large response has been checked before its first part.
func (r *Request) needsConfirmedClient() bool {
	return r.Delivery.HasOutput && !r.Async && (r.Attempt.Stream || r.Delivery.StreamedBytes == 0)
}

// verifyStatus asks the leader whether the request's closed ticket is credited, after it has learned of failure.
func (v *resultVerifier) verifyStatus(request *Request, failure protocol.ReadFailure) {
	v.workers.endCall(request)
	request.phase, request.settlement.readFailure, request.settlement.verifyAt = phaseVerifying, failure, 0
	request.settlement.hasUnloggedFailure = failure != protocol.ReadFailureNone
	request.timeout.startDecision(v.environment, 0)
	if failure == protocol.ReadFailureNone && !request.isRepeatable() {
		request.timeout.setDeadline(v.now + v.catalog.Settings.RequestTimeout)
	}
	v.requests.addWaiting(request)
	sendVerification(request)
}

// handleVerification takes the answer to sendVerification. It is not StateClosed after request_id_retention.
func (v *resultVerifier) handleVerification(request *Request, update *protocol.Update) {
	request.settlement.hasUnloggedFailure = false
	if request.settlement.readFailure != protocol.ReadFailureNone && update.IsCreditPending {
		request.settlement.verifyAt = v.now + verificationInterval
		if v.now-request.ReceivedAt < v.catalog.Settings.RequestTimeout+protocol.DeliveryTimeout {
			request.timeout.startDecision(v.environment, 0)
		}
		return
	}
	request.setSettlementState(update)
	if request.settlement.readFailure != protocol.ReadFailureNone {
		v.tickets.finishRequest(request, EndAnswered)
		return
	}
	request.phase = phaseConfirmingClient
	v.workers.collectOutput(request)
}

// tickVerification tells the client to ask again if the leader does not answer.
func (v *resultVerifier) tickVerification(request *Request) {
	if request.timeout.hasExpired(v.environment) {
		request.Delivery.discardOutput(true)
		request.settlement.hasUnloggedFailure = true
		v.tickets.finishRequest(request, EndAnswered)
	} else if request.settlement.verifyAt != 0 && v.now >= request.settlement.verifyAt {
		request.settlement.verifyAt = 0
		sendVerification(request)
	}
}

func sendVerification(request *Request) {
	request.owner.session.queueWatch(newVerification(request, request.settlement.readFailure))
}

func newVerification(request *Request, failure protocol.ReadFailure) protocol.Watch {
	return protocol.Watch{Handle: request.Attempt.Handle, Ticket: request.Status.Decision, Key: request.getKey(),
		ReadFailure: failure}
}
