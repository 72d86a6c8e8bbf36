package backend

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

// serveShortOutputs runs two sequences, ends each after 60 tokens unless it obeys ignore_eos, and keeps the slot of a
// closed one for cancelDelay, or until that end.
func serveShortOutputs(cancelDelay time.Duration, obeysIgnoreEOS bool) http.HandlerFunc {
	const tokenTime, outputTokens = 4 * time.Millisecond, 60
	slots := make(chan struct{}, 2)
	return func(writer http.ResponseWriter, request *http.Request) {
		body := gjson.Parse(readBody(request))
		slots <- struct{}{}
		tokenCount, ending, releaseDelay := body.Get("max_tokens").Int(), "{}", time.Duration(0)
		defer func() { time.AfterFunc(releaseDelay, func() { <-slots }) }()
		if tokenCount > outputTokens && (!obeysIgnoreEOS || !body.Get("ignore_eos").Bool()) {
			tokenCount, ending = outputTokens, `{"choices":[{"finish_reason":"stop"}]}`
		}
		for ; tokenCount > 0; tokenCount-- {
			if request.Context().Err() != nil {
				releaseDelay = min(cancelDelay, time.Duration(tokenCount)*tokenTime)
				return
			}
			time.Sleep(tokenTime)
			if body.Get("stream").Bool() {
				writeFlushed(writer, tokenEvent)
			}
		}
		if body.Get("stream").Bool() {
			ending = "data: " + ending + "\n\n"
		}
		writeFlushed(writer, ending)
	}
}

func TestShortOutputsHideNoCancelDelay(t *testing.T) {
	const tolerance, delay = 150 * time.Millisecond, 400 * time.Millisecond
	for name, test := range map[string]struct {
		actual, expected time.Duration
		obeysIgnoreEOS   bool
	}{
		"ignore_eos": {delay, delay, true}, "slow cancellation": {delay, cancelNever, false}, "fast cancellation": {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			handler := serveShortOutputs(test.actual, test.obeysIgnoreEOS)
			config := startMock(t, nil, map[string]http.HandlerFunc{probeRoute: handler})
			config.MeasureCancelDelay = true
			f := startFixture(t, config, 2, time.Hour)
			require.InDelta(t, test.expected, f.backend.worker.CancelDelay, float64(tolerance))
		})
	}
}
