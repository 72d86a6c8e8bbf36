package eventloop_test

import (
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

// startHandshake starts one that answers a byte and reads another. It returns the channel of its result.
func startHandshake(loop *eventloop.Loop, socket *eventloop.Socket) chan error {
	result := make(chan error, 1)
	socket.StartHandshake(loop.NewTask(eventloop.PriorityLow, nil), func() (err error) {
		buffer := make([]byte, 1)
		for _, transfer := range []func([]byte) (int, error){socket.Read, socket.Write, socket.Read} {
			if _, err = transfer(buffer); err != nil {
				break
			}
		}
		return err
	}, func(err error) { result <- err })
	return result
}

func writeByte(t *testing.T, client net.Conn) {
	_, err := client.Write([]byte{1})
	require.NoError(t, err)
}

func TestWaitingHandshakesHaveNoGoroutineAndEachEnds(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // There is then one turn at a time.
	const handshakeCount = 90
	loop := startLoop(t, returnLongDelay)
	running := loop.NewTask(eventloop.PriorityLow, nil)
	running.BeginTurn()
	var sockets []*eventloop.Socket
	var clients []net.Conn
	for range handshakeCount {
		socket, client := connectSocket(t, loop)
		sockets, clients = append(sockets, socket), append(clients, client)
		writeByte(t, client)
	}
	goroutineCount := runtime.NumGoroutine()
	var results []chan error
	for _, socket := range sockets {
		results = append(results, startHandshake(loop, socket))
	}
	require.Less(t, runtime.NumGoroutine(), goroutineCount+handshakeCount/2)
	require.Positive(t, loop.GetTaskDelay(eventloop.PriorityLow))
	require.Zero(t, loop.GetTaskDelay(eventloop.PriorityPreferred))

	for index := 0; index < handshakeCount; index += 3 {
		require.NoError(t, clients[index].Close())
		require.ErrorIs(t, <-results[index], io.EOF)
		require.NoError(t, sockets[index+1].Close())
		require.ErrorIs(t, <-results[index+1], net.ErrClosed)
		writeByte(t, clients[index+2])
	}
	running.EndTurn()
	for index := 2; index < handshakeCount; index += 3 {
		require.NoError(t, <-results[index])
	}
	require.Zero(t, loop.GetTaskDelay(eventloop.PriorityLow))
}

func TestStartedHandshakeDoesNotWaitBehindNewConnections(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // A round then takes 64 sockets of a priority.
	const newConnectionCount, roundCount = 400, 3
	var isStepped atomic.Bool
	var handledCount atomic.Int64
	steps := make(chan struct{})
	loop := startLoop(t, func() time.Duration {
		if isStepped.Load() {
			<-steps
		}
		return time.Millisecond
	})
	defer close(steps)
	socket, client := connectSocket(t, loop)
	socket.SetPriority(eventloop.PriorityLow)
	writeByte(t, client)
	result := startHandshake(loop, socket)
	_, err := io.ReadFull(client, make([]byte, 1))
	require.NoError(t, err)
	var newClients []net.Conn
	for range newConnectionCount {
		other, newClient := connectSocket(t, loop)
		other.SetPriority(eventloop.PriorityLow)
		other.ServeThen(func() bool { handledCount.Add(1); return false }, func() {})
		newClients = append(newClients, newClient)
	}
	testsupport.WaitUntil(t, time.Minute, time.Millisecond, "each handler has run",
		func() bool { return handledCount.Load() >= newConnectionCount })

	isStepped.Store(true)
	steps <- struct{}{}
	for _, sender := range append(newClients, client) {
		writeByte(t, sender)
	}
	for range roundCount {
		steps <- struct{}{}
	}
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(10 * time.Second):
		t.Fatalf("the handshake has not ended after %d rounds", roundCount)
	}
}
