// Package ledger is the replicated state of one shard and the rules that every
// record must pass. Each replica, and an offline replay, applies the same records
// and reaches the same state. A record that would break a promise is void: it
// changes nothing. No rule depends on scheduling or on the learner.
package ledger

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// WindowCount covers the arrival stamps that the ledger accepts at one time.
const WindowCount = 8

// Ticket is an admitted request that has no outcome yet.
type Ticket struct {
	ID             protocol.DecisionID // 0 in a free slot
	Key            protocol.RequestKey
	BodyHash       uint64
	Arrival        protocol.Time
	EmbeddedWindow protocol.Window
	// Gateway and Handle name the attempt that created the ticket.
	Gateway    protocol.Incarnation
	Handle     uint64
	Assignment protocol.AssignmentID // 0 while no worker may start it
	Worker     protocol.WorkerID
	Account    uint32 // index in Accounts
	Size       protocol.RequestSize
	Class      protocol.Class
	Priority   protocol.Priority
	Conforming bool
	Stream     bool
	// Shared is set once another attempt has held the ticket.
	Shared bool
}

// WindowCounts counts a contract's new requests, within its size limits, in one window.
type WindowCounts struct {
	Window           protocol.Window
	Offered, Assured uint32
}

// Account holds the counts and bills of one tenant and model.
type Account struct {
	Tenant protocol.TenantID
	Model  protocol.ModelID
	// contracts has the contract, or nil, in each of the ledger's plans.
	contracts []*catalog.Contract
	Usage     [2]protocol.Usage // by class
	Windows   [WindowCount]WindowCounts
}

// Decided is a decision that its gateway may not have received.
type Decided struct {
	Handle uint64
	ID     protocol.DecisionID
	Cause  protocol.Code
}

// Gateway is what makes a gateway's resent attempts and counts take effect once.
type Gateway struct {
	Incarnation   protocol.Incarnation
	LastSeen      protocol.Time
	DecidedBelow  uint64
	HighestHandle uint64
	Decided       []Decided
	// Counts are logged for the windows up to CountedThrough, and for CountedParts parts of the next Counts.
	CountedThrough protocol.Window
	CountedParts   uint32
}

// FindDecided returns the decision on an attempt at or above DecidedBelow, or nil.
func (g *Gateway) FindDecided(handle uint64) *Decided {
	if handle <= g.HighestHandle {
		for index := len(g.Decided) - 1; index >= 0; index-- {
			if g.Decided[index].Handle == handle {
				return &g.Decided[index]
			}
		}
	}
	return nil
}

// Position is the ledger's scalar state.
type Position struct {
	Time, LeaseUntil protocol.Time
	LastDecision     protocol.DecisionID
	LastAssignment   protocol.AssignmentID
	PlansVersion     uint64
	// Generation counts the evictions of request IDs from memory.
	Generation   uint64
	PruneThrough protocol.Window
	// LearnerFallback is stored for the next leader's scheduler. No rule reads it.
	LearnerFallback bool
}

// Ledger is one shard's state. Callers read it and change it only through Begin and Apply.
type Ledger struct {
	Position
	Plans catalog.Plans
	// OnEvict, if set, receives each evicted generation of request IDs.
	OnEvict func(generation uint64, table *requestid.Table, pruneThrough protocol.Window)

	tickets   []Ticket // by slot
	freeSlots []int32
	accounts  []Account
	gateways  map[protocol.Incarnation]*Gateway
	closed    *requestid.Table // the tickets closed since the last eviction
	spare     *requestid.Table // for the next eviction, or nil
	gateway   *Gateway         // of the entry's latest Gateway record

	// A ticket's ID is its own hash, so tickets of about the same age share cache lines.
	slotsByID, slotsByKey slotIndex
	accountsByKey         slotIndex

	cloneTickets  []Ticket
	cloneBuffer   requestid.CloneBuffer
	prefetchKeys  []protocol.RequestKey
	prefetchSlots []int32
}

// New returns an empty ledger.
func New() *Ledger {
	return &Ledger{gateways: map[protocol.Incarnation]*Gateway{}, closed: new(requestid.Table),
		slotsByID: newSlotIndex(1), slotsByKey: newSlotIndex(1), accountsByKey: newSlotIndex(1)}
}

// PrepareClone allocates what the next Clone would.
func (l *Ledger) PrepareClone() {
	l.cloneBuffer.Reserve(l.closed)
	if 2*len(l.cloneTickets) < 3*len(l.tickets) {
		l.cloneTickets = make([]Ticket, 2*len(l.tickets)) // with room for the backlog of an election
		clear(l.cloneTickets)
	}
}

// Clone returns an independent copy, without OnEvict, between two entries.
func (l *Ledger) Clone() *Ledger {
	clone := &Ledger{
		Position:  l.Position,
		Plans:     l.Plans,
		tickets:   append(l.cloneTickets[:0], l.tickets...),
		freeSlots: slices.Clone(l.freeSlots),
		accounts: slices.Clone(
			l.accounts,
		),
		gateways:      map[protocol.Incarnation]*Gateway{},
		closed:        l.closed.Clone(&l.cloneBuffer),
		slotsByID:     l.slotsByID.clone(),
		slotsByKey:    l.slotsByKey.clone(),
		accountsByKey: l.accountsByKey.clone(),
	}
	l.cloneTickets = nil
	for _, gateway := range l.copyGateways() {
		clone.gateways[gateway.Incarnation] = &gateway
	}
	return clone
}

