package tcpport_test

import (
	"net"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/base/tcpport"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

func TestPortOfAListenerIsNotFree(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.False(t, tcpport.CanListen(listener.Addr().String()))
	require.NoError(t, listener.Close())
}

func TestCheckedPortStaysFreeWhileProcessesStart(t *testing.T) {
	address := testsupport.FindFreeAddresses(t, 1)[0]
	done := make(chan struct{})
	go func() {
		defer close(done)
		for range 200 {
			assert.NoError(t, exec.Command("true").Run())
		}
	}()
	defer func() { <-done }()
	for {
		require.True(t, tcpport.CanListen(address), "an earlier check left %s in use", address)
		select {
		case <-done:
			return
		default:
		}
	}
}
