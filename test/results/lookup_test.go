package results_test

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLookupsAndReplays(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5)

	t.Run("a lookup has the model server's error", func(t *testing.T) {
		request := newEmbeddings(assured, "invalid", 1)
		request.path, request.body = "/v1/completions", `{"model":"sim","max_tokens":65537,"prompt":"a"}`
		c.submitAsync(request)
		lookup, replay := c.send(newLookup(second, assured, request.key), nil), c.send(request, nil)
		require.Equal(t, http.StatusBadRequest, replay.status, replay)
		require.Equal(t, "worker_error", lookup.get("error.code").Str)
		require.Equal(t, replay.get("error").Value(), lookup.get("backend_error").Value())
		require.False(t, lookup.get("response").Exists())
	})

	t.Run("a replay states no remaining floor", func(t *testing.T) {
		request := newEmbeddings(assured, "replayed", 1)
		require.NotEmpty(t, c.send(request, nil).header.Get("X-Ratelimit-Remaining-Requests"))
		replay := c.send(request, nil)
		require.Equal(t, "true", replay.header.Get("Idempotent-Replayed"))
		require.Empty(t, replay.header.Get("X-Ratelimit-Remaining-Requests"))
	})

	t.Run("the Location of a dot segment resolves", func(t *testing.T) {
		for _, key := range []string{".", ".."} {
			request := newEmbeddings(assured, key, 1)
			request.isAsync = true
			location, err := (&url.URL{Path: request.path}).Parse(c.send(request, nil).header.Get("Location"))
			require.NoError(t, err)
			lookup := c.send(call{gateway: second, tenant: assured, method: http.MethodGet, path: location.RequestURI()}, nil)
			require.Equal(t, key, lookup.get("request_id").Str, lookup)
		}
	})
}
