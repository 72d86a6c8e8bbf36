package gateway_test

import (
	"bufio"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// endlessTokens makes a simulated request outlast the test.
const endlessTokens = 30_000

func formatChat(maxTokens int, stream bool) string {
	return fmt.Sprintf(
		`{"model":"sim","max_tokens":%d,"stream":%t,"messages":[{"role":"user","content":"hello"}]}`,
		maxTokens,
		stream,
	)
}

func newLookup(id, query string) call {
	return call{gateway: "gateway-2", method: http.MethodGet, path: "/v1/requests/" + url.PathEscape(id) + query}
}

// TestTenantAPI shares one cluster. The subtests that stop nodes come last.
func TestTenantAPI(t *testing.T) {
	c := startCluster(
		t,
		devcluster.Options{
			Gateways:          2,
			Shards:            2,
			Workers:           2,
			WorkersPerProcess: 2,
			Slots:             16,
			CapacityRPS:       200,
			ServiceTimeMS:     20,
		},
	)
	for _, test := range []struct {
		name string
		run  func(*testing.T, *cluster)
	}{
		{"unary and replay", testUnaryAndReplay}, {"stream and replay", testStreamAndReplay}, {"async and cancel", testAsyncAndCancel},
		{"disconnect", testDisconnect}, {"resources", testResources}, {"absolute form", testAbsoluteForm}, {"bad input", testBadInput}, {"revocation", testRevocation},
		{"models", testModels}, {"limits", testLimits},
		{"imported and expiring keys", testImportedAndExpiringKeys}, {"connection limit", testConnectionLimit}, {"graceful shutdown and TLS", testShutdownAndTLS}, {"worker loss", testWorkerLoss}, {"guard loss", testGuardLoss},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, c) })
	}
}

func testUnaryAndReplay(t *testing.T, c *cluster) {
	const id = "order/1 é?"
	first := c.send(t, 200, call{id: id, body: formatChat(4, false)})
	require.Equal(
		t,
		[]string{id, "assured", "50"},
		[]string{
			first.Header.Get("X-Request-Id"),
			first.Header.Get("Floorguard-Class"),
			first.Header.Get("x-ratelimit-limit-requests"),
		},
	)
	date, err := http.ParseTime(first.Header.Get("Date"))
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), date, 10*time.Second)
	require.Regexp(t, `^admission;dur=[\d.]+, queue;dur=[\d.]+, execution;dur=[\d.]+$`, first.Header.Get("Server-Timing"))

	replay := c.send(t, 200, call{gateway: "gateway-2", id: `"` + id + `"`, body: formatChat(4, false)})
	require.Equal(
		t,
		[]string{first.body, first.Header.Get("Floorguard-Ticket"), "true"},
		[]string{replay.body, replay.Header.Get("Floorguard-Ticket"), replay.Header.Get("Idempotent-Replayed")},
	)
	conflict := c.send(t, 422, call{id: id, body: formatChat(5, false)})
	require.NotEmpty(t, conflict.Header.Get("Floorguard-Refusal"))

	status := c.send(t, 200, newLookup(id, ""))
	require.Equal(
		t,
		[]string{"completed", "true", first.getField("id")},
		[]string{status.getField("state"), status.getField("billed"), status.getField("response.id")},
	)
	foreign := newLookup(id, "")
	foreign.tenant = "hobby"
	c.send(t, 404, foreign)
	other := c.send(t, 200, call{tenant: "hobby", id: id, body: formatChat(4, false)})
	require.Equal(t, "best_effort", other.Header.Get("Floorguard-Class"))
	require.NotEqual(t, first.getField("id"), other.getField("id"))

	c.send(t, 200, call{path: "/v1/completions", body: "\uFEFF{\"model\":\"sim\",\r\n\"prompt\":\"hello\"}"})
	c.send(t, 200, call{path: "/v1/embeddings", body: `{"model":"sim","input":["hello"]}`})
	c.send(
		t,
		200,
		call{tenant: "hobby", body: `{"model":"sim","messages":[],"padding":"` + strings.Repeat("x", 100_000) + `"}`},
	)
}

