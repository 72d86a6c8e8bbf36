package deploy_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/deploy"
	"github.com/floorguard/floorguard/internal/cli/steering"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

func hashKey(key string) string {
	hash := catalog.HashSecret([]byte(key))
	return hex.EncodeToString(hash[:admin.KeyHashBytes])
}

// listAnsweringGateways returns the sorted names of the stubs that answer 200 requests with that header.
func listAnsweringGateways(t *testing.T, url, header, value string) string {
	names := map[string]bool{}
	for range 200 {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
		require.NoError(t, err)
		request.Header.Set(header, value)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		name, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Equal(t, http.StatusOK, response.StatusCode)
		names[string(name)] = true
	}
	return strings.Join(slices.Sorted(maps.Keys(names)), "")
}

func TestHAProxySteersEachKeyToItsCell(t *testing.T) {
	var weights [4]atomic.Int64
	var servers strings.Builder
	for index, name := range []string{"a", "b", "c", "d"} {
		weights[index].Store(100)
		fmt.Fprintf(&servers, "    server %s %s\n", name, startGatewayStub(t, name, &weights[index], new(atomic.Int64)))
	}
	config := regexp.MustCompile(`(?m)(^ +server .*\n)+`).ReplaceAllLiteralString(deploy.HAProxyConfig, servers.String())
	directory := t.TempDir()
	missingGateways, err := steering.WriteHAProxyFiles(directory, config, []admin.Cell{
		{ID: 0, Gateways: []string{"a", "c"}, KeyHashes: []string{hashKey("first")}},
		{ID: 1, Gateways: []string{"b", "d", "e"}, KeyHashes: []string{hashKey("second")}},
		{ID: 2, KeyHashes: []string{hashKey("third")}},
	})
	require.NoError(t, err)
	require.Equal(t, []string{"e"}, missingGateways)
	t.Setenv(steering.MapVariable, filepath.Join(directory, steering.MapFileName))
	url := runHAProxy(t, config, "-f", filepath.Join(directory, steering.BackendsFileName))
	waitForGateways := func(expected, header, value string) {
		testsupport.WaitUntil(t, time.Minute, 50*time.Millisecond, value+" reaches "+expected, func() bool {
			return listAnsweringGateways(t, url, header, value) == expected
		})
	}

	waitForGateways("ac", "Authorization", "Bearer first")
	waitForGateways("bd", "Authorization", "Bearer second")
	waitForGateways("bd", "X-Api-Key", "second")
	waitForGateways("abcd", "Authorization", "Bearer third")
	waitForGateways("abcd", "Authorization", "Bearer unknown")
	waitForGateways("abcd", "Accept", "*/*")
	weights[0].Store(pausedWeight)
	waitForGateways("bcd", "Authorization", "Bearer first")
}

func TestSteeringNeedsTheGatewaysNames(t *testing.T) {
	_, err := steering.WriteHAProxyFiles(t.TempDir(), deploy.HAProxyConfig, []admin.Cell{{Gateways: []string{"other"}}})
	require.ErrorContains(t, err, "no server with the name of a running gateway")
}
