package httpserver

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeavySourceDoesNotDelayAnotherSourcesConnection(t *testing.T) {
	f := startServerWithLimit(t, time.Minute, 64)
	f.source = net.IPv4(127, 0, 0, 2)
	var flood []*client
	for range 2 * f.MaxConnections {
		flood = append(flood, f.connect(formatPost("/hold", "", "")))
		expectedCount := min(len(flood), f.getHeavyLimit())
		require.Eventually(
			t,
			func() bool { return f.countOpenRequests() == expectedCount },
			time.Minute,
			100*time.Microsecond,
		)
	}
	require.Equal(t, 1, f.GetHeavySourceCount())

	f.source = net.IPv4(127, 0, 0, 3)
	other := f.connect(formatPost("/", "Account: 1\r\n", "a"))
	other.requireResponse(http.StatusOK, "a")
	other.send(formatPost("/", "Account: 1\r\n", "b"))
	other.requireResponse(http.StatusOK, "b")
	require.Zero(t, f.GetEvictionCount())

	go func() {
		for range flood {
			<-f.handler.disconnects
		}
	}()
	for _, c := range flood {
		require.NoError(t, c.Close())
	}
	require.Eventually(
		t,
		func() bool { return f.GetHeavySourceCount() == 0 && f.GetConnectionCount() <= 1 },
		time.Minute,
		time.Millisecond,
	)
}