func testStreamAndReplay(t *testing.T, c *cluster) {
	first := c.send(t, 200, call{id: "stream", body: formatChat(20, true)})
	require.Equal(t, "no", first.Header.Get("X-Accel-Buffering"))
	require.True(t, strings.HasSuffix(first.body, "}\n\ndata: [DONE]\n\n"), first.body)
	require.Equal(t, first.body, c.send(t, 200, call{gateway: "gateway-2", id: "stream", body: formatChat(20, true)}).body)
}

func testAsyncAndCancel(t *testing.T, c *cluster) {
	accepted := c.send(t, 202, call{async: true, body: formatChat(100, false)})
	require.Equal(
		t,
		"completed",
		c.send(t, 200, call{gateway: "gateway-2", method: http.MethodGet, path: accepted.Header.Get("Location") + "?wait=50s"}).
			getField("state"),
	)

	endless := call{id: "endless", async: true, body: formatChat(endlessTokens, false)}
	c.send(t, 202, endless)
	cancel := newLookup("endless", "?wait=50s")
	cancel.method = http.MethodDelete
	status := c.send(t, 200, cancel)
	require.Equal(
		t,
		[]string{"failed", "cancelled", "false"},
		[]string{status.getField("state"), status.getField("error.code"), status.getField("billed")},
	)
	endless.async = false
	require.Equal(t, "false", c.send(t, 409, endless).Header.Get("x-should-retry"))
}

