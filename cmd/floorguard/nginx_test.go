package main

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// startGatewayStub returns the address of a server that closes each connection without a response while isDown.
func startGatewayStub(t *testing.T, isDown *atomic.Bool) string {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if isDown.Load() {
			panic(http.ErrAbortHandler)
		}
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func postEmptyBody(t *testing.T, url string) (status int) {
	response, err := (&http.Client{Timeout: 5 * time.Second}).Post(url, "application/json", nil)
	require.NoError(t, err, "nginx gave no response")
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func TestNginxUsesAGatewayAsSoonAsItReturns(t *testing.T) {
	var isDown atomic.Bool
	url := startNginx(t, startGatewayStub(t, &isDown), startGatewayStub(t, &isDown))
	isDown.Store(true)
	for range 4 {
		require.Equal(t, http.StatusBadGateway, postEmptyBody(t, url))
	}
	isDown.Store(false)
	require.Equal(t, http.StatusOK, postEmptyBody(t, url))
}

func TestNginxAvoidsAPausedGateway(t *testing.T) {
	knownbug.ExpectFailure(t, "nginx gave no response", func(t *testing.T) {
		paused, err := net.Listen("tcp", "127.0.0.1:0") // The kernel accepts its connections.
		require.NoError(t, err)
		t.Cleanup(func() { _ = paused.Close() })
		url := startNginx(t, paused.Addr().String(), startGatewayStub(t, new(atomic.Bool)))
		// These requests may be lost: they give nginx 3 s to notice the pause, as long as HAProxy needs.
		for start := time.Now(); time.Since(start) < 3*time.Second; {
			if response, err := (&http.Client{Timeout: time.Second}).Post(url, "application/json", nil); err == nil {
				require.NoError(t, response.Body.Close())
			}
		}
		for range 4 {
			require.Equal(t, http.StatusOK, postEmptyBody(t, url))
		}
	})
}
