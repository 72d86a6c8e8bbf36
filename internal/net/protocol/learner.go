package protocol

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
)

// Features describes a request to the learner.
type Features struct {
	Tenant TenantID
	Model  ModelID
	Size   RequestSize
	Stream bool
	// Deadline and FloorRPS are those of the tenant's contract, or 0 without one.
	Deadline time.Duration
	FloorRPS uint32
}

// MaxProposedWorkers bounds the ranked workers of a Proposal.
const MaxProposedWorkers = 3

// Proposal is the learner's untrusted advice on one request.
type Proposal struct {
	Present bool // false when the learner has given none
	Admit   bool
	Class   Class
	Workers [MaxProposedWorkers]WorkerID // best first; 0 is no worker
	// Predicted quantiles of the execution time on the first worker.
	Median, P99 time.Duration
}

// Code implements codec.Codable. The log keeps Median in whole milliseconds, and not P99.
func (p *Proposal) Code(c *codec.Coder) {
	assured := p.Class == Assured
	codec.Flags(c, &p.Present, &p.Admit, &assured)
	if !p.Present {
		return
	}
	for index := range p.Workers {
		codec.Uint(c, &p.Workers[index])
	}
	milliseconds := p.Median.Milliseconds()
	codec.Int(c, &milliseconds)
	if c.IsDecoding() {
		p.Median, p.Class = time.Duration(milliseconds)*time.Millisecond, BestEffort
		if assured {
			p.Class = Assured
		}
	}
}

// Override is the reason why a Proposal was not followed. The values are stored in the log.
type Override uint8

// The reasons.
const (
	OverrideNone          Override = iota
	OverrideInFloor                // it refused an in-floor request
	OverrideClass                  // its class label was wrong
	OverrideNoCapacity             // it admitted a request for which there was no room
	OverrideIdleSlots              // it refused a request while slots were idle
	OverrideUnknownWorker          // no proposed worker is live and serves the model
	OverrideWorkerFull             // no proposed worker had room
	OverrideWorkerSlow             // the proposed workers are slow or hung, by the guard's measurements
	OverrideFallback               // the baseline policy is in charge
	OverrideRequestID              // the request ID was in conflict or expired
	OverrideFairShare              // it refused a tenant that is below its fair share
	OverrideOutsideSubset          // no proposed worker is among those to which the gateway connects
	OverrideWorkerRisk             // another worker is far less likely to make a conforming request late
	OverrideRateLimit              // the tenant had reached a limit
	OverridePrefixCache            // another worker probably has the start of the prompt in its cache
	OverrideCount                  // the count of reasons
)

var overrideNames = [OverrideCount]string{"", "in_floor", "wrong_class", "no_capacity", "idle_slots", "unknown_worker",
	"worker_full", "worker_slow", "fallback", "request_id", "fair_share", "outside_subset", "worker_risk", "rate_limit",
	"prefix_cache"}

// String returns the public name of the reason.
func (o Override) String() string { return getName(overrideNames[:], uint8(o)) }

// Feed is what the learner trains on: the events since the previous Feed.
// Delivery is not reliable, so Workers restates the load several times a second.
type Feed struct {
	Workers []WorkerLoad // all schedulable workers, or nil in most feeds
	Starts  []JobStart
	Ends    []JobEnd
}

// WorkerLoad is a worker's size and this shard's load on it.
type WorkerLoad struct {
	Worker             WorkerID
	Model              ModelID
	Slots, CapacityRPS uint32
	Assigned           uint32 // after the Starts and Ends of the same Feed
}

// JobStart is an assignment.
type JobStart struct {
	Worker   WorkerID
	Assigned uint32 // the worker's load, this job included
}

// JobEnd is the end of an assignment.
type JobEnd struct {
	Worker          WorkerID
	Assigned        uint32 // the worker's load without this job
	AssignedAtStart uint32 // JobStart.Assigned of this job
	Features        Features
	Class           Class
	Outcome         Outcome // NeverStarted when the assignment was undone
}
