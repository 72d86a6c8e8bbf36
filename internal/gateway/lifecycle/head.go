package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Head is what is known of an inference request before its body is read.
type Head struct {
	// Age is how long the head has waited in its socket.
	Age time.Duration
	// BodyBytes is the least size of the body that its declared length allows.
	BodyBytes int
}

// ScreenHead reports whether the gateway sheds a request without reading its body. The caller then sets Attempt.Model,
// if it can tell, and calls CountShedHead instead of Submit. request needs the Tenant and RequestID of its Attempt.
func (m *Machine) ScreenHead(now time.Duration, request *Request, head Head) (isShed bool) {
	m.setTime(now)
	attempt := &request.Attempt
	s := m.findSession(attempt.Tenant)
	if s == nil || m.refusesRequests || !m.isFresh() { // The tenant may have a contract that the catalog lacks.
		return false
	}
	age := min(head.Age, maxInputAge)
	mayBeInFloor := m.mayBeInFloor(attempt.Tenant, m.clock.Now(now).Add(-age).Window(), head.BodyBytes)
	m.recordWait(age, mayBeInFloor)
	if mayBeInFloor || m.isKeyUnheld(request) {
		return false
	}
	request.hasHeadroom = m.takeHeadroom(attempt.Tenant, head.BodyBytes)
	if !request.hasHeadroom {
		attempt.Arrival = s.counter.backdateArrival(m.clock.Now(now), age)
		request.countingSession = s
	}
	return !request.hasHeadroom
}

// mayBeInFloor reports whether any contract of the tenant could cover a request in that window, whatever its model.
func (m *Machine) mayBeInFloor(tenant protocol.TenantID, window protocol.Window, bodyBytes int) bool {
	contracts := m.catalog.Plans.FindPlan(window).FindContracts(tenant)
	for index := range contracts {
		contract := &contracts[index]
		if bodyBytes <= int(contract.MaxRequestBytes) && !m.isFloorFull(poolKey{tenant, contract.Model}, window) {
			return true
		}
	}
	return false
}

// CountShedHead counts a request that ScreenHead has shed. If the Model of its Attempt is 0, each of its tenant's
// contracts gets a request that may or may not be its own.
func (m *Machine) CountShedHead(request *Request, head Head) {
	attempt := &request.Attempt
	shed := protocol.Shed{
		Window:         attempt.Arrival.Window(),
		Tenant:         attempt.Tenant,
		Model:          attempt.Model,
		Cause:          protocol.CodeOverloaded,
		MayBeDuplicate: !attempt.GeneratedID,
	}
	if contract := m.catalog.Plans.FindPlan(shed.Window).FindContract(shed.Tenant, shed.Model); contract != nil {
		request.Contract = contract
		shed.IsOversized = head.BodyBytes > int(contract.MaxRequestBytes)
	}
	request.countingSession.counter.add(shed)
}
