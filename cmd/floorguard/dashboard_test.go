package main

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/testing/testenv"
)

func (c *testCluster) getDashboardLink() string {
	return regexp.MustCompile(`http://\S+#token=\S+`).FindString(c.dev.readOutput())
}

func TestDashboardDataNeedsAnAdminToken(t *testing.T) {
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
	runNodeTest(
		t,
		"dashboard.test.js",
		"CHROMIUM="+browser,
		"LINK="+c.getDashboardLink(),
		"MARKUP_NAME="+markupName,
		"READ_ONLY_TOKEN="+c.createKey("token", "create", "--read-only").Secret,
		fmt.Sprint(
			"WORKER_PID=",
			c.file.FindNode("worker-1").PID,
		),
		fmt.Sprint("GUARD_1_PID=", c.file.FindNode("guard-1").PID),
		fmt.Sprint("GUARD_2_PID=", c.file.FindNode("guard-2").PID),
	)
}
