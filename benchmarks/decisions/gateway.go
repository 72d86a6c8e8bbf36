package main

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
)

// replayPoolSize is the count of completed requests that a gateway can repeat.
const replayPoolSize = 1024

// identity is what a repeated request shares with the first.
type identity struct {
	id          [36]byte
	body        [2]byte // the index in workload.sizes
	tenantIndex uint16
	ticket      protocol.DecisionID // 0 until it is decided
}

// request is the Attachment of its lifecycle.Request.
type request struct {
	lifecycle.Request
	identity
	isReplay bool
	arrival  protocol.Time // as scheduled
}

// gateway is a Poisson source in front of the product's gateway state machine, without HTTP.
type gateway struct {
	*run
	ctx      context.Context
	endpoint *transport.Endpoint

	mutex       sync.Mutex // protects the fields below
	now         time.Duration
	machine     *lifecycle.Machine
	reply       protocol.ShardReply
	unflushed   []*transport.Conn
	nextArrival protocol.Time
	replayPool  []identity
	result      result

	dialed, pinged []*lifecycle.Link
	// uploaded has the link of each unanswered BodyBlock, and lastUpload the body in the latest.
	uploaded   []*lifecycle.Link
	lastUpload []byte
	wheel      [wheelSize][]job // by the millisecond of finishAt
	wheelTime  int64            // the next millisecond to process
}

func newGateway(ctx context.Context, r *run) *gateway {
	g := &gateway{run: r, ctx: ctx, endpoint: r.cluster.newEndpoint(pki.RoleGateway), result: newResult(r)}
	config := lifecycle.Config{
		Incarnation:     g.endpoint.Incarnation,
		DecisionTimeout: time.Second,
		MaxWorkerLinks:  r.options.workerCount,
	}
	for _, member := range r.cluster.catalog.Load().Members {
		config.Guards = append(config.Guards, member.Address)
	}
	g.wheelTime = g.lock().Milliseconds()
	defer g.mutex.Unlock()
	g.machine = lifecycle.New(config, g)
	return g
}

// lock takes the mutex and returns the time for the machine.
func (g *gateway) lock() time.Duration {
	g.mutex.Lock()
	g.now = time.Since(g.cluster.origin)
	return g.now
}

// tick sends the outcomes and the arrivals that are due.
func (g *gateway) tick() {
	now := g.cluster.clock.Now(g.lock())
	defer g.mutex.Unlock()
	g.runWorkers()
	if g.nextArrival != 0 && g.nextArrival <= min(now, g.endTime) && g.nextArrival >= g.measureTime {
		g.result.SendLag.Add(now.Sub(g.nextArrival))
	}
	for g.nextArrival != 0 && g.nextArrival <= min(now, g.endTime) {
		g.submitArrival()
	}
	g.machine.Advance(g.now)
	for _, conn := range g.unflushed {
		conn.Flush()
	}
	g.unflushed = g.unflushed[:0]
}

func (g *gateway) submitArrival() {
	next := &request{arrival: g.nextArrival}
	ramp := min(0.2+1.6*float64(next.arrival-g.startTime)/float64(g.measureTime-g.startTime+1), 1)
	g.nextArrival += protocol.Time(rand.ExpFloat64()*1e6*float64(g.options.gatewayCount)/(ramp*g.options.rate) + 0.5)
	if len(g.replayPool) > 0 && rand.Float64() < replayShare {
		next.identity = g.replayPool[rand.N(len(g.replayPool))]
		next.isReplay = true
	} else {
		next.id = drawUUID(g.options.uuidVersion, next.arrival)
		next.tenantIndex = g.workload.tenantTable[rand.N(len(g.workload.tenantTable))]
		binary.LittleEndian.PutUint16(next.body[:], uint16(rand.N(len(g.workload.sizes))))
	}
	next.Body = next.body[:]
	next.Async = next.isReplay // The emulated workers answer no Read.
	next.Attempt = protocol.Attempt{
		Model:     g.model,
		RequestID: next.id[:],
		BodyHash:  xxh3.Hash(next.id[:]),
		Size:      g.workload.sizes[binary.LittleEndian.Uint16(next.Body)],
	}
	g.submitRequest(next)
	counts := g.result.getWindowCounts(next.Attempt.Arrival.Window(), next.tenantIndex)
	if counts != nil &&
		!next.isReplay {
		counts.Offered++
	}
}

func (g *gateway) submitRequest(next *request) {
	next.Attachment = next
	next.Attempt.Tenant = g.tenants[next.tenantIndex].ID
	next.Attempt.Key = g.keys[next.Attempt.Tenant]
	g.machine.Submit(g.now, &next.Request)
}

