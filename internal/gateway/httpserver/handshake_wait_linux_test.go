package httpserver

import (
	"crypto/tls"
	"net"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

func TestRequestsTimeIncludesTheWaitOfItsHandshake(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // There is then one turn at a time.
	const turnTime = 500 * time.Millisecond
	type handshakeWaits struct{ later, prompt, repeated time.Duration }
	waits := make(chan handshakeWaits, 2)
	f := startTLSServer(t, 8, func(s *Server) {
		s.Handler = &ageHandler{onBody: func(exchange Exchange) {
			conn := exchange.GetConn()
			sinceHandshake := time.Since(s.start) - conn.handshakeEnd
			waits <- handshakeWaits{
				later:    conn.MeasureHandshakeWait(sinceHandshake - 2*maxFirstRequestGap),
				prompt:   conn.MeasureHandshakeWait(sinceHandshake + time.Minute),
				repeated: conn.MeasureHandshakeWait(sinceHandshake + time.Minute),
			}
			conn.WriteResponse(http.StatusOK, nil, nil)
			conn.Flush()
		}}
	})
	running := f.Loop.NewTask(eventloop.PriorityNormal, nil)
	running.BeginTurn()
	go func() {
		defer running.EndTurn()
		for f.GetConnectionCount() == 0 || !f.listConnections()[0].socket.HasPendingInput() {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(turnTime)
	}()
	client := f.connectSecurely(formatPost("/", "", "a"))
	client.requireResponse(http.StatusOK, "")
	first := <-waits
	require.Greater(t, first.prompt, turnTime*3/4)
	require.Zero(t, first.later, "a request on a connection that was opened in advance has not waited")
	require.Zero(t, first.repeated, "another request on an HTTP/2 connection may not have waited")
	client.send(formatPost("/", "", "a"))
	client.requireResponse(http.StatusOK, "")
	require.Zero(t, <-waits, "only the first request has waited")
}

func TestWaitingHandshakesLeaveAConnectionForAContractsDial(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // There is then one turn at a time.
	f := startTLSServer(t, 32)
	f.connectSecurely(formatPost("/", "", "a")).requireResponse(http.StatusOK, "a")
	open, account := f.listConnections()[0], new(Account)
	account.ReservedConnections.Store(2)
	account.FloorRPS.Store(1)
	open.SetAccount(account)
	open.SetInFloor(true)

	running := f.Loop.NewTask(eventloop.PriorityNormal, nil)
	running.BeginTurn()
	defer running.EndTurn()
	dialFrom := func(source net.IP) {
		f.source = source
		require.Error(t, tls.Client(writeOnlyConn{f.connect("").Conn}, f.clientConfig).Handshake())
	}
	getContractConnectionCount := func() int {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return open.source.connectionCount
	}
	for index := range 2 * f.MaxConnections { // Each source has one connection, so none is heavy.
		dialFrom(net.IPv4(127, 0, 1, byte(1+index)))
	}
	dialFrom(net.IPv4(127, 0, 0, 1))
	testsupport.WaitUntil(t, 20*time.Second, time.Millisecond, "the contract's handshake starts",
		func() bool { return getContractConnectionCount() == 2 && f.signatureCount.Load() >= 2 })
	f.evictConnections(false)
	require.Equal(t, 2, getContractConnectionCount(), "a handshake that waits for its client is not evicted")
}
