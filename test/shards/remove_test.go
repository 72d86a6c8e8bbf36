package shards_test

import (
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
)

// runCommand runs floorguard on the cluster, and returns its standard output.
func (c *cluster) runCommand(arguments ...string) string {
	var errorOutput strings.Builder
	command := exec.CommandContext(c.Context(), os.Args[0], arguments...)
	command.Env, command.Stderr = append(os.Environ(), "FLOORGUARD_CLUSTER="+c.GetFilePath()), &errorOutput
	output, err := command.Output()
	require.NoError(c, err, "%v: %s", arguments, &errorOutput)
	return string(output)
}

// removeGuards replaces each control voter among names by another member, and then removes and kills them all.
func (c *cluster) removeGuards(names []string) {
	for _, name := range names {
		members := c.waitForStatus(isHealthy).Members
		isVoter := func(member admin.Member) bool { return slices.Contains(member.Groups, "control") }
		if slices.ContainsFunc(members, func(member admin.Member) bool { return member.Name == name && isVoter(member) }) {
			index := slices.IndexFunc(members, func(member admin.Member) bool {
				return !isVoter(member) && !slices.Contains(names, member.Name)
			})
			c.runCommand("member", "add", members[index].Name, "--groups", "control")
		}
		c.runCommand("member", "remove", name)
		require.NoError(c, c.KillNode(name))
	}
}

// restoreGuards replaces the data of all members by a backup of the first.
func (c *cluster) restoreGuards() {
	members, backup := c.waitForStatus(isHealthy).Members, c.TempDir()
	first := c.GetFile().FindNode(members[0].Name)
	c.runCommand("backup", "--data-dir", first.DataDirectory, "--to", backup)
	for _, member := range members {
		require.NoError(c, c.KillNode(member.Name))
	}
	for _, member := range members {
		directory := c.GetFile().FindNode(member.Name).DataDirectory
		require.NoError(c, os.RemoveAll(directory))
		c.runCommand("restore", "--from", backup, "--name", member.Name, "--data-dir", directory)
		require.NoError(c, c.RestartNode(member.Name))
	}
	token := c.runCommand("token", "recover", "--credentials", first.Argv[slices.Index(first.Argv, "--credentials")+1])
	c.runCommand("restore", "acknowledge", "--token", token)
}

func TestRemovedShardKeepsItsRecordsWithoutItsGuards(t *testing.T) {
	c := startCluster(t, 6, 2, 4)
	tenants := c.applyFloors(8, 8, 8, 8)
	status := c.waitForStatus(isHealthy)
	moved := listTenantsByShard(status)[0]
	require.Len(t, moved, 2)
	var formerGuards []string
	for _, replica := range status.Shards[0].Replicas {
		formerGuards = append(formerGuards, replica.Name)
	}
	slices.Sort(formerGuards)
	tickets := map[string]string{"opaque": "", uuid.Must(uuid.NewV7()).String(): ""}
	for requestID := range tickets {
		tickets[requestID] = c.submitAsync("flood", requestID, shortTokens).Ticket
		require.Regexp(t, "^0-", tickets[requestID])
	}
	c.completions["flood"] = len(tickets)

	stop := c.offerLoad(shortTokens, tenants...)
	require.Eventually(t, func() bool {
		return c.callGateway(moved[0], http.MethodGet, "/v1/usage", "", http.Header{}).BilledRequests > 20
	}, waitTimeout, pollInterval)
	for range 2 {
		assert.Contains(t, c.runCommand("shard", "remove", "0"), strings.Join(formerGuards, ", "))
	}
	c.removeGuards(formerGuards)
	stop()
	c.assertExactFloors(tenants...)

	assertRecords := func() {
		c.assertAuditOverAllShards()
		for requestID, ticket := range tickets {
			require.EventuallyWithT(t, func(collect *assert.CollectT) { // A gateway restarts after a restore.
				require.Equal(collect, http.StatusOK, getStatusCode(c.GetFile().ListNodes(pki.RoleGateway)[0].OpsURL+"/readyz"))
				require.Equal(collect, ticket, c.submitAsync("flood", requestID, shortTokens).Ticket)
			}, waitTimeout, pollInterval)
			assert.Contains(t, c.runCommand("audit", "export", "--tenant", "flood", "--request-id", requestID), ticket)
		}
		for _, tenant := range moved {
			usage := c.callGateway(tenant, http.MethodGet, "/v1/usage", "", http.Header{})
			assert.Equal(t, c.completions[tenant], usage.BilledRequests, tenant)
		}
		assert.Contains(t, c.runCommand("audit", "verify"), "shard-0")
		assert.Contains(t, c.runCommand("status"), "shard-0 (removed)")
	}
	assertRecords()
	c.restoreGuards()
	assertRecords()

	c.applyFloors(5, 5, 5, 5, 5, 5)
	assert.Len(t, listTenantsByShard(c.waitForStatus(isHealthy))[1], 6)
	assert.Contains(t, c.runCommand("shard", "rebalance"), "No tenant to move")
	require.ErrorContains(t, c.admin.MoveTenant(t.Context(), "flood", 0), "is removed")
	_, err := c.admin.RemoveShard(t.Context(), 1, func(string) {})
	require.ErrorContains(t, err, "last shard")
	assert.Contains(t, c.runCommand("shard", "add"), "Added shard-2")
}

func getStatusCode(url string) int {
	response, err := http.Get(url)
	if err != nil {
		return 0
	}
	_ = response.Body.Close()
	return response.StatusCode
}
