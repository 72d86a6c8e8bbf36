// Package record is the format of a shard's log. The log holds decisions, not
// inputs to decide again, so it can be read without the scheduler.
package record

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// Record is a pointer to one of the record types of this package.
type Record interface {
	getKind() kind
	code(*codec.Coder, *deltaBase)
}

type kind uint8

const (
	kindGateway kind = iota + 1
	kindDecision
	kindAssign
	kindUnassign
	kindAttach
	kindOutcome
	kindCounts
	kindPlans
	kindEvict
	kindLearnerMode
	kindCancel
	kindCredit
	kindDelivery
	kindCount
)

// Gateway names the gateway of the Decision, Attach and Counts records that
// follow it in the same entry.
type Gateway struct {
	Incarnation  protocol.Incarnation
	DecidedBelow uint64
}

func (*Gateway) getKind() kind { return kindGateway }
func (r *Gateway) code(c *codec.Coder, base *deltaBase) {
	codec.Fixed64(c, &r.Incarnation)
	codec.Uint(c, &r.DecidedBelow)
	base.handle = r.DecidedBelow
}

// Decision admits (Cause is CodeNone) or refuses one attempt.
type Decision struct {
	ID protocol.DecisionID
	// Attempt is stored without GeneratedID, Resent, IsStatusOnly, MaxInputTokens, IsBatch and Prefixes, and a
	// refusal's without BodyHash.
	Attempt protocol.Attempt
	Cause   protocol.Code
	Class   protocol.Class
	// Conforming is set for an in-floor request that fits the contract's token bucket.
	Conforming bool
	// OutsideShare is set for a conforming request beyond its contract's slot share. No rule of the ledger reads it.
	OutsideShare bool
	Proposal     protocol.Proposal
	Override     protocol.Override
}

func (*Decision) getKind() kind { return kindDecision }
func (r *Decision) code(c *codec.Coder, base *deltaBase) {
	attempt, omitted := &r.Attempt, base.omitted
	if c.IsDecoding() {
		*r = Decision{}
		r.ID = base.decision + 1
		attempt.Handle = base.handle + 1
		attempt.Model = base.model
		attempt.IsMetered = omitted&impliesMetered != 0
	}
	if omitted&omitID == 0 {
		codec.Delta(c, &r.ID, base.decision)
	}
	if omitted&omitHandle == 0 {
		codec.Delta(c, &attempt.Handle, base.handle)
	}
	if omitted&omitCause == 0 {
		codec.Uint(c, &r.Cause)
	}
	if omitted&omitClass == 0 {
		codec.Uint(c, &r.Class)
		codec.Flags(c, &r.Conforming, &attempt.Stream, &r.OutsideShare, &attempt.OpaqueID)
	} else if c.IsDecoding() && omitted&impliesConforming != 0 {
		r.Class, r.Conforming = protocol.Assured, true
	}
	if omitted&omitOverride == 0 {
		codec.Uint(c, &r.Override)
	}
	if omitted&omitModel == 0 {
		codec.Uint(c, &attempt.Model)
	}
	codec.Uint(c, &attempt.Tenant)
	if omitted&omitKey == 0 {
		base.keyOffset = getKeyOffset(attempt)
		codec.Int(c, &base.keyOffset)
	}
	if c.IsDecoding() {
		attempt.Key = protocol.KeyID(int64(attempt.Tenant) + base.keyOffset)
	}
	base.decision = r.ID
	base.handle = attempt.Handle
	base.model = attempt.Model
	attempt.Size.Code(c)
	if omitted&omitProposal == 0 {
		r.Proposal.Code(c)
	}
	codec.Delta(c, &attempt.Arrival, base.time)
	base.codeRequestID(c, &attempt.RequestID)
	if omitted&includesRedirect != 0 {
		attempt.Redirect.CodeLogged(c)
	}
	if omitted&includesAdapter != 0 {
		codec.Uint(c, &attempt.Adapter)
	}
	if r.Cause == protocol.CodeNone {
		codec.Fixed64(c, &attempt.BodyHash)
	}
}

// Assign permits one worker to start a ticket.
type Assign struct {
	Ticket     protocol.DecisionID
	Assignment protocol.AssignmentID
	Worker     protocol.WorkerID
	Priority   protocol.Priority
}

