package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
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

// storageFullShedTime is how long a StorageFull holds. A worker repeats it several times within that time.
const storageFullShedTime = 500 * time.Millisecond

// HandleWorkerConnect reports that the link's dial succeeded.
func (m *Machine) HandleWorkerConnect(now time.Duration, link *Link) {
	m.HandleWorkerPong(now, link)
	link.connected = !link.closed
	for _, request := range link.calls {
		m.writeCall(request)
	}
}

// HandleWorkerDisconnect reports that the link's dial failed or its connection ended.
func (m *Machine) HandleWorkerDisconnect(now time.Duration, link *Link) {
	m.setTime(now)
	m.closeLink(link)
}

// HandleWorkerFrame decodes and handles a frame from a worker. After an error, close the connection.
func (m *Machine) HandleWorkerFrame(now time.Duration, link *Link, frame protocol.Frame, payload []byte) (err error) {
	switch frame {
	case protocol.FrameChunk:
		err = codec.Decode(payload, &m.chunk)
		if err == nil {
			m.HandleChunk(now, link, &m.chunk)
		}
	case protocol.FrameResult:
		err = codec.Decode(payload, &m.result)
		if err == nil {
			m.HandleResult(now, link, &m.result)
		}
	case protocol.FrameAckRequest:
		var request protocol.AckRequest
		err = codec.Decode(payload, &request)
		if err == nil {
			m.HandleAckRequest(now, link, &request)
		}
	case protocol.FrameStorageFull:
		var full protocol.StorageFull
		err = codec.Decode(payload, &full)
		if err == nil {
			m.HandleStorageFull(now, link, &full)
		}
	default:
		m.HandleWorkerPong(now, link)
	}
	return err
}

// HandleWorkerPong reports that the worker process answered.
func (m *Machine) HandleWorkerPong(now time.Duration, link *Link) {
	m.setTime(now)
	link.heardAt = m.uptime
	link.resetSilence(m.uptime)
}

// HandleStorageFull sheds the best-effort requests for whose results the worker has no room.
func (m *Machine) HandleStorageFull(now time.Duration, link *Link, full *protocol.StorageFull) {
	m.HandleWorkerPong(now, link)
	model := m.catalog.FindModel(full.Model)
	if model == nil {
		return
	}
	for _, tenant := range full.Tenants {
		key := poolKey{tenant, model.ID}
		hint := m.shedHints[key]
		hint.until = max(hint.until, now+storageFullShedTime)
		m.shedHints[key] = hint
	}
}

func (m *Machine) closeLink(link *Link) {
	m.links.close(link)
	m.failCalls(link)
}

func (m *Machine) failCalls(link *Link) {
	for len(link.calls) > 0 {
		request := link.calls[len(link.calls)-1]
		m.unlinkCall(request)
		m.handleCallFailure(request, link.IsRefused)
	}
}

func (m *Machine) tickLinks() {
	if m.now >= m.nextPredial {
		m.nextPredial = m.now + predialInterval
		m.links.predial(m.catalog.Workers, m.config.MaxPredialedWorkers, m.now, m.uptime)
	}
	for _, link := range m.links.all {
		if link.acks.isDue || m.now-link.usedAt > maxAckIdleTime {
			m.links.flushAcks(link)
		}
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
	m.links.removeClosed()
}
