package shards_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/remote"
)

// answer has the fields of the gateway's responses that the tests read.
type answer struct {
	statusCode     int
	Ticket, State  string
	BilledRequests int `json:"billed_requests"`
}

func (c *cluster) callGateway(tenant, method, path, body string, header http.Header) answer {
	url := c.GetFile().ListNodes(pki.RoleGateway)[0].URL + path
	request, err := http.NewRequestWithContext(c.Context(), method, url, strings.NewReader(body))
	require.NoError(c, err)
	request.Header = header
	request.Header.Set("Authorization", "Bearer "+c.keys[tenant])
	response, err := http.DefaultClient.Do(request)
	require.NoError(c, err)
	result := answer{statusCode: response.StatusCode, Ticket: response.Header.Get("Floorguard-Ticket")}
	require.NoError(c, json.NewDecoder(response.Body).Decode(&result))
	require.NoError(c, response.Body.Close())
	return result
}

func (c *cluster) submitAsync(tenant, requestID string, outputTokens int) answer {
	body := fmt.Sprintf(`{"model": %q, "prompt": "Hello", "max_tokens": %d}`, c.GetModel(), outputTokens)
	header := http.Header{"Idempotency-Key": {requestID}, "Prefer": {"respond-async"}}
	return c.callGateway(tenant, http.MethodPost, "/v1/completions", body, header)
}

func TestRebalanceUnderLoadKeepsFloorsAndEveryFigure(t *testing.T) {
	c := startCluster(t, 3, 1, 4)
	tenants := c.applyFloors(15, 15)
	stop := c.offerLoad(shortTokens, tenants...)
	_, err := c.admin.AddShard(t.Context(), admin.ShardPlacement{ID: 1})
	require.NoError(t, err)
	time.Sleep(loadDuration)
	plan, err := admin.PlanRebalance(c.waitForStatus(isHealthy), 10)
	require.NoError(t, err)
	require.Len(t, plan.Moves, 1)
	moved := plan.Moves[0].Tenant
	for _, shard := range []int{1, 0, 1} {
		require.NoError(t, c.admin.MoveTenant(t.Context(), moved, shard))
	}
	time.Sleep(loadDuration)
	stop()
	c.assertExactFloors(tenants...)
	c.assertAuditOverAllShards()
	usage := c.callGateway(moved, http.MethodGet, "/v1/usage", "", http.Header{})
	assert.Equal(t, c.completions[moved], usage.BilledRequests)
	usage = c.callGateway(moved, http.MethodGet, "/v1/usage?from=2020-01", "", http.Header{})
	assert.Equal(t, c.completions[moved], usage.BilledRequests)

	var assuredCount uint64
	var lastWindow int64
	for key, counts := range c.windows {
		lastWindow = max(lastWindow, key.window)
		if key.tenant == moved {
			assuredCount += uint64(counts.assured)
		}
	}
	status := c.waitForStatus(func(status *admin.Status) bool {
		return isHealthy(status) && !slices.ContainsFunc(status.Contracts, func(contract admin.ContractStatus) bool {
			return contract.LastMinute == nil || contract.LastMinute.LastWindow < lastWindow
		})
	})
	assert.Equal(t, []string{moved}, listTenantsByShard(status)[1])
	for _, contract := range status.Contracts {
		assert.Zero(t, contract.LastMinute.FloorMissed, contract.Tenant)
		if contract.Tenant == moved {
			assert.Equal(t, assuredCount, contract.LastMinute.Assured)
		}
	}
	remoteConfig, err := remote.NewConfig(c.GetFile())
	require.NoError(t, err)
	log, err := remote.Open(t.Context(), remoteConfig)
	require.NoError(t, err)
	report, err := log.ComputeReport(t.Context(), audit.Query{Tenant: moved})
	require.NoError(t, err)
	assert.Equal(t, assuredCount, report.Contracts[0].Assured)
	assert.Zero(t, report.Contracts[0].FloorMissed)
}

