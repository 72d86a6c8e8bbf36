package routing

import (
	"slices"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A guard tells its workers to stay while the control leader answers it, or most guards see no progress of the control
// group, so that they do not all search for another. The voters may only be cut off from those guards, though. So a few
// workers are not told of a stall, and if one of those probes is answered elsewhere, none is told any longer.

const (
	// stalledCatalogAge is two of the control leader's longest steps.
	stalledCatalogAge = 200 * time.Millisecond
	maxProbeCount     = 3
	// maxAnswerGap is the time after the leader's last answer to a summary for which it counts as answering.
	maxAnswerGap = 250 * time.Millisecond
)

// stallReporter decides protocol.Pong.ShouldWorkerStay. It is safe for concurrent use.
type stallReporter struct {
	mutex                sync.Mutex // protects the fields below
	isStalled, isRefuted bool
	probes               []protocol.Incarnation
	// isLeaderAnswering overrides the fields above.
	isLeaderAnswering bool
}

func (r *stallReporter) setStatus(isStalled, isLeaderAnswering bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isLeaderAnswering = isLeaderAnswering
	if r.isStalled = isStalled; !isStalled {
		r.isRefuted, r.probes = false, nil
	}
}

// handlePing takes a ping of a worker process, and reports whether that should stay.
func (r *stallReporter) handlePing(process protocol.Incarnation, ping *protocol.Ping, isLastAnswerOld bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRefuted = r.isStalled && (r.isRefuted || ping.IsAnsweredElsewhere)
	if r.isLeaderAnswering && !isLastAnswerOld {
		return true
	}
	if !r.isStalled || r.isRefuted || slices.Contains(r.probes, process) {
		return false
	}
	if len(r.probes) < maxProbeCount {
		r.probes = append(r.probes, process)
		return false
	}
	return true
}

// adviseWorker returns protocol.Pong.ShouldWorkerStay.
func (s *Server[C]) adviseWorker(process protocol.Incarnation, ping *protocol.Ping) bool {
	_, wall := s.process.ReadClocks()
	return s.stall.handlePing(process, ping, s.heartbeats.isLastAnswerOld(wall))
}

func isCatalogCurrent(now, catalogTime protocol.Time) bool {
	return now != 0 && now.Sub(catalogTime) < stalledCatalogAge
}

// isControlStalled also holds while this guard lacks the cluster time, as after a restart of all.
func (s *Server[C]) isControlStalled(now protocol.Time) bool {
	if isCatalogCurrent(now, s.Catalog.Get().Time) {
		return false
	}
	peers, stalledCount := s.process.ListPeers(), 1
	for _, peer := range peers {
		if status := s.process.GetLinkStatus(peer); isCatalogCurrent(now, status.CatalogTime) {
			return false
		} else if !status.IsSilent && !status.IsOutdated {
			stalledCount++
		}
	}
	return 2*stalledCount > len(peers)+1
}
