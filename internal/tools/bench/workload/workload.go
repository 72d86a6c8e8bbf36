// Package workload turns a scenario into a deterministic schedule of requests. Every generator
// computes the same arrival times for a tenant and takes every Nth of them, so the combined load
// has the same shape for any number of generators.
package workload

import (
	"cmp"
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// Behavior is a set of things that a client does with one request.
type Behavior uint16

// The behaviours, which match the fields of scenario.Shares.
const (
	Stream Behavior = 1 << iota
	Async
	// Cancel submits asynchronously and then cancels.
	Cancel
	// Duplicate submits to two gateways at once.
	Duplicate
	// Disconnect closes the first submission's connection early.
	Disconnect
	// Lookup, Replay and Conflict follow the outcome on another gateway: with a lookup, the same
	// submission, or a submission with another body.
	Lookup
	Replay
	Conflict
	// CrossTenant makes the request claim a class, and makes another tenant use its ID.
	CrossTenant
	// Keyless sends no Idempotency-Key.
	Keyless
)

// Request is one logical request.
type Request struct {
	history.Key
	// Offset is the scheduled time in microseconds from the run's start.
	Offset                     int64
	Group                      *scenario.Group
	PromptTokens, OutputTokens int
	Gateway                    uint16
	Behavior                   Behavior
	// Prefix is set with scenario.Trace.Prefixes.
	Prefix Prefix
}

// traceBlockTokens is the length of the part of a prompt that one of Mooncake's hash_ids stands for.
const traceBlockTokens = 512

// Prefix describes the start of a prompt as blocks. Blocks with the same ID and Repetition have the same text.
type Prefix struct {
	BlockIDs    []uint64
	BlockTokens int
	// Repetition counts the tenant's passes over the trace, so that a later pass finds nothing of an earlier one.
	Repetition int
}

// Has reports whether the request has any of the behaviours.
func (r *Request) Has(behaviors Behavior) bool { return r.Behavior&behaviors != 0 }

type tenantStream struct {
	*arrivals
	index uint16
	next  int64
	// stride is the count of generators that share the tenant's arrivals.
	stride int
	// cumulativeWeights selects among the elements of gateways from the index firstGateway on.
	gateways          []uint16
	firstGateway      int
	cumulativeWeights []float64
}

// streamHeap orders tenants by their next arrival.
type streamHeap []*tenantStream

func (h streamHeap) Len() int           { return len(h) }
func (h streamHeap) Less(i, j int) bool { return h[i].next < h[j].next }
func (h streamHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *streamHeap) Push(value any)    { *h = append(*h, value.(*tenantStream)) }
func (h *streamHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// Schedule yields one generator's requests in order of time.
type Schedule struct {
	// PhaseRates has the generator's mean requests a second in each phase.
	PhaseRates []float64

	streams        streamHeap
	random         *rand.Rand
	nextNumber     uint64
	generatorCount int
}

// NewSchedule returns the schedule of one of generatorCount generators. It reads the trace files.
func NewSchedule(s *scenario.Scenario, generator, generatorCount, gatewayCount int) (*Schedule, error) {
	return NewSteeredSchedule(s, generator, generatorCount, gatewayCount, nil)
}

// NewSteeredSchedule is NewSchedule with each tenant on the gateways of its cell, unless steering is nil.
func NewSteeredSchedule(
	s *scenario.Scenario, generator, generatorCount, gatewayCount int, steering *Steering,
) (*Schedule, error) {
	schedule := &Schedule{
		PhaseRates: make([]float64, len(s.Phases)),
		random:     rand.New(rand.NewPCG(s.Seed, math.MaxUint64-uint64(generator))),
		nextNumber: uint64(generator), generatorCount: generatorCount,
	}
	traces := map[string][]traceRow{} // by file
	type weightsKey struct {
		group        *scenario.Group
		gatewayCount int
	}
	weights, allGateways := make(map[weightsKey][]float64), make([]uint16, gatewayCount)
	for index := range allGateways {
		allGateways[index] = uint16(index)
	}
	for index := range s.Groups {
		group := &s.Groups[index]
		if group.Trace != nil && traces[group.Trace.File] == nil {
			rows, err := loadTrace(group.Trace.File)
			if err != nil {
				return nil, err
			}
			traces[group.Trace.File] = rows
		}
		if group.Trace != nil && group.Trace.Prefixes &&
			!slices.ContainsFunc(traces[group.Trace.File], func(row traceRow) bool { return len(row.blockIDs) > 0 }) {
			return nil, fmt.Errorf("trace %s has no hash_ids, which prefixes needs: use Mooncake's JSON Lines", group.Trace.File)
		}
	}
	for index, tenant := range s.ListTenants() {
		gateways := allGateways
		if steering != nil {
			gateways = steering.ListGateways(index)
		}
		key := weightsKey{tenant.Group, min(cmp.Or(tenant.Group.Gateways, len(gateways)), len(gateways))}
		if weights[key] == nil {
			cumulative := scenario.GetZipfWeights(key.gatewayCount, key.group.GatewayZipf)
			for rank := 1; rank < len(cumulative); rank++ {
				cumulative[rank] += cumulative[rank-1]
			}
			weights[key] = cumulative
		}
		random := rand.New(rand.NewPCG(s.Seed, uint64(index)))
		stream := &tenantStream{
			index:             uint16(index),
			gateways:          gateways,
			firstGateway:      random.IntN(len(gateways)),
			cumulativeWeights: weights[key],
		}
		var trace []traceRow
		if tenant.Group.Trace != nil {
			trace = traces[tenant.Group.Trace.File]
		}
		stream.arrivals = newArrivals(tenant, s.Phases, trace, random)
		rank := generator
		stream.stride = generatorCount
		if tenant.Group.Generator != 0 {
			offset := generator%s.Client.Generators + 1 - tenant.Group.Generator
			count := max(tenant.Group.LastGenerator-tenant.Group.Generator, 0) + 1
			if offset < 0 || offset >= count {
				continue
			}
			rank = generator/s.Client.Generators*count + offset
			stream.stride = generatorCount / s.Client.Generators * count
		}
		for phase := range s.Phases {
			schedule.PhaseRates[phase] += tenant.RateRPS * s.Phases[phase].GetMultiplier(
				tenant.Group.Name,
			) / float64(
				stream.stride,
			)
		}
		if stream.skipArrivals((rank+index)%stream.stride + 1) {
			heap.Push(&schedule.streams, stream)
		}
	}
	return schedule, nil
}

func (t *tenantStream) skipArrivals(count int) (more bool) {
	t.next, more = t.advance(count)
	return more
}

// Next returns the next request, or false after the last.
func (s *Schedule) Next() (Request, bool) {
	if len(s.streams) == 0 {
		return Request{}, false
	}
	stream := s.streams[0]
	group := stream.tenant.Group
	rank, _ := slices.BinarySearch(stream.cumulativeWeights[:len(stream.cumulativeWeights)-1], s.random.Float64())
	request := Request{
		Key:    history.Key{Request: s.TakeNumber(), Tenant: stream.index},
		Offset: stream.next, Group: group,
		Gateway: stream.gateways[(stream.firstGateway+rank)%len(stream.gateways)],
		Behavior: s.drawOneOf(Stream, group.Shares.Stream, group.Shares.Async, group.Shares.Cancel) |
			s.drawOneOf(Duplicate, group.Shares.Duplicate, group.Shares.Disconnect) |
			s.drawOneOf(Lookup, group.Shares.Lookup, group.Shares.Replay, group.Shares.Conflict) |
			s.drawOneOf(CrossTenant, group.Shares.Probe),
	}
	// A group without keyless requests draws nothing here, which keeps the schedule of its seed.
	if group.Shares.Keyless > 0 && s.random.Float64() < group.Shares.Keyless {
		request.Behavior = request.Behavior&^(Duplicate|Replay|Conflict|CrossTenant) | Keyless
	}
	if group.Trace != nil {
		row := stream.getTraceRow()
		request.PromptTokens = limitTokens(float64(row.promptTokens)*group.Trace.PromptScale, group.PromptTokens)
		request.OutputTokens = limitTokens(float64(row.outputTokens)*group.Trace.OutputScale, group.OutputTokens)
		if group.Trace.Prefixes {
			blockTokens := int(math.Round(traceBlockTokens * group.Trace.PromptScale))
			request.Prefix = Prefix{row.blockIDs, blockTokens, stream.row / len(stream.trace)}
		}
	} else {
		request.PromptTokens, request.OutputTokens = s.drawTokens(group.PromptTokens), s.drawTokens(group.OutputTokens)
	}
	if stream.skipArrivals(stream.stride) {
		heap.Fix(&s.streams, 0)
	} else {
		heap.Pop(&s.streams)
	}
	return request, true
}

// TakeNumber returns a request number that no other request of the run has.
func (s *Schedule) TakeNumber() uint64 {
	number := s.nextNumber
	s.nextNumber += uint64(s.generatorCount)
	return number
}

// drawOneOf picks at most one of the consecutive behaviours from first on, each with its share.
func (s *Schedule) drawOneOf(first Behavior, shares ...float64) Behavior {
	draw := s.random.Float64()
	for index, share := range shares {
		draw -= share
		if draw < 0 {
			return first << index
		}
	}
	return 0
}

func (s *Schedule) drawTokens(distribution scenario.Distribution) int {
	return limitTokens(distribution.Median*math.Exp(distribution.Sigma*s.random.NormFloat64()), distribution)
}

func limitTokens(count float64, distribution scenario.Distribution) int {
	return int(min(max(math.Round(count), 1), float64(distribution.Max)))
}
