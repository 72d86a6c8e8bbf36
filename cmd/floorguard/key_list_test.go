package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
)

func TestKeysAreListedInPagesThroughEveryGuard(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "1")
	client, err := admin.NewClientFromFile(c.file)
	require.NoError(t, err)
	defer client.Close()
	httpClient := &http.Client{Transport: c.newAdminTransport()}
	const tokenCount = 21_000
	_, err = client.CreateKeys(t.Context(), admin.AdminTokens, make([]admin.KeySpec, tokenCount)...)
	require.NoError(t, err)
	tokens, err := client.ListKeys(t.Context(), admin.AdminTokens)
	require.NoError(t, err)
	require.Len(t, tokens, 1+tokenCount)
	for _, guard := range c.file.ListNodes(pki.RoleGuard) {
		for query, expected := range map[string][]admin.Key{
			"": tokens, "?after=0": tokens[:20_000], fmt.Sprint("?after=", tokens[19_999].ID): tokens[20_000:],
		} {
			var page []admin.Key
			_, body := sendRequest(t, httpClient, http.MethodGet, guard.AdminURL+"/v1/tokens"+query, c.file.AdminToken, "")
			require.NoError(t, json.Unmarshal([]byte(body), &page))
			require.Equal(t, len(expected), len(page), query)
			require.Equal(t, expected[0], page[0], query)
		}
	}
}
