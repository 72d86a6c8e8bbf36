package protocol

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
)

// InFloorMemory is a gateway's memory for the open requests that may be in-floor.
type InFloorMemory struct {
	// TenantBytes is for each tenant with a contract. PoolBytes is divided among them in addition.
	TenantBytes, PoolBytes int64
}

// GatewayProfile is what a gateway tells each guard of itself, for status and apply. No decision on a request reads it.
type GatewayProfile struct {
	// RoundTrip is the smoothed time from a batch to its reply, for the slowest shard. A request takes two: one for
	// its admission and one for its outcome.
	RoundTrip time.Duration
	Memory    InFloorMemory
	// GatewayName is its --name. Gateways may share a certificate, and so the name in that.
	GatewayName string
}

// Code implements codec.Codable.
func (p *GatewayProfile) Code(c *codec.Coder) {
	codec.Duration(c, &p.RoundTrip)
	codec.Int(c, &p.Memory.TenantBytes)
	codec.Int(c, &p.Memory.PoolBytes)
	codec.String(c, &p.GatewayName)
}
