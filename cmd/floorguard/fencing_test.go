package main

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
)

func (c *testCluster) newAdminTransport() *http.Transport {
	tlsConfig, err := pki.LoadAnonymousClientConfig(c.file.CAFile, pki.RoleGuard)
	require.NoError(c, err)
	return &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}
}

// startApplyInterceptor returns the URL of a proxy of guard-1's admin API. For the first apply it calls intercept with
// a function that delivers that request, and then answers 503.
func (c *testCluster) startApplyInterceptor(intercept func(deliver func() (statusCode int))) string {
	guard := *c.file.FindNode("guard-1")
	target, err := url.Parse(guard.AdminURL)
	require.NoError(c, err)
	credentials, err := pki.Load(c.getCredentialsDirectory(guard))
	require.NoError(c, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = c.newAdminTransport()
	var hasIntercepted atomic.Bool
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/apply" || hasIntercepted.Swap(true) {
			proxy.ServeHTTP(writer, request)
			return
		}
		body, err := io.ReadAll(request.Body)
		assert.NoError(c, err)
		delayed := request.Clone(c.Context())
		delayed.Body = io.NopCloser(bytes.NewReader(body))
		intercept(func() int {
			recorder := httptest.NewRecorder()
			proxy.ServeHTTP(recorder, delayed)
			return recorder.Code
		})
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	server.Listener = tls.NewListener(server.Listener, credentials.GetAnonymousServerConfig())
	server.Start()
	c.Cleanup(server.Close)
	return "https://" + server.Listener.Addr().String()
}

func TestAdminChangeNeverFollowsALaterOne(t *testing.T) {
	c := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "1")
	earlier := []string{"apply", "--prune", "-f", writeFile(t, "tenants: [{name: acme}]")}
	later := []string{"apply", "--prune", "-f", writeFile(t, "tenants: [{name: acme}, {name: later}]")}

	// The first attempt arrives after the command has succeeded with its second.
	deliveries := make(chan func() int, 1)
	c.requireSuccess(append(earlier, "--admin-urls", c.startApplyInterceptor(func(deliver func() int) {
		deliveries <- deliver
	}))...)
	c.requireSuccess(later...)
	deliver := <-deliveries
	require.Eventually(t, func() bool { return deliver() == http.StatusOK }, waitTimeout, pollInterval)
	_, err := c.runCommand("key", "create", "later")
	assert.NoError(t, err, "the late attempt deleted the tenant")

	// The first attempt takes effect, but its response is lost, and another change precedes the second.
	c.requireSuccess(append(earlier, "--admin-urls", c.startApplyInterceptor(func(deliver func() int) {
		assert.Eventually(t, func() bool { return deliver() == http.StatusOK }, waitTimeout, pollInterval)
		_, err := c.runCommand(later...)
		assert.NoError(t, err)
	}))...)
	_, err = c.runCommand("key", "create", "later")
	assert.NoError(t, err, "the repeated attempt deleted the tenant")
}

func TestConcurrentAdminChangesSucceedWithAndWithoutFencingTokens(t *testing.T) {
	c := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "1")
	client, err := admin.NewClientFromFile(c.file)
	require.NoError(t, err)
	defer client.Close()
	plainClient, guards := &http.Client{Transport: c.newAdminTransport()}, c.file.ListNodes(pki.RoleGuard)
	var changes sync.WaitGroup
	for index := range 16 {
		changes.Go(func() {
			name, statusCode := fmt.Sprint("tenant-", index), 0
			assert.EventuallyWithT(t, func(collect *assert.CollectT) {
				statusCode, _ = sendRequest(collect, plainClient, http.MethodPost, guards[index%3].AdminURL+"/v1/apply",
					c.file.AdminToken, fmt.Sprintf(`{"tenants": [{"name": %q}]}`, name))
				require.NotEqual(collect, http.StatusServiceUnavailable, statusCode)
			}, waitTimeout, pollInterval)
			assert.Equal(t, http.StatusOK, statusCode)
			_, err := client.CreateKeys(t.Context(), admin.APIKeys, admin.KeySpec{Tenant: name})
			assert.NoError(t, err)
		})
	}
	changes.Wait()
}
