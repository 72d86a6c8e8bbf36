package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/pki"
)

// loadInterval gives 100 requests/s, half of the floor of dev's tenant acme.
const loadInterval = 10 * time.Millisecond

// backgroundLoad sends requests, half of them streams, and never retries. Like a load balancer, it
// uses only the gateways whose /readyz passed at its last check.
type backgroundLoad struct {
	apiKey         atomic.Pointer[string]
	readyURLs      atomic.Pointer[[]string]
	completedCount atomic.Int64
	cancel         context.CancelFunc
	goroutines     sync.WaitGroup

	mutex    sync.Mutex
	failures []string
}

func (c *testCluster) startLoad(apiKey string) *backgroundLoad {
	ctx, cancel := context.WithCancel(context.Background())
	load, gateways := &backgroundLoad{cancel: cancel}, c.file.ListNodes(pki.RoleGateway)
	load.apiKey.Store(&apiKey)
	load.checkGateways(gateways)
	repeat := func(interval time.Duration, action func(index int)) {
		load.goroutines.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				action(index)
				time.Sleep(interval)
			}
		})
	}
	repeat(pollInterval, func(int) { load.checkGateways(gateways) })
	repeat(loadInterval, func(index int) {
		load.goroutines.Go(func() {
			err := load.sendCompletion(c.Context(), index)
			load.mutex.Lock()
			defer load.mutex.Unlock()
			if err != nil {
				load.failures = append(load.failures, fmt.Sprint(time.Now().Format(time.StampMilli), " ", err))
			} else {
				load.completedCount.Add(1)
			}
		})
	})
	c.Cleanup(func() { load.stop() })
	return load
}

func isReady(node clusterfile.Node) bool {
	response, err := http.Get(node.OpsURL + "/readyz")
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func (l *backgroundLoad) checkGateways(gateways []clusterfile.Node) {
	var urls []string
	for _, gateway := range gateways {
		if isReady(gateway) {
			urls = append(urls, gateway.URL)
		}
	}
	// If none is ready, the last ready ones stay in use.
	if len(urls) > 0 || l.readyURLs.Load() == nil {
		l.readyURLs.Store(&urls)
	}
}

func (l *backgroundLoad) sendCompletion(ctx context.Context, index int) error {
	urls, isStream := *l.readyURLs.Load(), index%4 < 2
	if len(urls) == 0 {
		return fmt.Errorf("no gateway is ready for request %d", index)
	}
	request, err := http.NewRequestWithContext(
		ctx,
		http.MethodPost,
		urls[index%len(urls)]+"/v1/completions",
		strings.NewReader(fmt.Sprintf(`{"model": "sim", "prompt": "Hello", "stream": %t}`, isStream)),
	)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+*l.apiKey.Load())
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if err == nil && (response.StatusCode != http.StatusOK || isStream && !strings.HasSuffix(string(body), "[DONE]\n\n")) {
		return fmt.Errorf("%s: %s", response.Status, body)
	}
	return err
}

// waitForCompletions returns once count more requests have completed.
func (l *backgroundLoad) waitForCompletions(t require.TestingT, count int64) {
	target := l.completedCount.Load() + count
	require.Eventually(t, func() bool { return l.completedCount.Load() >= target }, waitTimeout, pollInterval)
}

// stop waits for the open requests, and returns the failures.
func (l *backgroundLoad) stop() []string {
	l.cancel()
	l.goroutines.Wait()
	return l.failures
}
