package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/testing/testenv"
)

func (c *testCluster) getDashboardLink() string {
	return regexp.MustCompile(`http://\S+#token=\S+`).FindString(c.dev.readOutput())
}

func TestDashboardDataNeedsAnAdminToken(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "1", "--workers", "1")
	proxyURL, _, _ := strings.Cut(c.getDashboardLink(), "/#")
	tlsConfig, err := pki.LoadAnonymousClientConfig(c.file.CAFile, pki.RoleGuard)
	require.NoError(t, err)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}
	for _, baseURL := range []string{proxyURL, c.file.FindNode("guard-1").AdminURL} {
		for _, test := range []struct {
			path, token string
			expected    int
		}{
			{"/", "", http.StatusOK},
			{"/v1/status", "", http.StatusUnauthorized},
			{"/v1/activity?windows=1", c.file.APIKeys["acme"], http.StatusUnauthorized},
			{"/v1/history?range=1h", "", http.StatusUnauthorized},
			{"/v1/history?range=2h", c.file.AdminToken, http.StatusBadRequest},
			{"/v1/status?page=-1", c.file.AdminToken, http.StatusBadRequest},
			{"/v1/status?page=9223372036854775807&search=%00", c.file.AdminToken, http.StatusOK},
			{"/v1/activity?windows=121", c.file.AdminToken, http.StatusBadRequest},
			{"/v1/activity?windows=120", c.file.AdminToken, http.StatusOK},
		} {
			status, body := sendRequest(t, client, http.MethodGet, baseURL+test.path, test.token, "")
			require.Equal(t, test.expected, status, "%s%s: %s", baseURL, test.path, body)
		}
	}
}

func TestDashboardInChromium(t *testing.T) {
	const markupName = `<img src=x onerror=alert(1)> & "société"`
	browser := testenv.RequireProgram(t, "chromium")
	testenv.RequireNodeModules(t, repositoryRoot)
	var tenants strings.Builder
	fmt.Fprintf(
		&tenants,
		"tenants:\n- {name: '%s', contracts: [{model: sim, floor_rps: 300, deadline_ms: 5000}]}\n",
		markupName,
	)
	for index := 1; index < 4000; index++ {
		fmt.Fprintf(
			&tenants,
			"- {name: tenant-%d, contracts: [{model: sim, floor_rps: %d, deadline_ms: 5000}]}\n",
			index,
			map[bool]int{true: 200, false: 1}[index == 1],
		)
	}
	tenants.WriteString("- {name: hobby}\n")
	c := startDev(
		t,
		t.TempDir(),
		"--shards",
		"2",
		"--gateways",
		"1",
		"--workers",
		"2",
		"--capacity-rps",
		"3000",
		"--learner-fault",
		"mislabel=0.3",
		"--tenants",
		writeFile(t, tenants.String()),
	)
	// The first two tenants are on different shards.
	c.startLoad(c.file.APIKeys[markupName])
	c.startLoad(c.file.APIKeys["tenant-1"])
	c.startLoad(c.file.APIKeys["hobby"])
	runNodeTest(
		t,
		"dashboard.test.js",
		"CHROMIUM="+browser,
		"LINK="+c.getDashboardLink(),
		"MARKUP_NAME="+markupName,
		"READ_ONLY_TOKEN="+c.createKey("token", "create", "--read-only").Secret,
		fmt.Sprint("LEARNER_PID=", c.file.FindNode("learner-1").PID),
		fmt.Sprint("GATEWAY_PID=", c.file.FindNode("gateway-1").PID),
		fmt.Sprint(
			"WORKER_PID=",
			c.file.FindNode("worker-1").PID,
		),
		fmt.Sprint("GUARD_1_PID=", c.file.FindNode("guard-1").PID),
		fmt.Sprint("GUARD_2_PID=", c.file.FindNode("guard-2").PID),
	)
}

