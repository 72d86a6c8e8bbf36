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
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// formatSaltField returns the member that the worker adds to a request without a cache_salt of its own.
func (f *fixture) formatSaltField() string {
	return `"cache_salt":` + deriveCacheSalt(f.backend.cacheSecret.Load(), f.tenant, "")
}

// learnServer returns the result of learning a server, once that is healthy.
func learnServer(t *testing.T, config Config) error {
	config.MeasureCancelDelay = false
	b := newFixture(t, config, 2, time.Second).backend
	require.Eventually(t, func() bool { return b.checkHealth(t.Context()) == nil }, time.Minute, 20*time.Millisecond)
	return b.learnServer(t.Context())
}

// requireSharedCacheRefusal checks that the server is served only with AllowSharedCache.
func requireSharedCacheRefusal(t *testing.T, config Config, cause string) {
	config.AllowSharedCache = false
	err := learnServer(t, config)
	require.ErrorIs(t, err, ErrRefused)
	require.Contains(t, describeProblem(err), cause)
	require.Contains(t, describeProblem(err), "--allow-shared-cache")
	config.AllowSharedCache = true
	require.NoError(t, learnServer(t, config))
}

func TestServerWithASharedCacheIsRefused(t *testing.T) {
	var promptCount atomic.Int64
	for cause, routes := range map[string]map[string]http.HandlerFunc{
		"Ollama has one prefix cache": {"/api/ps": new(engine).serveProgress},
		"Ollama has one": {probeRoute: func(writer http.ResponseWriter, _ *http.Request) {
			writeFlushed(writer, `{"system_fingerprint":"fp_ollama"}`)
		}},
		"refuses cache_salt": {probeRoute: func(writer http.ResponseWriter, request *http.Request) {
			if strings.Contains(readBody(request), cacheSaltField) {
				writer.WriteHeader(http.StatusBadRequest)
			}
			writeFlushed(writer, "{}")
		}},
		"ignores cache_salt": {probeRoute: func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"usage":{"prompt_tokens_details":{"cached_tokens":%d}}}`, promptCount.Add(1))
		}},
		"pooling is unknown": {
			"/props":         serveLlamaCppProperties,
			"/v1/embeddings": func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) },
		},
	} {
		t.Run(cause, func(t *testing.T) { requireSharedCacheRefusal(t, startMock(t, nil, routes), cause) })
	}
}

func TestServerThatAcceptsCacheSaltNeedsNoFlag(t *testing.T) {
	config := startMock(t, nil, nil)
	config.AllowSharedCache = false
	require.NoError(t, learnServer(t, config))
}

func TestLlamaServerReusesNoOtherTenantsEmbeddingInput(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t, "--embeddings", "--pooling", "last")
	requireSharedCacheRefusal(t, config, "last-token pooling")
	for _, pooling := range []string{"mean", "cls", "none"} {
		config, _ = startLlamaServer(t, "--embeddings", "--pooling", pooling)
		require.NoError(t, learnServer(t, config), pooling)
	}
}

func TestCachePromptOfLlamaCppNeedsTheFlag(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	config.ExtraFields = []string{"cache_prompt"}
	requireSharedCacheRefusal(t, config, "cache_prompt")
}

func TestCacheSaltDependsOnlyOnTheSecretAndTheTenant(t *testing.T) {
	config := startMock(t, echoRequest, nil)
	getSalt := func(secret protocol.CacheSecret) string {
		f := startFixture(t, config, 1, 0)
		f.backend.SetCacheSecret(secret)
		result, _ := f.runChat(`{}`)
		return gjson.GetBytes(result.Body, "body.cache_salt").Str
	}
	secret := protocol.NewCacheSecret()
	salt := getSalt(secret)
	require.Equal(t, salt, getSalt(secret))
	require.NotEqual(t, salt, getSalt(protocol.NewCacheSecret()))
}

func TestErrorThatQuotesTheRequestHidesItsSalt(t *testing.T) {
	f := startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		body := readBody(request)
		writer.WriteHeader(http.StatusBadRequest)
		fmt.Fprintf(writer, `{"message":%q}`, "invalid input: "+body)
	}, nil), 1, 0)
	result, _ := f.runChat(`{}`)
	require.Contains(t, gjson.GetBytes(result.Body, "error.message").Str, `"cache_salt":"hidden"`)
}

// serveText returns a handler that always answers with text.
func serveText(text string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) { writeFlushed(writer, text) }
}

const sglangModels = `{"data":[{"id":"m","owned_by":"sglang"}]}`

func TestSGLangsEmbeddingsNeedADisabledRadixCache(t *testing.T) {
	routes := map[string]http.HandlerFunc{
		modelsPath: serveText(sglangModels), "/v1/chat/completions": http.NotFound, "/v1/completions": http.NotFound,
	}
	requireSharedCacheRefusal(t, startMock(t, nil, routes), "--disable-radix-cache")
	routes["/server_info"] = serveText(`{"disable_radix_cache":false}`)
	requireSharedCacheRefusal(t, startMock(t, nil, routes), "--disable-radix-cache")
	routes["/server_info"] = serveText(`{"disable_radix_cache":true}`)
	config := startMock(t, nil, routes)
	config.AllowSharedCache = false
	require.NoError(t, learnServer(t, config))
}

func TestSGLangThatIgnoresTheSaltIsRefusedWithoutACacheReport(t *testing.T) {
	start := func(obeysSalt bool) Config {
		var unsaltedPrompts sync.Map
		return startMock(t, nil, map[string]http.HandlerFunc{
			modelsPath: serveText(sglangModels), "/get_server_info": serveText(`{"dp_size":1}`),
			"/v1/completions": func(writer http.ResponseWriter, request *http.Request) {
				if body := gjson.Parse(readBody(request)); !obeysSalt || !body.Get(cacheSaltField).Exists() {
					unsaltedPrompts.Store(body.Get("prompt").Str, true)
				}
				writeFlushed(writer, "{}")
			},
			"/generate": func(writer http.ResponseWriter, request *http.Request) {
				cachedCount := 1 // the BOS token
				if _, isCached := unsaltedPrompts.Load(gjson.Get(readBody(request), "text").Str); isCached {
					cachedCount = 256
				}
				fmt.Fprintf(writer, `{"meta_info":{"prompt_tokens":300,"cached_tokens":%d}}`, cachedCount)
			},
		})
	}
	requireSharedCacheRefusal(t, start(false), "SGLang ignores cache_salt")
	config := start(true)
	config.AllowSharedCache = false
	require.NoError(t, learnServer(t, config))
}

func TestVLLMThatDoesNotKnowTheSaltIsRefused(t *testing.T) {
	validateSalt := func(writer http.ResponseWriter, request *http.Request) {
		if gjson.Get(readBody(request), cacheSaltField).IsArray() {
			writer.WriteHeader(http.StatusBadRequest)
		}
		writeFlushed(writer, "{}")
	}
	routes := map[string]http.HandlerFunc{
		modelsPath: serveText(`{"data":[{"id":"m","owned_by":"vllm"}]}`), "/version": serveText(`{"version":"0.9.0"}`),
		"/v1/chat/completions": validateSalt,
	}
	requireSharedCacheRefusal(t, startMock(t, nil, routes), "ignores cache_salt in /v1/completions")
	routes["/v1/completions"] = validateSalt
	config := startMock(t, nil, routes)
	config.AllowSharedCache = false
	require.NoError(t, learnServer(t, config))
}

func TestLlamaServerWithAUnifiedCacheIsRefused(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t, "--parallel", "-1", "--ctx-size", "2048") // its default
	requireSharedCacheRefusal(t, config, "start it with --parallel")
}

func TestBlockedCheckOfTheSaltIsSkippedWithTheFlag(t *testing.T) {
	for _, status := range []int{http.StatusNotFound, http.StatusServiceUnavailable} {
		config := startMock(t, nil, map[string]http.HandlerFunc{
			modelsPath: serveText(sglangModels), "/server_info": serveText("{}"),
			"/v1/completions": func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(status) },
		})
		require.NoError(t, learnServer(t, config))
		config.AllowSharedCache = false
		require.ErrorContains(t, learnServer(t, config), "--allow-shared-cache")
	}
}
