package ledgerstate

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// Version 1 has no retained generations, no Usage.EstimatedRequests and nothing about moves of tenants.
// Version 3 adds the skipped decision IDs, Ticket.IsCancelRequested and RequestSize.EarlierReasoningTokens.
// Version 4 adds RequestSize.MultibyteTokens and a flag in each Gateway, which version 5 drops.
// Version 5 adds Usage.CreditedRequests, Usage.CachedTokens, token floors and the unsettled tickets.
// A snapshot is encoded in snapshotVersion plus the cluster version of its last entry.
const (
	firstSnapshotVersion     = 1
	skippedSnapshotVersion   = 3
	finalFlagSnapshotVersion = 4
	snapshotVersion          = 5
)

// Snapshot is an immutable copy of a ledger. Equal ledgers encode to equal bytes.
type Snapshot struct {
	Position
	plans    catalog.Plans
	tickets  []Ticket
	accounts []Account
	gateways []Gateway
	closed   tableChunks
	retained []tableChunks

	ownerships []catalog.Ownership
	skipped    []decisionGap
	unsettled  unsettledList
	meters     meterList
}

// tableChunks are the entries of a requestid.Table, which are encoded as one slice.
type tableChunks [][]requestid.Entry

func (t *tableChunks) countEntries() (count int) {
	for _, chunk := range *t {
		count += len(chunk)
	}
	return count
}

// Code implements codec.Codable.
func (t *tableChunks) Code(c *codec.Coder) {
	if c.IsDecoding() {
		*t = make(tableChunks, 1)
		codec.Slice(c, &(*t)[0])
		return
	}
	count := uint64(t.countEntries())
	codec.Uint(c, &count)
	for _, chunk := range *t {
		for index := range chunk {
			chunk[index].Code(c)
		}
	}
}

func (t *tableChunks) buildTable() *requestid.Table {
	table := requestid.NewTable(t.countEntries())
	for _, chunk := range *t {
		for index := range chunk {
			table.Put(&chunk[index])
		}
	}
	return table
}

// Snapshot captures the ledger between two entries, without copying its request IDs.
func (s *State) Snapshot() *Snapshot {
	snapshot := &Snapshot{
		Position: s.Position,
		plans:    s.Plans,
		tickets:  slices.Clone(s.tickets),
		accounts: slices.Clone(s.accounts),
		gateways: s.copyGateways(),
		closed:   s.closed.GetChunks(),

		ownerships: s.Ownerships,
		skipped:    s.skipped,
		unsettled:  s.unsettled.clone(),
		meters:     s.copyMeters(),
	}
	for _, table := range s.retained {
		snapshot.retained = append(snapshot.retained, table.GetChunks())
	}
	return snapshot
}

// Restore builds a state from an encoded Snapshot.
func Restore(data []byte) (State, error) {
	var snapshot Snapshot
	if err := codec.Decode(data, &snapshot); err != nil {
		return State{}, err
	}
	if uint64(len(snapshot.retained)) > snapshot.Generation {
		return State{}, codec.ErrMalformed
	}
	s := New()
	s.Position, s.closed = snapshot.Position, snapshot.closed.buildTable()
	for index := range snapshot.accounts {
		s.insertAccount(&snapshot.accounts[index])
	}
	for _, ticket := range snapshot.tickets {
		if int(ticket.Account) >= len(s.accounts) || ticket.Class > protocol.Assured {
			return State{}, codec.ErrMalformed
		}
		s.InsertTicket(&ticket)
	}
	for index := range snapshot.unsettled.length {
		ticket := snapshot.unsettled.get(index)
		if int(ticket.Account) >= len(s.accounts) || ticket.Class > protocol.Assured {
			return State{}, codec.ErrMalformed
		}
		s.InsertUnsettled(ticket)
	}
	for _, gateway := range snapshot.gateways {
		s.gateways[gateway.Incarnation] = &gateway
	}
	for _, chunks := range snapshot.retained {
		s.retained = append(s.retained, chunks.buildTable())
	}
	s.meters = snapshot.meters.buildIndex()
	s.SetPlans(snapshot.plans)
	s.Ownerships, s.skipped = snapshot.ownerships, snapshot.skipped
	return s, nil
}