// GetTickets returns the ticket slots, free ones included. Like every pointer that
// the ledger returns, the slice is valid until the next Apply.
func (l *Ledger) GetTickets() []Ticket { return l.tickets }

// OpenTicketCount returns the count of tickets without an outcome.
func (l *Ledger) OpenTicketCount() int { return len(l.tickets) - len(l.freeSlots) }

// FindSlot returns the slot of an open ticket.
func (l *Ledger) FindSlot(id protocol.DecisionID) (int32, bool) {
	slot := *l.slotsByID.getHead(uint64(id))
	for slot != noSlot && l.tickets[slot].ID != id {
		slot = l.slotsByID.next[slot]
	}
	return slot, slot != noSlot
}

// FindSlotByKey returns the slot of the open ticket with that request ID.
func (l *Ledger) FindSlotByKey(key protocol.RequestKey) (int32, bool) {
	slot := *l.slotsByKey.getHead(requestid.HashKey(&key))
	for slot != noSlot && l.tickets[slot].Key != key {
		slot = l.slotsByKey.next[slot]
	}
	return slot, slot != noSlot
}

// ClosedTickets returns the tickets closed since the last eviction.
func (l *Ledger) ClosedTickets() *requestid.Table { return l.closed }

// RecycleTable takes back an evicted table that nothing uses any more, which saves allocating the next one.
func (l *Ledger) RecycleTable(evicted *requestid.Table) {
	evicted.Clear()
	l.spare = evicted
}

// FindGateway returns a recently seen gateway, or nil.
func (l *Ledger) FindGateway(incarnation protocol.Incarnation) *Gateway {
	return l.gateways[incarnation]
}

// GetAccounts returns every account, in order of creation.
func (l *Ledger) GetAccounts() []Account { return l.accounts }

// FindAccount returns the index of the account of a tenant and model.
func (l *Ledger) FindAccount(tenant protocol.TenantID, model protocol.ModelID) (uint32, bool) {
	index := *l.accountsByKey.getHead(hashAccount(tenant, model))
	for index != noSlot && (l.accounts[index].Tenant != tenant || l.accounts[index].Model != model) {
		index = l.accountsByKey.next[index]
	}
	return uint32(index), index != noSlot
}

// GetContract returns an account's contract in a window, or nil.
func (l *Ledger) GetContract(account uint32, window protocol.Window) *catalog.Contract {
	contracts := l.accounts[account].contracts
	if contracts == nil {
		return nil
	}
	if plan := l.Plans.FindIndex(window); plan >= 0 {
		return contracts[plan]
	}
	return nil
}

// hashAccount keeps the tenants of one model, whose IDs are consecutive, adjacent in the index.
func hashAccount(tenant protocol.TenantID, model protocol.ModelID) uint64 {
	return uint64(tenant) + uint64(model)*0x9e3779b9
}

func (l *Ledger) ensureAccount(tenant protocol.TenantID, model protocol.ModelID) uint32 {
	index, found := l.FindAccount(tenant, model)
	if !found {
		index = uint32(len(l.accounts))
		l.insertAccount(&Account{Tenant: tenant, Model: model})
	}
	return index
}

func (l *Ledger) insertAccount(account *Account) {
	l.accounts = append(l.accounts, *account)
	l.accountsByKey.add(hashAccount(account.Tenant, account.Model), int32(len(l.accounts)-1),
		func(index int32) uint64 { return hashAccount(l.accounts[index].Tenant, l.accounts[index].Model) })
}

func (l *Ledger) setPlans(plans catalog.Plans) {
	l.Plans = plans
	for index := range l.accounts {
		l.accounts[index].contracts = nil
	}
	for planIndex, plan := range plans {
		for index := range plan.Contracts {
			contract := &plan.Contracts[index]
			accountIndex := l.ensureAccount(contract.Tenant, contract.Model)
			account := &l.accounts[accountIndex]
			if account.contracts == nil {
				account.contracts = make([]*catalog.Contract, len(plans))
			}
			account.contracts[planIndex] = contract
		}
	}
}

// GetNextSlot returns the slot that the next ticket will take.
func (l *Ledger) GetNextSlot() int32 {
	if last := len(l.freeSlots) - 1; last >= 0 {
		return l.freeSlots[last]
	}
	return int32(len(l.tickets))
}

func (l *Ledger) insertTicket(ticket *Ticket) {
	slot := l.GetNextSlot()
	if int(slot) < len(l.tickets) {
		l.tickets[slot], l.freeSlots = *ticket, l.freeSlots[:len(l.freeSlots)-1]
	} else {
		l.tickets = append(l.tickets, *ticket)
	}
	l.slotsByID.add(uint64(ticket.ID), slot, func(slot int32) uint64 { return uint64(l.tickets[slot].ID) })
	l.slotsByKey.add(
		requestid.HashKey(&ticket.Key),
		slot,
		func(slot int32) uint64 { return requestid.HashKey(&l.tickets[slot].Key) },
	)
}

func (l *Ledger) removeTicket(slot int32) {
	ticket := &l.tickets[slot]
	l.slotsByID.remove(uint64(ticket.ID), slot)
	l.slotsByKey.remove(requestid.HashKey(&ticket.Key), slot)
	ticket.ID = 0
	l.freeSlots = append(l.freeSlots, slot)
}
