package gateway_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// applyFile returns once no gateway admits a request under an earlier catalog.
func (c *cluster) applyFile(t *testing.T, text string) {
	path := filepath.Join(t.TempDir(), "tenants.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	c.runCommand(t, "apply", "-f", path)
	time.Sleep(protocol.MaxCatalogAge)
}

func testModels(t *testing.T, c *cluster) {
	newChat := func(tenant, model, id string) call {
		return call{tenant: tenant, id: id, body: strings.Replace(formatChat(4, false), `"sim"`, `"`+model+`"`, 1)}
	}
	get := func(status int, tenant, path string) answer {
		return c.send(t, status, call{tenant: tenant, method: http.MethodGet, path: path})
	}
	absent := []string{c.send(t, 404, newChat("hobby", "ft", "")).body, get(404, "hobby", "/v1/models/ft").body}
	c.applyFile(t, "models: [{name: ft, pool: sim, tenants: [acme]}, {name: latest, routes: {ft: 1}, tenants: [acme]}]")
	require.Equal(t, absent,
		[]string{c.send(t, 404, newChat("hobby", "ft", "")).body, get(404, "hobby", "/v1/models/ft").body})
	require.Equal(t, `["sim"]`, get(200, "hobby", "/v1/models").getField("data.#.id"))
	require.Equal(t, `["sim","ft","latest"]`, get(200, "acme", "/v1/models").getField("data.#.id"))

	first := c.send(t, 200, newChat("acme", "latest", "through-alias"))
	require.Equal(t, "latest", first.getField("model"))
	require.Equal(t, "assured", first.Header.Get("Floorguard-Class"))
	c.applyFile(t, "models: [{name: latest, routes: {sim: 1}}]")
	retry := newChat("acme", "latest", "through-alias")
	retry.gateway = "gateway-2"
	require.Equal(t, first.body, c.send(t, 200, retry).body)

	require.Equal(t, "[1]", get(200, "acme", "/v1/usage").getField(`rows.#(model=="ft")#.billed_requests`))
	require.Equal(t, "[1]", gjson.Get(c.runCommand(t, "usage", "--json", "--tenant", "acme", "--model", "ft"),
		"tenants.0.rows.#.billed_requests").Raw)
	require.Contains(t, c.runCommand(t, "audit", "export", "--model", "ft"), `"pool":"sim"`)
	c.runCommand(t, "audit", "replay")
}