// startDelayingBackend returns the URL of a model server that takes as long as the prompt says.
// It fails for "fail", and gives no token counts for "no usage".
func startDelayingBackend(t *testing.T) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if r.Method == http.MethodGet {
			fmt.Fprint(w, `{"data": [{"id": "sim"}]}`)
			return
		}
		var body struct{ Prompt string }
		if json.NewDecoder(r.Body).Decode(&body) != nil || body.Prompt == "fail" {
			http.Error(w, "failed", http.StatusInternalServerError)
			return
		}
		if body.Prompt == "no usage" {
			fmt.Fprint(w, `{"choices": [{"index": 0, "text": "a", "finish_reason": "stop"}]}`)
			return
		}
		delay, _ := time.ParseDuration(body.Prompt) // The worker's own checks have another prompt, and get no delay.
		select {
		case <-time.After(delay):
		case <-r.Context().Done():
		}
		fmt.Fprint(w, `{"choices": [{"index": 0, "text": "a", "finish_reason": "stop"}],
			"usage": {"prompt_tokens": 1, "completion_tokens": 1}}`)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestDashboardFiguresEqualTheReport(t *testing.T) {
	t.Parallel() // It mostly waits for its longest request.
	browser := testenv.RequireProgram(t, "chromium")
	testenv.RequireNodeModules(t, repositoryRoot)
	const tenantsFormat = `tenants:
- {name: acme, contracts: [{model: sim, floor_rps: 20, deadline_ms: %d}]}
- {name: other, contracts: [{model: sim, floor_rps: 1, deadline_ms: 6000}]}`
	tenants := writeFile(t, fmt.Sprintf(tenantsFormat, 6000))
	c := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "1", "--slots", "200", "--capacity-rps", "30",
		"--backend", startDelayingBackend(t), "--model", "sim", "--tenants", tenants)
	var guardPIDs []string
	for _, guard := range c.file.ListNodes(pki.RoleGuard) {
		guardPIDs = append(guardPIDs, strconv.Itoa(guard.PID))
	}
	gateway := c.file.FindNode("gateway-1")
	runNodeTest(t, "dashboard_figures.test.js",
		"CHROMIUM="+browser,
		"LINK="+c.getDashboardLink(),
		runMainVariable+"=1",
		"FLOORGUARD="+newCommand(t).Path,
		"CLUSTER_FILE="+filepath.Join(c.directory, clusterfile.FileName),
		"API_KEY="+c.file.APIKeys["acme"],
		"LONG_DEADLINE_FILE="+writeFile(t, fmt.Sprintf(tenantsFormat, 60_000)),
		"GATEWAY_URL="+gateway.URL,
		"GATEWAY_PID="+strconv.Itoa(gateway.PID),
		"GUARD_PIDS="+strings.Join(guardPIDs, ","),
	)
}

func TestDashboardHistoryEqualsTheReport(t *testing.T) {
	t.Parallel() // It mostly waits for the end of an interval, and for samples.
	browser := testenv.RequireProgram(t, "chromium")
	testenv.RequireNodeModules(t, repositoryRoot)
	c := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "1", "--tenants", writeFile(t, `tenants:
- {name: acme, contracts: [{model: sim, floor_rps: 100, deadline_ms: 5000}]}
- {name: tokens, contracts: [{model: sim, floor_tokens_per_second: 2000, deadline_ms: 5000}]}`))
	runNodeTest(t, "dashboard_history.test.js",
		"CHROMIUM="+browser,
		"LINK="+c.getDashboardLink(),
		runMainVariable+"=1",
		"FLOORGUARD="+newCommand(t).Path,
		"CLUSTER_FILE="+filepath.Join(c.directory, clusterfile.FileName),
		"READ_ONLY_TOKEN="+c.createKey("token", "create", "--read-only").Secret,
		"API_KEY="+c.file.APIKeys["acme"],
		"TOKEN_FLOOR_API_KEY="+c.file.APIKeys["tokens"],
		"GATEWAY_URL="+c.file.FindNode("gateway-1").URL,
		"WORKER_PIDS="+strconv.Itoa(c.file.FindNode("worker-1").PID),
		fmt.Sprintf("MAJORITY_PIDS=%d,%d", c.file.FindNode("guard-1").PID, c.file.FindNode("guard-2").PID),
	)
}
