package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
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

func (c *testCluster) startApplyInterceptor(intercept func(deliver func() (statusCode int))) string {
	return c.startInterceptor("/v1/apply", intercept)
}

// startInterceptor returns the URL of a proxy of guard-1's admin API. For the first request of path it calls intercept
// with a function that delivers that request, and then answers 503.
func (c *testCluster) startInterceptor(path string, intercept func(deliver func() (statusCode int))) string {
	guard := *c.file.FindNode("guard-1")
	target, err := url.Parse(guard.AdminURL)
	require.NoError(c, err)
	credentials, err := pki.Load(c.getCredentialsDirectory(guard))
	require.NoError(c, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = c.newAdminTransport()
	var hasIntercepted atomic.Bool
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != path || hasIntercepted.Swap(true) {
			proxy.ServeHTTP(writer, request)
			return
		}
		body, err := io.ReadAll(request.Body)
		assert.NoError(c, err)
		delayed := request.Clone(c.Context())
		intercept(func() int {
			delayed.Body = io.NopCloser(bytes.NewReader(body))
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
	t.Parallel()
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

func TestConcurrentAdminChangesSucceed(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "1")
	guards := c.file.ListNodes(pki.RoleGuard)
	var changes sync.WaitGroup
	for index := range 16 {
		name := fmt.Sprint("tenant-", index)
		path := writeFile(t, fmt.Sprintf("tenants: [{name: %s}]", name))
		changes.Go(func() {
			_, err := c.runCommand("apply", "-f", path, "--admin-urls", guards[index%3].AdminURL)
			assert.NoError(t, err)
			_, err = c.runCommand("key", "create", name)
			assert.NoError(t, err)
		})
	}
	changes.Wait()
}

func TestGuardIsReplacedDuringOtherAdminChanges(t *testing.T) {
	c, _ := startDeployedCluster(t)
	c.requireSuccess("cert", "issue", "--role", "guard", "--name", "guard-4")
	c.startGuard(4, "--peers", c.addresses[0])
	client, err := admin.NewClientFromFile(c.file)
	require.NoError(t, err)
	defer client.Close()
	ctx, cancel := context.WithCancel(t.Context())
	var changes sync.WaitGroup
	defer changes.Wait()
	defer cancel()
	for range 64 {
		changes.Go(func() {
			for ctx.Err() == nil {
				// The removal of guard-3 may fail a call; only the load matters here.
				_, _ = client.CreateKeys(ctx, admin.APIKeys, admin.KeySpec{Tenant: "acme"})
			}
		})
	}
	c.requireSuccess("member", "add", c.formatMember(4), "--timeout", "50s")
	c.requireSuccess("member", "remove", "guard-3", "--timeout", "50s")
}

func TestBegunMembershipChangeYieldsOnlyToALaterOneOfItsGuard(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "1")
	client, adminURL := &http.Client{Transport: c.newAdminTransport()}, c.file.FindNode("guard-1").AdminURL
	var issued struct {
		Token json.Number `json:"fencing_token"`
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		statusCode, body := sendRequest(
			collect,
			client,
			http.MethodPost,
			adminURL+"/v1/fencing-tokens",
			c.file.AdminToken,
			"",
		)
		require.Equal(collect, http.StatusOK, statusCode)
		require.NoError(collect, json.Unmarshal([]byte(body), &issued))
	}, waitTimeout, pollInterval)
	requireStatus := func(name string, expected int) {
		statusCode := 0
		require.Eventually(t, func() bool {
			request := httptest.NewRequest(http.MethodPost, adminURL+"/v1/members", strings.NewReader(`{"name": "`+name+`"}`))
			request.RequestURI = ""
			request.Header.Set("Authorization", "Bearer "+c.file.AdminToken)
			request.Header.Set("Floorguard-Fencing-Token", issued.Token.String())
			response, err := client.Do(request)
			if err != nil {
				return false
			}
			_ = response.Body.Close()
			statusCode = response.StatusCode
			return statusCode != http.StatusServiceUnavailable
		}, waitTimeout, pollInterval)
		require.Equal(t, expected, statusCode)
	}
	c.requireSuccess("apply", "-f", writeFile(t, "tenants: [{name: acme}]"))
	requireStatus("guard-2", http.StatusOK)
	c.requireSuccess("member", "add", "guard-3")
	requireStatus("guard-2", http.StatusOK)       // It has begun.
	requireStatus("guard-1", http.StatusConflict) // It has not.
	c.requireSuccess("member", "remove", "guard-2", "--groups", "shard-0", "--allow-fewer-voters")
	requireStatus("guard-2", http.StatusUnprocessableEntity)
}

// A proxy holds the request of a client that has given up, and delivers it on a connection that stays open.
func TestLateChangeWithoutFencingTokenNeverFollowsALaterOne(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "1")
	deliveries := make(chan func() int, 1)
	proxyURL := c.startApplyInterceptor(func(deliver func() int) { deliveries <- deliver })
	statusCode, _ := sendRequest(t, &http.Client{Transport: c.newAdminTransport()}, http.MethodPost,
		proxyURL+"/v1/apply", c.file.AdminToken, `{"tenants": [{"name": "acme"}], "prune": true}`)
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	c.requireSuccess("apply", "-f", writeFile(t, "tenants: [{name: acme}, {name: later}]"))
	deliver := <-deliveries
	require.Eventually(t, func() bool { return deliver() == http.StatusPreconditionRequired }, waitTimeout, pollInterval)
	_, err := c.runCommand("key", "create", "later")
	require.NoError(t, err, "the late request deleted the tenant")
}

// runWithLostResponse runs the command first, whose request of path takes effect and is retried only after second.
func (c *testCluster) runWithLostResponse(path string, first, second []string) error {
	_, err := c.runCommand(append(first, "--admin-urls", c.startInterceptor(path, func(deliver func() int) {
		assert.Eventually(c, func() bool { return deliver() == http.StatusOK }, waitTimeout, pollInterval)
		_, err := c.runCommand(second...)
		assert.NoError(c, err)
	}))...)
	return err
}

func TestRetriedMoveDoesNotRevertALaterOne(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "1", "--shards", "3")
	c.requireSuccess("apply", "-f", writeFile(t, "tenants: [{name: acme}]"))
	assert.ErrorContains(t, c.runWithLostResponse("/v1/moves",
		[]string{"shard", "move", "acme", "1"}, []string{"shard", "move", "acme", "2"}),
		`a later change of tenant "acme" was made`)
	c.waitForStatus(func(status admin.Status) bool {
		return slices.ContainsFunc(status.Placements, func(placement admin.TenantPlacement) bool {
			return placement.Tenant == "acme" && placement.Shard == 2
		})
	})
}

func TestRetriedAdditionDoesNotRevertALaterRemoval(t *testing.T) {
	t.Parallel()
	c, _ := startDeployedCluster(t)
	c.requireSuccess("cert", "issue", "--role", "guard", "--name", "guard-4")
	c.startGuard(4, "--peers", c.addresses[0])
	err := c.runWithLostResponse("/v1/members",
		[]string{"member", "add", c.formatMember(4), "--timeout", "30s"}, []string{"member", "remove", "guard-4"})
	assert.ErrorContains(t, err, `a later change of guard "guard-4" was made`)
	assert.NotContains(t, c.requireSuccess("member", "list"), "guard-4")
}
