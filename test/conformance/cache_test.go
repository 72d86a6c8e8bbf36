package conformance_test

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/testing/mockserver"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

func TestOllamaReusesNoOtherTenantsPrompt(t *testing.T) {
	options := devcluster.Options{
		Directory: t.TempDir(), Guards: 1, Gateways: 1, Workers: 1, Slots: serverSlots, CapacityRPS: 10,
		Model: serverModel, Backend: startOllama(t).url,
	}
	_, err := devcluster.Start(t.Context(), options)
	require.ErrorContains(t, err, "--allow-shared-cache accepts that): Ollama has one prefix cache")
	log, err := os.ReadFile(filepath.Join(options.Directory, "worker-1", "node.log"))
	require.NoError(t, err)
	require.Contains(t, string(log), "--allow-shared-cache")

	options.AllowSharedCache = true
	nodes, err := devcluster.Start(t.Context(), options)
	require.NoError(t, err)
	require.NoError(t, nodes.Stop())
}

func TestCacheSaltIsThatOfItsClusterAndTenant(t *testing.T) {
	t.Parallel()
	const workerCount = 6
	mock := mockserver.New(mockserver.Config{
		Dialect: mockserver.VLLM, Model: publicModel, Slots: workerCount, TokenInterval: time.Millisecond,
	})
	var mutex sync.Mutex
	var saltsByWorker map[string]string
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		if request.Method == http.MethodPost && request.Header.Get("Floorguard-Probe") == "" {
			mutex.Lock()
			saltsByWorker[request.Header.Get("Floorguard-Worker")] = gjson.GetBytes(body, "cache_salt").Str
			mutex.Unlock()
		}
		mock.ServeHTTP(writer, request)
	}))
	t.Cleanup(listener.Close)

	// readSalts starts the cluster in directory, and returns the one salt that all its workers send for each tenant.
	readSalts := func(directory string) (salts []string) {
		nodes, err := devcluster.Start(t.Context(), devcluster.Options{
			Directory: directory, Gateways: 1, Workers: workerCount, Slots: 1, CapacityRPS: 20,
			Model: publicModel, Backend: listener.URL,
			ExtraArguments: map[string][]string{"worker": {"--cancel-delay=1ms"}},
		})
		require.NoError(t, err)
		defer func() { require.NoError(t, nodes.Stop()) }()
		c := &cluster{T: t, Cluster: nodes, client: &http.Client{Timeout: waitTimeout}}
		defer c.client.CloseIdleConnections()
		for _, tenant := range []string{assured, bestEffort} {
			saltsByWorker = map[string]string{}
			for deadline := time.Now().Add(waitTimeout); len(saltsByWorker) < workerCount/2; {
				require.True(t, time.Now().Before(deadline), "workers that got a request: %v", saltsByWorker)
				var requests sync.WaitGroup
				for range workerCount {
					requests.Go(func() { c.sendCall(call{tenant: tenant, path: chatPath, fields: greeting + `"max_tokens":20`}) })
				}
				requests.Wait()
			}
			distinct := slices.Compact(slices.Collect(maps.Values(saltsByWorker)))
			require.Len(t, distinct, 1)
			salts = append(salts, distinct[0])
		}
		return salts
	}
	directory := t.TempDir()
	salts := readSalts(directory)
	require.Equal(t, salts, readSalts(directory), "the salts after a restart")
	salts = append(salts, readSalts(t.TempDir())...)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(salts))), 4, "two tenants of two clusters")
}
