// Package testsupport holds the helpers that the tests of several packages share.
package testsupport

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// FindFreeAddresses returns count distinct loopback addresses that were free during the call.
func FindFreeAddresses(t testing.TB, count int) []string {
	t.Helper()
	addresses := make([]string, count)
	for index := range addresses {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer func() { require.NoError(t, listener.Close()) }()
		addresses[index] = listener.Addr().String()
	}
	return addresses
}
