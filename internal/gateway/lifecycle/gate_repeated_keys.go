package lifecycle

import (
	"maps"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// contractGates keeps a contract's retries of one key from filling the gate that its new requests need. Once a gate has
// held a request, later ones with its key use a second gate. They may still be in-floor, since a key can be freed.
// A full floor moves them to the best-effort queue only once one of them has proven to be new.
//
// Replays of many different keys would fill the first gate too, so the requests that are probably new have their own.
type contractGates struct {
	probablyNew, first, repeated floorGates
	// heldKeys has the last window in which a request with each key was held.
	heldKeys map[protocol.RequestKey]protocol.Window
}

func newContractGates() contractGates {
	return contractGates{floorGates{}, floorGates{}, floorGates{}, map[protocol.RequestKey]protocol.Window{}}
}

// isRepeated reports whether a gate has recently held a request with the same key.
func (c *contractGates) isRepeated(request *Request) bool {
	return !request.Attempt.GeneratedID && len(c.heldKeys) > 0 && c.heldKeys[request.getKey()] != 0
}

// isProbablyNew reports whether the request ID is the gateway's, or states a time of at most one window ago.
func isProbablyNew(attempt *protocol.Attempt) bool {
	return attempt.GeneratedID || requestid.GetAttemptWindow(attempt) >= attempt.Arrival.Window()-1
}

// addRequest is floorGate.addRequest for the request's gate.
func (c *contractGates) addRequest(request *Request, isRepeated bool, clock gateClock) {
	attempt, contract := &request.Attempt, request.Contract
	var gate *floorGate
	if !isRepeated && isProbablyNew(attempt) {
		gate = c.probablyNew.getGate(attempt, contract)
	} else if !isRepeated {
		gate = c.first.getGate(attempt, contract)
	} else if gate = c.repeated.getGate(attempt, contract); gate.progress.answerCount == 0 {
		gate.margin = min(gate.margin, minGateBurst) // The first gate has the contract's burst.
	}
	if gate.addRequest(request, clock); request.isHeldByGate() && !attempt.GeneratedID {
		c.heldKeys[request.getKey()] = attempt.Arrival.Window()
	}
}

func (c *contractGates) expire(now protocol.Window) {
	c.probablyNew.expire(now)
	c.first.expire(now)
	c.repeated.expire(now)
	maps.DeleteFunc(c.heldKeys, func(_ protocol.RequestKey, window protocol.Window) bool { return window < now-1 })
}
