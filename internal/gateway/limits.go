package gateway

import (
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The jitter spreads the retries at the end of a limit, and exceeds the usual error of cluster time.
const (
	minLimitJitter = 5 * time.Millisecond
	maxLimitJitter = 100 * time.Millisecond
)

var (
	errTenantSuspended = &apiError{http.StatusForbidden, "tenant_suspended", "", "this tenant is suspended"}

	errorsByLimit = map[protocol.LimitKind]*apiError{
		protocol.LimitNone:        newLimitError(protocol.LimitNone),
		protocol.LimitRequests:    newLimitError(protocol.LimitRequests),
		protocol.LimitTokens:      newLimitError(protocol.LimitTokens),
		protocol.LimitConcurrency: newLimitError(protocol.LimitConcurrency),
	}
)

func newLimitError(kind protocol.LimitKind) *apiError {
	return newCauseError(protocol.CodeRateLimited, http.StatusTooManyRequests,
		"this tenant has reached its "+kind.String()+"; retry after Retry-After")
}

// chooseLimitDelay returns the time until the request's limit admits again, which must be known.
func (x *exchange) chooseLimitDelay() time.Duration {
	remaining := max(x.Status.Limit.Until.Start().Sub(x.gateway.getClusterTime()), 0)
	return remaining + minLimitJitter + rand.N(maxLimitJitter-minLimitJitter)
}