func TestRequestIDsAndOpenTicketsSurviveAMoveAndARestart(t *testing.T) {
	const tenant = "flood"
	c := startCluster(t, 1, 2, 2)
	timestamped := uuid.Must(uuid.NewV7()).String()
	outputTokens := map[string]int{"opaque": shortTokens, timestamped: shortTokens, "open": longTokens}
	tickets := map[string]string{}
	for requestID, tokens := range outputTokens {
		tickets[requestID] = c.submitAsync(tenant, requestID, tokens).Ticket
		require.Regexp(t, "^0-", tickets[requestID])
	}
	require.NoError(t, c.admin.MoveTenant(t.Context(), tenant, 1))
	require.NoError(t, c.KillNode("guard-1"))
	require.NoError(t, c.RestartNode("guard-1"))
	require.Eventually(t, func() bool {
		return c.callGateway(tenant, http.MethodGet, "/v1/requests/new", "", http.Header{}).statusCode == http.StatusNotFound
	}, waitTimeout, pollInterval)

	for requestID, tokens := range outputTokens {
		assert.Equal(t, tickets[requestID], c.submitAsync(tenant, requestID, tokens).Ticket, requestID)
		assert.Equal(t, http.StatusUnprocessableEntity, c.submitAsync(tenant, requestID, tokens+1).statusCode, requestID)
		found := c.callGateway(tenant, http.MethodGet, "/v1/requests/"+requestID, "", http.Header{})
		assert.Equal(t, tickets[requestID], found.Ticket, requestID)
	}
	cancelled := c.callGateway(tenant, http.MethodDelete, "/v1/requests/open", "", http.Header{})
	assert.Equal(t, answer{statusCode: http.StatusOK, Ticket: tickets["open"], State: "failed"}, cancelled)
	assert.Regexp(t, "^1-", c.submitAsync(tenant, "new", shortTokens).Ticket)
	require.ErrorContains(t, c.admin.MoveTenant(t.Context(), tenant, 2), "shard must be from 0 to 1")
	require.ErrorContains(t, c.admin.MoveTenant(t.Context(), "unknown", 0), "does not exist")
}

// Shard 0 must forget the first use of the request ID, because the last move puts it before the shard of the second.
func TestARequestIDThatIsReusedAfterItsRetentionKeepsItsNewTicket(t *testing.T) {
	const tenant = "flood"
	c := startClusterWithArguments(t, 1, 3, 2, nil, []string{"--result-retention=1s"})
	setRetention := func(retention time.Duration) {
		var request admin.ApplyRequest
		request.Settings = config.Settings{
			RequestTimeout: time.Second, QueueTimeout: time.Second, RequestIDRetention: retention,
		}
		_, err := c.admin.Apply(t.Context(), request)
		require.NoError(t, err)
	}
	moveTenant := func(shards ...int) {
		for _, shard := range shards {
			require.NoError(t, c.admin.MoveTenant(t.Context(), tenant, shard))
		}
	}
	require.Regexp(t, "^0-", c.submitAsync(tenant, "reused", shortTokens).Ticket)
	setRetention(time.Second)
	moveTenant(2, 1) // Shard 2 expires without any request ID.
	c.waitForStatus(func(status *admin.Status) bool { return len(status.Placements[0].FormerShards) == 0 })
	setRetention(time.Hour)
	expected := c.submitAsync(tenant, "reused", shortTokens).Ticket
	require.Regexp(t, "^1-", expected)
	moveTenant(0, 2, 1)
	assert.Equal(t, expected, c.submitAsync(tenant, "reused", shortTokens).Ticket)
	assert.Equal(t, expected, c.callGateway(tenant, http.MethodGet, "/v1/requests/reused", "", http.Header{}).Ticket)
}

