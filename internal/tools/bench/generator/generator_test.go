package generator

import (
	"bytes"
	"crypto/sha256"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// mockGateway completes each request at once, and remembers it by API key and request ID.
type mockGateway struct {
	mutex   sync.Mutex
	tickets map[string]mockTicket
}

type mockTicket struct {
	number   int
	bodyHash [sha256.Size]byte
}

func (m *mockGateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	key := request.Header.Get(
		"Authorization",
	) + request.Header.Get(
		"Idempotency-Key",
	) + strings.TrimPrefix(
		request.URL.Path,
		"/v1/requests/",
	)
	key = strings.TrimSuffix(key, "/v1/chat/completions")
	m.mutex.Lock()
	ticket, known := m.tickets[key]
	if !known && request.Method == http.MethodPost {
		ticket = mockTicket{len(m.tickets) + 1, sha256.Sum256(body)}
		m.tickets[key] = ticket
	}
	m.mutex.Unlock()
	status, text := http.StatusOK, usageFrame[6:]
	switch {
	case request.Method != http.MethodPost && !known:
		status, text = http.StatusNotFound, formatError("request_not_found")
	case request.Method != http.MethodPost:
		text = `{"state":"completed"}`
	case !gjson.ValidBytes(body):
		status, text = http.StatusBadRequest, formatError("invalid_request")
	case ticket.bodyHash != sha256.Sum256(body):
		status, text = http.StatusUnprocessableEntity, formatError("request_id_conflict")
	case request.Header.Get("Prefer") == "respond-async":
		status, text = http.StatusAccepted, `{"state":"queued"}`
	case gjson.GetBytes(body, "stream").Bool():
		writer.Header().Set("Content-Type", "text/event-stream")
		text = strings.Repeat(tokenFrame, 100) + usageFrame + "data: [DONE]\n\n"
	}
	if status < 400 {
		writer.Header().Set("Floorguard-Ticket", fmt.Sprint(ticket.number))
	}
	writer.WriteHeader(status)
	_, _ = io.WriteString(writer, text)
}

func startGateway(t *testing.T, handler http.Handler) string {
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(getProtocol(t) == scenario.ProtocolHTTP1)
	server.Config.Protocols.SetUnencryptedHTTP2(getProtocol(t) == scenario.ProtocolHTTP2)
	server.EnableHTTP2 = getProtocol(t) == scenario.ProtocolHTTP2
	server.Config.Protocols.SetHTTP2(server.EnableHTTP2)
	if strings.Contains(t.Name(), tlsSuffix) {
		server.StartTLS()
	} else {
		server.Start()
	}
	t.Cleanup(server.Close)
	return server.URL
}

// tlsSuffix follows the protocol in the name of a subtest of TestLoad whose gateways use TLS.
const tlsSuffix, nullKeySuffix = "+tls", "+tls+null-keys"

// getAuthorityPEM returns the certificate that every httptest server has.
var getAuthorityPEM = sync.OnceValue(func() []byte {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
})

// runLoad offers one second of a group of two tenants, and returns the attempts of each request.
func runLoad(
	t *testing.T,
	group scenario.Group,
	timeout time.Duration,
	gatewayURLs ...string,
) map[history.Key][]history.Attempt {
	group.Name = "tenant"
	group.Count = 2
	group.Arrivals.Process = scenario.ProcessUniform
	group.PromptTokens = scenario.Distribution{Median: 64, Max: 64}
	group.OutputTokens = scenario.Distribution{Median: 16, Max: 16}
	run := &history.Run{
		ID:         1,
		Model:      "sim",
		Start:      time.Now().Add(time.Second).UnixMicro(),
		Phases:     []history.Phase{{Seconds: 1}},
		Tenants:    make([]history.Tenant, 2),
		Gateways:   gatewayURLs,
		Generators: 1,
	}
	directory := t.TempDir()
	require.NoError(t, Run(t.Context(), Config{
		Scenario: &scenario.Scenario{Groups: []scenario.Group{group}, Phases: []scenario.Phase{{Duration: time.Second}},
			Client: scenario.Client{Protocol: getProtocol(t), Connections: 1, Timeout: timeout, Drain: time.Minute,
				TLS: strings.Contains(t.Name(), nullKeySuffix)}},
		Run:            run,
		GatewayURLs:    gatewayURLs,
		APIKeys:        []string{"first", "second"},
		AuthorityPEM:   getAuthorityPEM(),
		Directory:      directory,
		ReportProgress: func(Progress) {},
	}))
	data, err := os.ReadFile(history.GetAttemptsPath(directory, 0))
	require.NoError(t, err)
	requests := make(map[history.Key][]history.Attempt)
	require.NoError(t, history.ReadAttempts(bytes.NewReader(data), run, func(attempt history.Attempt) {
		requests[attempt.Key] = append(requests[attempt.Key], attempt)
	}))
	return requests
}

// getProtocol returns the protocol of a subtest of TestLoad.
func getProtocol(t *testing.T) scenario.Protocol {
	protocol, _, _ := strings.Cut(strings.Split(t.Name(), "/")[1], tlsSuffix)
	return scenario.Protocol(protocol)
}

func TestLoad(t *testing.T) {
	for _, name := range []string{
		"http1", "http2", "http1" + tlsSuffix, "http2" + tlsSuffix, "http1" + nullKeySuffix, "http2" + nullKeySuffix,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			t.Run("EveryBehaviorFollowsItsTicketToTheOutcome", testEveryBehaviorFollowsItsTicketToTheOutcome)
			t.Run("KeylessRetryIsANewRequest", testKeylessRetryIsANewRequest)
			t.Run("KeylessTimeoutInTheDrainStartsNoRequest", testKeylessTimeoutInTheDrainStartsNoRequest)
			t.Run("LargeBodiesAreRetriedOnAnotherGateway", testLargeBodiesAreRetriedOnAnotherGateway)
			t.Run("UnansweredRequestsDoNotHoldBackLaterOnes", testUnansweredRequestsDoNotHoldBackLaterOnes)
			t.Run("SilentGatewayCausesTimeouts", testSilentGatewayCausesTimeouts)
		})
	}
}

