package gateway

import (
	"math/bits"
	"sync"
	"time"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/gateway/httpserver"
	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Only its content tells whether a contract covers a large body, and reading that is most of its cost. So there are
// three ways to read one:
//   - At once, while the window's count is within the floors, and the tenant's recent bodies were mostly covered.
//   - Throttled, and then in the turns of a bulk task, if its head shows that it is not in-floor.
//   - Otherwise it is uncertain. It is read in the turns of a task, as soon as the processor has time, and throttled
//     afterwards if no contract covers it. So a tenant's flex bodies keep no in-floor one waiting on an idle gateway.
const (
	// A tenant's score rises with each body that no contract covers, up to maxUncoveredScore, and falls with each other.
	// From half of that, its bodies are uncertain.
	maxUncoveredScore = 8
	// uncertainTurnTimeout is the longest wait of an uncertain body, after which a leader can still decide it.
	uncertainTurnTimeout = protocol.MaxAttemptAge - 2*time.Second
	// An uncertain body leaves uncertainFreeMultiple times its size free in the in-floor lane, for smaller ones.
	uncertainFreeMultiple = 16
)

// largeBodyHistory has one tenant's large bodies that may be in-floor.
type largeBodyHistory struct {
	mutex sync.Mutex // protects the fields below
	// count counts the bodies of window that were read at once.
	count          int64
	window         protocol.Window
	uncoveredScore int
}

// takeImmediateRead counts a body that may be read at once, or reports false.
func (h *largeBodyHistory) takeImmediateRead(window protocol.Window, floorRPS int64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if window > h.window {
		h.window, h.count = window, 0
	}
	if h.count >= floorRPS || h.uncoveredScore >= maxUncoveredScore/2 {
		return false
	}
	h.count++
	return true
}

func (h *largeBodyHistory) recordBody(isCovered bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isCovered {
		h.uncoveredScore = max(h.uncoveredScore-1, 0)
	} else {
		h.uncoveredScore = min(h.uncoveredScore+1, maxUncoveredScore)
	}
}

// largeBody is the state of an exchange while its large body is read and parsed.
type largeBody struct {
	httpserver.BodySchedule
	// readDelay is the time for which an uncertain body's read waited for turns. throttleDelay followed the read.
	readDelay, throttleDelay time.Duration
}

// bodyKey gives each of a tenant's body sizes, by factors of four, its own queue for turns.
type bodyKey struct {
	account   *account
	sizeClass int
}

// ScheduleBody implements httpserver.Reserver.
func (x *exchange) ScheduleBody(byteCount int) httpserver.BodySchedule {
	g, key := x.gateway, bodyKey{x.account, bits.Len(uint(byteCount)) / 2}
	x.large = new(largeBody)
	switch {
	case x.inFloor && x.account.largeBodies.takeImmediateRead(g.getClusterTime().Window(), x.account.FloorRPS.Load()):
	case x.inFloor && !x.IsBestEffortByHead():
		x.isUncertain = true
		x.large.Task, x.large.TurnTimeout = g.loop.NewTask(eventloop.PriorityUpload, key), uncertainTurnTimeout
	default:
		x.large.IsThrottled = true
		x.large.Task, x.large.TurnTimeout = g.loop.NewTask(eventloop.PriorityBulk, key), g.config.DecisionTimeout
	}
	return x.large.BodySchedule
}

// beginParsing waits until the body may be parsed. It reports false if the tenant is too far behind its rate.
func (x *exchange) beginParsing(body []byte) bool {
	if x.large == nil || x.large.Task == nil {
		return true
	}
	task := x.large.Task
	if x.isUncertain {
		x.large.readDelay = task.GetWaitTime()
	}
	task.BeginTurn()
	if x.large.IsThrottled {
		if excess := estimateParsingCost(body, x.Endpoint) - len(body); excess > 0 {
			if !x.throttleAfterRead(excess) {
				return false
			}
			task.BeginTurn()
		}
	}
	return true
}

func (x *exchange) throttleAfterRead(byteCount int) bool {
	x.endTurn()
	start := time.Now()
	defer func() { x.large.throttleDelay += time.Since(start) }()
	return x.conn.ThrottleParsing(byteCount)
}

func (x *exchange) endTurn() {
	if x.large != nil && x.large.Task != nil {
		x.large.Task.EndTurn()
	}
}

// classifyLargeBody follows the parse of a large body. It moves one that no contract covers out of the in-floor lane,
// and makes it pay for an uncertain read.
func (x *exchange) classifyLargeBody(isValid bool) *apiError {
	x.endTurn()
	if x.large == nil || !x.inFloor {
		return nil
	}
	isCovered := isValid && x.isCoveredByAnyPlan()
	x.account.largeBodies.recordBody(isCovered)
	if isCovered || !isValid {
		return nil
	}
	x.demote()
	if !x.isUncertain || !x.inFloor && x.throttleAfterRead(len(x.Body)) {
		return nil
	}
	x.release()
	x.inFloor = false
	return x.shed()
}

// isCoveredByAnyPlan considers every retained plan, since the request's window is not yet known.
func (x *exchange) isCoveredByAnyPlan() bool {
	plans := x.view.catalog.Plans
	for index := range plans {
		contract := plans[index].FindContract(x.Attempt.Tenant, x.Attempt.Model)
		if contract != nil && contract.Covers(x.Attempt.Size) {
			return true
		}
	}
	return false
}

// shedUnreadBody is shed for a request of which only bodyStart was read.
func (x *exchange) shedUnreadBody(bodyStart []byte) *apiError {
	x.Attempt.Model = x.guessModel(bodyStart)
	if gjson.GetBytes(bodyStart, "service_tier").Str == "flex" {
		x.release()
		x.inFloor = false
	}
	return x.shed()
}

// adjustArrival takes the arrival of the request's last byte. TCP holds that back until the gateway reads, so the waits
// for the head's read and for turns count in addition. The throttling of a request that is not in-floor does not make
// it stale.
func (x *exchange) adjustArrival(lastByteArrival time.Duration) time.Duration {
	if x.large == nil {
		return lastByteArrival
	}
	readDelay := x.headAge + x.large.readDelay
	return max(lastByteArrival-readDelay, min(x.headArrival, lastByteArrival)) + x.large.throttleDelay
}
