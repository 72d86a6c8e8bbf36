// Package shards_test runs clusters of several shards as real processes. It checks counts, not
// speed; the scenarios in scenarios/shards measure deadlines and useful work.
package shards_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clitest"
	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/remote"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond
	workerSlots  = 8
	workerRPS    = 10
	// offerInterval offers 40 requests/s for each tenant, more than any floor.
	offerInterval = 25 * time.Millisecond
	// A request with longTokens runs for about 25 s.
	shortTokens, longTokens = 1, 40_000
)

// TestMain lets the test binary stand in for floorguard.
func TestMain(m *testing.M) {
	clitest.RunCommandOrTests(m)
}

type tenantWindow struct {
	tenant string
	window int64
}

type windowCounts struct{ offered, assured int }

// cluster is a development cluster and its clients' record of the answers.
type cluster struct {
	*testing.T
	*devcluster.Cluster
	admin *admin.Client
	keys  map[string]string
	// floors has each applied set of floors, by its first window.
	floors map[int64]map[string]int

	mutex       sync.Mutex // protects the fields below
	windows     map[tenantWindow]windowCounts
	completions map[string]int
	unavailable map[string]int
}

func startCluster(t *testing.T, guardCount, shardCount, workerCount int, guardArguments ...string) *cluster {
	return startClusterWithArguments(t, guardCount, shardCount, workerCount, guardArguments, nil)
}

func startClusterWithArguments(
	t *testing.T,
	guardCount, shardCount, workerCount int,
	guardArguments, workerArguments []string,
) *cluster {
	tenantsFile := filepath.Join(t.TempDir(), "tenants.yaml")
	require.NoError(t, os.WriteFile(tenantsFile, []byte("tenants: [{name: flood}]"), 0o600))
	nodes, err := devcluster.Start(
		t.Context(),
		devcluster.Options{Directory: t.TempDir(), TenantsFile: tenantsFile, Guards: guardCount, Shards: shardCount,
			Gateways: 1, Workers: workerCount, Slots: workerSlots, CapacityRPS: workerRPS, ServiceTimeMS: 10,
			ExtraArguments: map[string][]string{
				"gateway": {"--decision-timeout", "4s"}, "guard": guardArguments, "worker": workerArguments,
			}},
	)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, nodes.Stop()) })
	client, err := admin.NewClientFromFile(nodes.GetFile())
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return &cluster{
		T:           t,
		Cluster:     nodes,
		admin:       client,
		keys:        map[string]string{"flood": nodes.GetFile().APIKeys["flood"]},
		floors:      map[int64]map[string]int{},
		windows:     map[tenantWindow]windowCounts{},
		completions: map[string]int{},
		unavailable: map[string]int{},
	}
}

// applyFloors sets the floors of tenant-0, tenant-1 and so on, and returns their names once the floors are in force.
func (c *cluster) applyFloors(floors ...int) (tenants []string) {
	var request admin.ApplyRequest
	byTenant := map[string]int{}
	for index, floor := range floors {
		name := fmt.Sprint("tenant-", index)
		tenants, byTenant[name] = append(tenants, name), floor
		request.Tenants = append(request.Tenants, config.Tenant{Name: name,
			Contracts: []config.Contract{{Model: c.GetModel(), FloorRPS: uint32(floor), DeadlineMS: 1000}}})
	}
	result, err := c.admin.Apply(c.Context(), request)
	require.NoError(c, err)
	c.floors[result.EffectiveWindow] = byTenant
	for _, name := range tenants {
		if c.keys[name] == "" {
			keys, err := c.admin.CreateKeys(c.Context(), admin.APIKeys, admin.KeySpec{Tenant: name})
			require.NoError(c, err)
			c.keys[name] = keys[0].Secret
		}
	}
	time.Sleep(result.GetEffectiveDelay())
	return tenants
}

// offerLoad sends requests for the tenants until the returned function, which waits for the answers
// to short requests and abandons long ones.
func (c *cluster) offerLoad(outputTokens int, tenants ...string) (stop func()) {
	offering, stopOffering := context.WithCancel(context.Background())
	requests := context.Background()
	if outputTokens == longTokens {
		requests = offering
	}
	var group sync.WaitGroup
	for _, tenant := range tenants {
		key := c.keys[tenant]
		group.Go(func() {
			for ; offering.Err() == nil; time.Sleep(offerInterval) {
				group.Go(func() { c.sendRequest(requests, tenant, key, outputTokens) })
			}
		})
	}
	stop = func() {
		stopOffering()
		group.Wait()
	}
	c.Cleanup(stop)
	return stop
}

