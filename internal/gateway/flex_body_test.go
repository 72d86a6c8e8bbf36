package gateway_test

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// At the rate for bodies beyond the floors, those of this test take 9 s. Their clients send only the start.
func TestOwnFlexBodiesKeepNoInFloorBodyWaiting(t *testing.T) {
	c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 1, Workers: 2, ServiceTimeMS: 1,
		ExtraArguments: map[string][]string{"gateway": {"--gomaxprocs", "1", "--in-floor-bytes", "268435456"}}})
	inFloor := call{body: `{"model":"sim","max_tokens":1,"messages":[{"role":"user","content":"` +
		strings.Repeat("word ", 4000) + `"}]}`}
	for range 600 {
		conn, err := net.Dial("tcp", c.getNode(t, "gateway-1").Address)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, conn.Close()) })
		_, err = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: 1000000\r\n"+
			"\r\n"+`{"model":"sim","service_tier":"flex",`, chatPath, c.GetFile().APIKeys["acme"])
		require.NoError(t, err)
	}
	result := c.sendOnce(t, inFloor)
	require.Equal(t, "assured", result.Header.Get("Floorguard-Class"), result.body)
}
