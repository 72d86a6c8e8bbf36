package protocol

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
)

// FanIn is what a leader asks of a gateway, so that its input does not grow with the count of gateways.
type FanIn struct {
	// FlushInterval is the least average time between two batches.
	FlushInterval time.Duration
	// RetryInterval is the time in which the leader can take one packet from every gateway. It paces what
	// all gateways send at once after a fault.
	RetryInterval time.Duration
}

// Code implements codec.Codable.
func (f *FanIn) Code(c *codec.Coder) {
	codec.Duration(c, &f.FlushInterval)
	codec.Duration(c, &f.RetryInterval)
}
