package httpserver

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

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
