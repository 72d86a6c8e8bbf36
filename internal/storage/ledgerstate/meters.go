package ledgerstate

import (
	"cmp"
	"maps"
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// MeterWindowCount is the count of windows in which billed tokens count toward tokens_per_minute.
const MeterWindowCount = 60

// Meter counts the metered tickets of one tenant, over all pools. It exists only while it has recent or open ones.
type Meter struct {
	Tenant    protocol.TenantID
	OpenCount uint32
	// OpenTokens sums the estimates of the open tickets.
	OpenTokens uint64
	// Windows, in ascending order, omits those without a count. The first ones may have expired.
	Windows []MeterWindow
}

// MeterWindow has the admissions that arrived in a window, except those of request floors, and the tokens billed in it.
type MeterWindow struct {
	Window   protocol.Window
	Requests uint32
	Tokens   uint64
}

// findWindow searches from the end, where nearly every window of interest is.
func (m *Meter) findWindow(window protocol.Window) (index int, found bool) {
	index = len(m.Windows)
	for index > 0 && m.Windows[index-1].Window >= window {
		index--
	}
	return index, index < len(m.Windows) && m.Windows[index].Window == window
}

// CountRequests returns the Requests of a window.
func (m *Meter) CountRequests(window protocol.Window) uint32 {
	if index, found := m.findWindow(window); found {
		return m.Windows[index].Requests
	}
	return 0
}

// ListRecentWindows returns the windows that have not expired by now.
func (m *Meter) ListRecentWindows(now protocol.Window) []MeterWindow {
	recent := m.Windows
	for len(recent) > 0 && recent[0].Window <= now-MeterWindowCount {
		recent = recent[1:]
	}
	return recent
}

func (m *Meter) ensureWindow(window, now protocol.Window) *MeterWindow {
	m.Windows = m.ListRecentWindows(now)
	index, found := m.findWindow(window)
	if !found {
		m.Windows = slices.Insert(m.Windows, index, MeterWindow{Window: window})
	}
	return &m.Windows[index]
}

// Code implements codec.Codable.
func (m *Meter) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tenant)
	codec.Uint(c, &m.OpenCount)
	codec.Uint(c, &m.OpenTokens)
	codec.SliceFunc(c, &m.Windows, func(c *codec.Coder, window *MeterWindow) {
		codec.Int(c, &window.Window)
		codec.Uint(c, &window.Requests)
		codec.Uint(c, &window.Tokens)
	})
}

// estimateTokens returns what an open ticket counts until its bill is known.
func estimateTokens(ticket *Ticket) uint64 {
	return uint64(ticket.Size.GetMinPromptTokens()) + uint64(ticket.Size.MaxTokens)
}

// FindMeter returns a tenant's meter, for reading, or nil.
func (s *State) FindMeter(tenant protocol.TenantID) *Meter { return s.meters[tenant] }

func (s *State) ensureMeter(tenant protocol.TenantID) *Meter {
	meter := s.meters[tenant]
	if meter == nil {
		meter = &Meter{Tenant: tenant}
		s.meters[tenant] = meter
	}
	return meter
}

// AdmitTicket is InsertTicket for a new ticket, which it counts if it is metered.
func (s *State) AdmitTicket(ticket *Ticket) {
	s.InsertTicket(ticket)
	if !ticket.IsMetered {
		return
	}
	meter, window := s.ensureMeter(ticket.Key.Tenant()), ticket.Arrival.Window()
	meter.OpenCount++
	meter.OpenTokens += estimateTokens(ticket)
	if ticket.Class != protocol.Assured || s.GetContract(ticket.Account, window).IsTokenFloor() {
		meter.ensureWindow(window, s.Time.Window()).Requests++
	}
}

// MeterOutcome replaces the estimate of a metered ticket with its bill.
func (s *State) MeterOutcome(ticket *Ticket, outcome *protocol.Outcome) {
	if !ticket.IsMetered {
		return
	}
	meter, now := s.ensureMeter(ticket.Key.Tenant()), s.Time.Window()
	meter.OpenCount--
	meter.OpenTokens -= estimateTokens(ticket)
	if outcome.Billed {
		meter.ensureWindow(now, now).Tokens += uint64(outcome.PromptTokens) + uint64(outcome.CompletionTokens)
	}
}

// RemoveIdleMeters forgets the meters whose counts are all 0.
func (s *State) RemoveIdleMeters() {
	maps.DeleteFunc(s.meters, func(_ protocol.TenantID, meter *Meter) bool {
		return meter.OpenCount == 0 && len(meter.ListRecentWindows(s.Time.Window())) == 0
	})
}

// meterList is a copy of a State's meters, in any order.
type meterList []Meter

// copyMeters makes two allocations, however many meters there are.
func (s *State) copyMeters() meterList {
	meters, windowCount := make(meterList, 0, len(s.meters)), 0
	for _, meter := range s.meters {
		meters, windowCount = append(meters, *meter), windowCount+len(meter.Windows)
	}
	windows := make([]MeterWindow, windowCount)
	for index := range meters {
		count := copy(windows, meters[index].Windows)
		meters[index].Windows, windows = windows[:count:count], windows[count:]
	}
	return meters
}

func (l meterList) buildIndex() map[protocol.TenantID]*Meter {
	meters := make(map[protocol.TenantID]*Meter, len(l))
	for index := range l {
		meters[l[index].Tenant] = &l[index]
	}
	return meters
}

// Code implements codec.Codable.
func (l *meterList) Code(c *codec.Coder) {
	slices.SortFunc(*l, func(a, b Meter) int { return cmp.Compare(a.Tenant, b.Tenant) })
	codec.Slice(c, (*[]Meter)(l))
}
