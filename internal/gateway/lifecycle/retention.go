package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// renewalInterval is well below the minute for which a worker keeps an output after a restart of its retention.
const renewalInterval = 5 * time.Second

// renewRetentions makes the workers keep the outputs whose completions have not committed, which no client can fetch.
func (m *Machine) renewRetentions() {
	if m.now < m.nextRenewal {
		return
	}
	m.nextRenewal = m.now + renewalInterval
	for _, s := range m.sessions {
		for request := s.first; request != nil && m.now-request.ReceivedAt > renewalInterval; request = request.next {
			if request.phase == phaseHolding && request.call.hasReportedCompletion() {
				m.Workers.renewRetention(request)
			}
		}
	}
}

func (c *call) hasReportedCompletion() bool {
	return c.hasReport && c.report.Kind == protocol.ReportFinished && c.report.Outcome.Cause == protocol.CodeNone
}

// renewRetention only dials if the link has closed. The next renewal then uses it.
func (w *WorkerClient) renewRetention(request *Request) {
	link := w.links.acquire(request.lastLink.name, w.now, w.uptime)
	if link == nil || !link.connected {
		return
	}
	link.usedAt = w.now
	link.acks.add(protocol.Ack{Shard: request.Shard, Ticket: request.Status.Decision, Tenant: request.Attempt.Tenant,
		Window: request.Status.Window, HasRead: true}, 0)
	link.acks.isDue = true
	if len(link.acks.acks) >= maxWaitingAcks {
		w.links.flushAcks(link)
	}
}
