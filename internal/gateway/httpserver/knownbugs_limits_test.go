package httpserver

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestIdleConnectionOfAContractStaysUsableForAMinute(t *testing.T) {
	const reason = "a request on a contract's idle connection has no response"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f := startServer(t, time.Minute)
		f.handler.accounts[1].ReservedConnections.Store(100)
		request := formatPost("/", "Account: 1\r\n", "a")
		var idleClients []*client
		for index := range f.MaxConnections / 2 {
			idleClients = append(idleClients, f.connect(request))
			idleClients[index].requireResponse(http.StatusOK, "a")
		}
		for range f.MaxConnections / 2 {
			f.connect(formatPost("/hold", "Account: 1\r\n", "a"))
		}
		require.Eventually(t, func() bool { return f.countOpenRequests() == f.MaxConnections/2 },
			time.Minute, time.Millisecond)
		f.connect(request).requireResponse(http.StatusOK, "a")
		for _, c := range idleClients {
			_, err := c.Write([]byte(request))
			require.NoError(t, err, reason)
			response, err := http.ReadResponse(c.reader, nil)
			require.NoError(t, err, reason)
			require.NoError(t, response.Body.Close())
		}
	})
}

func TestOtherClientOfAContractsAddressSpendsNoneOfItsHandshakes(t *testing.T) {
	const reason = "handshakes without a request have used the contract's budget"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		shared := newInFloorSource(newAccountWithFloor(1))
		for range 10 * minHandshakeRate {
			(&Conn{source: shared}).chooseHandshakeQueue()
		}
		priority, _ := (&Conn{source: shared}).chooseHandshakeQueue()
		require.Equal(t, eventloop.PriorityPreferred, priority, reason)
	})
}
