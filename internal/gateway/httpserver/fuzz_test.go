package httpserver

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// FuzzConnection checks that the server closes a connection after any input, and then serves another.
func FuzzConnection(f *testing.F) {
	f.Add("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nabGET / HTTP/1.0\r\n\r\n")
	f.Add("POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n2;x=y\r\nab\r\n0\r\nTrailer: c\r\n\r\n")
	f.Add("POST /refuse HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 101\r\n\r\n")
	f.Add("HEAD /hold HTTP/1.1\nHost: a\nConnection: close\n\n")
	f.Fuzz(func(t *testing.T, input string) {
		if len(input) > 16<<10 || strings.Contains(strings.ToLower(input), "account") {
			t.Skip("the input must fit the socket's buffer and leave the choice of account to echoHandler")
		}
		server := startServer(t, time.Minute)
		first := server.connect(input)
		_ = first.Conn.(*net.TCPConn).CloseWrite() // The server may have closed already.
		if _, err := io.Copy(io.Discard, first); err != nil {
			require.ErrorContains(t, err, "reset")
		}
		response, err := http.ReadResponse(
			server.connect("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nok").reader,
			nil,
		)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, "ok", string(body))
	})
}
