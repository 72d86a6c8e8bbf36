// Package testsupport holds the helpers that the tests of several packages share.
package testsupport

import (
	"context"
	"math/rand/v2"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/base/tcpport"
	"github.com/floorguard/floorguard/internal/base/wait"
)

// WaitUntil polls condition every interval, and fails the test after timeout. Unlike
// require.Eventually it calls condition on the caller's goroutine, so condition may use require.
func WaitUntil(t testing.TB, timeout, interval time.Duration, description string, condition func() bool) {
	t.Helper()
	require.True(
		t,
		wait.Until(context.Background(), timeout, interval, condition),
		"timeout of %s exceeded while waiting until %s",
		timeout,
		description,
	)
}

// The port blocks are aligned with those of package devcluster.
const (
	firstPort     = 7168
	portsPerBlock = 32
	blockCount    = 150
)

// FindFreeAddresses returns count distinct free loopback addresses. They are below the kernel's ephemeral range, so no
// outgoing connection takes them. The first port of their block stays bound until the test ends, which excludes
// other callers and development clusters.
func FindFreeAddresses(t testing.TB, count int) []string {
	t.Helper()
	var addresses []string
	for _, block := range rand.Perm(blockCount) {
		for offset := 0; offset < portsPerBlock && len(addresses) < count; offset++ {
			address := net.JoinHostPort("127.0.0.1", strconv.Itoa(firstPort+block*portsPerBlock+offset))
			if offset == 0 {
				listener, err := net.Listen("tcp", address)
				if err != nil {
					break
				}
				t.Cleanup(func() { _ = listener.Close() })
			} else if tcpport.CanListen(address) {
				addresses = append(addresses, address)
			}
		}
	}
	require.Len(t, addresses, count, "too few free loopback ports from %d", firstPort)
	return addresses
}
