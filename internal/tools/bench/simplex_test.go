package bench_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/remote"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// sendRequest returns the body of a successful response.
func sendRequest(t *testing.T, method, url, apiKey, body string) string {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+apiKey)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer func() { assert.NoError(t, response.Body.Close()) }()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Less(t, response.StatusCode, http.StatusMultipleChoices, string(text))
	return string(text)
}

func TestSwitchToBaselineAndBackShowsInStatusMetricsAndAuditLog(t *testing.T) {
	// The long budget keeps a loaded machine from causing a switch of its own.
	cluster, err := devcluster.Start(
		t.Context(),
		devcluster.Options{
			Directory:     t.TempDir(),
			Workers:       2,
			CapacityRPS:   1000,
			ServiceTimeMS: 5,
			TenantsFile: writeScenario(
				t,
				"tenants: [{name: acme, contracts: [{model: sim, floor_rps: 1000, deadline_ms: 60000}]}]",
			),
		},
	)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Stop()) })
	file := cluster.GetFile()
	client, err := admin.NewClientFromFile(file)
	require.NoError(t, err)
	defer client.Close()

	// waitForMode offers in-floor requests, each of which must complete, until status and a guard's metrics agree with expected.
	waitForMode := func(fault string, expected admin.LearnerStatus, expectedGauge int) (metrics string) {
		sendRequest(t, http.MethodPut, file.ListNodes(pki.RoleLearner)[0].OpsURL+"/fault", "", fault)
		for deadline := time.Now().Add(time.Minute); ; {
			for range 10 {
				sendRequest(
					t,
					http.MethodPost,
					file.ListNodes(pki.RoleGateway)[0].URL+"/v1/completions",
					file.APIKeys["acme"],
					`{"model":"sim","prompt":"x"}`,
				)
			}
			status, err := client.GetStatus(t.Context())
			require.NoError(t, err)
			metrics = sendRequest(t, http.MethodGet, file.ListNodes(pki.RoleGuard)[0].OpsURL+"/metrics", "", "")
			if status.Learner == expected &&
				strings.Contains(metrics, fmt.Sprintf(`learner_fallback{group="shard-0"} %d`, expectedGauge)) {
				return metrics
			}
			require.True(t, time.Now().Before(deadline), "with fault %s, status shows %+v", fault, status.Learner)
		}
	}
	waitForMode("none", admin.LearnerStatus{Mode: admin.LearnerActive}, 0)
	waitForMode("refuse-all", admin.LearnerStatus{Mode: admin.LearnerFallback, Reason: "in_floor_overrides"}, 1)
	metrics := waitForMode("none", admin.LearnerStatus{Mode: admin.LearnerActive}, 0)
	assert.Regexp(t, `learner_overrides_total\{.*reason="in_floor"\} [1-9]`, metrics)
	assert.Regexp(t, `learner_overrides_total\{.*reason="fallback"\} [1-9]`, metrics)

	config, err := remote.NewConfig(file)
	require.NoError(t, err)
	log, err := remote.Open(t.Context(), config)
	require.NoError(t, err)
	for _, query := range []audit.Query{{}, {Model: "sim"}} {
		var export bytes.Buffer
		require.NoError(t, log.Export(t.Context(), query, &export))
		var modes []string
		proposedWorkers := map[string]string{} // by ticket, for proposals with no override
		for line := range strings.Lines(export.String()) {
			switch record := gjson.Parse(line); record.Get("type").Str {
			case "learner_mode":
				modes = append(modes, record.Get("mode").Str+":"+record.Get("reason").Str)
			case "admit":
				if proposal := record.Get("proposal"); proposal.IsObject() && !proposal.Get("admit").Bool() {
					assert.Equal(t, "in_floor", record.Get("override").Str, line)
				} else if proposal.Get("workers.0").Exists() && record.Get("override").Str == "" {
					proposedWorkers[record.Get("id").Str] = proposal.Get("workers").Raw
				}
			case "assign":
				if proposed, isFollowed := proposedWorkers[record.Get("id").Str]; isFollowed {
					assert.Contains(t, proposed, record.Get("worker").Raw, "another worker needs an override")
					delete(proposedWorkers, record.Get("id").Str)
				}
			}
		}
		assert.Contains(t, strings.Join(modes, " "), "fallback:in_floor_overrides active:", "query %+v", query)
	}
}
