// Command leasedshares compares the product's central count with its strongest rival: gateways that hold
// leased shares of each floor, with recall and rebalancing. It is a model in virtual time, in steps of one
// millisecond, with the same arrivals for each design. journal/where-counting-happens.md has the results.
package main

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	gatewayCount = 64
	// networkDelay is one way; commitDelay is the log's, and flushInterval the time between a node's batches.
	networkDelay, commitDelay, flushInterval = 1, 2, 2
	duplicateShare                           = 0.005
	// crashedGateway is the busiest gateway of the largest tenant.
	crashedGateway = 0
)

type messageKind int

const (
	kindRequest messageKind = iota
	kindReturn
	kindDecision
	kindGrant
	kindRecall
)

type message struct {
	kind messageKind
	windowKey
	gateway, requestID, arrival, tokenCount int
	isAssured                               bool
}

// workload is 40 contracts with Zipf floors that are offered about their floor, and one best-effort
// source of the same total rate. The largest tenant uses three gateways; the smallest floors are below 64.
type workload struct {
	floors   []int
	arrivals [][]message // by millisecond
	crashAt  int         // 0 for no crash
}

func newWorkload(rate, seconds int, hasCrash bool) *workload {
	w, random := &workload{arrivals: make([][]message, 1000*seconds)}, rand.New(rand.NewPCG(1, 1))
	if hasCrash {
		w.crashAt = 1000*(seconds/2) + 300
	}
	for tenant := range 40 {
		w.floors = append(w.floors, int(0.15*float64(rate)/math.Pow(float64(tenant+1), 1.2)))
	}
	requestID := 0
	for tenant, floor := range append(slices.Clone(w.floors), rate/2) {
		span := gatewayCount
		if tenant == 0 {
			span = 3
		}
		for now := 0.0; now < float64(len(w.arrivals)); {
			// Bursts have a mean of 2.5 requests on one gateway, and the first gateways of a tenant get more.
			gateway := (7*tenant + int(float64(span)*math.Pow(random.Float64(), 2))) % gatewayCount
			if gateway == crashedGateway && hasCrash && int(now) >= w.crashAt {
				gateway++
			}
			for range 1 + random.IntN(4) {
				if random.Float64() >= duplicateShare {
					requestID++
				}
				w.arrivals[int(now)] = append(
					w.arrivals[int(now)],
					message{windowKey: windowKey{tenant, int(now) / 1000}, gateway: gateway, requestID: requestID, arrival: int(now)},
				)
			}
			now += random.ExpFloat64() * 2500 / float64(floor)
		}
	}
	return w
}

type result struct {
	missedWindows, missedRequests, exceededWindows int
	// assuredTwice counts the request IDs that got two assured tickets.
	assuredTwice                             int
	requestCount, packetCount, leaseMessages int
	latencies                                []int // of assured tickets, in milliseconds, ascending
}

// network batches each gateway's messages, in each direction, into one packet for each flushInterval.
type network struct {
	deliveries map[int][]message
	lastPacket [2][gatewayCount]int
	result     *result
}

func (n *network) send(now int, m message) {
	direction, departure := 0, now+(now+m.gateway)%flushInterval
	if m.kind >= kindDecision {
		direction, departure = 1, now+now%flushInterval+commitDelay
	}
	if last := &n.lastPacket[direction][m.gateway]; *last != departure {
		*last = departure
		n.result.packetCount++
	}
	if m.kind != kindRequest && m.kind != kindDecision {
		n.result.leaseMessages++
	}
	n.deliveries[departure+networkDelay] = append(n.deliveries[departure+networkDelay], m)
}

func simulate(chosen design, w *workload) *result {
	type tokenKey struct {
		windowKey
		gateway int
	}
	r := new(result)
	now := 0
	tokens := map[tokenKey]int{}
	assuredIDs := map[int]bool{}
	links := &network{deliveries: map[int][]message{}, result: r}
	owner := &shard{
		design:     chosen,
		floors:     w.floors,
		states:     map[windowKey]*floorState{},
		requestIDs: map[int]bool{},
		send:       func(m message) { links.send(now, m) },
	}
	for ; now < len(w.arrivals)+2*recallTimeout; now++ {
		for _, m := range links.deliveries[now] {
			switch key := (tokenKey{m.windowKey, m.gateway}); {
			case m.kind < kindDecision:
				owner.handleMessage(now, m)
			case m.gateway == crashedGateway && now >= cmp.Or(w.crashAt, math.MaxInt):
			case m.kind == kindGrant:
				tokens[key] = m.tokenCount
			case m.kind == kindRecall:
				m.kind = kindReturn
				m.tokenCount = tokens[key]
				tokens[key] = 0
				links.send(now, m)
			case m.isAssured:
				if assuredIDs[m.requestID] {
					r.assuredTwice++
				}
				assuredIDs[m.requestID], r.latencies = true, append(r.latencies, now-m.arrival)
			}
		}
		delete(links.deliveries, now)
		owner.tick(now)
		for index := 0; now < len(w.arrivals) && index < len(w.arrivals[now]); index++ {
			m := w.arrivals[now][index]
			if key := (tokenKey{m.windowKey, m.gateway}); tokens[key] > 0 {
				tokens[key]--
				m.tokenCount = 1
			}
			r.requestCount++
			links.send(now, m)
		}
	}
	for key, state := range owner.states {
		if missed := min(state.offered, w.floors[key.tenant]) - state.assured; missed > 0 {
			r.missedWindows, r.missedRequests = r.missedWindows+1, r.missedRequests+missed
		} else if missed < 0 {
			r.exceededWindows++
		}
	}
	slices.Sort(r.latencies)
	return r
}

func main() {
	const seconds = 20
	fmt.Println(
		"| Requests/s | Crash | Design | Missed tenant-seconds (requests) | Latency p50 / p99 / p99.9 / max, " +
			"ms | Packets/s | Lease messages/s | Model CPU, ns a request |",
	)
	for _, rate := range []int{22_500, 180_000} {
		for _, hasCrash := range []bool{false, true} {
			w := newWorkload(rate, seconds, hasCrash)
			for _, chosen := range []design{designCentral, designLeased, designFenced} {
				start := time.Now()
				r := simulate(chosen, w)
				getLatency := func(quantile float64) int { return r.latencies[int(quantile*float64(len(r.latencies)-1))] }
				fmt.Printf(
					"| %d | %t | %s | %d (%d) | %d / %d / %d / %d | %d | %d | %d |\n",
					r.requestCount/seconds,
					hasCrash,
					chosen,
					r.missedWindows,
					r.missedRequests,
					getLatency(
						0.5,
					),
					getLatency(0.99),
					getLatency(0.999),
					getLatency(1),
					r.packetCount/seconds,
					r.leaseMessages/seconds,
					int(time.Since(start))/r.requestCount,
				)
			}
		}
	}
}
