package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// linkIdleTimeout closes a link without calls.
const linkIdleTimeout = 5 * time.Minute

// predialInterval is the time between two searches for worker processes without a link.
const predialInterval = 500 * time.Millisecond

// storageFullShedTime is how long a StorageFull holds. A worker repeats it several times within that time.
const storageFullShedTime = 500 * time.Millisecond

// HandleWorkerConnect reports that the link's dial succeeded.
func (m *Machine) HandleWorkerConnect(now time.Duration, link *Link) {
	m.setTime(now)
	link.roundTrip = (m.uptime - link.silentSince) / dialRoundTrips
	m.recordFrame(now, link)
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
	m.recordFrame(now, link)
	link.confirmedCall = max(link.confirmedCall, link.pingedCall)
}

func (m *Machine) recordFrame(now time.Duration, link *Link) {
	m.setTime(now)
	if link.pingedAt != 0 {
		link.roundTrip = m.uptime - link.pingedAt
	}
	link.heardAt = m.uptime
	link.resetSilence(m.uptime)
}

// HandleStorageFull sheds the best-effort requests for whose results the worker has no room.
func (m *Machine) HandleStorageFull(now time.Duration, link *Link, full *protocol.StorageFull) {
	m.recordFrame(now, link)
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
	ownDelay := m.getOwnDelay()
	for _, link := range m.links.all {
		if link.acks.isDue || m.now-link.usedAt > maxAckIdleTime {
			m.links.flushAcks(link)
		}
		if !link.connected || len(link.calls) > 0 || link.suspected {
			m.checkSilence(link, ownDelay)
		} else if m.now-link.usedAt > linkIdleTimeout {
			m.closeLink(link)
		}
	}
	m.links.removeClosed()
}
