package ledgerstate

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// MeterLoad is what the Meter of one owner of a moved tenant counts against a request.
type MeterLoad struct {
	Shard protocol.ShardID
	// Requests are those of the request's window. Tokens has the recent bills and the estimates of the open tickets.
	OpenCount, Requests uint32
	Tokens              uint64
}

// Code implements codec.Codable.
func (l *MeterLoad) Code(c *codec.Coder) {
	codec.Uint(c, &l.Shard)
	codec.Uint(c, &l.OpenCount)
	codec.Uint(c, &l.Requests)
	codec.Uint(c, &l.Tokens)
}

// AddMeterLoad adds this shard's load of the tenant to the redirect of a request of window.
func (s *State) AddMeterLoad(redirect *protocol.Redirect, tenant protocol.TenantID, window protocol.Window) {
	meter := s.meters[tenant]
	if meter == nil || s.ClusterVersion == 0 {
		return
	}
	load := MeterLoad{Shard: s.Shard, OpenCount: meter.OpenCount, Requests: meter.CountRequests(window),
		Tokens: meter.OpenTokens}
	for _, recent := range meter.ListRecentWindows(max(window, s.Time.Window())) {
		load.Tokens += recent.Tokens
	}
	handover := DecodeHandover(redirect)
	// A request passes a shard twice if it races with a move back.
	handover.Loads = slices.DeleteFunc(handover.Loads, func(other MeterLoad) bool { return other.Shard == s.Shard })
	handover.Loads = append(handover.Loads, load)
	redirect.Handover = handover.Encode(s.ClusterVersion)
}

// SumFormerLoads returns the sum of the loads in redirect, without that of this shard.
func (s *State) SumFormerLoads(redirect *protocol.Redirect) (sum MeterLoad) {
	if redirect.Handover == "" {
		return sum
	}
	for _, load := range DecodeHandover(redirect).Loads {
		if load.Shard != s.Shard {
			sum.OpenCount, sum.Requests = sum.OpenCount+load.OpenCount, sum.Requests+load.Requests
			sum.Tokens += load.Tokens
		}
	}
	return sum
}
