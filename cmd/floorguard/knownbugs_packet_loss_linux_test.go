package main

import (
	"io"
	"math"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

// lossyProxy forwards TCP connections. A socket filter drops packets that its clients send, so that they retransmit.
type lossyProxy struct {
	t     *testing.T
	mutex sync.Mutex
	// sockets has the listener first. An accepted socket inherits its filter.
	sockets []syscall.Conn
}

// startClusterWithLossyWorker returns a cluster whose only worker is dialed through a proxy.
func startClusterWithLossyWorker(t *testing.T) (*testCluster, *lossyProxy) {
	c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "1", "--workers", "1")
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	worker, address := *c.file.FindNode("worker-1"), testsupport.FindFreeAddresses(t, 1)[0]
	proxy := &lossyProxy{t: t, sockets: []syscall.Conn{listener}}
	go proxy.forwardConnections(listener, address)
	c.stopNode(worker)
	c.startNode(worker, "--listen", address, "--advertise", listener.Addr().String())
	c.waitForCompletionStatus(c.file.APIKeys["acme"], http.StatusOK)
	t.Cleanup(func() { // They would wait for their open requests.
		c.killNode("gateway-1")
		c.killNode("worker-1")
	})
	return c, proxy
}

func (p *lossyProxy) forwardConnections(listener *net.TCPListener, target string) {
	forwardData := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	for client, err := listener.AcceptTCP(); err == nil; client, err = listener.AcceptTCP() {
		server, err := net.Dial("tcp", target)
		if err != nil {
			_ = client.Close()
			continue
		}
		p.mutex.Lock()
		p.sockets = append(p.sockets, client)
		p.mutex.Unlock()
		go forwardData(server, client)
		go forwardData(client, server)
	}
}

// setMaxPacketBytes drops each later packet above maxBytes.
func (p *lossyProxy) setMaxPacketBytes(maxBytes uint32) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: maxBytes, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, socket := range p.sockets {
		raw, err := socket.SyscallConn()
		require.NoError(p.t, err)
		_ = raw.Control(func(descriptor uintptr) { // It fails for a closed socket.
			require.NoError(p.t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program))
		})
	}
}

func TestWorkerWhoseLinkDropsLargePacketsStopsCounting(t *testing.T) {
	t.Parallel()
	const reason = "the worker's capacity still counts"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c, proxy := startClusterWithLossyWorker(t)
		proxy.setMaxPacketBytes(1400)
		statusCodes := make(chan int, 1)
		go func() { statusCodes <- c.sendPrompt("acme", "sim", strings.Repeat("a", 3000)) }()
		time.Sleep(2 * time.Second)
		require.True(t, len(statusCodes) == 0 || <-statusCodes != http.StatusOK, "the proxy drops no packet")
		for range 4 { // On a busy machine the worker can lose its lease for a moment.
			time.Sleep(time.Second)
			require.Zero(t, c.getStatus().Models[0].LiveCapacityRPS, reason)
		}
	})
}

func TestRequestAfterAHealedPartitionIsOnTime(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "if TCP's next retransmission is late", func(t *testing.T) {
		c, proxy := startClusterWithLossyWorker(t)
		for _, partitionMs := range []time.Duration{700, 1500, 3200} {
			proxy.setMaxPacketBytes(0)
			go c.sendPrompt("acme", "sim", "during the partition")
			time.Sleep(partitionMs * time.Millisecond)
			proxy.setMaxPacketBytes(math.MaxUint32)
			start := time.Now()
			require.Equal(t, http.StatusOK, c.sendPrompt("acme", "sim", "after it"))
			require.Less(t, time.Since(start), 300*time.Millisecond, "after a partition of %d ms", partitionMs)
			time.Sleep(3 * time.Second)
		}
	})
}
