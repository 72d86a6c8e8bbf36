package catalog

import "github.com/floorguard/floorguard/internal/net/codec"

// Limits bound a tenant's admissions over all pools. A field of 0 is no limit. They refuse no in-floor request.
type Limits struct {
	RequestsPerSecond, MaxConcurrency uint32
	TokensPerMinute                   uint64
}

// IsZero reports whether there is no limit.
func (l Limits) IsZero() bool { return l == Limits{} }

// Code implements codec.Codable.
func (l *Limits) Code(c *codec.Coder) {
	codec.Uint(c, &l.RequestsPerSecond)
	codec.Uint(c, &l.MaxConcurrency)
	codec.Uint(c, &l.TokensPerMinute)
}
