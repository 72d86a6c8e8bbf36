package backend

import (
	"sync"

	"github.com/floorguard/floorguard/internal/base/bufferpool"
)

// beginLongStream follows core.LongStreamTokens. It replaces the prompt by what buildCompletion may still need of it.
func (r *relay) beginLongStream() {
	r.call.exchange.AllowDelay()
	if r.sequences == nil && !r.counter.hasPromptCount && len(r.request.body) > maxInlineBytes/4 {
		request := *r.request
		r.request.body = nil
		r.getPromptEstimate = sync.OnceValue(func() uint32 {
			defer r.releaseBody(&request)
			return estimatePromptTokens(&request)
		})
		go r.getPromptEstimate()
	} else if r.counter.hasPromptCount {
		r.releaseBody(r.request)
	}
}

// releaseBody does nothing if the body may still be sent.
func (r *relay) releaseBody(request *rewrittenRequest) {
	if r.sequences == nil && r.sentExchange != nil && r.sentExchange.IsRequestWritten() {
		bufferpool.Release(request.body)
		request.body = nil
	}
}
