package protocol

import "github.com/floorguard/floorguard/internal/net/codec"

// LimitKind names one of a tenant's limits.
type LimitKind uint8

// The limits.
const (
	LimitNone LimitKind = iota
	LimitRequests
	LimitTokens
	LimitConcurrency
)

// String returns the limit's name in the tenants file.
func (k LimitKind) String() string {
	return getName([]string{"limits", "requests_per_second", "tokens_per_minute", "max_concurrency"}, uint8(k))
}

// ReachedLimit explains CodeRateLimited.
type ReachedLimit struct {
	Kind LimitKind
	// Until is the first window in which the limit can admit a request. It is 0 if the end of any open ticket may suffice.
	Until Window
}

// Code implements codec.Codable.
func (l *ReachedLimit) Code(c *codec.Coder) {
	codec.Uint(c, &l.Kind)
	codec.Int(c, &l.Until)
}
