package backend

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// startConfirmingFixture returns a worker that makes no further health check, and waits maxWait for a list.
func startConfirmingFixture(t *testing.T, config Config, maxWait time.Duration) *fixture {
	config.HealthInterval, config.ProbeTimeout = time.Hour, 2*waitTimeout
	f := startFixture(t, config, 8, 0)
	f.Update(func(protocol.Time, *core.Host) { f.backend.confirmation.maxWait = maxWait })
	return f
}

func writeSGLangList(writer http.ResponseWriter, name string) {
	fmt.Fprintf(writer, `{"data":[{"id":%q,"owned_by":"sglang"}]}`, name)
}

// runChatWithBlockedList runs a request while the list, which then names laterName, gets no answer.
func runChatWithBlockedList(t *testing.T, laterName string) protocol.Result {
	var isBlocked atomic.Bool
	release := make(chan struct{})
	defer close(release)
	f := startConfirmingFixture(t, startMock(t, serveText(unaryBody), map[string]http.HandlerFunc{
		modelsPath: func(writer http.ResponseWriter, _ *http.Request) {
			if !isBlocked.Load() {
				writeSGLangList(writer, "m")
				return
			}
			<-release
			writeSGLangList(writer, laterName)
		},
	}), maxModelListWait)
	isBlocked.Store(true)
	f.runChat(`{}`)
	f.Update(func(protocol.Time, *core.Host) { f.backend.confirmation.maxWait = time.Hour })
	result, _ := f.runChat(`{}`)
	return result
}

func TestCompletionsDoNotWaitForAnOverdueModelList(t *testing.T) {
	t.Parallel()
	require.True(t, runChatWithBlockedList(t, "m").Outcome.Billed)
}

func TestCompletionOfAReplacedSGLangWithASlowListIsNotBilled(t *testing.T) {
	t.Parallel()
	const reason = "another model's output is billed"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		require.False(t, runChatWithBlockedList(t, "other").Outcome.Billed, reason)
	})
}

// As behind a TCP proxy, each connection keeps the model that was current at its first request.
func TestCompletionIsNotConfirmedOnAConnectionToThePreviousServer(t *testing.T) {
	t.Parallel()
	var currentName atomic.Value
	currentName.Store("m")
	var connectionNames sync.Map
	getName := func(request *http.Request) string {
		name, _ := connectionNames.LoadOrStore(request.RemoteAddr, currentName.Load())
		return name.(string)
	}
	var heldCount atomic.Int32
	release := make(chan struct{})
	f := startConfirmingFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		readBody(request)
		if getName(request) == "other" {
			writer.Header().Set("Connection", "close")
		}
		serveText(unaryBody)(writer, request)
	}, map[string]http.HandlerFunc{
		modelsPath: func(writer http.ResponseWriter, request *http.Request) { writeSGLangList(writer, getName(request)) },
		"/held": func(_ http.ResponseWriter, request *http.Request) {
			getName(request)
			heldCount.Add(1)
			<-release
		},
	}), time.Hour)
	client := f.backend.client
	client.CloseIdleConnections(0)
	var held sync.WaitGroup
	held.Go(func() { _, _ = client.fetchReply(t.Context(), message{path: "/held"}, waitTimeout) })
	f.waitUntil("the first connection", func() bool { return heldCount.Load() == 1 })
	currentName.Store("other")
	// The list is read once the first connection is idle.
	f.Update(func(protocol.Time, *core.Host) { f.backend.confirmation.isRunning = true })
	id := f.submitRequest(protocol.EndpointChatCompletions, `{}`)
	f.waitUntil("the response", func() bool { return len(f.backend.confirmation.calls) == 1 })
	close(release)
	held.Wait()
	f.backend.confirmCalls(t.Context(), time.Hour)
	result, _ := f.waitForResult(id)
	require.False(t, result.Outcome.Billed)
	require.Contains(t, f.getProblem(), `lists ["other"]`)
}

// startSGLangStream returns a request that has delivered its first token, and generates no other.
func startSGLangStream(t *testing.T, isReplaced bool) (f *fixture, id uint64) {
	f, replaceModel := startReplaceableSGLang(t, func(writer http.ResponseWriter, request *http.Request) {
		readBody(request)
		writeFlushed(writer, tokenEvent)
		<-request.Context().Done()
	})
	if isReplaced {
		replaceModel()
	}
	id = f.submitRequest(protocol.EndpointChatCompletions, `{"stream":true}`)
	f.waitUntil("the first token", func() bool { return f.replies.Streams[id] != "" })
	return f, id
}

func TestCancelledStreamOfAReplacedSGLangIsNotBilled(t *testing.T) {
	t.Parallel()
	for _, reason := range []protocol.StopReason{protocol.StopCancel, protocol.StopCancelBilled} {
		for _, isReplaced := range []bool{false, true} {
			f, id := startSGLangStream(t, isReplaced)
			f.stopRequest(id, reason)
			result, _ := f.waitForResult(id)
			require.Equal(t, protocol.CodeCancelled, result.Outcome.Cause)
			require.Equal(t, !isReplaced, result.Outcome.Billed, "reason %d", reason)
		}
	}
}

func TestOversizedStreamOfAReplacedSGLangIsNotBilled(t *testing.T) {
	t.Parallel()
	for _, isReplaced := range []bool{false, true} {
		release := make(chan struct{})
		f, replaceModel := startReplaceableSGLang(t, func(writer http.ResponseWriter, request *http.Request) {
			readBody(request)
			writeFlushed(writer, tokenEvent)
			<-release
			writeFlushed(writer, "data: "+strings.Repeat("a", 2*testMaxOutputBytes))
		})
		if isReplaced {
			replaceModel()
		}
		id := f.submitRequest(protocol.EndpointChatCompletions, `{"stream":true}`)
		f.waitUntil("the first token", func() bool { return f.replies.Streams[id] != "" })
		close(release)
		result, _ := f.waitForResult(id)
		require.Equal(t, !isReplaced, result.Outcome.Billed)
	}
}

// A read of the list would withdraw the worker.
func TestUnbilledStreamOfSGLangWaitsForNoModelList(t *testing.T) {
	t.Parallel()
	f, id := startSGLangStream(t, true)
	f.Update(func(now protocol.Time, host *core.Host) {
		host.AbortJobs(now, f.backend.worker, protocol.CodePreempted)
	})
	f.waitForResult(id)
	f.waitUntil("the free slot", func() bool { return f.backend.worker.GetUsedSlots() == 0 })
	require.Empty(t, f.getProblem())
}
