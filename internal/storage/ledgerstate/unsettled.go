package ledgerstate

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// Unsettled is a completed ticket whose result no client is known to have.
type Unsettled struct {
	requestid.Entry
	// Gateway, unless 0, is the only one that can deliver the result, because no client has the request ID.
	Gateway     protocol.Incarnation
	CompletedAt protocol.Time
	// FirstUnavailableAt is the time of the first record.DeliveryUnavailable, or 0.
	FirstUnavailableAt protocol.Time
	Account            uint32 // index in Accounts
	CachedTokens       uint32
	// IsUnavailable says that no record.DeliveryRequested has followed the last record.DeliveryUnavailable.
	// Only the leaders of release 0.4.0 make a credit depend on it.
	IsUnavailable bool
}

// NewCredit returns the record that reverses the ticket's bill.
func (u *Unsettled) NewCredit(cause protocol.Code) record.Credit {
	return record.Credit{Ticket: u.Ticket, Key: u.Key, Model: u.Model, Class: u.Class, Cause: cause,
		PromptTokens: u.PromptTokens, CompletionTokens: u.CompletionTokens, Estimated: u.Estimated,
		CachedTokens: u.CachedTokens}
}

// Code implements codec.Codable.
func (u *Unsettled) Code(c *codec.Coder) {
	u.Entry.Code(c)
	codec.Fixed64(c, &u.Gateway)
	codec.Int(c, &u.CompletedAt)
	codec.Int(c, &u.FirstUnavailableAt)
	codec.Uint(c, &u.Account)
	codec.Uint(c, &u.CachedTokens)
	codec.Flags(c, &u.IsUnavailable)
}

const unsettledPerChunk, spareChunkCount = 256, 16

// unsettledList is a list whose copies share its chunks until they change them. A tenant that fetches no result
// makes it tens of megabytes long, and copying that for growth or a snapshot would stall the shard.
type unsettledList struct {
	chunks []unsettledChunk
	length int32
}

type unsettledChunk struct {
	tickets  *[unsettledPerChunk]Unsettled
	isShared bool
}

func (l *unsettledList) clone() unsettledList {
	for index := range l.chunks {
		l.chunks[index].isShared = true
	}
	return unsettledList{slices.Clone(l.chunks), l.length}
}

func (l *unsettledList) get(index int32) *Unsettled {
	return &l.chunks[index/unsettledPerChunk].tickets[index%unsettledPerChunk]
}

func (l *unsettledList) getWritable(index int32) *Unsettled {
	if chunk := &l.chunks[index/unsettledPerChunk]; chunk.isShared {
		*chunk = unsettledChunk{tickets: new(*chunk.tickets)}
	}
	return l.get(index)
}

func (l *unsettledList) pushBack(ticket *Unsettled) {
	if int(l.length) == unsettledPerChunk*len(l.chunks) {
		l.chunks = append(l.chunks, unsettledChunk{tickets: new([unsettledPerChunk]Unsettled)})
	}
	*l.getWritable(l.length) = *ticket
	l.length++
}

// popBack keeps some empty chunks, so that a steady load allocates none.
func (l *unsettledList) popBack() {
	l.length--
	if lastIndex := len(l.chunks) - 1; lastIndex > 2*int(l.length)/unsettledPerChunk+spareChunkCount {
		l.chunks = slices.Delete(l.chunks, lastIndex, lastIndex+1)
	}
}

// Code implements codec.Codable. It sorts by ticket, because the order depends on where a replica restored from.
func (l *unsettledList) Code(c *codec.Coder) {
	tickets := make([]*Unsettled, l.length)
	for index := range l.length {
		tickets[index] = l.get(index)
	}
	slices.SortFunc(tickets, func(a, b *Unsettled) int { return cmp.Compare(a.Ticket, b.Ticket) })
	codec.SliceFunc(c, &tickets, func(c *codec.Coder, ticket **Unsettled) {
		if c.IsDecoding() {
			l.pushBack(&Unsettled{})
			*ticket = l.get(l.length - 1)
		}
		(*ticket).Code(c)
	})
}

// An account has room for minUnsettledTickets, and beyond that for no more than remain of maxUnsettledTickets, so it
// never takes the room of the others. Without room, a leader refuses its best-effort requests.
const (
	maxUnsettledTickets = 1 << 20
	minUnsettledTickets = 1 << 12
)

// HasUnsettledRoom reports whether an account has fewer unsettled tickets than its share.
func (s *State) HasUnsettledRoom(account uint32) bool {
	return s.GetAccountUnsettledCount(account) < max(minUnsettledTickets, maxUnsettledTickets-s.GetUnsettledCount())
}

// HasUnsettledRoomForAll is true only if HasUnsettledRoom is for every account. It needs no search for one.
func (s *State) HasUnsettledRoomForAll() bool { return s.GetUnsettledCount() < maxUnsettledTickets/2 }

// GetUnsettledCount returns the count of unsettled tickets.
func (s *State) GetUnsettledCount() int { return int(s.unsettled.length) }

// GetAccountUnsettledCount returns the count of an account's unsettled tickets.
func (s *State) GetAccountUnsettledCount(account uint32) int {
	return int(s.accounts[account].unsettledCount)
}

// GetUnsettled returns the unsettled ticket at index, for reading. Their order differs between replicas.
func (s *State) GetUnsettled(index int) *Unsettled { return s.unsettled.get(int32(index)) }

func (s *State) findUnsettledIndex(id protocol.DecisionID) int32 {
	index := *s.unsettledByID.getHead(uint64(id))
	for index != noIndex && s.unsettled.get(index).Ticket != id {
		index = s.unsettledByID.next[index]
	}
	return index
}

// FindUnsettled returns an unsettled ticket, for reading, or nil.
func (s *State) FindUnsettled(id protocol.DecisionID) *Unsettled {
	if index := s.findUnsettledIndex(id); index != noIndex {
		return s.unsettled.get(index)
	}
	return nil
}

// FindWritableUnsettled is FindUnsettled for a change.
func (s *State) FindWritableUnsettled(id protocol.DecisionID) *Unsettled {
	if index := s.findUnsettledIndex(id); index != noIndex {
		return s.unsettled.getWritable(index)
	}
	return nil
}

// InsertUnsettled appends an unsettled ticket.
func (s *State) InsertUnsettled(ticket *Unsettled) {
	s.unsettled.pushBack(ticket)
	s.unsettledByID.add(uint64(ticket.Ticket), s.unsettled.length-1,
		func(index int32) uint64 { return uint64(s.unsettled.get(index).Ticket) })
	s.accounts[ticket.Account].unsettledCount++
}

// RemoveUnsettled removes the ticket with that id, if it is unsettled, and moves the last one to its index.
func (s *State) RemoveUnsettled(id protocol.DecisionID) {
	index, lastIndex := s.findUnsettledIndex(id), s.unsettled.length-1
	if index == noIndex {
		return
	}
	s.accounts[s.unsettled.get(index).Account].unsettledCount--
	s.unsettledByID.remove(uint64(id), index)
	if last := s.unsettled.get(lastIndex); index != lastIndex {
		s.unsettledByID.remove(uint64(last.Ticket), lastIndex)
		s.unsettledByID.insert(uint64(last.Ticket), index)
		*s.unsettled.getWritable(index) = *last
	}
	s.unsettled.popBack()
}