func (*Assign) getKind() kind { return kindAssign }
func (r *Assign) code(c *codec.Coder, base *deltaBase) {
	if base.omitted&omitNumbers == 0 {
		codec.Delta(c, &r.Ticket, base.decision)
		codec.Delta(c, &r.Assignment, base.assignment)
	} else if c.IsDecoding() {
		r.Ticket, r.Assignment = base.decision, base.assignment+1
	}
	base.assignment = r.Assignment
	codec.Uint(c, &r.Priority)
	codec.Uint(c, &r.Worker)
}

// Unassign undoes an assignment that is proven never to have started.
type Unassign struct {
	Ticket protocol.DecisionID
	// Fenced is set if the proof is the worker's rejection; otherwise it is the sole holder's statement.
	Fenced bool
}

func (*Unassign) getKind() kind { return kindUnassign }
func (r *Unassign) code(c *codec.Coder, base *deltaBase) {
	codec.Delta(c, &r.Ticket, base.decision)
	codec.Flags(c, &r.Fenced)
}

// Attach says that an attempt other than the first holds the ticket, so that no
// single holder can state any more that it was never dispatched.
type Attach struct{ Ticket protocol.DecisionID }

func (*Attach) getKind() kind { return kindAttach }
func (r *Attach) code(c *codec.Coder, base *deltaBase) {
	codec.Delta(c, &r.Ticket, base.decision)
}

// Cancel says that a client has sent DELETE, so that every later leader stops the ticket too.
type Cancel struct{ Ticket protocol.DecisionID }

func (*Cancel) getKind() kind { return kindCancel }
func (r *Cancel) code(c *codec.Coder, base *deltaBase) {
	codec.Delta(c, &r.Ticket, base.decision)
}

// Outcome closes a ticket, at the Time of its entry.
type Outcome struct {
	Ticket  protocol.DecisionID
	Outcome protocol.Outcome
	// IsKeyless takes the place of Outcome.IsKeyless, which costs a byte.
	IsKeyless bool
}

func (*Outcome) getKind() kind { return kindOutcome }
func (r *Outcome) code(c *codec.Coder, base *deltaBase) {
	codec.Delta(c, &r.Ticket, base.decision)
	outcome := &r.Outcome
	if c.IsDecoding() {
		r.IsKeyless = base.omitted&impliesKeyless != 0
	}
	if base.omitted&omitStatus == 0 {
		outcome.Code(c)
		return
	}
	if c.IsDecoding() {
		*outcome = protocol.Outcome{Billed: true}
	}
	codec.Uint(c, &outcome.PromptTokens)
	codec.Uint(c, &outcome.CompletionTokens)
	codec.Duration(c, &outcome.WorkerQueue)
	codec.Duration(c, &outcome.Execution)
}

// Counts logs, once, what a gateway shed by itself.
type Counts struct{ protocol.Counts }

func (*Counts) getKind() kind                       { return kindCounts }
func (r *Counts) code(c *codec.Coder, _ *deltaBase) { r.Code(c) }

// Plans replaces the contracts and reservations of the shard's tenants.
type Plans struct {
	Version uint64
	Plans   catalog.Plans
	// Edits, if there are any, are logged in place of Plans. They turn the ledger's plans into those.
	Edits catalog.PlanEdits
	// CapacityRPS is the live capacity that backs the reservations, by model ID from 1.
	CapacityRPS []uint64
	// CapacityTokens is that in tokens. It omits the models after the last that has any.
	CapacityTokens []uint64
	// ModelIDs, if they have a gap, are the ascending IDs of the elements of CapacityRPS.
	ModelIDs []protocol.ModelID
	// Ownerships are those of all moved tenants, on any shard. With them, Shard is the shard of this log.
	Ownerships catalog.Ownerships
	Shard      protocol.ShardID
}

// NewPlans returns a catalog's plans with only the contracts of the tenants that shard owns.
// A sealed owner keeps them for the deadlines of its open tickets.
func NewPlans(current *catalog.Catalog, shard protocol.ShardID) *Plans {
	return NewPlansFunc(current, shard, func(*catalog.Plan) *catalog.Plan { return nil })
}

// selectOwned returns plan with only the contracts of the tenants that shard owns.
func selectOwned(current *catalog.Catalog, shard protocol.ShardID, plan *catalog.Plan) *catalog.Plan {
	if len(current.Shards) == 1 && shard == 0 && len(plan.Contracts) > 0 {
		return plan
	}
	owned := new(catalog.Plan)
	for index := range plan.Contracts {
		if contract := &plan.Contracts[index]; current.HasOwner(
			current.GetTenant(contract.Tenant),
			shard,
			catalog.OwnerSealed,
		) {
			owned.Contracts = append(owned.Contracts, *contract)
		}
	}
	owned.CacheSums()
	return owned
}

