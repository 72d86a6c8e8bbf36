package eventloop_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyAPeerThatDropsPacketsStopsAcknowledging(t *testing.T) {
	const timeout = 1250 * time.Millisecond
	for name, writeBytes := range map[string]int{"open window": 1, "full window": 4 << 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			socket, client := connectSocket(t, startLoop(t, returnLongDelay)) // The client never reads.
			sender, err := socket.SyscallConn()
			require.NoError(t, err)
			data := make([]byte, writeBytes)
			isSilent := func() bool {
				_ = sender.Write(func(descriptor uintptr) bool {
					_, _ = unix.Write(int(descriptor), data) // It fails once the buffers are full.
					return true
				})
				return !socket.ProbePeerKernel(timeout)
			}
			require.Never(t, isSilent, 2*timeout, 20*time.Millisecond)

			receiver, err := client.(*net.TCPConn).SyscallConn()
			require.NoError(t, err)
			dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			require.NoError(t, receiver.Control(func(descriptor uintptr) {
				require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
			}))
			require.Eventually(t, isSilent, time.Minute, 20*time.Millisecond)
		})
	}
}
