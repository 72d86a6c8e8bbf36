package backend

import (
	"sync/atomic"

	"github.com/floorguard/floorguard/internal/worker/core"
)

// minUnreportedResponses, after the probes, show that a server does not report cached tokens. Some omit a count of 0,
// and the probes' repeated prompt may be shorter than a block of their cache.
const minUnreportedResponses = 4

// cacheReports records whether the server's responses state their cached tokens.
type cacheReports struct {
	hasReport       atomic.Bool
	unreportedCount atomic.Int64
}

func (c *cacheReports) addResponse(hasReport bool) {
	switch {
	case c.hasReport.Load():
	case hasReport:
		c.hasReport.Store(true)
	case c.unreportedCount.Load() < minUnreportedResponses:
		c.unreportedCount.Add(1)
	}
}

func (c *cacheReports) mayReport() bool {
	return c.hasReport.Load() || c.unreportedCount.Load() < minUnreportedResponses
}

// favourTenant takes the tokens of a response that has not ended. Its end might have reported any part of the prompt
// as cached, unless the server never does: stopping a stream would then be cheaper than finishing it.
func (r *relay) favourTenant(tokens core.Tokens) core.Tokens {
	if earlier := r.counter.earlier; !r.counter.hasCachedCount && tokens.Prompt > earlier.Prompt &&
		r.backend.cacheReports.mayReport() {
		tokens.Cached, tokens.IsEstimated = earlier.Cached+tokens.Prompt-earlier.Prompt, true
	}
	return tokens
}
