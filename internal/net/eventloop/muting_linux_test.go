//go:build !portable_poller

package eventloop

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMutedSocketLosesNoInputAndUnmutesWhenQuiet(t *testing.T) {
	loop, err := New(0)
	require.NoError(t, err)
	loop.pacer.streamGap.gap.Store(int64(MaxStreamGap))
	go loop.Run(t.Context(), func() time.Duration { return time.Hour })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	socket, err := loop.Adopt(accepted)
	require.NoError(t, err)
	t.Cleanup(func() { _, _, _ = socket.Close(), client.Close(), listener.Close() })
	var readBytes atomic.Int64
	go socket.Serve(func() bool {
		count, err := socket.Read(make([]byte, 1<<20))
		if readBytes.Add(int64(count)); count > 0 {
			socket.PostponeInput()
		}
		return err != nil && err != ErrWouldBlock
	})
	isMuted := func() bool {
		socket.handlerMutex.Lock()
		defer socket.handlerMutex.Unlock()
		return socket.isMuted
	}
	var writtenBytes int64
	writeByte := func() {
		_, err := client.Write([]byte{0})
		require.NoError(t, err)
		writtenBytes++
	}
	isQuiet := func() bool { return readBytes.Load() == writtenBytes && !isMuted() }

	for ; !isMuted(); time.Sleep(time.Millisecond) {
		writeByte()
	}
	writeByte()
	require.Eventually(t, isQuiet, time.Minute, time.Millisecond)
	writeByte()
	require.Eventually(t, isQuiet, time.Minute, time.Millisecond)
}
