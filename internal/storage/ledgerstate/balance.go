package ledgerstate

import (
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// WindowCosts are a floor's amounts in one window. A request costs 1 under a request floor, and its weighted tokens
// times catalog.TokenWeightScale under a token floor.
type WindowCosts struct {
	Window protocol.Window
	// Carry is the balance at the end of the previous window. It is negative for a debt.
	Carry int64
	// Offered sums the in-floor requests, and Assured the admitted ones among them.
	Offered, Assured int64
}

// Balance is the state of a token floor.
type Balance struct {
	windows [WindowCount]WindowCosts
	// LastWindow is the last one whose Carry is computed.
	LastWindow protocol.Window
	// Version rises with each decision, to at least its time. InheritedVersion is that of the former owner's balance
	// from which the windows were copied.
	Version, InheritedVersion protocol.Time
	// Settled sums what outcomes on this shard have charged, and Inherited what those on former owners have.
	Settled, Inherited int64
	// SettledAt is the window of the last of those outcomes.
	SettledAt protocol.Window
}

// GetWindow returns the costs of window. It discards those of the window WindowCount before it.
func (b *Balance) GetWindow(window protocol.Window) *WindowCosts {
	costs := &b.windows[uint64(window)%WindowCount]
	if costs.Window != window {
		*costs = WindowCosts{Window: window}
	}
	return costs
}

// Code implements codec.Codable.
func (b *Balance) Code(c *codec.Coder) {
	if codec.Int(c, &b.LastWindow); b.LastWindow == 0 {
		return
	}
	for index := range b.windows {
		costs := &b.windows[index]
		codec.Delta(c, &costs.Window, b.LastWindow)
		codec.Int(c, &costs.Carry)
		codec.Int(c, &costs.Assured)
		codec.Delta(c, &costs.Offered, costs.Assured)
	}
	codec.Int(c, &b.Version)
	codec.Delta(c, &b.InheritedVersion, b.Version)
	codec.Int(c, &b.Settled)
	codec.Int(c, &b.Inherited)
	codec.Delta(c, &b.SettledAt, b.LastWindow)
}

// Handover is what a tenant's former owners know of one contract, beyond the counts in a protocol.Redirect.
type Handover struct {
	Balance    Balance
	OpenCounts []OpenCount
}

// OpenCount counts the open assured tickets of one owner.
type OpenCount struct {
	Shard protocol.ShardID
	Count uint32
}

// SumOpenCounts omits those of shard, to which the tenant may be returning.
func (h Handover) SumOpenCounts(shard protocol.ShardID) (sum uint32) {
	for _, open := range h.OpenCounts {
		if open.Shard != shard {
			sum += open.Count
		}
	}
	return sum
}

// Code implements codec.Codable.
func (h *Handover) Code(c *codec.Coder) {
	h.Balance.Code(c)
	codec.SliceFunc(c, &h.OpenCounts, func(c *codec.Coder, open *OpenCount) {
		codec.Uint(c, &open.Shard)
		codec.Uint(c, &open.Count)
	})
}

// Encode returns the value of protocol.Redirect.Handover.
func (h *Handover) Encode() string { return string(codec.Append(nil, h)) }

// DecodeHandover returns the Handover of redirect. It is zero if redirect has none, or a malformed one.
func DecodeHandover(redirect *protocol.Redirect) (handover Handover) {
	if redirect.Handover == "" {
		return handover
	}
	decoder := codec.NewDecoder([]byte(redirect.Handover))
	if handover.Code(&decoder); decoder.Err() != nil {
		return Handover{}
	}
	return handover
}
