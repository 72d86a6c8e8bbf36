package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The methods of this file are for the refusals that precede Submit, and for the load of the process.

// ScreenHead reports whether the gateway sheds a request without reading its body. The caller then sets Attempt.Model,
// if it can tell, and calls CountShedHead instead of Submit. request needs the Tenant and RequestID of its Attempt.
func (m *Machine) ScreenHead(now time.Duration, request *Request, head Head) (isShed bool) {
	m.setTime(now)
	request.setHeadArrival(now - head.Age)
	s := m.findShard(request.Attempt.Tenant)
	if s == nil || m.refusesRequests || !m.isFresh() { // The tenant may have a contract that the catalog lacks.
		return false
	}
	age := head.Age
	head.Age = min(age, maxInputAge) // The catalog may lack the plan of an earlier window.
	if isShed = m.admission.screenHead(request, head); isShed {
		s.counter.adoptRequest(request, m.getClusterTime(), age)
	}
	return isShed
}

// CountShedHead counts a request that ScreenHead has shed. If the Model of its Attempt is 0, each of its tenant's
// contracts gets a request that may or may not be its own.
func (m *Machine) CountShedHead(request *Request, head Head) { m.counts.countShedHead(request, head) }

// CountShed records one request that the caller refused without submitting it.
// shed needs no Window or Count, and its Model is 0 if unknown.
func (m *Machine) CountShed(now time.Duration, shed protocol.Shed) {
	m.setTime(now)
	m.counts.countShed(shed)
}

// RecordUncounted records a refusal whose tenant, model or window is unknown for lack of a fresh catalog.
// Its window becomes incomplete on every shard.
func (m *Machine) RecordUncounted(now time.Duration) { m.counts.recordUncounted(now) }

// RecordDrain reports that the gateway fails its readiness check from now on.
func (m *Machine) RecordDrain(now time.Duration) {
	m.setTime(now)
	m.counts.recordDrain()
}

// GetUnreportedWindows returns them, including the part of Config.Unreported that no shard has taken.
func (m *Machine) GetUnreportedWindows() UnreportedWindows { return m.counts.getUnreportedWindows() }

// GetFirstUncountedTime returns a monotonic time no later than any refusal that has no window yet, if there is one.
func (m *Machine) GetFirstUncountedTime() (first time.Duration, found bool) {
	return m.counts.getFirstUncountedTime()
}

// RecordSegments takes the TCP segments that one link to a guard or worker has sent since its last sample.
func (m *Machine) RecordSegments(now time.Duration, sentCount, retransmittedCount int) {
	m.admission.recordSegments(now, sentCount, retransmittedCount)
}

// SetFlushInterval replaces Config.FlushInterval.
func (m *Machine) SetFlushInterval(interval time.Duration) { m.config.FlushInterval = interval }

// SetOutputDelay takes the time for which the oldest output of any stream has waited for this process to write it.
func (m *Machine) SetOutputDelay(delay time.Duration) { m.outputDelay = delay }

// SetHandshakeDelay takes the time for which the TLS handshakes of contracts' clients wait for this process.
func (m *Machine) SetHandshakeDelay(delay time.Duration) { m.handshakeDelay = delay }
