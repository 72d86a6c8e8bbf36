package backend

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// startOriginCheckingOllama adds responseHeader, unless empty, to the responses of /api/ps.
func startOriginCheckingOllama(t *testing.T, responseHeader string) Config {
	server := new(engine)
	return startMock(t, nil, map[string]http.HandlerFunc{
		"/api/ps": func(writer http.ResponseWriter, request *http.Request) {
			if responseHeader != "" {
				writer.Header().Set(responseHeader, "proxy")
			}
			if request.Header.Get("Origin") != "" {
				writer.WriteHeader(http.StatusForbidden)
				return
			}
			server.serveProgress(writer, request)
		},
	})
}

func TestProxiedOllamaCancelsNoRequest(t *testing.T) {
	t.Parallel()
	proxied := startOriginCheckingOllama(t, "")
	target, err := url.Parse(proxied.URL)
	require.NoError(t, err)
	proxy := httptest.NewServer(httputil.NewSingleHostReverseProxy(target))
	t.Cleanup(proxy.Close)
	proxied.URL = proxy.URL
	for name, config := range map[string]Config{
		"hop-by-hop": proxied, "Server": startOriginCheckingOllama(t, "Server"), "Via": startOriginCheckingOllama(t, "Via"),
	} {
		t.Run(name, func(t *testing.T) {
			config.MeasureCancelDelay = true
			f := startFixture(t, config, 2, 0)
			var isNever bool
			f.Update(func(protocol.Time, *core.Host) { isNever = f.backend.worker.CancelDelay < 0 })
			require.True(t, isNever, "expected the cancel delay never")
		})
	}
}

func TestDirectOllamaIsNotProxied(t *testing.T) {
	t.Parallel()
	require.False(t, newFixture(t, startOriginCheckingOllama(t, ""), 1, 0).backend.isOllamaProxied(t.Context()))
}