// Admit implements lifecycle.Output.
func (g *gateway) Admit(admitted *lifecycle.Request) {
	if r := admitted.Attachment.(*request); !r.isReplay {
		g.countDecision(r)
	}
}

// Finish implements lifecycle.Output.
func (g *gateway) Finish(finished *lifecycle.Request) {
	r := finished.Attachment.(*request)
	switch {
	case r.EndReason == lifecycle.EndShed:
		g.result.Counts["shed by a gateway"]++
	case r.EndReason != lifecycle.EndAnswered:
		g.result.Violations["a request got guard_unavailable"]++
	case r.Kind == lifecycle.KindUsage:
		for _, row := range r.Usage {
			if row.Model == g.model {
				addUsage(&g.result.UsageAfter[r.tenantIndex], row.Usage)
			}
		}
	case r.isReplay:
		if r.Status.State != protocol.StateClosed || r.Status.Decision != r.ticket {
			g.result.Violations["a repeated request ID did not return its first ticket"]++
		}
		g.result.Counts["replayed"]++
	case r.Status.State == protocol.StateRefused:
		g.countDecision(r)
	default:
		g.countOutcome(r)
	}
}

func (g *gateway) countDecision(r *request) {
	status := &r.Status
	r.ticket = status.Decision
	g.result.Decisions[r.Shard].add(uint64(status.Decision))
	if status.Replayed || status.Window != r.Attempt.Arrival.Window() {
		g.result.Violations["a new request was a duplicate or had the wrong window"]++
	}
	if r.arrival >= g.measureTime {
		g.result.DecisionLatency.Add(g.cluster.clock.Now(g.now).Sub(r.arrival))
	}
	if status.State == protocol.StateRefused {
		g.result.Counts["refused: "+status.Outcome.Cause.String()]++
	} else if status.Class == protocol.Assured {
		if counts := g.result.getWindowCounts(status.Window, r.tenantIndex); counts != nil {
			counts.Assured++
		} else {
			g.result.Violations["a tenant without a contract was assured"]++
		}
	}
}

func (g *gateway) countOutcome(r *request) {
	outcome := &r.Status.Outcome
	if outcome.Cause != protocol.CodeNone {
		g.result.Counts["failed: "+outcome.Cause.String()]++
		return
	}
	if !r.Delivery.HasOutput {
		g.result.Violations["a ticket completed without a worker's result"]++
	}
	g.result.Completed[r.tenantIndex].Add(outcome)
	if r.Status.Conforming && r.arrival >= g.measureTime {
		added := g.cluster.clock.Now(g.now).Sub(r.arrival) - g.workload.getServiceTime(r.body[:])
		g.result.AddedLatency.Add(added)
		g.result.getWindowLatency(r.arrival.Window()).Add(added)
	}
	// The pool turns over slowly, so most of its request IDs are in the archive.
	if len(g.replayPool) < replayPoolSize {
		g.replayPool = append(g.replayPool, r.identity)
	} else if r.Attempt.Handle%replayPoolSize == 0 {
		g.replayPool[rand.N(replayPoolSize)] = r.identity
	}
}

func (g *gateway) isReady() bool {
	now := g.lock()
	defer g.mutex.Unlock()
	return g.machine.Guards.HasStarted() && g.machine.GetClusterTime(now) != 0
}

func (g *gateway) isIdle() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.machine.GetStatistics().OpenRequests == 0 && (g.nextArrival == 0 || g.nextArrival > g.endTime)
}

// queryUsage returns each tenant's billed totals for the model.
func (g *gateway) queryUsage(ctx context.Context) ([]protocol.Usage, error) {
	// A gateway limits its unanswered queries.
	const queriesPerRound = 128
	g.result.UsageAfter = make([]protocol.Usage, len(g.tenants))
	for first := 0; first < len(g.tenants); first += queriesPerRound {
		g.lock()
		for index := first; index < min(first+queriesPerRound, len(g.tenants)); index++ {
			query := &request{identity: identity{tenantIndex: uint16(index)}}
			query.Kind = lifecycle.KindUsage
			g.submitRequest(query)
		}
		g.mutex.Unlock()
		if err := waitUntil(ctx, setupTimeout, "the usage totals", g.isIdle); err != nil {
			return nil, err
		}
	}
	return g.result.UsageAfter, nil
}

func (*gateway) ConfirmClient(*lifecycle.Request) bool { return true }

func (*gateway) MayResetBeDelayed(*lifecycle.Request) bool { return false }
