package faults

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

const (
	replayedIDCount = 400
	retryTimeout    = time.Minute
	retryInterval   = 50 * time.Millisecond
)

// submitRequest returns the ticket of a request, and retries while the cluster says to.
func submitRequest(cluster *devcluster.Cluster, number int) (string, error) {
	file := cluster.GetFile()
	gateways := file.ListNodes(pki.RoleGateway)
	for deadline := time.Now().Add(retryTimeout); time.Now().Before(deadline); time.Sleep(retryInterval) {
		request, err := http.NewRequest(http.MethodPost, gateways[number%len(gateways)].URL+"/v1/completions",
			strings.NewReader(fmt.Sprintf(`{"model": "sim", "prompt": "Hello", "user": "request-%d"}`, number)))
		if err != nil {
			return "", err
		}
		request.Header.Set("Authorization", "Bearer "+file.APIKeys["acme"])
		request.Header.Set("Idempotency-Key", fmt.Sprint("request-", number))
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			continue
		}
		_, _ = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
		if ticket := response.Header.Get(
			"Floorguard-Ticket",
		); ticket != "" &&
			response.Header.Get("X-Should-Retry") != "true" {
			return ticket, nil
		}
	}
	return "", fmt.Errorf("request %d got no ticket within %s", number, retryTimeout)
}

func submitAllRequests(t *testing.T, cluster *devcluster.Cluster) []string {
	tickets := make([]string, replayedIDCount)
	var group errgroup.Group
	group.SetLimit(4)
	for number := range tickets {
		group.Go(func() (err error) {
			tickets[number], err = submitRequest(cluster, number)
			return err
		})
	}
	require.NoError(t, group.Wait())
	return tickets
}

func restartGuard(t *testing.T, cluster *devcluster.Cluster, name string) {
	require.NoError(t, cluster.RestartNode(name))
	require.Eventually(t, func() bool {
		response, err := http.Get(cluster.GetFile().FindNode(name).OpsURL + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, retryTimeout, retryInterval)
}

func hasStartOfLog(guard clusterfile.Node) bool {
	_, err := os.Stat(filepath.Join(guard.DataDirectory, "shard-0", "hot", "0000000000000001.wal"))
	return err == nil
}

func TestReplayFindsItsTicketAfterEvictionRestartsAndLostArchives(t *testing.T) {
	t.Parallel()
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Directory: t.TempDir(), Workers: 1, ServiceTimeMS: 2,
		ExtraArguments: map[string][]string{"guard": {"--request-ids-in-memory", "10", "--segment-bytes", "65536"}}})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Stop()) })
	original := submitAllRequests(t, cluster)
	require.Equal(t, original, submitAllRequests(t, cluster), "after eviction")

	for _, node := range cluster.GetFile().Nodes {
		require.NoError(t, cluster.KillNode(node.Name))
	}
	for _, node := range cluster.GetFile().Nodes {
		require.NoError(t, cluster.RestartNode(node.Name))
	}
	require.Equal(t, original, submitAllRequests(t, cluster), "after a crash of every node")

	// Without the start of its log, a guard cannot refill its archive alone. In the end, every copy came from a peer.
	number := replayedIDCount
	for _, guard := range cluster.GetFile().ListNodes(pki.RoleGuard) {
		for deadline := time.Now().Add(retryTimeout); hasStartOfLog(guard); number++ {
			_, err := submitRequest(cluster, number)
			require.NoError(t, err)
			require.True(t, time.Now().Before(deadline), "%s has not released its first hot file", guard.Name)
		}
		require.NoError(t, cluster.KillNode(guard.Name))
		require.NoError(t, os.RemoveAll(filepath.Join(guard.DataDirectory, "shard-0-ids")))
		restartGuard(t, cluster, guard.Name)
		log, err := os.ReadFile(guard.LogFile)
		require.NoError(t, err)
		require.Contains(t, string(log), "snapshot received")
	}
	require.Equal(t, original, submitAllRequests(t, cluster), "after the loss of each archive")
}
