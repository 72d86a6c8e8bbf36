package eventloop_test

import (
	"errors"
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

func TestProbeOfAFullWindowLimitsTheRetransmissionTimeout(t *testing.T) {
	socket, _ := connectSocket(t, startLoop(t, returnLongDelay)) // The client never reads.
	sender, err := socket.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, sender.Write(func(descriptor uintptr) bool {
		for data := make([]byte, 1<<20); err == nil; {
			_, err = unix.Write(int(descriptor), data)
		}
		return true
	}))
	require.ErrorIs(t, err, unix.EAGAIN)
	require.True(t, socket.ProbePeerKernel(time.Minute))

	var maxRTOMilliseconds int
	require.NoError(t, sender.Control(func(descriptor uintptr) {
		maxRTOMilliseconds, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
	}))
	if errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("TCP_RTO_MAX_MS needs Linux 6.15")
	}
	require.NoError(t, err)
	require.Equal(t, 1000, maxRTOMilliseconds)
}
