package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
)

const (
	// A gateway drops arrivals while it has minOpenLimit requests plus two seconds of its rate, which voids the run.
	minOpenLimit = 10_000
	// replayPoolSize is the count of completed requests that a gateway can repeat.
	replayPoolSize = 1024
	// wheelSize is the count of one-millisecond buckets of running requests.
	wheelSize = 1024
)

type phase uint8

const (
	phaseUndecided phase = iota
	phaseQueued
	phaseRunning
	phaseReported
	phaseQuery
	phaseDone
)

type request struct {
	id                     [36]byte
	tenantIndex, sizeIndex uint16
	phase                  phase
	isReplay               bool
	arrival, finishAt      protocol.Time
	ticket                 protocol.DecisionID
	assignment             protocol.AssignmentID
	// decisionLatency is the time from the scheduled arrival to the first update.
	decisionLatency time.Duration
}

// gateway is one emulated gateway: a Poisson source with a real session on each shard.
type gateway struct {
	*run
	endpoint *transport.Endpoint

	mutex    sync.Mutex // protects the fields below
	sessions []session  // by shard
	conns    map[protocol.MemberID]*transport.Conn
	// requests holds handle h at index h-firstHandle.
	requests                  []request
	firstHandle, decidedBelow uint64
	nextArrival               protocol.Time
	wheel                     [wheelSize][]uint64 // handles, by the millisecond of finishAt
	wheelTime                 int64               // the next millisecond to process
	replayPool                []request
	result                    result
}

func newGateway(ctx context.Context, r *run) *gateway {
	g := &gateway{run: r, endpoint: r.cluster.newEndpoint(pki.RoleGateway), firstHandle: 1, decidedBelow: 1,
		conns: map[protocol.MemberID]*transport.Conn{}, wheelTime: int64(r.cluster.getTime() / 1000), result: newResult(r)}
	current := r.cluster.catalog.Load()
	g.sessions = make([]session, len(current.Shards))
	for index := range g.sessions {
		g.sessions[index].batch.SessionHeader = protocol.SessionHeader{
			Shard:   protocol.ShardID(index),
			Gateway: g.endpoint.Incarnation,
		}
	}
	for _, member := range current.Members {
		go g.endpoint.Maintain(
			ctx,
			member.Address,
			pki.RoleGuard,
			func(conn *transport.Conn) { g.readReplies(member.ID, conn) },
		)
	}
	return g
}

func (g *gateway) getNextHandle() uint64 { return g.firstHandle + uint64(len(g.requests)) }

func (g *gateway) findRequest(handle uint64) *request {
	if index := handle - g.firstHandle; index < uint64(len(g.requests)) {
		return &g.requests[index]
	}
	return nil
}

func (g *gateway) getSession(r *request) *session { return &g.sessions[g.tenants[r.tenantIndex].Shard] }

// tick sends the outcomes and the arrivals that are due.
func (g *gateway) tick(leaders []protocol.Leader) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := g.cluster.getTime()
	for g.decidedBelow < g.getNextHandle() && g.findRequest(g.decidedBelow).phase != phaseUndecided {
		g.decidedBelow++
	}
	for len(g.requests) > 0 && g.requests[0].phase == phaseDone {
		g.requests, g.firstHandle = g.requests[1:], g.firstHandle+1
	}
	for index := range g.sessions {
		g.reviewSession(&g.sessions[index], leaders[index], now)
	}
	for ; g.wheelTime < int64(now/1000); g.wheelTime++ {
		bucket := &g.wheel[g.wheelTime%wheelSize]
		for _, handle := range *bucket {
			if running := g.findRequest(handle); running != nil && running.phase == phaseRunning {
				running.phase = phaseReported
				g.addReport(handle, running)
			}
		}
		*bucket = (*bucket)[:0]
	}
	if g.nextArrival != 0 && g.nextArrival <= min(now, g.endTime) && g.nextArrival >= g.measureTime {
		g.result.SendLag.Add(now.Sub(g.nextArrival))
	}
	for g.nextArrival != 0 && g.nextArrival <= min(now, g.endTime) {
		g.addArrival()
	}
	g.flushSessions(now)
}

func (g *gateway) addArrival() {
	arrival, bits := g.nextArrival, rand.Uint64()
	ramp := min(0.2+1.6*float64(arrival-g.startTime)/float64(g.measureTime-g.startTime+1), 1)
	g.nextArrival += protocol.Time(rand.ExpFloat64()*1e6*float64(g.options.gatewayCount)/(ramp*g.options.rate) + 0.5)
	if float64(len(g.requests)) >= minOpenLimit+2*g.options.rate/float64(g.options.gatewayCount) {
		g.result.Counts["dropped by the generator"]++
		return
	}
	next := request{
		tenantIndex: g.workload.tenantTable[uint32(bits)%uint32(len(g.workload.tenantTable))],
		sizeIndex:   uint16(bits >> 54),
	}
	if len(g.replayPool) > 0 && rand.Float64() < replayShare {
		next = g.replayPool[rand.N(len(g.replayPool))]
		next.isReplay, next.phase = true, phaseUndecided
	} else {
		next.id = drawUUID(g.options.uuidVersion, arrival)
		if counts := g.result.getWindowCounts(arrival.Window(), next.tenantIndex); counts != nil {
			counts.Offered++
		}
	}
	next.arrival = arrival
	g.requests = append(g.requests, next)
	g.addAttempt(g.getNextHandle()-1, &g.requests[len(g.requests)-1], false)
}

