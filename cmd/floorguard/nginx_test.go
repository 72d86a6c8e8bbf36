package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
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

// A gateway refuses a stream over HTTP/1.0, where a truncated one looks complete.
func TestNginxPreservesTheClientsHTTP10Version(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		writer.Header().Set("Request", fmt.Sprintf("%s %s %s %s", request.Method, request.RequestURI, request.Proto, body))
	}))
	t.Cleanup(server.Close)
	url := startNginx(t, server.Listener.Addr().String(), server.Listener.Addr().String())
	for _, version := range []string{"1.1", "1.0", "1.1"} {
		conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		requestLine := "POST /a%2F%2Fb?wait=1s HTTP/" + version
		_, err = io.WriteString(conn, requestLine+"\r\nHost: a\r\nContent-Length: 2\r\n\r\n{}")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
		require.Equal(t, requestLine+" {}", response.Header.Get("Request"))
	}
}
