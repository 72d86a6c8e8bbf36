package generator

import (
	"github.com/google/uuid"

	"github.com/floorguard/floorguard/internal/tools/bench/workload"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// Delays of a client, in microseconds.
const (
	// reconnectDelay precedes a retry that has no hint from the server.
	reconnectDelay = 10_000
	// lookupDelay precedes another lookup after one that failed.
	lookupDelay = 100_000
	// followUpDelay is the range of the random delay before a disconnect, a cross-tenant attempt or a replay.
	followUpDelay = 50_000
)

// call is one client's pursuit of an outcome for a logical request.
type call struct {
	workload.Request
	id          uuid.UUID
	retriesLeft int
	// hasOpenTicket is set while the client holds a ticket whose outcome it does not know.
	hasOpenTicket bool
}

// exchange is one attempt of a call.
type exchange struct {
	call    *call
	attempt history.Attempt
	// connection is set while the attempt is in flight.
	connection *connection
	// stream is its part of that connection, over HTTP/2.
	stream *stream
}

// startRequest sends a scheduled request, and its duplicate or cross-tenant attempt.
func (g *generator) startRequest(request workload.Request, scheduled int64) {
	c := &call{Request: request, retriesLeft: request.Group.Retries}
	var createdMs int64
	if request.Group.IDs == "uuidv7" {
		createdMs = scheduled / 1000
	}
	c.id = g.config.Run.ID.MakeRequestID(request.Request, createdMs)
	g.progress.Offered++
	if request.Has(workload.Duplicate) {
		duplicate := *c
		duplicate.Behavior &^= workload.Lookup | workload.Replay | workload.Conflict
		g.scheduleAttempt(&duplicate, history.KindSubmit, g.chooseSteeredGateway(request.Tenant, request.Gateway), scheduled)
	}
	if tenantCount := len(g.config.APIKeys); request.Has(workload.CrossTenant) && tenantCount > 1 {
		crossTenant := &call{Request: request, id: c.id, retriesLeft: c.retriesLeft}
		crossTenant.Tenant = uint16((int(request.Tenant) + 1 + g.random.IntN(tenantCount-1)) % tenantCount)
		crossTenant.Behavior = workload.CrossTenant
		kind := [...]history.Kind{
			history.KindSubmit, history.KindCrossTenantLookup, history.KindCrossTenantCancel,
		}[g.random.IntN(3)]
		at := scheduled
		if kind != history.KindSubmit {
			at += g.random.Int64N(followUpDelay)
		}
		g.scheduleAttempt(crossTenant, kind, request.Gateway, at)
	}
	first := g.newExchange(c, history.KindSubmit, request.Gateway, scheduled)
	if request.Has(workload.Disconnect) {
		g.timers.Push(scheduled+g.random.Int64N(followUpDelay), timer{exchange: first, disconnect: true})
	}
	g.send(first)
}

func (g *generator) newExchange(c *call, kind history.Kind, gateway uint16, scheduled int64) *exchange {
	e := &exchange{call: c, attempt: history.Attempt{Key: c.Key, Kind: kind, Gateway: gateway, Scheduled: scheduled}}
	if c.Has(workload.Stream) && kind == history.KindSubmit {
		e.attempt.Flags |= history.FlagStream
	}
	if c.Has(workload.Keyless) {
		e.attempt.Flags |= history.FlagKeyless
	} else if c.id.Version() == 7 {
		e.attempt.Flags |= history.FlagTimestampedID
	}
	g.progress.Open++
	return e
}

func (g *generator) scheduleAttempt(c *call, kind history.Kind, gateway uint16, at int64) {
	g.timers.Push(at, timer{exchange: g.newExchange(c, kind, gateway, at)})
}

func (g *generator) chooseOtherGateway(gateway uint16) uint16 {
	if len(g.pools) == 1 {
		return gateway
	}
	return uint16((int(gateway) + 1 + g.random.IntN(len(g.pools)-1)) % len(g.pools))
}

// chooseSteeredGateway is chooseOtherGateway within the tenant's cell, if the load is steered and the cell has several.
func (g *generator) chooseSteeredGateway(tenant, gateway uint16) uint16 {
	gateways := g.config.Steering.ListGateways(int(tenant))
	if len(gateways) < 2 {
		return g.chooseOtherGateway(gateway)
	}
	if chosen := gateways[g.random.IntN(len(gateways)-1)]; chosen != gateway {
		return chosen
	}
	return gateways[len(gateways)-1]
}

// finishAttempt records an attempt and schedules the call's next one, which goes to another gateway.
func (g *generator) finishAttempt(e *exchange, retryAfterMs int64) {
	attempt, now := &e.attempt, g.getTime()
	attempt.Latency = history.ClampDuration(now - attempt.Scheduled)
	g.attempts.Write(attempt)
	g.progress.Open--
	g.progress.count(attempt)
	if c := e.call; c.Has(workload.Keyless) && c.mayRetry(attempt) {
		// Without a key, a retry is a new request. The old call only follows its ticket, if it has one.
		retry := &call{Request: c.Request, retriesLeft: c.retriesLeft - 1}
		retry.Key.Request, c.retriesLeft = g.schedule.TakeNumber(), 0
		// After a timeout in the drain, too little of the drain may be left for a new request to reach its outcome.
		if now < g.drainDeadline && (attempt.Failure != history.FailureTimeout || now < g.config.Run.GetEnd()) {
			g.scheduleAttempt(retry, history.KindSubmit, g.chooseOtherGateway(attempt.Gateway), now+getRetryDelay(retryAfterMs))
		}
	}
	if kind, delay, more := g.chooseNextAttempt(e.call, attempt, retryAfterMs); more && now < g.drainDeadline {
		g.scheduleAttempt(e.call, kind, g.chooseSteeredGateway(attempt.Tenant, attempt.Gateway), now+delay)
	}
}

func (c *call) mayRetry(attempt *history.Attempt) bool {
	return attempt.Kind == history.KindSubmit && c.retriesLeft > 0 &&
		(attempt.Failure != history.FailureNone && attempt.State == history.StateUnknown ||
			attempt.Has(history.FlagShouldRetry) && (attempt.Status != 429 || c.Group.RetryOverloaded))
}

func getRetryDelay(retryAfterMs int64) int64 { return max(retryAfterMs*1000, reconnectDelay) }

// chooseNextAttempt is the client's policy: retry as the server advises, and follow every ticket to its outcome.
func (g *generator) chooseNextAttempt(
	c *call,
	attempt *history.Attempt,
	retryAfterMs int64,
) (kind history.Kind, delay int64, more bool) {
	if attempt.Kind > history.KindCancel {
		return 0, 0, false
	}
	resolved := attempt.State != history.StateUnknown
	c.hasOpenTicket = (c.hasOpenTicket || attempt.Has(history.FlagTicket)) && !resolved
	switch {
	case c.mayRetry(attempt):
		c.retriesLeft--
		return history.KindSubmit, getRetryDelay(retryAfterMs), true
	case c.hasOpenTicket && c.Has(workload.Cancel):
		c.Behavior = c.Behavior&^workload.Cancel | workload.Async
		return history.KindCancel, g.random.Int64N(followUpDelay), true
	case c.hasOpenTicket && attempt.Kind == history.KindLookup && attempt.Status != 200:
		return history.KindLookup, lookupDelay, attempt.Code != history.CodeRequestNotFound
	case c.hasOpenTicket && attempt.Kind == history.KindLookup:
		return history.KindLookup, reconnectDelay, true
	case c.hasOpenTicket:
		return history.KindLookup, 0, true
	}
	followUp := c.Behavior
	c.Behavior &^= workload.Lookup | workload.Replay | workload.Conflict
	c.retriesLeft = 0
	switch completed := attempt.State == history.StateCompleted; {
	case resolved && followUp&workload.Lookup != 0:
		return history.KindLookup, 0, true
	case resolved && followUp&workload.Replay != 0:
		return history.KindSubmit, g.random.Int64N(followUpDelay), true
	case completed && followUp&workload.Conflict != 0:
		return history.KindConflict, 0, true
	}
	return 0, 0, false
}
