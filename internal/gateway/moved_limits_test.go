package gateway_test

import (
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

func TestLimitsContinueAcrossAMove(t *testing.T) {
	c := startCluster(t, devcluster.Options{Guards: 1, Shards: 2, Gateways: 1, Workers: 1, ServiceTimeMS: 1})
	chat := call{tenant: "hobby", body: shortChat}
	c.applyFile(t, "tenants: [{name: hobby, limits: {tokens_per_minute: 1}}]")
	start := time.Now()
	shard, _, _ := strings.Cut(c.send(t, http.StatusOK, chat).Header.Get("Floorguard-Ticket"), "-")
	source, err := strconv.Atoi(shard)
	require.NoError(t, err)
	c.runCommand(t, "shard", "move", "hobby", strconv.Itoa(1-source))
	for range 3 { // The last ones are after the windows that every move passes on.
		refused := c.sendOnce(t, chat)
		require.True(t, refused.StatusCode != http.StatusOK || time.Since(start) > 55*time.Second, refused.body)
		time.Sleep(1500 * time.Millisecond)
	}
}
