package backend

import (
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestOnlyLargeBestEffortBodiesWaitForATurnAndACancellationEndsTheWait(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // There is then one turn at a time.
	var requestCount atomic.Int64
	f := startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		readBody(request)
		requestCount.Add(1)
		writeFlushed(writer, tokenEvent+"data: [DONE]\n\n")
	}, nil), 4, 0)
	body := `{"stream":true,"messages":[{"role":"user","content":"` + strings.Repeat("a", maxInlineBytes) + `"}]}`
	running := f.backend.loop.NewTask(eventloop.PriorityBulk, nil)
	running.BeginTurn()
	cancelledID := f.submitRequest(protocol.EndpointChatCompletions, body)
	waitingID := f.submitRequest(protocol.EndpointChatCompletions, body)

	f.priority = protocol.PriorityConforming
	f.runChat(body)
	f.cancelRequest(cancelledID)
	result, _ := f.waitForResult(cancelledID)
	require.Equal(t, protocol.CodeCancelled, result.Outcome.Cause)
	require.EqualValues(t, 1, requestCount.Load())

	running.EndTurn()
	f.waitForResult(waitingID)
	require.EqualValues(t, 2, requestCount.Load())
}
