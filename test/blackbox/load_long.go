package blackbox

import (
	"math/rand/v2"
	"net/http"
	"time"
)

const (
	// imageBytes is the size of an image in a prompt, within the default max_request_bytes.
	imageBytes = 600 << 10
	// logprobBytes for each token make a response of up to 3.6 MB.
	logprobBytes = 10 << 10
	// maxLongTokens take 2.4 s, so that a stream that is not cancelled overruns cancellationBound.
	maxLongTokens = 120
	// earlyDeparture is when a client leaves a stream whose first token takes longPrefill. The difference
	// exceeds every Plan.Tolerance in use, so no content can have been in flight.
	earlyDeparture = 100 * time.Millisecond
	longPrefill    = 800 * time.Millisecond
)

// enlargeRequest gives r the duration and the sizes of a real request.
func enlargeRequest(r *request, random *rand.Rand) {
	r.outputTokens = maxLongTokens/6 + random.IntN(maxLongTokens*5/6)
	r.omitsRole = random.IntN(3) > 0
	r.choiceCount = 1 + random.IntN(2)*random.IntN(3)
	if random.IntN(3) == 0 {
		r.imageBytes = imageBytes
	}
	if random.IntN(3) == 0 {
		r.logprobBytes = logprobBytes
	}
}

// leaveStreamEarly closes a stream before its first token. Once there is content, the client either
// cancels the request, or retries it and leaves after the first token that it receives.
func (l *load) leaveStreamEarly(r request, gatewayIndex int, shouldCancel bool) {
	r.stream = true
	r.outputTokens = maxLongTokens
	r.prefill = longPrefill
	r.leaveAfter = earlyDeparture
	l.postCompletion(kindNew, r, gatewayIndex)
	time.Sleep(longPrefill)
	r.leaveAfter = 0
	if shouldCancel {
		l.queryRequest(kindCancel, http.MethodDelete, r, gatewayIndex+1, 0)
		return
	}
	r.abandon = true
	l.postCompletion(kindRetry, r, gatewayIndex+1)
}