func TestKeylessAndTimestampedRequestsOutliveTheFormerShard(t *testing.T) {
	c := startCluster(t, 9, 3, 2)
	tenant := c.applyFloors(10)[0]
	status := c.waitForStatus(isHealthy)
	former := c.findShardWithout(status, status.Control.Leader)
	require.NoError(t, c.admin.MoveTenant(t.Context(), tenant, former.ID))
	require.Equal(t, http.StatusAccepted, c.submitAsync(tenant, uuid.NewString(), shortTokens).statusCode)
	require.NoError(t, c.admin.MoveTenant(t.Context(), tenant, c.findShardWithout(status, former.Leader).ID))
	time.Sleep(2 * time.Second) // For this documented period, the former shard can have counts of the current window.
	for _, replica := range former.Replicas[:2] {
		require.NoError(t, c.KillNode(replica.Name))
	}
	stop := c.offerLoad(shortTokens, tenant)
	time.Sleep(6 * time.Second) // This outlasts the shard's lease and the gateway's --decision-timeout.
	stop()
	c.assertExactFloors(tenant)
	time.Sleep(time.Second) // The next window has an unused floor.
	require.Equal(t, http.StatusAccepted, c.submitAsync(tenant, uuid.Must(uuid.NewV7()).String(), shortTokens).statusCode)
}

// getAppliedIndex returns the index of the last entry of the shard that the guard with that name has applied.
func (c *cluster) getAppliedIndex(name string, shardID int) uint64 {
	response, err := http.Get(c.GetFile().FindNode(name).OpsURL + "/metrics")
	require.NoError(c, err)
	defer func() { _ = response.Body.Close() }()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(c, err)
	_, value, _ := strings.Cut(string(metrics), fmt.Sprintf(`raft_applied_index{group="shard-%d"} `, shardID))
	var index float64
	_, err = fmt.Sscan(value, &index)
	require.NoError(c, err)
	return uint64(index)
}

func TestOneReplicaOfAFormerShardRedirectsOnlyUnknownKeys(t *testing.T) {
	t.Run("leader", func(t *testing.T) { checkRedirectsOfOneReplica(t, true) })
	t.Run("follower", func(t *testing.T) { checkRedirectsOfOneReplica(t, false) })
}

func checkRedirectsOfOneReplica(t *testing.T, isLeader bool) {
	c := startCluster(t, 9, 3, 2)
	tenant := c.applyFloors(10)[0]
	status := c.waitForStatus(isHealthy)
	former := c.findShardWithout(status, status.Control.Leader)
	target := c.findShardWithout(status, former.Leader)
	require.NoError(t, c.admin.MoveTenant(t.Context(), tenant, former.ID))
	original := c.submitAsync(tenant, "old", shortTokens)
	require.Equal(t, http.StatusAccepted, original.statusCode)
	require.NoError(t, c.admin.MoveTenant(t.Context(), tenant, target.ID))
	leader := c.waitForStatus(isHealthy).Shards[former.ID].Leader // It has applied the move.
	survivor := former.Replicas[slices.IndexFunc(former.Replicas, func(replica admin.ReplicaStatus) bool {
		return (replica.Name == leader) == isLeader
	})].Name
	moveIndex := c.getAppliedIndex(leader, former.ID)
	require.Eventually(
		t,
		func() bool { return c.getAppliedIndex(survivor, former.ID) >= moveIndex },
		waitTimeout,
		pollInterval,
	)
	var killed []string
	for _, replica := range former.Replicas {
		if replica.Name != survivor {
			require.NoError(t, c.KillNode(replica.Name))
			killed = append(killed, replica.Name)
		}
	}

	assert.Equal(t, http.StatusServiceUnavailable, c.submitAsync(tenant, "old", shortTokens).statusCode)
	ticket := c.submitAsync(tenant, "new", shortTokens).Ticket
	require.Regexp(t, fmt.Sprintf("^%d-", target.ID), ticket)
	assert.Equal(t, ticket, c.submitAsync(tenant, "new", shortTokens).Ticket)
	assert.Equal(t, answer{statusCode: http.StatusOK, Ticket: ticket, State: "completed"},
		c.callGateway(tenant, http.MethodGet, "/v1/requests/new?wait=30s", "", http.Header{}))

	require.NoError(t, c.RestartNode(killed[0]))
	var retry answer
	require.Eventually(t, func() bool {
		retry = c.submitAsync(tenant, "old", shortTokens)
		return retry.statusCode != http.StatusServiceUnavailable
	}, waitTimeout, pollInterval)
	assert.Equal(t, original.Ticket, retry.Ticket)
}
