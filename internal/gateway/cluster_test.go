package gateway_test

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/cli/clitest"
	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

const (
	chatPath = "/v1/chat/completions"
	// waitTimeout only bounds a test that would otherwise hang.
	waitTimeout = time.Minute
	tenantsYAML = `tenants:
  - {name: acme, contracts: [{model: sim, floor_rps: 50, deadline_ms: 300}]}
  - {name: hobby}
  - {name: strict, require_idempotency_key: true}
`
)

// cluster is a development cluster whose responses are checked against api/openapi.yaml.
type cluster struct {
	*devcluster.Cluster
	router routers.Router
	client *http.Client
}

func TestMain(m *testing.M) { clitest.RunCommandOrTests(m) }

func startCluster(t *testing.T, options devcluster.Options) *cluster {
	directory := t.TempDir()
	options.Directory = filepath.Join(directory, "cluster")
	options.TenantsFile = filepath.Join(directory, "tenants.yaml")
	require.NoError(t, os.WriteFile(options.TenantsFile, []byte(tenantsYAML), 0o600))
	running, err := devcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, running.Stop()) })
	specification, err := openapi3.NewLoader().LoadFromFile("../../api/openapi.yaml")
	require.NoError(t, err)
	router, err := legacy.NewRouter(specification)
	require.NoError(t, err)
	return &cluster{running, router, &http.Client{Timeout: waitTimeout}}
}

func (c *cluster) getNode(t *testing.T, name string) clusterfile.Node {
	for _, node := range c.GetFile().Nodes {
		if node.Name == name {
			return node
		}
	}
	t.Fatalf("the cluster has no node %q", name)
	return clusterfile.Node{}
}

func (c *cluster) runCommand(t *testing.T, arguments ...string) string {
	output, err := exec.Command(os.Args[0], append(arguments, "--cluster", c.GetFilePath())...).Output()
	require.NoError(t, err)
	return string(output)
}

// call is a request. The defaults are a chat completion by acme on gateway-1.
type call struct {
	gateway, url, tenant, key, method, path, id, body string
	async                                             bool
}

type answer struct {
	*http.Response
	body string
}

func (a answer) getField(path string) string { return gjson.Get(a.body, path).String() }

func (c *cluster) open(ctx context.Context, t *testing.T, call call) (*http.Response, error) {
	url := cmp.Or(call.url, c.getNode(t, cmp.Or(call.gateway, "gateway-1")).URL) + cmp.Or(call.path, chatPath)
	request, err := http.NewRequestWithContext(
		ctx,
		cmp.Or(call.method, http.MethodPost),
		url,
		strings.NewReader(call.body),
	)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+cmp.Or(call.key, c.GetFile().APIKeys[cmp.Or(call.tenant, "acme")]))
	if call.id != "" {
		request.Header.Set("Idempotency-Key", call.id)
	}
	if call.async {
		request.Header.Set("Prefer", "wait=1, respond-async")
	}
	return c.client.Do(request)
}

func (c *cluster) sendOnce(t *testing.T, call call) answer {
	response, err := c.open(t.Context(), t, call)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	if route, parameters, err := c.router.FindRoute(response.Request); err == nil {
		require.NoError(t, openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
			RequestValidationInput: &openapi3filter.RequestValidationInput{
				Request:    response.Request,
				Route:      route,
				PathParams: parameters,
			},
			Status: response.StatusCode,
			Header: response.Header,
			Body:   io.NopCloser(bytes.NewReader(body)),
		}))
	}
	return answer{response, string(body)}
}

// send retries when the gateway asks for it, as an SDK does, and requires the final status.
func (c *cluster) send(t *testing.T, status int, call call) answer {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(50 * time.Millisecond) {
		if result := c.sendOnce(
			t,
			call,
		); result.StatusCode == status || result.Header.Get("x-should-retry") != "true" ||
			time.Now().After(deadline) {
			require.Equal(t, status, result.StatusCode, result.body)
			return result
		}
	}
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	testsupport.WaitUntil(t, waitTimeout, 20*time.Millisecond, "the condition holds", condition)
}
