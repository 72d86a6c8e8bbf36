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
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestRequestsTimeIncludesTheWaitOfItsHandshake(t *testing.T) {
	const reason = "the request's age leaves out its handshake"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // There is then one turn at a time.
		const turnTime = 2 * time.Second
		ages := make(chan time.Duration, 1)
		f := startTLSServer(t, 8, func(s *Server) {
			s.Handler = &ageHandler{onBody: func(conn Exchange) {
				age, _ := conn.MeasureInputAge()
				ages <- age
				conn.WriteResponse(http.StatusOK, nil, nil)
				conn.Flush()
			}}
		})
		running := f.Loop.NewTask(eventloop.PriorityNormal, nil)
		running.BeginTurn()
		time.AfterFunc(turnTime, running.EndTurn)
		f.connectSecurely(formatPost("/", "", "a")).requireResponse(http.StatusOK, "")
		require.Greater(t, <-ages, turnTime*3/4, reason)
	})
}

func TestWaitingHandshakesLeaveAConnectionForAContractsDial(t *testing.T) {
	const reason = "the contract's connection was not accepted"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // There is then one turn at a time.
		f := startTLSServer(t, 32)
		f.connectSecurely(formatPost("/", "", "a")).requireResponse(http.StatusOK, "a")
		open, account := f.listConnections()[0], new(Account)
		account.ReservedConnections.Store(2)
		open.SetAccount(account)

		running := f.Loop.NewTask(eventloop.PriorityNormal, nil)
		running.BeginTurn()
		defer running.EndTurn()
		dialFrom := func(source net.IP) {
			f.source = source
			require.Error(t, tls.Client(writeOnlyConn{f.connect("").Conn}, f.clientConfig).Handshake())
		}
		for index := range 2 * f.MaxConnections { // Each source has one connection, so none is heavy.
			dialFrom(net.IPv4(127, 0, 1, byte(1+index)))
		}
		dialFrom(net.IPv4(127, 0, 0, 1))
		require.Eventually(t, func() bool {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			return open.source.connectionCount == 2
		}, 2*time.Second, time.Millisecond, reason)
	})
}
