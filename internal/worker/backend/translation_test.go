package backend

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

var translatedBodies = map[protocol.Endpoint]string{
	protocol.EndpointResponses: `{"model":"m","input":"a"}`,
	protocol.EndpointMessages:  `{"model":"m","messages":[{"role":"user","content":"a"}]}`,
}

func TestModelWithoutChatRefusesTranslatedAPIs(t *testing.T) {
	config := startMock(t, func(_ http.ResponseWriter, request *http.Request) {
		t.Errorf("the server got a tenant's request for %s", request.URL.Path)
	}, map[string]http.HandlerFunc{"/v1/chat/completions": http.NotFound})
	f := startFixture(t, config, 1, 0)
	for endpoint, body := range translatedBodies {
		result, _ := f.waitForResult(f.submitRequest(endpoint, body))
		require.EqualValues(t, http.StatusBadRequest, result.Outcome.BackendStatus)
		require.False(t, result.Outcome.Billed)
		require.Contains(t, gjson.GetBytes(result.Body, "error.message").Str, "no chat completions")
	}
}

func TestTranslatedRequestGetsItsTenantsSaltAndTheServersModel(t *testing.T) {
	b := &Backend{worker: new(core.Worker)}
	b.SetCacheSecret(protocol.NewCacheSecret())
	for endpoint, body := range translatedBodies {
		job := &core.Job{TenantEndpoint: endpoint, Tenant: 7, Model: protocol.ModelNames{Requested: "m", Adapter: "lora"}}
		b.config.Model = "base"
		request, err := b.rewriteRequest(&profile{acceptsCacheSalt: true}, &call{job: job}, []byte(body))
		require.NoError(t, err)
		require.Equal(t, "/v1/chat/completions", request.path)
		require.Equal(t, `["lora",`+deriveCacheSalt(b.cacheSecret.Load(), 7, "")+"]",
			gjson.GetBytes(request.body, "[model,cache_salt]").Raw)
	}
}
