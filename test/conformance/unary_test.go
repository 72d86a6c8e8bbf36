package conformance_test

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startCountingProxy returns the URL of a proxy that counts the streams which answer tenants' requests.
func startCountingProxy(t *testing.T, target string, streamCount *atomic.Int64) string {
	parsed, err := url.Parse(target)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(parsed)
	proxy.ModifyResponse = func(response *http.Response) error {
		isStream := strings.HasPrefix(response.Header.Get("Content-Type"), "text/event-stream")
		if isStream && response.Request.Header.Get("Floorguard-Probe") == "" {
			streamCount.Add(1)
		}
		return nil
	}
	listener := httptest.NewServer(proxy)
	t.Cleanup(listener.Close)
	if _, isShared := sharedCacheURLs.Load(target); isShared {
		sharedCacheURLs.Store(listener.URL, true)
	}
	return listener.URL
}

// decodeResponse omits the values that differ between any two requests.
func decodeResponse(t *testing.T, body []byte) (response map[string]any) {
	require.NoError(t, json.Unmarshal(body, &response))
	for _, name := range []string{"id", "created", "model", "timings"} {
		response[name] = response[name] != nil
	}
	return response
}

func TestUnaryResponsesAreTheServersOwn(t *testing.T) {
	t.Parallel()
	for _, name := range slices.Sorted(maps.Keys(serverStarters)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := serverStarters[name](t)
			var streamCount atomic.Int64
			proxyURL := startCountingProxy(t, s.url, &streamCount)
			c := startCluster(t, pool{
				urls: []string{proxyURL, proxyURL}, slots: 2, capacityRPS: 50, floorRPS: 30, deadline: 10 * time.Second,
				workerFlags: []string{"--cancel-delay", "never"}, // as Ollama needs behind a proxy
			})
			for path, prompt := range prompts {
				streamCount.Store(0)
				fields := prompt + `"max_tokens":10`
				actual := c.requireCompletion(call{tenant: assured, path: path, fields: fields})
				body := fmt.Sprintf(`{"model":%q,"temperature":0,"cache_prompt":false,%s}`, serverModel, fields)
				response, err := c.client.Post(s.url+path, "application/json", strings.NewReader(body))
				require.NoError(t, err)
				expected, err := io.ReadAll(response.Body)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				assert.Equal(t, decodeResponse(t, expected), decodeResponse(t, []byte(actual.body.Raw)), path)
				assert.Zero(t, streamCount.Load(), "%s: %s", path, expected)
			}
		})
	}
}
