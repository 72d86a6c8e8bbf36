package backend

import (
	"fmt"
	"net/http"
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
