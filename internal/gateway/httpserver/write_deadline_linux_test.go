package httpserver

import (
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryByteThatAClientHasReadCountsAsReceived(t *testing.T) {
	const stepBytes = 10_000
	f, _ := startHTTP2Server(t, time.Minute)
	// With small segments and buffers, the kernel accepts a step of the backlog in parts.
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(descriptor uintptr) {
			err = errors.Join(syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1460),
				syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 8192))
		})
		return errors.Join(controlErr, err)
	}}
	conn, err := dialer.DialContext(t.Context(), "tcp", f.address)
	require.NoError(t, err)
	defer func() { _ = conn.Close() }()
	_, err = io.WriteString(conn, formatPost(fmt.Sprint("/bytes/", 22<<20), "", ""))
	require.NoError(t, err)
	for readBytes := int64(stepBytes); readBytes <= 30*stepBytes; readBytes += stepBytes {
		_, err := io.CopyN(io.Discard, conn, stepBytes)
		require.NoError(t, err)
		socket := &f.listConnections()[0].socket
		require.Eventually(t, func() bool {
			socket.checkWriteDeadline(f.getElapsed())
			socket.mutex.Lock()
			defer socket.mutex.Unlock()
			return socket.receivedBytes >= readBytes
		}, 10*time.Second, time.Millisecond, "after %d bytes", readBytes)
	}
}
