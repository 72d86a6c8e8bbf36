//go:build !portable_poller

package httpserver

import (
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAcceptingABacklogYieldsTheProcessor(t *testing.T) {
	const backlogCount = 120 // below the smallest default of net.core.somaxconn
	f := startServerWithLimit(t, time.Minute, 64*backlogCount)
	f.connect(formatPost("/", "", "a")).requireResponse(200, "a")
	original, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, err := f.Loop.AdoptListener(original)
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	f.address = listener.Addr().String()
	for range backlogCount {
		f.connect("")
	}

	// This goroutine stands for an event loop with a backlog, which yields after each round.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	go f.acceptConns(listener, false)
	deadline := time.Now().Add(time.Minute)
	for previousCount := 1; previousCount <= backlogCount; runtime.Gosched() {
		count := f.GetConnectionCount()
		require.LessOrEqual(t, count-previousCount, 3*acceptsPerYield)
		require.True(t, time.Now().Before(deadline))
		previousCount = count
	}
}