func (s *State) copyGateways() []Gateway {
	gateways := make([]Gateway, 0, len(s.gateways))
	for _, gateway := range s.gateways {
		gateways = append(gateways, *gateway)
		gateways[len(gateways)-1].Decided = slices.Clone(gateway.Decided)
	}
	slices.SortFunc(gateways, func(a, b Gateway) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	return gateways
}

// Code implements codec.Codable.
func (s *Snapshot) Code(c *codec.Coder) {
	// Indexes depend on where a replica restored from, so they are not stored.
	s.tickets = slices.DeleteFunc(s.tickets, func(ticket Ticket) bool { return ticket.ID == 0 })
	slices.SortFunc(s.tickets, func(a, b Ticket) int { return cmp.Compare(a.ID, b.ID) })
	version := codec.BeginFormat(c, snapshotVersion, &s.ClusterVersion)
	codec.Int(c, &s.Time)
	codec.Int(c, &s.LeaseUntil)
	codec.Uint(c, &s.LastDecision)
	codec.Uint(c, &s.LastAssignment)
	codec.Uint(c, &s.PlansVersion)
	codec.Uint(c, &s.Generation)
	codec.Int(c, &s.PruneThrough)
	codec.Flags(c, &s.LearnerFallback)
	if version >= snapshotVersion {
		s.plans.CodeEditsOfNothing(c)
	} else {
		codec.Slice(c, (*[]catalog.Plan)(&s.plans))
	}
	codec.SliceFunc(c, &s.tickets, codeTicket)
	codec.SliceFunc(c, &s.accounts, func(c *codec.Coder, account *Account) { codeAccount(c, account, version) })
	codec.SliceFunc(c, &s.gateways, func(c *codec.Coder, gateway *Gateway) { codeGateway(c, gateway, version) })
	s.closed.Code(c)
	if version > firstSnapshotVersion {
		codec.Slice(c, &s.retained)
		codec.Int(c, &s.OldRulesTime)
		codec.Uint(c, &s.Shard)
		codec.Slice(c, &s.ownerships)
	} else {
		s.OldRulesTime = s.Time
	}
	if version >= skippedSnapshotVersion {
		codec.Slice(c, &s.skipped)
	}
	if version > finalFlagSnapshotVersion {
		s.unsettled.Code(c)
		s.meters.Code(c)
	}
	if s.ClusterVersion >= 1 {
		codec.Int(c, &s.GatewayHeardAt)
		codec.Int(c, &s.GatewaysResumedAt)
	}
}

// Encode is codec.Append to a buffer that rarely needs to grow.
func (s *Snapshot) Encode() []byte {
	const typicalEntryBytes, typicalTicketBytes = 52, 96
	capacity := typicalEntryBytes*s.closed.countEntries() + typicalTicketBytes*(len(s.tickets)+int(s.unsettled.length))
	return codec.Append(make([]byte, 0, capacity), s)
}

func codeTicket(c *codec.Coder, ticket *Ticket) {
	codec.Uint(c, &ticket.ID)
	codec.Array(c, ticket.Key[:])
	codec.Fixed64(c, &ticket.BodyHash)
	codec.Int(c, &ticket.Arrival)
	codec.Int(c, &ticket.EmbeddedWindow)
	codec.Fixed64(c, &ticket.Gateway)
	codec.Uint(c, &ticket.Handle)
	codec.Uint(c, &ticket.Assignment)
	codec.Uint(c, &ticket.Worker)
	hasEstimate := ticket.Estimate != 0
	if codec.FlaggedUint(c, &ticket.Account, &hasEstimate); hasEstimate {
		codec.Int(c, &ticket.Estimate)
	}
	ticket.Size.Code(c)
	codec.Uint(c, &ticket.Class)
	codec.Uint(c, &ticket.Priority)
	hasAdapter := ticket.Adapter != 0 // only in version 5
	codec.Flags(c, &ticket.Conforming, &ticket.Stream, &ticket.Shared, &ticket.IsCancelRequested, &hasAdapter,
		&ticket.IsMetered)
	codec.OptionalUint(c, hasAdapter, &ticket.Adapter)
}

func codeAccount(c *codec.Coder, account *Account, version uint8) {
	codec.Uint(c, &account.Tenant)
	codec.Uint(c, &account.Model)
	for index := range account.Windows {
		counts := &account.Windows[index]
		codec.Int(c, &counts.Window)
		codec.Uint(c, &counts.Offered)
		codec.Uint(c, &counts.Assured)
	}
	for class := range account.Usage {
		usage := &account.Usage[class]
		usage.CodeTotals(c)
		if version > firstSnapshotVersion {
			codec.Uint(c, &usage.EstimatedRequests)
		}
		if version > finalFlagSnapshotVersion {
			codec.Uint(c, &usage.CreditedRequests)
			codec.Uint(c, &usage.CachedTokens)
		}
	}
	if version > firstSnapshotVersion {
		codec.Int(c, &account.LastEmbeddedWindow)
	}
	if version > finalFlagSnapshotVersion {
		account.Balance.Code(c)
	}
}

func codeGateway(c *codec.Coder, gateway *Gateway, version uint8) {
	codec.Fixed64(c, &gateway.Incarnation)
	codec.Int(c, &gateway.LastSeen)
	codec.Uint(c, &gateway.DecidedBelow)
	codec.Uint(c, &gateway.HighestHandle)
	codec.Int(c, &gateway.CountedThrough)
	codec.Uint(c, &gateway.CountedParts)
	if version == finalFlagSnapshotVersion {
		codec.Flags(c, new(bool))
	}
	codec.SliceFunc(c, &gateway.Decided, func(c *codec.Coder, decided *Decided) {
		codec.Uint(c, &decided.Handle)
		codec.Uint(c, &decided.ID)
		codec.Uint(c, &decided.Cause)
	})
}