func (c *cluster) sendRequest(ctx context.Context, tenant, key string, outputTokens int) {
	request, err := http.NewRequestWithContext(
		ctx,
		http.MethodPost,
		c.GetFile().ListNodes(pki.RoleGateway)[0].URL+"/v1/completions",
		strings.NewReader(fmt.Sprintf(`{"model": %q, "prompt": "Hello", "max_tokens": %d}`, c.GetModel(), outputTokens)),
	)
	if !assert.NoError(c, err) {
		return
	}
	request.Header.Set("Authorization", "Bearer "+key)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		assert.Error(c, ctx.Err(), "tenant %s: %v", tenant, err)
		return
	}
	body, _ := io.ReadAll(response.Body) // A truncated body fails the comparison with the bills.
	_ = response.Body.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if strings.Contains(string(body), "guard_unavailable") {
		c.unavailable[tenant]++
	} else if response.StatusCode == http.StatusOK {
		c.completions[tenant]++
	}
	if window, err := strconv.ParseInt(response.Header.Get("Floorguard-Window"), 10, 64); err == nil {
		counts := c.windows[tenantWindow{tenant, window}]
		counts.offered++
		if response.Header.Get("Floorguard-Ticket") != "" && response.Header.Get("Floorguard-Class") == "assured" {
			counts.assured++
		}
		c.windows[tenantWindow{tenant, window}] = counts
	}
}

func (c *cluster) getFloor(key tenantWindow) (floor int) {
	var latest int64
	for from, floors := range c.floors {
		if from <= key.window && from > latest {
			latest, floor = from, floors[key.tenant]
		}
	}
	return floor
}

// assertExactFloors checks P1 and P3 in every window of the tenants, whose load has stopped.
func (c *cluster) assertExactFloors(tenants ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, counts := range c.windows {
		if slices.Contains(tenants, key.tenant) {
			assert.Equal(c, min(counts.offered, c.getFloor(key)), counts.assured, "%+v: %+v", key, counts)
		}
	}
	for _, tenant := range tenants {
		assert.Positive(c, c.completions[tenant], tenant)
		assert.Zero(c, c.unavailable[tenant], tenant)
	}
}

// assertAuditOverAllShards checks that a replay finds no violation, and that usage has every completion.
func (c *cluster) assertAuditOverAllShards() {
	remoteConfig, err := remote.NewConfig(c.GetFile())
	require.NoError(c, err)
	log, err := remote.Open(c.Context(), remoteConfig)
	require.NoError(c, err)
	replay, err := log.Replay(c.Context())
	require.NoError(c, err)
	assert.Empty(c, replay.Violations)
	usage, err := log.ComputeUsage(c.Context(), audit.Query{})
	require.NoError(c, err)
	billed := map[string]int{}
	for _, tenant := range usage.Tenants {
		if tenant.BilledRequests > 0 {
			billed[tenant.Name] = int(tenant.BilledRequests)
		}
	}
	assert.Equal(c, c.completions, billed)
}

func (c *cluster) waitForStatus(condition func(*admin.Status) bool) (status *admin.Status) {
	require.EventuallyWithT(c, func(collect *assert.CollectT) {
		var err error
		status, err = c.admin.GetStatus(c.Context())
		require.NoError(collect, err)
		require.True(collect, condition(status), "%+v", status)
	}, waitTimeout, pollInterval)
	return status
}

func isHealthy(status *admin.Status) bool { return len(status.ClusterProblems) == 0 }

// hasBusyWorkers reports whether tickets are assigned to at least seven eighths of the slots.
func hasBusyWorkers(status *admin.Status) bool {
	var busyCount uint32
	for _, worker := range status.Workers {
		busyCount += min(worker.Assigned, worker.Slots)
	}
	return int(busyCount) >= len(status.Workers)*workerSlots*7/8
}

func listTenantsByShard(status *admin.Status) map[int][]string {
	tenants := map[int][]string{}
	for _, contract := range status.Contracts {
		tenants[contract.Shard] = append(tenants[contract.Shard], contract.Tenant)
	}
	return tenants
}
