// Package conformance_test runs whole clusters, with default worker flags, in front of real llama.cpp,
// real Ollama, and mocks of vLLM and SGLang. It observes them only as tenants and operators do.
package conformance_test

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/cli/clitest"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond
	// Tenants ask for publicModel, which every server knows as serverModel.
	publicModel, serverModel = "public", "internal-name"
	// assured has a contract, and bestEffort has none.
	assured, bestEffort = "acme", "hobby"

	chatPath, completionsPath, embeddingsPath = "/v1/chat/completions", "/v1/completions", "/v1/embeddings"
	// greeting is the prompt field of a chat request.
	greeting = `"messages":[{"role":"user","content":"hello there"}],`
)

func TestMain(m *testing.M) {
	clitest.RunCommandOrTests(m)
}

// pool describes a cluster with one worker for each URL, or else with one simulated worker.
type pool struct {
	urls               []string
	slots, capacityRPS int
	floorRPS           int
	burst              int // 0 for the default
	deadline           time.Duration
	// otherTenants are further elements of the tenants file, each after a comma.
	otherTenants string
	workerFlags  []string
}

type cluster struct {
	*testing.T
	*devcluster.Cluster
	admin  *admin.Client
	client *http.Client
}

func startCluster(t *testing.T, p pool) *cluster {
	tenantsFile := filepath.Join(t.TempDir(), "tenants.yaml")
	burst := cmp.Or(p.burst, int(catalog.GetDefaultBurst(uint32(p.floorRPS))))
	tenants := fmt.Sprintf("tenants: [{name: %s}, "+
		"{name: %s, contracts: [{model: %s, floor_rps: %d, burst: %d, deadline_ms: %d}]}%s]",
		bestEffort, assured, publicModel, p.floorRPS, burst, p.deadline.Milliseconds(), p.otherTenants)
	require.NoError(t, os.WriteFile(tenantsFile, []byte(tenants), 0o600))
	arguments := map[string][]string{"worker-1": p.workerFlags}
	backend := ""
	for index, url := range p.urls {
		backend = p.urls[0]
		_, isShared := sharedCacheURLs.Load(url)
		arguments[fmt.Sprint("worker-", index+1)] = append(
			[]string{"--backend", url, "--backend-model", serverModel, fmt.Sprint("--allow-shared-cache=", isShared)},
			p.workerFlags...)
	}
	nodes, err := devcluster.Start(t.Context(), devcluster.Options{
		Directory: t.TempDir(), TenantsFile: tenantsFile, Guards: 1, Gateways: 1, Workers: max(len(p.urls), 1),
		Model: publicModel, Backend: backend, Slots: p.slots, CapacityRPS: p.capacityRPS, ExtraArguments: arguments,
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, nodes.Stop()) })
	adminClient, err := admin.NewClientFromFile(nodes.GetFile())
	require.NoError(t, err)
	t.Cleanup(adminClient.Close)
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}, Timeout: waitTimeout}
	t.Cleanup(client.CloseIdleConnections)
	return &cluster{T: t, Cluster: nodes, admin: adminClient, client: client}
}

// runSubtest runs test with a view of the cluster that reports to the subtest.
func (c *cluster) runSubtest(name string, test func(*cluster)) {
	c.Run(name, func(t *testing.T) {
		view := *c
		view.T = t
		test(&view)
	})
}

// call is an inference request.
type call struct {
	tenant, path string
	// fields are the members of the body after the model.
	fields string
	header http.Header
	// stopAfter, unless 0, closes a stream once it has delivered that many tokens.
	stopAfter int
}

// reply is what the client of a call observed.
type reply struct {
	status int
	header http.Header
	// body is the JSON response, or the last event of a stream.
	body gjson.Result
	// tokenCount counts the content of all choices: each token of the test models is one letter.
	tokenCount         int
	commentCount       int
	isDone             bool
	firstByte, latency time.Duration
}

func (c *cluster) sendHTTP(
	ctx context.Context,
	tenant, method, path, body string,
	header http.Header,
) (*http.Response, error) {
	url := c.GetFile().ListNodes(pki.RoleGateway)[0].URL + path
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	if header != nil {
		request.Header = header.Clone()
	}
	request.Header.Set("Authorization", "Bearer "+c.GetFile().APIKeys[tenant])
	if _, isGiven := request.Header["Idempotency-Key"]; !isGiven { // One without a value is not sent.
		request.Header.Set("Idempotency-Key", uuid.NewString())
	}
	return c.client.Do(request)
}

