package shard

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// hostPressures relays ShardRequest.Pressure to the other gateways of the same host, which compete for its cores.
type hostPressures map[uint32]protocol.RecentPressure

func (h *hostPressures) record(request *protocol.ShardRequest, elapsed time.Duration) {
	if request.Pressure == 0 {
		return
	} else if *h == nil {
		*h = hostPressures{}
	}
	recent := (*h)[request.Host]
	recent.Record(elapsed, request.Pressure)
	(*h)[request.Host] = recent
}

// getPressure returns ShardReply.HostPressure.
func (h hostPressures) getPressure(host uint32, elapsed time.Duration) protocol.Pressure {
	recent := h[host]
	pressure := recent.Get(elapsed)
	if pressure == 0 {
		delete(h, host)
	}
	return pressure
}
