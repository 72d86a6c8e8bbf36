package backend

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// startSwitchableFixture measures a mock whose probes go to the handler that is stored in the result.
func startSwitchableFixture(t *testing.T, initial http.HandlerFunc) (*fixture, *atomic.Value) {
	var handler atomic.Value
	handler.Store(initial)
	config := startMock(t, func(writer http.ResponseWriter, _ *http.Request) { writeFlushed(writer, unaryBody) },
		map[string]http.HandlerFunc{probeRoute: func(writer http.ResponseWriter, request *http.Request) {
			handler.Load().(http.HandlerFunc)(writer, request)
		}})
	config.MeasureCancelDelay = true
	return startFixture(t, config, 2, time.Hour), &handler
}

func TestCancelDelayIsMeasuredAgainAfterALongOverload(t *testing.T) {
	t.Parallel()
	f, handler := startSwitchableFixture(t, serveSlots(400*time.Millisecond, 0))
	var initialDelay time.Duration
	f.Update(func(protocol.Time, *core.Host) { initialDelay = f.backend.worker.CancelDelay })
	handler.Store(serveSlots(0, 0))
	f.waitUntil("a shorter cancel delay", func() bool { return f.backend.worker.CancelDelay < initialDelay/2 })
}

func TestSlowCancellationIsNotMeasuredAgain(t *testing.T) {
	t.Parallel()
	f, _ := startSwitchableFixture(t, serveSlots(400*time.Millisecond, 0))
	f.waitUntil("a repetition", func() bool { return f.backend.worker.GetUsedSlots() == 1 })
	f.waitUntil("its end", func() bool {
		if f.backend.worker.GetUsedSlots() > 1 {
			t.Error("the repetition fills a server that has not become faster")
		}
		return f.backend.worker.GetUsedSlots() == 0
	})
}

func TestJobEndsARepeatedMeasurement(t *testing.T) {
	t.Parallel()
	f, handler := startSwitchableFixture(t, serveSlots(400*time.Millisecond, 0))
	serve := serveSlots(0, 0)
	handler.Store(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var usedSlots int
		f.Update(func(protocol.Time, *core.Host) { usedSlots = f.backend.worker.GetUsedSlots() })
		if usedSlots == 1 {
			serve(writer, request)
		} else if gjson.Get(readBody(request), "stream").Bool() {
			<-request.Context().Done() // The measurement would last for trialTimeout.
		} else {
			writeFlushed(writer, "{}")
		}
	}))
	f.waitUntil("the measurement", func() bool { return f.backend.worker.GetUsedSlots() == 2 })
	result, _ := f.runChat(`{}`)
	require.True(t, result.Outcome.Billed)
	require.Less(t, result.Outcome.WorkerQueue, trialTimeout/3)
}

func TestTokenTimesOfAnOverloadAreReplaced(t *testing.T) {
	t.Parallel()
	var slowdown atomic.Int64
	slowdown.Store(10)
	f := startFixture(t, startMock(t, nil, map[string]http.HandlerFunc{
		probeRoute: func(writer http.ResponseWriter, request *http.Request) {
			byteCount := len(gjson.Get(readBody(request), "messages.0.content").Str)
			time.Sleep(time.Duration(slowdown.Load()) * time.Duration(byteCount) * 200 * time.Microsecond)
			writeFlushed(writer, `{"timings":{"predicted_n":1}}`)
		},
	}), 2, time.Millisecond)
	var initial protocol.Registration
	f.Update(func(protocol.Time, *core.Host) { initial = f.backend.worker.Registration })
	slowdown.Store(1)
	f.waitUntil("shorter token times", func() bool {
		w := f.backend.worker
		return w.UnaryTokenTime < initial.UnaryTokenTime/2 && w.PrefillTokenTime < initial.PrefillTokenTime/2
	})
}

// The leader applies PrefillTokenTime to no stream of a worker with a UnaryTokenTime that can cancel.
func TestEmbeddingTimeDoesNotLimitCancellableChats(t *testing.T) {
	t.Parallel()
	f, _ := startPromptTimingFixture(t, time.Millisecond)
	f.Update(func(protocol.Time, *core.Host) {
		assert.Positive(t, f.backend.worker.UnaryTokenTime)
		assert.Positive(t, f.backend.worker.CancelDelay)
	})
}
