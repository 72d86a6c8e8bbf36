// Package ledgerstate is the tables of one shard's ledger, with their indexes, prefetching and snapshots.
// It decides nothing. Only the rules in package ledger change a State.
package ledgerstate

import (
	"cmp"
	"maps"
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// WindowCount covers the arrival stamps that the ledger accepts at one time.
const WindowCount = 8

// Ticket is an admitted request that has no outcome yet.
type Ticket struct {
	ID             protocol.DecisionID // 0 in a free element
	Key            protocol.RequestKey
	BodyHash       uint64
	Arrival        protocol.Time
	EmbeddedWindow protocol.Window
	// Gateway and Handle name the attempt that created the ticket.
	Gateway    protocol.Incarnation
	Handle     uint64
	Estimate   int64                 // what its admission charged to a token floor, or 0
	Assignment protocol.AssignmentID // 0 while no worker may start it
	Worker     protocol.WorkerID
	Account    uint32 // index in Accounts
	// Adapter, unless 0, is billed instead of the account's pool.
	Adapter    protocol.ModelID
	Size       protocol.RequestSize
	Class      protocol.Class
	Priority   protocol.Priority
	Conforming bool
	Stream     bool
	// Shared is set once another attempt has held the ticket.
	Shared bool
	// IsMetered says that the ticket counts in its tenant's Meter.
	IsMetered bool
	// IsCancelRequested says that a client has sent DELETE, which also cancels the ticket for its other clients.
	IsCancelRequested bool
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
	// unsettledCount counts its elements of State.unsettled.
	unsettledCount uint32
	// OpenAssuredCount counts its open tickets of that class.
	OpenAssuredCount uint32
	Usage            [2]protocol.Usage // by class
	Windows          [WindowCount]WindowCounts
	// LastEmbeddedWindow is the latest creation time in a request ID that was admitted before that time.
	LastEmbeddedWindow protocol.Window
	Balance            Balance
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

// IsNextCounts reports whether counts is neither logged already nor out of order.
func (g *Gateway) IsNextCounts(counts *protocol.Counts) bool {
	return counts.From > g.CountedThrough && counts.Through >= counts.From && counts.Part == g.CountedParts
}

// ForgetDecided raises DecidedBelow, and drops the leading decisions below it.
func (g *Gateway) ForgetDecided(below uint64) {
	g.DecidedBelow = max(g.DecidedBelow, below)
	count := 0
	for count < len(g.Decided) && g.Decided[count].Handle < g.DecidedBelow {
		count++
	}
	if 2*count >= len(g.Decided) { // Reuse the array, if that moves no more than it drops.
		g.Decided = slices.Delete(g.Decided, 0, count)
	} else {
		g.Decided = g.Decided[count:]
	}
}

// Position is the ledger's scalar state.
type Position struct {
	// ClusterVersion is that of the current entry, and selects its rules.
	ClusterVersion codec.ClusterVersion

	Time, LeaseUntil protocol.Time
	LastDecision     protocol.DecisionID
	LastAssignment   protocol.AssignmentID
	PlansVersion     uint64
	// Generation counts the evictions of request IDs from memory.
	Generation   uint64
	PruneThrough protocol.Window
	// LearnerFallback is stored for the next leader's scheduler. No rule reads it.
	LearnerFallback bool
	// GatewayHeardAt is the time of the latest Gateway record, and GatewaysResumedAt that of the first one after the
	// latest outage. They are 0 in cluster version 0, and are stored for the next leader. No rule reads them.
	GatewayHeardAt, GatewaysResumedAt protocol.Time
	// OldRulesTime is the time of the last entry whose format did not maintain Account.LastEmbeddedWindow.
	OldRulesTime protocol.Time
	// Shard is set only with State.Ownerships.
	Shard protocol.ShardID
}

// State is one shard's replicated state.
type State struct {
	Position
	Plans      catalog.Plans
	Ownerships catalog.Ownerships

	// positions has for each of Plans, by account, 1 more than the index of its contract, or 0. It omits the accounts
	// after the last that has one. It is replaced, never modified.
	positions   [][]int32
	skipped     []decisionGap // replaced, never modified
	tickets     []Ticket      // by index
	freeIndexes []int32
	unsettled   unsettledList
	accounts    []Account
	gateways    map[protocol.Incarnation]*Gateway
	meters      map[protocol.TenantID]*Meter
	closed      *requestid.Table // the tickets closed since the last eviction
	// retained are the latest evicted generations, oldest first, until a lookup in the archive has covered them.
	retained []*requestid.Table
	spare    *requestid.Table // for the next eviction, or nil

	// A ticket's ID is its own hash, so tickets of about the same age share cache lines.
	ticketsByID, ticketsByKey    hashIndex
	accountsByKey, unsettledByID hashIndex
	accountsByTenant             hashIndex

	prefetchKeys    []protocol.RequestKey
	prefetchIndexes []int32
}

// New returns an empty state.
func New() State {
	return State{gateways: map[protocol.Incarnation]*Gateway{}, closed: new(requestid.Table),
		meters:      map[protocol.TenantID]*Meter{},
		ticketsByID: newHashIndex(1), ticketsByKey: newHashIndex(1), accountsByKey: newHashIndex(1),
		accountsByTenant: newIndexWithHeads(1, 1),
		unsettledByID:    newIndexWithHeads(1, 1)} // It can be large, and few searches miss.
}

// Clone returns an independent copy between two entries.
func (s *State) Clone() State {
	clone := State{
		Position:         s.Position,
		Plans:            s.Plans,
		Ownerships:       s.Ownerships,
		skipped:          s.skipped,
		positions:        s.positions,
		tickets:          slices.Clone(s.tickets),
		freeIndexes:      slices.Clone(s.freeIndexes),
		unsettled:        s.unsettled.clone(),
		accounts:         slices.Clone(s.accounts),
		gateways:         map[protocol.Incarnation]*Gateway{},
		meters:           s.copyMeters().buildIndex(),
		closed:           s.closed.Clone(),
		ticketsByID:      s.ticketsByID.clone(),
		ticketsByKey:     s.ticketsByKey.clone(),
		accountsByKey:    s.accountsByKey.clone(),
		accountsByTenant: s.accountsByTenant.clone(),
		unsettledByID:    s.unsettledByID.clone(),
	}
	for _, table := range s.retained {
		clone.retained = append(clone.retained, table.Clone())
	}
	for _, gateway := range s.copyGateways() {
		clone.gateways[gateway.Incarnation] = &gateway
	}
	return clone
}

// GetTickets returns the tickets, free elements included. Like every pointer that
// the ledger returns, the slice is valid until the next Apply.
func (s *State) GetTickets() []Ticket { return s.tickets }

// GetOpenTicketCount returns the count of tickets without an outcome.
func (s *State) GetOpenTicketCount() int { return len(s.tickets) - len(s.freeIndexes) }

// FindTicketIndex returns the index of an open ticket.
func (s *State) FindTicketIndex(id protocol.DecisionID) (int32, bool) {
	index := *s.ticketsByID.getHead(uint64(id))
	for index != noIndex && s.tickets[index].ID != id {
		index = s.ticketsByID.next[index]
	}
	return index, index != noIndex
}

// FindTicket returns an open ticket, or nil.
func (s *State) FindTicket(id protocol.DecisionID) *Ticket {
	if index, found := s.FindTicketIndex(id); found {
		return &s.tickets[index]
	}
	return nil
}

// FindTicketIndexByKey returns the index of the open ticket with that request ID.
func (s *State) FindTicketIndexByKey(key protocol.RequestKey) (int32, bool) {
	index := *s.ticketsByKey.getHead(requestid.HashKey(&key))
	for index != noIndex && s.tickets[index].Key != key {
		index = s.ticketsByKey.next[index]
	}
	return index, index != noIndex
}

// FindGateway returns a recently seen gateway, or nil.
func (s *State) FindGateway(incarnation protocol.Incarnation) *Gateway {
	return s.gateways[incarnation]
}

// EnsureGateway returns a gateway, which it adds if it is unknown.
func (s *State) EnsureGateway(incarnation protocol.Incarnation) *Gateway {
	gateway := s.gateways[incarnation]
	if gateway == nil {
		gateway = &Gateway{Incarnation: incarnation}
		s.gateways[incarnation] = gateway
	}
	return gateway
}

// RemoveGateways forgets the gateways that were last seen before a time.
func (s *State) RemoveGateways(before protocol.Time) {
	maps.DeleteFunc(s.gateways, func(_ protocol.Incarnation, gateway *Gateway) bool { return gateway.LastSeen < before })
}

// RenewGateways sets the LastSeen of every gateway to now.
func (s *State) RenewGateways(now protocol.Time) {
	for _, gateway := range s.gateways {
		gateway.LastSeen = now
	}
}

// GetAccounts returns every account, in order of creation.
func (s *State) GetAccounts() []Account { return s.accounts }

// FindAccount returns the index of the account of a tenant and model.
func (s *State) FindAccount(tenant protocol.TenantID, model protocol.ModelID) (uint32, bool) {
	index := *s.accountsByKey.getHead(hashAccount(tenant, model))
	for index != noIndex && (s.accounts[index].Tenant != tenant || s.accounts[index].Model != model) {
		index = s.accountsByKey.next[index]
	}
	return uint32(index), index != noIndex
}

// ListTenantAccounts returns a tenant's accounts, in order of model.
func (s *State) ListTenantAccounts(tenant protocol.TenantID) (accounts []*Account) {
	for index := *s.accountsByTenant.getHead(uint64(tenant)); index != noIndex; index = s.accountsByTenant.next[index] {
		if account := &s.accounts[index]; account.Tenant == tenant {
			accounts = append(accounts, account)
		}
	}
	slices.SortFunc(accounts, func(a, b *Account) int { return cmp.Compare(a.Model, b.Model) })
	return accounts
}

// GetContract returns an account's contract in a window, or nil.
func (s *State) GetContract(account uint32, window protocol.Window) *catalog.Contract {
	if plan := s.Plans.FindIndex(window); plan >= 0 {
		if positions := s.positions[plan]; int(account) < len(positions) && positions[account] != 0 {
			return &s.Plans[plan].Contracts[positions[account]-1]
		}
	}
	return nil
}

// hashAccount keeps the tenants of one model, whose IDs are consecutive, adjacent in the index.
func hashAccount(tenant protocol.TenantID, model protocol.ModelID) uint64 {
	return uint64(tenant) + uint64(model)*0x9e3779b9
}

// EnsureAccount returns the index of an account, which it adds if it is unknown.
func (s *State) EnsureAccount(tenant protocol.TenantID, model protocol.ModelID) uint32 {
	index, found := s.FindAccount(tenant, model)
	if !found {
		index = uint32(len(s.accounts))
		s.insertAccount(&Account{Tenant: tenant, Model: model})
	}
	return index
}

// EnsureBilledAccount returns the index of the account that has a ticket's bill. An adapter's has nothing else.
func (s *State) EnsureBilledAccount(ticket *Ticket) uint32 {
	if ticket.Adapter == 0 {
		return ticket.Account
	}
	return s.EnsureAccount(ticket.Key.Tenant(), ticket.Adapter)
}

func (s *State) insertAccount(account *Account) {
	s.accounts = append(s.accounts, *account)
	s.accountsByTenant.add(uint64(account.Tenant), int32(len(s.accounts)-1),
		func(index int32) uint64 { return uint64(s.accounts[index].Tenant) })
	s.accountsByKey.add(hashAccount(account.Tenant, account.Model), int32(len(s.accounts)-1),
		func(index int32) uint64 { return hashAccount(s.accounts[index].Tenant, s.accounts[index].Model) })
}

// SetPlans replaces the plans. It looks up accounts only for a plan that adds or removes a contract.
func (s *State) SetPlans(plans catalog.Plans) {
	positions := make([][]int32, len(plans))
	for index := range plans {
		plan := &plans[index]
		if known := s.Plans.FindIndex(plan.From); known >= 0 && hasSameAccounts(plan, &s.Plans[known]) {
			positions[index] = s.positions[known]
		} else if index > 0 && hasSameAccounts(plan, &plans[index-1]) {
			positions[index] = positions[index-1]
		} else {
			positions[index] = s.buildPositions(plan)
		}
	}
	s.Plans, s.positions = plans, positions
}

func hasSameAccounts(a, b *catalog.Plan) bool {
	if len(a.Contracts) != len(b.Contracts) {
		return false
	}
	for before, after := range a.Changes(b) {
		if before == nil || after == nil {
			return false
		}
	}
	return true
}

func (s *State) buildPositions(plan *catalog.Plan) (positions []int32) {
	for index := range plan.Contracts {
		account := int(s.EnsureAccount(plan.Contracts[index].Tenant, plan.Contracts[index].Model))
		if account >= len(positions) {
			positions = append(positions, make([]int32, account+1-len(positions))...)
		}
		positions[account] = int32(index + 1)
	}
	return positions
}

// GetNextTicketIndex returns the index that the next ticket will take.
func (s *State) GetNextTicketIndex() int32 {
	if last := len(s.freeIndexes) - 1; last >= 0 {
		return s.freeIndexes[last]
	}
	return int32(len(s.tickets))
}

// InsertTicket adds an open ticket at GetNextTicketIndex.
func (s *State) InsertTicket(ticket *Ticket) {
	index := s.GetNextTicketIndex()
	if ticket.Class == protocol.Assured {
		s.accounts[ticket.Account].OpenAssuredCount++
	}
	if int(index) < len(s.tickets) {
		s.tickets[index], s.freeIndexes = *ticket, s.freeIndexes[:len(s.freeIndexes)-1]
	} else {
		s.tickets = append(s.tickets, *ticket)
	}
	s.ticketsByID.add(uint64(ticket.ID), index, func(index int32) uint64 { return uint64(s.tickets[index].ID) })
	s.ticketsByKey.add(
		requestid.HashKey(&ticket.Key),
		index,
		func(index int32) uint64 { return requestid.HashKey(&s.tickets[index].Key) },
	)
}

// RemoveTicket frees the index of an open ticket.
func (s *State) RemoveTicket(index int32) {
	ticket := &s.tickets[index]
	s.ticketsByID.remove(uint64(ticket.ID), index)
	s.ticketsByKey.remove(requestid.HashKey(&ticket.Key), index)
	if ticket.Class == protocol.Assured {
		s.accounts[ticket.Account].OpenAssuredCount--
	}
	ticket.ID = 0
	s.freeIndexes = append(s.freeIndexes, index)
}
