package ledgerstate

import (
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
	// IsUnavailable says that no record.DeliveryRequested has followed the last record.DeliveryUnavailable.
	IsUnavailable bool
}

// NewCredit returns the record that reverses the ticket's bill.
func (u *Unsettled) NewCredit(cause protocol.Code) record.Credit {
	return record.Credit{Ticket: u.Ticket, Key: u.Key, Model: u.Model, Class: u.Class, Cause: cause,
		PromptTokens: u.PromptTokens, CompletionTokens: u.CompletionTokens, Estimated: u.Estimated}
}

// Code implements codec.Codable.
func (u *Unsettled) Code(c *codec.Coder) {
	u.Entry.Code(c)
	codec.Fixed64(c, &u.Gateway)
	codec.Int(c, &u.CompletedAt)
	codec.Int(c, &u.FirstUnavailableAt)
	codec.Uint(c, &u.Account)
	codec.Flags(c, &u.IsUnavailable)
}

// GetUnsettledTickets returns the unsettled tickets, in an order that differs between replicas.
func (s *State) GetUnsettledTickets() []Unsettled { return s.unsettled }

// GetUnsettledCount returns the count of an account's unsettled tickets.
func (s *State) GetUnsettledCount(account uint32) int { return int(s.accounts[account].unsettledCount) }

func (s *State) findUnsettledIndex(id protocol.DecisionID) int32 {
	index := *s.unsettledByID.getHead(uint64(id))
	for index != noIndex && s.unsettled[index].Ticket != id {
		index = s.unsettledByID.next[index]
	}
	return index
}

// FindUnsettled returns an unsettled ticket, or nil.
func (s *State) FindUnsettled(id protocol.DecisionID) *Unsettled {
	if index := s.findUnsettledIndex(id); index != noIndex {
		return &s.unsettled[index]
	}
	return nil
}

// InsertUnsettled appends an unsettled ticket.
func (s *State) InsertUnsettled(ticket *Unsettled) {
	s.unsettled = append(s.unsettled, *ticket)
	s.unsettledByID.add(uint64(ticket.Ticket), int32(len(s.unsettled)-1),
		func(index int32) uint64 { return uint64(s.unsettled[index].Ticket) })
	s.accounts[ticket.Account].unsettledCount++
}

// RemoveUnsettled removes the ticket with that id, if it is unsettled, and moves the last one to its index.
func (s *State) RemoveUnsettled(id protocol.DecisionID) {
	index, lastIndex := s.findUnsettledIndex(id), int32(len(s.unsettled)-1)
	if index == noIndex {
		return
	}
	s.accounts[s.unsettled[index].Account].unsettledCount--
	s.unsettledByID.remove(uint64(id), index)
	if last := &s.unsettled[lastIndex]; index != lastIndex {
		s.unsettledByID.remove(uint64(last.Ticket), lastIndex)
		s.unsettledByID.insert(uint64(last.Ticket), index)
		s.unsettled[index] = *last
	}
	s.unsettled = s.unsettled[:lastIndex]
}
