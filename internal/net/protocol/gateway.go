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

// GatewayRegistration states the windows in which one gateway process may answer tenants. Every shard expects its
// Counts for each of them. It is the payload of FrameGatewayRegistration, and part of the catalog's format.
type GatewayRegistration struct {
	Incarnation Incarnation
	Name        string
	// Endpoint is the host name and the address of the tenant API. IsListening is set once the gateway has bound it.
	Endpoint    string
	IsListening bool
	// Windows.Last is 0 while the gateway may be running.
	Windows WindowSpan
	// IsFinal is set if the gateway itself has set Windows.Last, at its shutdown.
	IsFinal bool
	// RequestedCell is the gateway's --cell, if HasRequestedCell is set.
	RequestedCell    ShardID
	HasRequestedCell bool
	// Cell is the shard with which the gateway keeps a standing session. Only the control leader sets it.
	Cell ShardID
}

// IsOpen reports whether the gateway may still be running.
func (r *GatewayRegistration) IsOpen() bool { return r.Windows.Last == 0 }

// Code implements codec.Codable.
func (r *GatewayRegistration) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	CodeGatewayRegistration(c, r)
}

// CodeGatewayRegistration codes r as a part of another message.
func CodeGatewayRegistration(c *codec.Coder, r *GatewayRegistration) {
	codec.Fixed64(c, &r.Incarnation)
	codec.String(c, &r.Name)
	codec.String(c, &r.Endpoint)
	codec.Int(c, &r.Windows.First)
	codec.Int(c, &r.Windows.Last)
	codec.Flags(c, &r.IsFinal, &r.IsListening, &r.HasRequestedCell)
	codec.Uint(c, &r.RequestedCell)
	codec.Uint(c, &r.Cell)
}
