package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// minWorkerReportRoundTrip is the round trip to the leader, with its commit, from which a worker's report saves
// enough time to justify its packet. See journal/request-path.md.
const minWorkerReportRoundTrip = 4 * time.Millisecond

// needsWorkerReport reports whether the worker should send the outcome to the guard, which takes this gateway's
// network interface and rounds out of the outcome's path. The gateway reports too, so that message may be lost.
// A stream's outcome needs the gateway's FirstContentTime. A relayed session spares its leader's packets, so it asks
// only if the gateway is slow.
func (r *Request) needsWorkerReport() bool {
	s := r.session
	return r.Status.Class != protocol.BestEffort && !r.Attempt.Stream && !r.Async &&
		s.roundTrip >= minWorkerReportRoundTrip && (!s.isRelayed || s.isGatewaySlow())
}

// isGatewaySlow reports whether the leader finds this gateway much slower than the median one. That never holds
// for all gateways, so a slow leader gets no additional reports.
func (s *session) isGatewaySlow() bool { return s.weight != 0 && s.weight < protocol.MaxWeight }

// isResultInTransit reports whether the closed ticket's output is on its way, so that a Read would be redundant.
func (r *Request) isResultInTransit() bool {
	return r.call.isWorkerReporting && r.Status.Outcome.Cause == protocol.CodeNone && r.needsOutput()
}

// awaitResult leaves the request on its link. HandleResult or the failure of that link continues it.
func (w *WorkerClient) awaitResult(request *Request) {
	request.phase = phaseFetching
	request.call.assignment = 0
	request.call.lastReceivedAt = w.uptime
}
