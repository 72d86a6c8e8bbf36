package httpserver

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A connection is either told to close, or stays usable however many others arrive.
func TestEvictionResetsNoRequestOfALaggingClient(t *testing.T) {
	f := startServer(t, time.Minute)
	f.handler.accounts[1].ReservedConnections.Store(100)
	request := formatPost("/", "Account: 1\r\n", "a")
	var idleClients []*client
	for range 3 * f.MaxConnections {
		c := f.connect(request)
		response, err := http.ReadResponse(c.reader, nil)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode)
		require.NoError(t, response.Body.Close())
		if !response.Close {
			idleClients = append(idleClients, c)
		}
	}
	require.Len(t, idleClients, f.getKeepAliveLimit())
	for _, c := range idleClients {
		c.send(request)
		c.requireResponse(http.StatusOK, "a")
	}
	require.Zero(t, f.GetEvictionCount())
}

func TestIdleConnectionIsEvictedBeforeARequestOfItsAccount(t *testing.T) {
	f := startServer(t, time.Minute)
	f.handler.accounts[1].ReservedConnections.Store(100)
	request := formatPost("/", "Account: 1\r\n", "a")
	for range f.MaxConnections / 2 {
		f.connect(request).requireResponse(http.StatusOK, "a")
	}
	for range f.MaxConnections / 2 {
		f.connect(formatPost("/hold", "Account: 1\r\n", "a"))
	}
	countRequests := func() (requestCount int) {
		for _, conn := range f.listConnections() {
			if conn.getListener() != nil {
				requestCount++
			}
		}
		return requestCount
	}
	require.Eventually(t, func() bool { return countRequests() == f.MaxConnections/2 }, time.Minute, time.Millisecond)
	f.connect(request).requireResponse(http.StatusOK, "a")
	require.Equal(t, f.MaxConnections/2, countRequests())
}
