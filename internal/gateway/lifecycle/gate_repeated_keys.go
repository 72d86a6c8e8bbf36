package lifecycle

import (
	"maps"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// contractGates keeps a contract's retries of one key from filling the gate that its new requests need. Once a gate has
// held a request, later ones with its key use a second gate. They may still be in-floor, since a key can be freed.
// A full floor moves them to the best-effort queue only once one of them has proven to be new.
type contractGates struct {
	first, repeated floorGates
	// heldKeys has the last window in which a request with each key was held.
	heldKeys map[protocol.RequestKey]protocol.Window
}

func newContractGates() contractGates {
	return contractGates{floorGates{}, floorGates{}, map[protocol.RequestKey]protocol.Window{}}
}

// isRepeated reports whether a gate has recently held a request with the same key.
func (c *contractGates) isRepeated(request *Request) bool {
	return !request.Attempt.GeneratedID && len(c.heldKeys) > 0 && c.heldKeys[request.getKey()] != 0
}

// addRequest is floorGate.addRequest for the request's gate.
func (c *contractGates) addRequest(request *Request, isRepeated bool, clock gateClock) {
	attempt, contract := &request.Attempt, request.Contract
	var gate *floorGate
	if !isRepeated {
		gate = c.first.getGate(attempt, contract)
	} else if gate = c.repeated.getGate(attempt, contract); gate.progress.answerCount == 0 {
		gate.margin = min(gate.margin, minGateBurst) // The first gate has the contract's burst.
	}
	if gate.addRequest(request, clock); request.isHeldByGate() && !attempt.GeneratedID {
		c.heldKeys[request.getKey()] = attempt.Arrival.Window()
	}
}

func (c *contractGates) expire(now protocol.Window) {
	c.first.expire(now)
	c.repeated.expire(now)
	maps.DeleteFunc(c.heldKeys, func(_ protocol.RequestKey, window protocol.Window) bool { return window < now-1 })
}
