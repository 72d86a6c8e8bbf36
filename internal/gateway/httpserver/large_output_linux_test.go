package httpserver

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The client first lets the output fill the kernel's buffers and its windows, and then reads it as it is written.
func TestLargeResponseArrivesWholeOverTLS(t *testing.T) {
	source := httptest.NewTLSServer(nil) // only for its certificate, and a client that trusts it
	source.Close()
	expected := make([]byte, 24<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	writeParts := func(conn Exchange, data []byte) {
		for part := range slices.Chunk(data, 300_001) {
			for block := range slices.Chunk(part, 64<<10) {
				conn.WriteBody(block)
			}
			conn.Flush()
		}
	}
	for _, version := range []int{1, 2} {
		var account Account
		exchanges := make(chan Exchange, 1)
		f := startServerWithLimit(t, time.Minute, 8, func(s *Server) {
			s.MaxAccountOutputBytes = 64 << 20
			s.TLS = &tls.Config{Certificates: source.TLS.Certificates, MinVersion: tls.VersionTLS13}
			s.Handler = &ageHandler{onBody: func(conn Exchange) {
				conn.SetAccount(&account)
				conn.StartResponse(nil, int64(len(expected)))
				conn.Flush()
				exchanges <- conn
			}}
		})
		transport := source.Client().Transport.(*http.Transport).Clone()
		transport.ForceAttemptHTTP2 = version == 2
		response, err := (&http.Client{Transport: transport, Timeout: time.Minute}).Get("https://" + f.address)
		require.NoError(t, err)
		require.Equal(t, version, response.ProtoMajor)
		conn := <-exchanges
		writeParts(conn, expected[:len(expected)/2])
		go func() {
			writeParts(conn, expected[len(expected)/2:])
			conn.EndResponse(true)
			conn.Flush()
		}()
		actual, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.True(t, bytes.Equal(expected, actual), "HTTP/%d: %d of %d bytes", version, len(actual), len(expected))
		require.Eventually(t, func() bool { return account.GetUnsentBytes() == 0 }, time.Minute, time.Millisecond)
	}
}
