// Package results_test checks through real clients that a billed result is delivered, and that only delivered output is billed.
package results_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/cli/clitest"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/testing/testenv"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

const (
	waitTimeout = time.Minute
	// assured has a contract, and bestEffort has none.
	assured, bestEffort = "acme", "hobby"
	tenants             = "tenants: [{name: hobby}, {name: acme, contracts: [{model: sim, floor_rps: 400, deadline_ms: 9000}]}]"
	first, second       = "gateway-1", "gateway-2"
	worker              = "worker-1"
)

func TestMain(m *testing.M) {
	testenv.LimitParallelClusters()
	clitest.RunCommandOrTests(m)
}

type cluster struct {
	*testing.T
	*devcluster.Cluster
}

// startCluster starts one worker, whose simulator takes serviceTimeMS for 16 tokens, and two gateways.
func startCluster(t *testing.T, guardCount int, serviceTimeMS float64, workerArguments ...string) cluster {
	tenantsFile := filepath.Join(t.TempDir(), "tenants.yaml")
	require.NoError(t, os.WriteFile(tenantsFile, []byte(tenants), 0o600))
	nodes, err := devcluster.Start(t.Context(), devcluster.Options{
		Directory: t.TempDir(), TenantsFile: tenantsFile, Guards: guardCount, Gateways: 2, Workers: 1, Slots: 512,
		CapacityRPS: 1000, ServiceTimeMS: serviceTimeMS, ExtraArguments: map[string][]string{worker: workerArguments},
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, nodes.Stop()) })
	return cluster{t, nodes}
}

// call is one HTTP request.
type call struct {
	gateway, tenant, method, path, body, key string
	isAsync                                  bool
	client                                   *http.Client // nil selects ops.Client
}

// newEmbeddings returns a request whose response has about 10 kB for each input.
func newEmbeddings(tenant, key string, inputCount int) call {
	body := `{"model":"sim","dimensions":1024,"input":[` + strings.Repeat(`"a",`, inputCount-1) + `"a"]}`
	return call{gateway: first, tenant: tenant, method: http.MethodPost, path: "/v1/embeddings", body: body, key: key}
}

func newStream(gateway, key string, tokenCount int) call {
	body := fmt.Sprintf(
		`{"model":"sim","stream":true,"max_tokens":%d,"messages":[{"role":"user","content":"a"}]}`,
		tokenCount,
	)
	return call{
		gateway: gateway,
		tenant:  assured,
		method:  http.MethodPost,
		path:    "/v1/chat/completions",
		body:    body,
		key:     key,
	}
}

func newLookup(gateway, tenant, key string) call {
	return call{gateway: gateway, tenant: tenant, method: http.MethodGet, path: "/v1/requests/" + key + "?wait=30s"}
}

func (c cluster) open(ctx context.Context, r call) (*http.Response, error) {
	url := c.GetFile().FindNode(r.gateway).URL + r.path
	request, err := http.NewRequestWithContext(ctx, r.method, url, strings.NewReader(r.body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.GetFile().APIKeys[r.tenant])
	if r.key != "" {
		request.Header.Set("Idempotency-Key", r.key)
	}
	if r.isAsync {
		request.Header.Set("Prefer", "respond-async")
	}
	return cmp.Or(r.client, ops.Client).Do(request)
}

// reply is a whole response. Its status is 0 after a transport error, which body then describes.
type reply struct {
	status int
	header http.Header
	body   []byte
}

func (r reply) get(path string) gjson.Result { return gjson.GetBytes(r.body, path) }

func (r reply) String() string {
	return fmt.Sprintf("%d %s", r.status, r.body[max(len(r.body)-400, 0):])
}

func (r reply) isWholeStream() bool { return bytes.HasSuffix(r.body, []byte("\n\ndata: [DONE]\n\n")) }

// send reads the response once pause, which may be nil, has returned.
func (c cluster) send(r call, pause func()) reply {
	ctx, cancel := context.WithTimeout(c.Context(), waitTimeout)
	defer cancel()
	response, err := c.open(ctx, r)
	if err != nil {
		return reply{body: []byte(err.Error())}
	}
	defer func() { _ = response.Body.Close() }()
	if pause != nil {
		pause()
	}
	body := bytes.NewBuffer(make([]byte, 0, max(response.ContentLength, 0)+bytes.MinRead))
	if _, err := io.Copy(body, response.Body); err != nil {
		return reply{body: []byte(err.Error())}
	}
	return reply{response.StatusCode, response.Header, body.Bytes()}
}

func (c cluster) submitAsync(r call) {
	r.isAsync = true
	accepted := c.send(r, nil)
	require.Equal(c, http.StatusAccepted, accepted.status, accepted)
	c.waitUntilClosed(r.tenant, r.key)
}

// waitUntilClosed uses HEAD, which fetches nothing.
func (c cluster) waitUntilClosed(tenant, key string) {
	head := newLookup(first, tenant, key)
	head.method = http.MethodHead
	require.Equal(c, http.StatusOK, c.send(head, nil).status)
}

// cutOff makes node receive nothing from peers. Without peers it ends that.
func (c cluster) cutOff(node string, peers ...string) {
	url := c.GetFile().FindNode(node).OpsURL + "/partitions/test"
	if len(peers) > 0 {
		url += "?peer=" + strings.Join(peers, "&peer=")
	}
	_, err := ops.Call(c.Context(), waitTimeout, ops.Request{Method: http.MethodPut, URL: url})
	require.NoError(c, err)
}

// getPeakMemory returns a node's highest resident size in MiB, or 0 without /proc.
func (c cluster) getPeakMemory(node string) (mebibytes int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.GetFile().FindNode(node).PID))
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(line, &mebibytes)
	return mebibytes >> 10
}

func runAll(count int, run func(index int)) {
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { run(index) })
	}
	group.Wait()
}
