//go:build !portable_poller

package httpserver

import (
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

// readsClose reads a response, and reports whether it closes the connection.
func (c *client) readsClose(t *testing.T) bool {
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.Close
}

func TestBacklogDefersMostClosesOfSurplusConnections(t *testing.T) {
	for _, processorCount := range []int{1, 4, 32} {
		t.Run(strconv.Itoa(processorCount), func(t *testing.T) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processorCount))
			requireDeferredCloses(t)
		})
	}
}

func requireDeferredCloses(t *testing.T) {
	const surplusCount = 4 * responsesPerEarlyClose
	f := startServerWithLimit(t, time.Minute, 400) // No round reads all of its connections.
	waitForConnections := func(count int) {
		testsupport.WaitUntil(t, time.Minute, 100*time.Microsecond, "the connection count matches",
			func() bool { return f.GetConnectionCount() == count })
	}
	request := formatPost("/refuse", "", "") // Its response is written in the round of its read.
	var clients []*client
	for len(clients) < f.getSoftLimit()+surplusCount {
		clients = append(clients, f.connect(""))
		waitForConnections(len(clients))
	}
	slices.Reverse(clients) // The temporary connections come first.

	isBlocked, resume := make(chan struct{}), make(chan struct{})
	roundCount := 0
	f.blockRounds.Lock()
	f.onRound = func() {
		if roundCount++; roundCount < 3 || f.Loop.GetBacklogCount() > 0 { // New connections get one call without input.
			f.Loop.RequestRound()
			return
		}
		f.onRound = nil
		close(isBlocked)
		<-resume
	}
	f.blockRounds.Unlock()
	f.Loop.RequestRound()
	<-isBlocked
	for _, c := range clients {
		c.send(request)
	}
	close(resume)
	kept := slices.DeleteFunc(clients, func(c *client) bool { return c.readsClose(t) })
	require.Len(t, kept, len(clients)-surplusCount/responsesPerEarlyClose)

	for count := len(kept); count > f.getSoftLimit(); count-- {
		waitForConnections(count)
		kept[0].send(request)
		require.True(t, kept[0].readsClose(t), "response without a backlog, at %d connections", count)
		kept = kept[1:]
	}
}