// sendCall may run on any goroutine.
func (c *cluster) sendCall(request call) (result reply) {
	start := time.Now()
	body := fmt.Sprintf(`{"model":%q,"temperature":0,%s}`, publicModel, request.fields)
	response, err := c.sendHTTP(context.Background(), request.tenant, http.MethodPost, request.path, body, request.header)
	if !assert.NoError(c, err) {
		return result
	}
	defer func() { _ = response.Body.Close() }()
	result = reply{status: response.StatusCode, header: response.Header}
	reader := bufio.NewReader(response.Body)
	_, _ = reader.Peek(1) // The reads below repeat its error.
	result.firstByte = time.Since(start)
	if strings.HasPrefix(response.Header.Get("Content-Type"), "text/event-stream") {
		assert.NoError(c, result.readEvents(reader, request.stopAfter))
	} else {
		data, err := io.ReadAll(reader)
		assert.NoError(c, err)
		result.addDocument(string(data))
		result.isDone = result.status == http.StatusOK
	}
	result.latency = time.Since(start)
	return result
}

func (r *reply) readEvents(reader io.Reader, stopAfter int) error {
	scanner := bufio.NewScanner(reader)
	for (stopAfter == 0 || r.tokenCount < stopAfter) && scanner.Scan() {
		if strings.HasPrefix(scanner.Text(), ":") {
			r.commentCount++
		}
		data, isData := strings.CutPrefix(scanner.Text(), "data: ")
		if data == "[DONE]" {
			r.isDone = true
		} else if isData {
			r.addDocument(data)
		}
	}
	return scanner.Err()
}

func (r *reply) addDocument(data string) {
	r.body = gjson.Parse(data)
	for _, choice := range r.body.Get("choices").Array() {
		r.tokenCount += len(choice.Get("text").Str + choice.Get("message.content").Str + choice.Get("delta.content").Str)
	}
}

func (c *cluster) requireCompletion(request call) reply {
	c.Helper()
	result := c.sendCall(request)
	require.True(c, result.isDone, "status %d: %.500s", result.status, result.body.Raw)
	return result
}

// bill is the billing part of a status object.
type bill struct {
	isBilled                       bool
	promptTokens, completionTokens int
}

func (c *cluster) getBill(tenant string, result reply) bill {
	c.Helper()
	path := "/v1/requests/" + result.header.Get("X-Request-Id") + "?wait=30s"
	response, err := c.sendHTTP(c.Context(), tenant, http.MethodGet, path, "", nil)
	require.NoError(c, err)
	defer func() { _ = response.Body.Close() }()
	data, err := io.ReadAll(response.Body)
	require.NoError(c, err)
	status := gjson.ParseBytes(data)
	require.Contains(c, []string{"completed", "failed"}, status.Get("state").Str, "%.500s", data)
	return bill{
		isBilled:         status.Get("billed").Bool(),
		promptTokens:     int(status.Get("usage.prompt_tokens").Int()),
		completionTokens: int(status.Get("usage.completion_tokens").Int()),
	}
}

func (c *cluster) countLiveWorkers() int {
	status, err := c.admin.GetStatus(context.Background())
	if !assert.NoError(c, err) || !assert.Len(c, status.Models, 1) {
		return -1
	}
	return int(status.Models[0].LiveWorkers)
}

func (c *cluster) waitForLiveWorkers(expected int) {
	c.Helper()
	testsupport.WaitUntil(c, waitTimeout, pollInterval, fmt.Sprint(expected, " workers are live"), func() bool {
		return c.countLiveWorkers() == expected
	})
}

// assertLiveWorkersDuring requires that the count of live workers stays at expected while action runs.
func (c *cluster) assertLiveWorkersDuring(expected int, action func()) {
	ctx, cancel := context.WithCancel(c.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for ctx.Err() == nil && assert.Equal(c, expected, c.countLiveWorkers(), "live workers") {
			time.Sleep(pollInterval)
		}
	}()
	defer func() {
		cancel()
		<-stopped
	}()
	action()
}
