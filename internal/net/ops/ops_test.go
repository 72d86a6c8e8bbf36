package ops_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/ops"
)

func sendRequest(server *ops.Server, method, path, body string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	server.Mux.ServeHTTP(response, httptest.NewRequest(method, path, strings.NewReader(body)))
	return response
}

func TestHealthDoesNotDependOnReadiness(t *testing.T) {
	server := ops.New()
	require.Equal(t, http.StatusServiceUnavailable, sendRequest(server, "GET", "/readyz", "").Code)
	server.SetReadiness(func() error { return errors.New("no leader") })
	require.Equal(t, "no leader\n", sendRequest(server, "GET", "/readyz", "").Body.String())
	require.Equal(t, http.StatusOK, sendRequest(server, "GET", "/healthz", "").Code)
	server.SetReadiness(func() error { return nil })
	require.Equal(t, http.StatusOK, sendRequest(server, "GET", "/readyz", "").Code)
	require.Contains(t, sendRequest(server, "GET", "/metrics", "").Body.String(), "go_goroutines")
}

func TestProfilingAndFaultsAreOffByDefault(t *testing.T) {
	server := ops.New()
	require.Equal(t, http.StatusNotFound, sendRequest(server, "GET", "/debug/pprof/", "").Code)
	require.Equal(t, http.StatusNotFound, sendRequest(server, "PUT", "/fault", "hang").Code)

	server.EnableProfiling()
	server.HandleFault(func(fault string, _ *http.Request) error {
		if fault != "hang" {
			return errors.New("unknown fault")
		}
		return nil
	})
	require.Equal(t, http.StatusOK, sendRequest(server, "GET", "/debug/pprof/", "").Code)
	require.Equal(t, http.StatusOK, sendRequest(server, "PUT", "/fault", "hang\r\n").Code)
	require.Equal(t, http.StatusBadRequest, sendRequest(server, "PUT", "/fault", "other").Code)
}
