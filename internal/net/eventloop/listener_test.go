package eventloop_test

import (
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func getSocketOption(t *testing.T, conn net.Conn, level, name int) (value int) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		value, err = unix.GetsockoptInt(int(descriptor), level, name)
	}))
	require.NoError(t, err)
	return value
}

func TestAdoptedListenerAcceptsLikeTheOriginal(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			var config net.ListenConfig
			config.SetMultipathTCP(false)
			original, err := config.Listen(t.Context(), "tcp", address)
			if err != nil {
				t.Skipf("cannot listen on %s: %v", address, err)
			}
			dialListener := func() net.Conn {
				client, err := net.Dial("tcp", original.Addr().String())
				require.NoError(t, err)
				return client
			}
			client := dialListener() // The first connection precedes the adoption.
			listener, err := startLoop(t, returnLongDelay).AdoptListener(original)
			require.NoError(t, err)
			conns, acceptErr := make(chan net.Conn, 1), make(chan error)
			go func() {
				for {
					conn, err := listener.Accept()
					if err != nil {
						acceptErr <- err
						return
					}
					conns <- conn
				}
			}()
			for index := range 20 {
				if index > 0 {
					client = dialListener()
				}
				accepted := <-conns
				require.Equal(t, client.LocalAddr().String(), accepted.RemoteAddr().String())
				require.NotZero(t, getSocketOption(t, accepted, unix.IPPROTO_TCP, unix.TCP_NODELAY))
				require.NotZero(t, getSocketOption(t, accepted, unix.SOL_SOCKET, unix.SO_KEEPALIVE))
				_, err = client.Write([]byte("request"))
				require.NoError(t, err)
				require.NoError(t, client.Close())
				input, err := io.ReadAll(accepted)
				require.NoError(t, err)
				require.Equal(t, "request", string(input))
				require.NoError(t, accepted.Close())
			}
			require.NoError(t, listener.Close())
			require.ErrorIs(t, <-acceptErr, net.ErrClosed)
		})
	}
}
