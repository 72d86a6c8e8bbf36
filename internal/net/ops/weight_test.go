package ops

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLowWeightFailsReadinessOnlyOnRequest(t *testing.T) {
	server := New()
	server.SetReadiness(func() error { return nil })
	server.SetWeight(func() int { return 20 })
	for query, expected := range map[string]int{
		"": 200, "?min_weight=20": 200, "?min_weight=21": 503, "?min_weight=101": 400, "?min_weight=": 400,
	} {
		recorder := httptest.NewRecorder()
		server.Mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/readyz"+query, nil))
		require.Equal(t, expected, recorder.Code, query)
		require.Equal(t, "20", recorder.Header().Get("Floorguard-Weight"))
	}

	running := httptest.NewServer(server.Mux)
	defer running.Close()
	conn, err := net.Dial("tcp", running.Listener.Addr().String())
	require.NoError(t, err)
	_, err = io.WriteString(conn, "GET /agent-check HTTP/1.0\r\n\r\n")
	require.NoError(t, err)
	line, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Equal(t, "20%\n", string(line))
	require.NoError(t, conn.Close())
}
