package main

import (
	"io"
	"math"
	"net"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

// lossyProxy forwards TCP connections. A socket filter drops packets that its clients send, or with dropsReplies those
// that its target sends, so that they retransmit.
type lossyProxy struct {
	t            *testing.T
	dropsReplies bool
	mutex        sync.Mutex // protects the fields below
	// sockets get the filter. An accepted socket inherits that of the listener.
	sockets  []syscall.Conn
	maxBytes uint32
}

func startLossyProxy(t *testing.T, address, target string, dropsReplies bool) *lossyProxy {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	proxy := &lossyProxy{t: t, dropsReplies: dropsReplies, maxBytes: math.MaxUint32}
	if !dropsReplies {
		proxy.addSocket(listener.(*net.TCPListener))
	}
	go proxy.forwardConnections(listener.(*net.TCPListener), target)
	return proxy
}

// startClusterWithLossyWorker returns a cluster whose only worker is dialed through a proxy.
func startClusterWithLossyWorker(t *testing.T) (*testCluster, *lossyProxy) {
	c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "1", "--workers", "1")
	worker, addresses := *c.file.FindNode("worker-1"), testsupport.FindFreeAddresses(t, 2)
	proxy := startLossyProxy(t, addresses[0], addresses[1], false)
	c.stopNode(worker)
	c.startNode(worker, "--listen", addresses[1], "--advertise", addresses[0])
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
		if p.dropsReplies {
			p.addSocket(server.(*net.TCPConn))
		} else {
			p.addSocket(client)
		}
		go forwardData(server, client)
		go forwardData(client, server)
	}
}

func (p *lossyProxy) addSocket(socket syscall.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sockets = append(p.sockets, socket)
	p.attachFilter(socket)
}

// setMaxPacketBytes drops each later packet above maxBytes.
func (p *lossyProxy) setMaxPacketBytes(maxBytes uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.maxBytes = maxBytes
	for _, socket := range p.sockets {
		p.attachFilter(socket)
	}
}

func (p *lossyProxy) attachFilter(socket syscall.Conn) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: p.maxBytes, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	raw, err := socket.SyscallConn()
	require.NoError(p.t, err)
	_ = raw.Control(func(descriptor uintptr) { // It fails for a closed socket.
		require.NoError(p.t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program))
	})
}

func TestWorkerWhoseLinkDropsLargePacketsStopsCounting(t *testing.T) {
	t.Parallel()
	for name, dropsReplies := range map[string]bool{"from the worker": false, "to the worker": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "1", "--workers", "1")
			guard, address := *c.file.FindNode("guard-1"), testsupport.FindFreeAddresses(t, 1)[0]
			c.killNode("gateway-1")
			c.killNode("worker-1")
			c.stopNode(guard)
			proxy := startLossyProxy(t, guard.Address, address, dropsReplies)
			c.startNode(guard, "--listen", address)
			c.startNode(*c.file.FindNode("worker-1"))
			defer c.killNode("worker-1")
			waitForCapacity := func(isExpected bool) {
				c.waitForStatus(func(status admin.Status) bool { return status.Models[0].LiveCapacityRPS > 0 == isExpected })
			}
			waitForCapacity(true)
			proxy.setMaxPacketBytes(1400)
			waitForCapacity(false)
			proxy.setMaxPacketBytes(math.MaxUint32)
			waitForCapacity(true)
		})
	}
}

// TCP alone sends its next SYN 0.9 s after this partition ends, in every attempt. A busy machine can delay one attempt.
func TestRequestAfterAHealedPartitionIsOnTime(t *testing.T) {
	t.Parallel()
	c, proxy := startClusterWithLossyWorker(t)
	var latencies []time.Duration
	for range 10 {
		proxy.setMaxPacketBytes(0)
		statusCodes := make(chan int, 1)
		go func() { statusCodes <- c.sendPrompt("acme", "sim", "during the partition") }()
		time.Sleep(3100 * time.Millisecond)
		proxy.setMaxPacketBytes(math.MaxUint32)
		start := time.Now()
		statusCode := c.sendPrompt("acme", "sim", "after it")
		latencies = append(latencies, time.Since(start))
		<-statusCodes
		if statusCode == http.StatusOK && latencies[len(latencies)-1] < 500*time.Millisecond {
			return
		}
		c.waitForCompletionStatus(c.file.APIKeys["acme"], http.StatusOK)
	}
	t.Fatalf("no request completed within 500 ms; the latencies were %v", latencies)
}
