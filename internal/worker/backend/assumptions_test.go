package backend

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/mockserver"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

func TestServerWideIdentifiersAreRemoved(t *testing.T) {
	request, err := new(
		Backend,
	).rewriteRequest(new(profile), &call{job: &core.Job{}}, []byte(`{"request_id":"a","rid":"a","id_slot":0,"top_k":1}`))
	require.NoError(t, err)
	require.Equal(t, `{"top_k":1}`, string(request.body))
}

func TestOutputLimitCannotBeOverridden(t *testing.T) {
	for body, expected := range map[string]string{
		`{"max_tokens":2,"n_predict":9}`:              `{"max_tokens":2}`,
		`{"max_tokens":2,"max_completion_tokens":-1}`: `{"max_tokens":2}`,
		`{"max_tokens":9,"max_completion_tokens":2}`:  `{"max_tokens":2}`,
		`{"max_tokens":9,"n_predict":2}`:              `{"max_tokens":9,"n_predict":2}`,
		`{"max_tokens":9,"n_predict":-1}`:             `{"max_tokens":9}`,
		`{"n_predict":9}`:                             `{"n_predict":9}`,
	} {
		job := new(core.Job)
		job.Size.MaxTokens = uint32(gjson.Get(body, "max_tokens").Uint())
		request, err := new(Backend).rewriteRequest(new(profile), &call{job: job}, []byte(body))
		require.NoError(t, err)
		require.Equal(t, expected, string(request.body))
	}
}

func TestUnansweredHandshakeIsClosed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	config := NewDefaultConfig()
	config.URL, config.ProbeTimeout = "https://"+listener.Addr().String(), 100*time.Millisecond
	driver := &fixture{host: workertest.NewHost(core.NewDefaultLimits())}
	b := New(
		config,
		driver,
		startLoop(t),
		protocol.Registration{Name: "w", Slots: 1},
		testMaxOutputBytes,
		nil,
		slog.Default(),
	)
	require.Error(t, b.checkHealth(t.Context()))

	conn, err := listener.Accept()
	require.NoError(t, err)
	defer func() { _ = conn.Close() }()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(10*time.Second)))
	_, err = io.Copy(io.Discard, conn)
	require.NoError(t, err)
}

func TestLlamaServerKeepsTheOutputLimit(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, time.Second)
	for _, fields := range []string{`"n_predict":20`, `"n_predict":-1`} {
		f.lastID++
		dispatch := workertest.NewDispatch(f.backend.worker.Incarnation, f.lastID, llamaChat+`"max_tokens":2,`+fields+`}`)
		dispatch.Size.MaxTokens = 2
		f.Update(func(now protocol.Time, host *core.Host) { host.HandleDispatch(now, f.replies.Session, dispatch) })
		result, _ := f.waitForResult(f.lastID)
		require.EqualValues(t, 2, result.Outcome.CompletionTokens, fields)
		require.Equal(t, 1, strings.Count(string(result.Body), `"finish_reason"`), fields)
	}
}

// llama.cpp announces keep-alive for a stream and then closes the connection, which would fail the next request on it.
func TestConnectionOfAStreamIsNotReused(t *testing.T) {
	var streamedAddresses sync.Map
	f := startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		if _, isReused := streamedAddresses.LoadOrStore(request.RemoteAddr, true); isReused {
			panic(http.ErrAbortHandler)
		}
		writeFlushed(writer, stopEvent+doneEvent)
	}, nil), 1, 0)
	for range 5 {
		result, _ := f.runChat(`{"stream":true}`)
		require.Equal(t, protocol.CodeNone, result.Outcome.Cause)
	}
}

func TestConnectionOfAStreamIsReusedOnVLLM(t *testing.T) {
	mock := mockserver.New(
		mockserver.Config{Dialect: mockserver.VLLM, Model: "m", Slots: 1, TokenInterval: time.Millisecond},
	)
	var streamedAddresses sync.Map
	var reuseCount atomic.Int32
	config := startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		if _, isReused := streamedAddresses.LoadOrStore(request.RemoteAddr, true); isReused {
			reuseCount.Add(1)
		}
		mock.ServeHTTP(writer, request)
	}, map[string]http.HandlerFunc{probeRoute: mock.ServeHTTP})
	f := startFixture(t, config, 1, 0)
	for range 20 {
		result, _ := f.runChat(llamaChat + `"max_tokens":2,"stream":true}`)
		require.EqualValues(t, 2, result.Outcome.CompletionTokens)
	}
	require.Positive(t, reuseCount.Load())
}
