package ledgerstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func newMeteredTicket(s *State, tenant protocol.TenantID) *Ticket {
	s.LastDecision++
	return &Ticket{ID: s.LastDecision, Key: protocol.NewFreedTicketKey(tenant, s.LastDecision), Arrival: s.Time,
		Account: s.EnsureAccount(tenant, 1), Size: protocol.RequestSize{PromptTokens: 5, MaxTokens: 95}, IsMetered: true}
}

// billTicket admits and closes a ticket of 12 tokens.
func billTicket(s *State, tenant protocol.TenantID) {
	ticket, index := newMeteredTicket(s, tenant), s.GetNextTicketIndex()
	s.AdmitTicket(ticket)
	s.MeterOutcome(ticket, &protocol.Outcome{Billed: true, PromptTokens: 10, CompletionTokens: 2})
	s.RemoveTicket(index)
}

func TestMeterSurvivesASnapshotAndEndsWhenIdle(t *testing.T) {
	s := New()
	s.Time = protocol.Window(100).Start()
	billTicket(&s, 1)
	billTicket(&s, 2)
	s.AdmitTicket(newMeteredTicket(&s, 1))
	snapshot, clone := s.Snapshot(), s.Clone()
	billTicket(&s, 1)
	restored, err := Restore(snapshot.Encode())
	require.NoError(t, err)
	expected := &Meter{Tenant: 1, OpenCount: 1, OpenTokens: 100, Windows: []MeterWindow{{100, 2, 12}}}
	require.Equal(t, expected, restored.FindMeter(1))
	require.Equal(t, expected, clone.FindMeter(1))

	for _, window := range []protocol.Window{159, 160} {
		restored.Time = window.Start()
		restored.RemoveIdleMeters()
		require.NotNil(t, restored.FindMeter(1))
		require.Equal(t, window == 160, restored.FindMeter(2) == nil)
	}
}

// BenchmarkCopyMeters is the part of a snapshot for 10,000 limited tenants that were each active in 20 windows.
func BenchmarkCopyMeters(b *testing.B) {
	s := New()
	for window := range protocol.Window(20) {
		s.Time = window.Start()
		for tenant := range protocol.TenantID(10_000) {
			billTicket(&s, tenant+1)
		}
	}
	for b.Loop() {
		s.copyMeters()
	}
}