func (g *gateway) handleUpdate(update *protocol.Update, now protocol.Time) {
	r := g.findRequest(update.Handle)
	if r == nil || r.phase == phaseDone {
		return
	}
	if r.isReplay {
		r.phase = phaseDone
		if update.State != protocol.StateClosed || update.Decision != r.ticket {
			g.result.Violations["a repeated request ID did not return its first ticket"]++
		}
		g.result.Counts["replayed"]++
		return
	}
	if r.phase == phaseUndecided {
		g.countDecision(r, update, now)
	} else if update.Decision != r.ticket {
		g.result.Violations["a request changed its ticket"]++
	}
	switch update.State {
	case protocol.StateQueued:
		r.phase = phaseQueued
	case protocol.StateAssigned:
		if r.assignment != update.Assignment.ID {
			r.phase, r.assignment = phaseRunning, update.Assignment.ID
			r.finishAt = now.Add(g.workload.serviceTimes[r.sizeIndex])
			bucket := &g.wheel[min(max(int64(r.finishAt/1000), g.wheelTime), g.wheelTime+wheelSize-1)%wheelSize]
			*bucket = append(*bucket, update.Handle)
		}
	case protocol.StateClosed:
		g.countOutcome(r, update, now)
		r.phase = phaseDone
	default:
		r.phase = phaseDone
	}
}

func (g *gateway) countDecision(r *request, update *protocol.Update, now protocol.Time) {
	if update.State == protocol.StateUndecided {
		g.result.Violations["an attempt was not decided"]++
		return
	}
	r.ticket, r.decisionLatency = update.Decision, now.Sub(r.arrival)
	g.result.Decisions[g.tenants[r.tenantIndex].Shard].add(uint64(update.Decision))
	if update.Replayed || update.Window != r.arrival.Window() {
		g.result.Violations["a new request was a duplicate or had the wrong window"]++
	}
	if r.arrival >= g.measureTime {
		g.result.DecisionLatency.Add(r.decisionLatency)
	}
	if update.State == protocol.StateRefused {
		g.result.Counts["refused: "+update.Outcome.Cause.String()]++
	} else if update.Class == protocol.Assured {
		if counts := g.result.getWindowCounts(update.Window, r.tenantIndex); counts != nil {
			counts.Assured++
		} else {
			g.result.Violations["a tenant without a contract was assured"]++
		}
	}
}

func (g *gateway) countOutcome(r *request, update *protocol.Update, now protocol.Time) {
	if update.Outcome.Cause != protocol.CodeNone {
		g.result.Counts["failed: "+update.Outcome.Cause.String()]++
		return
	}
	if r.phase != phaseReported {
		g.result.Violations["a ticket completed without a report"]++
	}
	g.result.Completed[r.tenantIndex].Add(&update.Outcome)
	if update.Class == protocol.Assured && r.arrival >= g.measureTime {
		added := now.Sub(r.arrival) - g.workload.serviceTimes[r.sizeIndex]
		g.result.AddedLatency.Add(added)
		g.result.getWindowLatency(r.arrival.Window()).Add(added)
	}
	// The pool turns over slowly, so most of its request IDs are in the archive.
	if len(g.replayPool) < replayPoolSize {
		g.replayPool = append(g.replayPool, *r)
	} else if update.Handle%replayPoolSize == 0 {
		g.replayPool[rand.N(replayPoolSize)] = *r
	}
}

func (g *gateway) isIdle() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.requests) == 0 && (g.nextArrival == 0 || g.nextArrival > g.endTime)
}

// queryUsage returns each tenant's billed totals for the model.
func (g *gateway) queryUsage(ctx context.Context) ([]protocol.Usage, error) {
	g.mutex.Lock()
	g.result.UsageAfter = make([]protocol.Usage, len(g.tenants))
	for index := range g.tenants {
		g.requests = append(g.requests, request{tenantIndex: uint16(index), phase: phaseQuery})
		g.addQuery(g.getNextHandle()-1, &g.requests[len(g.requests)-1])
	}
	g.mutex.Unlock()
	err := waitUntil(ctx, setupTimeout, "the usage totals", g.isIdle)
	return g.result.UsageAfter, err
}
