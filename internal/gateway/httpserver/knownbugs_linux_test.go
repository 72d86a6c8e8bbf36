package httpserver

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// The kernel merges a socket's unread packets under the time of the last one.
func TestHTTP2RequestsOfASlowSenderKeepTheirArrivalsThroughAPause(t *testing.T) {
	const reason = "a request has the arrival of a later one"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		const interval, requestCount = 100 * time.Millisecond, 8
		f, _ := startHTTP2Server(t, time.Minute)
		c := f.connectHTTP2()
		f.blockRounds.Lock()
		f.Loop.RequestRound()
		time.Sleep(interval)
		var ids []uint32
		for range requestCount {
			ids = append(ids, c.sendHeader("/age", true))
			time.Sleep(interval)
		}
		f.blockRounds.Unlock()
		var ageMs int64
		_, err := fmt.Sscanf(c.readResult(ids[0]), "200 %d", &ageMs)
		require.NoError(t, err)
		require.Greater(t, ageMs, (requestCount-1)*interval.Milliseconds(), reason)
	})
}

// HTTP/1.1 cannot announce the close of an idle connection.
func TestEvictionResetsNoRequestOfALaggingClient(t *testing.T) {
	const reason = "a request on a reserved connection has no response"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f := startServer(t, time.Minute)
		f.handler.accounts[1].ReservedConnections.Store(100)
		request := formatPost("/", "Account: 1\r\n", "a")
		var clients []*client
		for range f.MaxConnections + 1 {
			clients = append(clients, f.connect(request))
			clients[len(clients)-1].requireResponse(http.StatusOK, "a")
		}
		for _, c := range clients[:f.MaxConnections] {
			_, err := c.Write([]byte(request))
			require.NoError(t, err, reason)
			response, err := http.ReadResponse(c.reader, nil)
			require.NoError(t, err, reason)
			require.NoError(t, response.Body.Close())
		}
	})
}