func testKeylessRetryIsANewRequest(t *testing.T) {
	t.Parallel()
	const requestID = "0190a0b0-0000-7000-8000-000000000001"
	gatewayURL := startGateway(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.Empty(t, request.Header.Get("Idempotency-Key"))
		writer.Header().Set("Floorguard-Ticket", "1")
		if request.Method == http.MethodGet {
			assert.Equal(t, "/v1/requests/"+requestID, request.URL.Path)
			_, _ = io.WriteString(writer, `{"state":"completed"}`)
			return
		}
		writer.Header().Set("X-Request-Id", requestID)
		writer.Header().Set("X-Should-Retry", "true")
		writer.WriteHeader(http.StatusServiceUnavailable)
		_, _ = io.WriteString(writer, formatError("guard_unavailable"))
	}))
	group := scenario.Group{RateRPS: 20, Retries: 2, Shares: scenario.Shares{Keyless: 1, Duplicate: 1, Replay: 1}}
	requests := runLoad(t, group, time.Minute, gatewayURL)

	assert.Len(t, requests, 3*20)
	for _, attempts := range requests {
		require.Len(t, attempts, 2)
		assert.True(t, attempts[0].Has(history.FlagKeyless))
		assert.Equal(t, history.KindLookup, attempts[1].Kind)
	}
}

// The end of the drain would abort such a request's healthy stream, which the checker reports as a silent ticket.
func testKeylessTimeoutInTheDrainStartsNoRequest(t *testing.T) {
	t.Parallel()
	gatewayURL := startGateway(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		writer.Header().Set("Floorguard-Ticket", "1")
		if request.Method == http.MethodGet {
			_, _ = io.WriteString(writer, `{"state":"completed"}`)
			return
		}
		writer.Header().Set("X-Request-Id", "0190a0b0-0000-7000-8000-000000000001")
		writer.Header().Set("Content-Type", "text/event-stream")
		_, _ = io.WriteString(writer, tokenFrame)
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}))
	group := scenario.Group{RateRPS: 20, Retries: 1, Shares: scenario.Shares{Keyless: 1, Stream: 1}}
	requests := runLoad(t, group, 2*time.Second, gatewayURL) // The load ends after 1 s.

	assert.Equal(t, 20, len(requests))
	for _, attempts := range requests {
		assert.Equal(t, history.FailureTimeout, attempts[0].Failure)
		assert.Equal(t, history.StateCompleted, attempts[len(attempts)-1].State)
	}
}

