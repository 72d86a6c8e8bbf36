package backend

import (
	"sync"

	"github.com/floorguard/floorguard/internal/base/bufferpool"
)

// releasePrompt follows a stream's first token. It replaces the request's body by what buildCompletion may need of it.
func (r *relay) releasePrompt() {
	if r.counter.hasPromptCount {
		r.releaseBody(r.request)
	} else if r.sequences == nil && len(r.request.body) >= bufferpool.MinBytes {
		request := *r.request
		r.request.body = nil
		r.getPromptEstimate = sync.OnceValue(func() uint32 {
			defer r.releaseBody(&request)
			return estimatePromptTokens(&request)
		})
		go r.getPromptEstimate()
	}
}

// releaseBody does nothing if the body may still be sent.
func (r *relay) releaseBody(request *rewrittenRequest) {
	if r.sequences == nil && r.sentExchange != nil && r.sentExchange.IsRequestWritten() {
		bufferpool.Release(request.body)
		request.body = nil
	}
}
