package ledgerstate

import (
	"slices"
	"strings"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// WindowCosts are a floor's amounts in one window. A request costs 1 under a request floor, and its weighted tokens
// times catalog.TokenWeightScale under a token floor.
type WindowCosts struct {
	Window protocol.Window
	// Carry is the balance at the end of the previous window. It is negative for a debt.
	Carry int64
	// Unbacked is what a shortfall has withheld from Carry, and the contract still owes. It is 0 in cluster version 0.
	Unbacked int64
	// Offered sums the in-floor requests, and Assured the admitted ones among them.
	Offered, Assured int64
}

// GetOpeningBalances returns what a token floor owes in the window, and the part that capacity backs.
func (w *WindowCosts) GetOpeningBalances(contract *catalog.Contract) (owed, backed int64) {
	floor, reserved, burst := contract.GetCostLimits()
	if owed = min(w.Carry+w.Unbacked+floor, burst); reserved == floor {
		return owed, owed
	}
	return owed, min(w.Carry+reserved, contract.GetReservedBurst())
}

// Balance is the state of a token floor.
type Balance struct {
	windows [WindowCount]WindowCosts
	// LastWindow is the last one whose Carry is computed.
	LastWindow protocol.Window
	// LastFullWindow is the last one whose gain exceeded the burst. It is 0 in cluster version 0.
	LastFullWindow protocol.Window
	// Version rises with each decision, to at least its time.
	Version protocol.Time
	// Settled is of the outcomes on the shard that has the Balance.
	Settled Settlements
	// inherited has those of other shards that the windows include. It is replaced, never modified.
	inherited []Settlements
}

// Settlements sums what the outcomes on one shard have charged to a token floor, beyond their estimates.
type Settlements struct {
	// Shard is not set in Balance.Settled, except in a Handover.
	Shard protocol.ShardID
	Count uint64
	Cost  int64
	// LastWindow is that of the last outcome.
	LastWindow protocol.Window
}

// Code implements codec.Codable.
func (s *Settlements) Code(c *codec.Coder) {
	codec.Uint(c, &s.Shard)
	codec.Uint(c, &s.Count)
	codec.Int(c, &s.Cost)
	codec.Int(c, &s.LastWindow)
}

// Merge combines b, the balance of shard, with that of a former owner. It keeps the windows of the later decision, and
// returns the settlements that those lack, each with only the missing Cost.
func (b *Balance) Merge(shard protocol.ShardID, former *Balance) (missing []Settlements) {
	own := b.Settled
	known, others := append(slices.Clone(b.inherited), own), append(slices.Clone(former.inherited), former.Settled)
	known[len(known)-1].Shard = shard
	if former.Version > b.Version || b.Version == 0 {
		*b, known, others = *former, others, known
	}
	for _, other := range others {
		index := slices.IndexFunc(known, func(included Settlements) bool { return included.Shard == other.Shard })
		if index < 0 {
			index, known = len(known), append(known, Settlements{Shard: other.Shard})
		}
		if other.Count > known[index].Count {
			missing = append(missing, Settlements{Cost: other.Cost - known[index].Cost, LastWindow: other.LastWindow})
			known[index] = other
		}
	}
	b.Settled = own
	b.inherited = slices.DeleteFunc(known, func(included Settlements) bool { return included.Shard == shard })
	return missing
}

// FindLastFullWindow returns LastFullWindow, or now if its gain exceeds the burst, which cluster version 0 knows too.
func (b *Balance) FindLastFullWindow(now protocol.Window, contract *catalog.Contract) protocol.Window {
	if _, reserved, burst := contract.GetCostLimits(); b.GetWindow(now).Carry+reserved > burst {
		return now
	}
	return b.LastFullWindow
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
	b.Settled.Code(c)
	codec.Slice(c, &b.inherited)
	if c.GetClusterVersion() >= 1 {
		codec.Int(c, &b.LastFullWindow)
		for index := range b.windows {
			codec.Int(c, &b.windows[index].Unbacked)
		}
	}
}

// Handover is what a tenant's former owners know of its limits and one contract, beyond a protocol.Redirect's counts.
type Handover struct {
	Balance    Balance
	OpenCounts []OpenCount
	// Loads is empty in cluster version 0.
	Loads []MeterLoad
}

// OpenCount counts the open assured tickets of one owner.
type OpenCount struct {
	Shard protocol.ShardID
	Count uint32
}

// SetOpenCount replaces an earlier count of shard. A request passes a shard twice if it races with a move back.
func (h *Handover) SetOpenCount(shard protocol.ShardID, count uint32) {
	h.OpenCounts = slices.DeleteFunc(h.OpenCounts, func(open OpenCount) bool { return open.Shard == shard })
	h.OpenCounts = append(h.OpenCounts, OpenCount{shard, count})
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
	if c.GetClusterVersion() >= 1 {
		codec.Slice(c, &h.Loads)
	}
}

// versionPrefix precedes a Handover that names its cluster version. In version 0 it would be a negative LastWindow.
const versionPrefix = "\x01"

// Encode returns the value of protocol.Redirect.Handover.
func (h *Handover) Encode(version codec.ClusterVersion) string {
	if version == 0 {
		return string(codec.Append(nil, h))
	}
	return string(codec.AppendVersion([]byte(versionPrefix), version, codec.Message{Value: h}))
}

// DecodeHandover returns the Handover of redirect. It is zero if redirect has none, or a malformed one.
func DecodeHandover(redirect *protocol.Redirect) (handover Handover) {
	if redirect.Handover == "" {
		return handover
	}
	data, hasVersion := strings.CutPrefix(redirect.Handover, versionPrefix)
	decoder := codec.NewDecoder([]byte(data))
	if hasVersion {
		codec.BeginMessage(&decoder)
	}
	if handover.Code(&decoder); decoder.Err() != nil {
		return Handover{}
	}
	return handover
}