func testEveryBehaviorFollowsItsTicketToTheOutcome(t *testing.T) {
	t.Parallel()
	mock := &mockGateway{tickets: make(map[string]mockTicket)}
	requests := runLoad(t, scenario.Group{RateRPS: 400, Retries: 1, IDs: "uuidv7", Shares: scenario.Shares{
		Stream:     0.2,
		Async:      0.2,
		Cancel:     0.2,
		Duplicate:  0.2,
		Disconnect: 0.2,
		Lookup:     0.2,
		Replay:     0.2,
		Conflict:   0.2,
		Probe:      0.2,
	}}, time.Minute, startGateway(t, mock), startGateway(t, mock))

	expectedStatuses := map[history.Kind][]uint16{
		history.KindSubmit:            {200, 202},
		history.KindLookup:            {200},
		history.KindCancel:            {200},
		history.KindConflict:          {422},
		history.KindCrossTenantLookup: {404},
		history.KindCrossTenantCancel: {404},
	}
	kinds := make(map[history.Kind]bool)
	numbers := make(map[uint64]bool)
	submittedCount := 0
	for key, attempts := range requests {
		numbers[key.Request] = true
		completed := false
		for _, attempt := range attempts {
			kinds[attempt.Kind], completed = true, completed || attempt.State == history.StateCompleted
			if attempt.Failure != history.FailureDisconnect {
				require.Contains(t, expectedStatuses[attempt.Kind], attempt.Status)
				require.Equal(t, attempt.Has(history.FlagStream), attempt.FirstToken > 0)
			}
		}
		if attempts[0].Kind < history.KindCrossTenantLookup {
			submittedCount++
			require.True(t, completed)
		}
	}
	assert.Len(t, numbers, 400)
	assert.Len(t, kinds, len(expectedStatuses))
	assert.Len(t, mock.tickets, submittedCount)
}

func testLargeBodiesAreRetriedOnAnotherGateway(t *testing.T) {
	t.Parallel()
	resetting := startGateway(
		t,
		http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }),
	)
	requests := runLoad(t, scenario.Group{RateRPS: 10, Retries: 1, PaddingBytes: 6 << 20}, time.Minute,
		resetting, startGateway(t, &mockGateway{tickets: make(map[string]mockTicket)}))
	require.Len(t, requests, 10)
	retryCount := 0
	for _, attempts := range requests {
		last := attempts[len(attempts)-1]
		assert.Equal(t, []any{uint16(1), history.StateCompleted}, []any{last.Gateway, last.State})
		if len(attempts) == 2 {
			retryCount++
			assert.Equal(t, history.FailureReset, attempts[0].Failure)
		}
	}
	assert.Positive(t, retryCount)
}

func testUnansweredRequestsDoNotHoldBackLaterOnes(t *testing.T) {
	t.Parallel()
	const requestCount = 50
	var arrived sync.WaitGroup
	arrived.Add(requestCount)
	requests := runLoad(
		t,
		scenario.Group{RateRPS: requestCount},
		time.Minute,
		startGateway(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			arrived.Done()
			arrived.Wait()
			writer.WriteHeader(http.StatusTooManyRequests)
		})),
	)
	require.Len(t, requests, requestCount)
	for _, attempts := range requests {
		assert.Equal(t, uint16(429), attempts[0].Status)
	}
}

func testSilentGatewayCausesTimeouts(t *testing.T) {
	t.Parallel()
	requests := runLoad(
		t,
		scenario.Group{RateRPS: 4},
		time.Millisecond,
		startGateway(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			<-request.Context().Done()
		})),
	)
	require.Len(t, requests, 4)
	for _, attempts := range requests {
		assert.Equal(t, history.FailureTimeout, attempts[0].Failure)
	}
}
