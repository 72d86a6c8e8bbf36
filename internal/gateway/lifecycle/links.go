package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The silence on a link with open calls after which it is pinged, its calls are
// reported, and it is closed.
const (
	linkPingTimeout    = 500 * time.Millisecond
	linkSuspectTimeout = 750 * time.Millisecond
	linkCloseTimeout   = 2 * time.Second
	linkIdleTimeout    = 5 * time.Minute
)

// predialInterval is the time between two searches for worker processes without a link.
const predialInterval = 500 * time.Millisecond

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
	calls             []*Request
	usedAt            time.Duration
	silentSince       time.Duration // in uptime
	pinged, suspected bool
}

// acquireLink returns the link with that name, dialing if there is none. It
// returns nil if MaxWorkerLinks are open and none is idle.
func (m *Machine) acquireLink(name linkName) *Link {
	if link := m.linksByName[name]; link != nil {
		return link
	}
	if len(m.linksByName) >= m.config.MaxWorkerLinks {
		var oldest *Link
		for _, link := range m.links {
			if !link.closed && len(link.calls) == 0 && (oldest == nil || link.usedAt < oldest.usedAt) {
				oldest = link
			}
		}
		if oldest == nil {
			return nil
		}
		m.closeLink(oldest)
	}
	link := &Link{Address: name.address, name: name, usedAt: m.now, silentSince: m.uptime}
	m.links, m.linksByName[name] = append(m.links, link), link
	m.statistics.WorkerDials++
	m.output.DialWorker(link)
	return link
}

func (m *Machine) closeLink(link *Link) {
	if !link.closed {
		link.connected, link.closed = false, true
		delete(m.linksByName, link.name)
		m.output.CloseWorker(link)
		m.failCalls(link)
	}
}

func (m *Machine) failCalls(link *Link) {
	for len(link.calls) > 0 {
		request := link.calls[len(link.calls)-1]
		m.unlinkCall(request)
		m.handleCallFailure(request)
	}
}

// HandleWorkerConnect reports that the link's dial succeeded.
func (m *Machine) HandleWorkerConnect(now time.Duration, link *Link) {
	m.HandleWorkerPong(now, link)
	link.connected = !link.closed
	for _, request := range link.calls {
		m.writeDispatch(request)
	}
}

// HandleWorkerDisconnect reports that the link's dial failed or its connection ended.
func (m *Machine) HandleWorkerDisconnect(now time.Duration, link *Link) {
	m.setTime(now)
	m.closeLink(link)
}

// HandleWorkerPong reports that the worker process answered.
func (m *Machine) HandleWorkerPong(now time.Duration, link *Link) {
	m.setTime(now)
	link.silentSince = m.uptime
	link.pinged = false
	link.suspected = false
}

// predialWorkers connects to every worker process of a small fleet before a request needs it. When load
// begins, each would otherwise run the TLS handshakes of all gateways at once.
func (m *Machine) predialWorkers() {
	var addresses []string
	for index := range m.catalog.Workers {
		if worker := &m.catalog.Workers[index]; worker.CountsAsCapacity() && !slices.Contains(addresses, worker.Address) {
			addresses = append(addresses, worker.Address)
			if len(addresses) > m.config.MaxPredialedWorkers {
				return
			}
		}
	}
	for _, address := range addresses {
		if len(m.linksByName) < m.config.MaxWorkerLinks {
			m.acquireLink(linkName{address: address})
		}
	}
}

func (m *Machine) tickLinks() {
	if m.now >= m.nextPredial {
		m.nextPredial = m.now + predialInterval
		m.predialWorkers()
	}
	for _, link := range m.links {
		switch silence := m.uptime - link.silentSince; {
		case link.connected && len(link.calls) == 0:
			if m.now-link.usedAt > linkIdleTimeout {
				m.closeLink(link)
			}
		case silence < linkPingTimeout:
		case silence >= linkCloseTimeout:
			m.closeLink(link)
		case !link.connected: // the dial continues, for later calls
			m.failCalls(link)
		case !link.pinged:
			link.pinged = true
			m.output.SendToWorker(link, protocol.FramePing, &protocol.Ping{Sent: m.now})
		case silence >= linkSuspectTimeout && !link.suspected:
			link.suspected = true
			for _, request := range link.calls {
				m.reportAssignment(request, protocol.ReportUnreachable, protocol.Outcome{})
			}
		}
	}
	m.links = slices.DeleteFunc(m.links, func(link *Link) bool { return link.closed })
}
