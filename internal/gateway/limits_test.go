package gateway_test

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func testLimits(t *testing.T, c *cluster) {
	chat := call{tenant: "hobby", body: formatChat(4, false)}
	c.applyFile(t, "tenants: [{name: hobby, limits: {tokens_per_minute: 1}}]")
	admitted := chat
	admitted.id = "before-the-limit"
	first := c.send(t, 200, admitted)
	for _, chat.gateway = range []string{"gateway-1", "gateway-2", "gateway-2"} {
		refused := c.send(t, 429, chat)
		require.Equal(t, "rate_limited", refused.getField("error.code"))
		require.Contains(t, refused.getField("error.message"), "tokens_per_minute")
		delay, err := strconv.Atoi(refused.Header.Get("retry-after-ms"))
		require.NoError(t, err)
		require.InDelta(t, 55*time.Second, time.Duration(delay)*time.Millisecond, float64(5100*time.Millisecond))
	}
	require.Equal(t, first.body, c.send(t, 200, admitted).body)

	c.applyFile(t, "tenants: [{name: hobby, suspended: true}]")
	suspended := c.send(t, 403, chat)
	require.Equal(t, "tenant_suspended", suspended.getField("error.code"))
	require.Equal(t, "false", suspended.Header.Get("x-should-retry"))
	c.send(t, 200, call{tenant: "hobby", method: http.MethodGet, path: "/v1/requests/before-the-limit"})
	c.applyFile(t, "tenants: [{name: hobby}]")
	c.send(t, 200, chat)
}