// openStream returns a stream that has delivered its first token.
func openStream(ctx context.Context, t *testing.T, c *cluster, call call) (stream *bufio.Reader) {
	waitUntil(t, func() bool {
		response, err := c.open(ctx, t, call)
		require.NoError(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
		stream = bufio.NewReader(response.Body)
		return response.StatusCode == http.StatusOK
	})
	_, err := stream.ReadString('\n')
	require.NoError(t, err)
	return stream
}

func testDisconnect(t *testing.T, c *cluster) {
	ctx, disconnect := context.WithCancel(t.Context())
	openStream(ctx, t, c, call{id: "left", body: formatChat(endlessTokens, true)})
	disconnect()
	status := c.send(t, 200, newLookup("left", "?wait=50s"))
	require.Equal(t, []string{"cancelled", "true"}, []string{status.getField("error.code"), status.getField("billed")})
}

func testResources(t *testing.T, c *cluster) {
	get := func(status int, tenant, path string) answer {
		return c.send(t, status, call{tenant: tenant, method: http.MethodGet, path: path})
	}
	require.Equal(t, "sim", get(200, "acme", "/v1/models").getField("data.0.id"))
	require.Equal(t, "sim", get(200, "acme", "/v1/models/sim").getField("id"))
	require.Equal(t, "model_not_found", get(404, "acme", "/v1/models/a/b").getField("error.code"))
	require.Equal(t, "50", get(200, "acme", "/v1/contracts").getField("data.0.floor_rps"))
	require.Equal(t, "[]", get(200, "hobby", "/v1/contracts").getField("data"))
	require.Equal(t, "0", get(200, "strict", "/v1/usage").getField("billed_requests"))
	for range 2 {
		c.send(t, 200, call{tenant: "strict", id: "billed-once", body: formatChat(4, false)})
	}
	usage := get(200, "strict", "/v1/usage")
	require.Equal(t, usage.getField("rows"), get(200, "strict", "/v1/usage?from=2020-01").getField("rows"))
	require.Equal(t, `[0,true,[]]`,
		get(200, "strict", "/v1/usage?from=2020-01&to=2020-02").getField("[billed_requests,final,rows]"))
	require.Equal(
		t,
		[]string{"1", "best_effort"},
		[]string{usage.getField("billed_requests"), usage.getField("rows.0.class")},
	)
}

// testAbsoluteForm names the gateway as a proxy, which makes the client send "GET http://HOST/v1/models".
func testAbsoluteForm(t *testing.T, c *cluster) {
	gateway, err := url.Parse(c.GetFile().FindNode("gateway-1").URL)
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, gateway.String()+"/v1/models?limit=1", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+c.GetFile().APIKeys["acme"])
	response, err := (&http.Transport{Proxy: http.ProxyURL(gateway), DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func testBadInput(t *testing.T, c *cluster) {
	valid := formatChat(1, false)
	for _, test := range []struct {
		status int
		code   string
		call   call
	}{
		{401, "invalid_api_key", call{key: "wrong", body: valid}},
		{401, "invalid_api_key", call{key: c.GetFile().AdminToken, body: valid}},
		{400, "invalid_request", call{body: "{"}},
		{400, "invalid_request", call{id: strings.Repeat("x", 256), body: valid}},
		{400, "invalid_request", call{tenant: "strict", body: valid}},
		{400, "invalid_request", call{async: true, body: formatChat(1, true)}},
		{400, "invalid_request", newLookup("a", "?wait=soon")},
		{400, "invalid_request", call{method: http.MethodGet, path: "/v1/usage?start=2020-01"}},
		{400, "invalid_request", call{method: http.MethodGet, path: "/v1/usage?from="}},
		{400, "invalid_request", call{method: http.MethodGet, path: "/v1/usage?from=2020-02&to=2020-01"}},
		{400, "request_id_expired", call{id: "01600000-0000-7000-8000-000000000000", body: valid}},
		{404, "model_not_found", call{body: `{"model":"<none>","messages":[]}`}},
		{404, "request_not_found", newLookup("unknown", "")},
		{404, "path_not_found", call{path: "/v1/responses/resp_1", body: valid}},
		{405, "invalid_request", call{method: http.MethodGet}},
		{413, "request_too_large", call{body: strings.Repeat(" ", 8<<20+1)}},
	} {
		result := c.send(t, test.status, test.call)
		require.Equal(
			t,
			[]string{test.code, "", "false"},
			[]string{result.getField("error.code"), result.Header.Get("Floorguard-Ticket"), result.Header.Get("x-should-retry")},
		)
	}
}

func testRevocation(t *testing.T, c *cluster) {
	created := gjson.Parse(c.runCommand(t, "key", "create", "--tenant", "hobby", "--json"))
	models := call{key: created.Get("secret").String(), method: http.MethodGet, path: "/v1/models"}
	waitUntil(t, func() bool { return c.sendOnce(t, models).StatusCode == http.StatusOK })
	c.runCommand(t, "key", "revoke", created.Get("id").String())
	time.Sleep(time.Second)
	c.send(t, 401, models)
}

func testImportedAndExpiringKeys(t *testing.T, c *cluster) {
	path := filepath.Join(t.TempDir(), "keys.csv")
	require.NoError(
		t,
		os.WriteFile(path, fmt.Appendf(nil, "tenant,sha256,expires\nhobby,%x,\nhobby,%x,2001-01-01T00:00:00Z\n",
			sha256.Sum256([]byte("sk-current")), sha256.Sum256([]byte("sk-expired"))), 0o600),
	)
	for range 2 {
		require.Equal(
			t,
			"Imported 2 API keys, of which 1 are revoked or expired.\n",
			c.runCommand(t, "key", "import", "-f", path),
		)
	}
	listModels := func(key string) call { return call{key: key, method: http.MethodGet, path: "/v1/models"} }
	c.send(t, 200, listModels("sk-current"))
	c.send(t, 401, listModels("sk-expired"))

	created := gjson.Get(
		c.runCommand(t, "key", "create", "acme", "hobby", "--count", "2", "--expires", "2s", "--json"),
		"keys",
	)
	require.JSONEq(t, `["acme","acme","hobby","hobby"]`, created.Get("#.tenant").Raw)
	expiring := listModels(created.Get("3.secret").Str)
	waitUntil(t, func() bool { return c.sendOnce(t, expiring).StatusCode == http.StatusUnauthorized })
	require.WithinRange(t, created.Get("3.expires").Time(), time.Time{}, time.Now().Add(time.Second/2))
}

func testConnectionLimit(t *testing.T, shared *cluster) {
	c := *shared
	c.client = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	restartGateway := func(arguments ...string) {
		require.NoError(t, c.RestartNode("gateway-2", arguments...))
		waitUntil(t, func() bool {
			response, err := c.open(t.Context(), t, call{gateway: "gateway-2", body: formatChat(1, false)})
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
	}
	restartGateway("--max-connections", "1")
	defer restartGateway("--max-connections", "0")
	endless := call{gateway: "gateway-2", body: formatChat(endlessTokens, true)}
	evicted := openStream(t.Context(), t, &c, endless)
	openStream(t.Context(), t, &c, endless)
	rest, err := io.ReadAll(evicted)
	require.NoError(t, err, "the stream must end, and not be cut")
	require.Contains(t, string(rest), `"code":"guard_unavailable"`)
}

func testShutdownAndTLS(t *testing.T, c *cluster) {
	stream := openStream(t.Context(), t, c, call{gateway: "gateway-2", id: "drained", body: formatChat(500, true)})
	require.NoError(t, c.SignalNode("gateway-2", syscall.SIGTERM))
	rest, err := io.ReadAll(stream)
	require.NoError(t, err)
	require.True(t, strings.HasSuffix(string(rest), "data: [DONE]\n\n"))
	waitUntil(t, func() bool { return !c.IsNodeRunning("gateway-2") })

	source := httptest.NewTLSServer(nil) // only for its certificate, and a client that trusts it
	defer source.Close()
	key, err := x509.MarshalPKCS8PrivateKey(source.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	file := filepath.Join(t.TempDir(), "pair.pem")
	require.NoError(
		t,
		os.WriteFile(file, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate().Raw}),
			pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600),
	)
	require.NoError(t, c.RestartNode("gateway-2", "--tls-cert", file, "--tls-key", file))
	secure := *c
	secure.client = source.Client()
	replay := call{url: "https://" + c.getNode(t, "gateway-2").Address, id: "drained", body: formatChat(500, true)}
	waitUntil(t, func() bool {
		response, err := secure.open(t.Context(), t, replay)
		return err == nil && response.Body.Close() == nil
	})
	require.True(t, strings.HasSuffix(secure.send(t, 200, replay).body, string(rest)))
}

func testWorkerLoss(t *testing.T, c *cluster) {
	stream := openStream(t.Context(), t, c, call{id: "lost", body: formatChat(endlessTokens, true)})
	require.NoError(t, c.KillNode("worker-1"))
	rest, err := io.ReadAll(stream)
	require.NoError(t, err)
	require.True(t, strings.HasSuffix(string(rest), `"code":"worker_lost"}}`+"\n\n"))
	require.Equal(
		t,
		"result_unavailable",
		c.send(t, 503, call{id: "stream", body: formatChat(20, true)}).getField("error.code"),
	)
	waitUntil(t, func() bool {
		return c.sendOnce(t, call{body: formatChat(1, false)}).getField("error.code") == "capacity_shortfall"
	})
}

func testGuardLoss(t *testing.T, c *cluster) {
	require.NoError(t, c.KillNode("guard-1"))
	c.send(t, 200, call{method: http.MethodGet, path: "/v1/usage"})
	require.NoError(t, c.KillNode("guard-2"))
	for _, tenant := range []string{"acme", "hobby"} {
		result := c.send(t, 503, call{tenant: tenant, body: formatChat(1, false)})
		require.Equal(
			t,
			[]string{"guard_unavailable", "true"},
			[]string{result.getField("error.code"), result.Header.Get("x-should-retry")},
		)
		require.GreaterOrEqual(t, gjson.Parse(result.Header.Get("retry-after-ms")).Int(), int64(500))
	}
}