// NewPlansFunc is NewPlans for a caller whose findOwned returns shard's part of a plan of current, or nil.
func NewPlansFunc(
	current *catalog.Catalog,
	shard protocol.ShardID,
	findOwned func(*catalog.Plan) *catalog.Plan,
) *Plans {
	result := &Plans{Version: current.PlansVersion, Plans: make(catalog.Plans, len(current.Plans))}
	for index := range current.Plans {
		plan := &current.Plans[index]
		owned := findOwned(plan)
		if owned == nil {
			owned = selectOwned(current, shard, plan)
		}
		result.Plans[index] = *owned
		result.Plans[index].From = plan.From
	}
	if len(current.Ownerships) > 0 {
		result.Ownerships, result.Shard = current.Ownerships, shard
	}
	for _, model := range current.Models {
		if int(current.Models[len(current.Models)-1].ID) != len(current.Models) {
			result.ModelIDs = append(result.ModelIDs, model.ID)
		}
		result.CapacityRPS = append(result.CapacityRPS, model.LiveCapacityRPS)
		if model.LiveCapacityTokens != 0 {
			gap := make([]uint64, len(result.CapacityRPS)-len(result.CapacityTokens)-1)
			result.CapacityTokens = append(append(result.CapacityTokens, gap...), model.LiveCapacityTokens)
		}
	}
	return result
}

// GetCapacity returns a model's live capacity, which is 0 if it is unknown.
func (r *Plans) GetCapacity(model protocol.ModelID) (capacity catalog.Rates) {
	index, isFound := int(model)-1, model != 0
	if len(r.ModelIDs) > 0 {
		index, isFound = slices.BinarySearch(r.ModelIDs, model)
	}
	if isFound && index < len(r.CapacityRPS) {
		capacity.Requests = r.CapacityRPS[index]
	}
	if isFound && index < len(r.CapacityTokens) {
		capacity.Tokens = r.CapacityTokens[index]
	}
	return capacity
}

// Resolve returns r with the Plans that its Edits make of the ledger's, or false if they do not fit those.
func (r *Plans) Resolve(current catalog.Plans) (resolved *Plans, isValid bool) {
	if len(r.Edits) == 0 {
		return r, true
	}
	resolved = new(*r)
	resolved.Plans, isValid = r.Edits.Apply(current)
	return resolved, isValid
}

func (*Plans) getKind() kind { return kindPlans }
func (r *Plans) code(c *codec.Coder, base *deltaBase) {
	if c.IsDecoding() {
		*r = Plans{} // The ledger retains the previous record's slices.
	}
	codec.Uint(c, &r.Version)
	if base.hasWholePlans {
		codec.Slice(c, (*[]catalog.Plan)(&r.Plans))
	} else if base.omitted&includesEdits != 0 {
		r.Edits.Code(c)
	} else {
		r.Plans.CodeEditsOfNothing(c)
	}
	if !base.hasOldRules {
		codec.SliceFunc(c, &r.CapacityRPS, codec.Uint[uint64])
	}
	if base.omitted&includesTokens != 0 {
		codec.SliceFunc(c, &r.CapacityTokens, codec.Uint[uint64])
	}
	if base.omitted&includesModelIDs != 0 {
		codec.SliceFunc(c, &r.ModelIDs, codec.Uint[protocol.ModelID])
	}
	if base.omitted&includesOwnerships != 0 {
		codec.Uint(c, &r.Shard)
		codec.Slice(c, (*[]catalog.Ownership)(&r.Ownerships))
	}
}

// Evict moves the request IDs in memory to the archive, as the next generation.
type Evict struct {
	// PruneThrough is the prune watermark: the archive may forget request IDs at or
	// below it, and timestamped IDs at or below it are refused from here on.
	PruneThrough protocol.Window
}

func (*Evict) getKind() kind                       { return kindEvict }
func (r *Evict) code(c *codec.Coder, _ *deltaBase) { codec.Int(c, &r.PruneThrough) }

// LearnerMode logs a switch to or from the baseline policy.
type LearnerMode struct {
	Fallback bool
	Reason   string
}

func (*LearnerMode) getKind() kind { return kindLearnerMode }
func (r *LearnerMode) code(c *codec.Coder, _ *deltaBase) {
	codec.Flags(c, &r.Fallback)
	codec.String(c, &r.Reason)
}
