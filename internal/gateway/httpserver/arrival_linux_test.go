package httpserver

import (
	"bufio"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRequestIsStampedWhenItReachesTheKernel(t *testing.T) {
	const wait, tolerance = 6 * time.Millisecond, 2 * time.Millisecond
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	for _, isSecure := range []bool{false, true} {
		ages := make(chan time.Duration, 1)
		f := startServerWithLimit(t, time.Minute, 8, func(s *Server) {
			if isSecure {
				s.TLS = &tls.Config{Certificates: certificateSource.TLS.Certificates, MinVersion: tls.VersionTLS13}
			}
			s.Handler = &ageHandler{onBody: func(conn Exchange) {
				age, _ := conn.MeasureInputAge()
				ages <- age
				conn.WriteResponse(http.StatusOK, nil, nil)
				conn.Flush()
			}}
		})
		c := f.connect("")
		if isSecure {
			config := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
			config.ServerName = "127.0.0.1"
			c.Conn = tls.Client(c.Conn, config)
			c.reader = bufio.NewReader(c.Conn)
		}
		c.send(formatPost("/", "", "a"))
		c.requireResponse(http.StatusOK, "")
		<-ages

		f.blockRounds.Lock()
		f.Loop.RequestRound()
		time.Sleep(100 * time.Millisecond) // The loop reaches the end of its round, and the kernel starts its stamps.
		sendStart := time.Now()
		c.send(formatPost("/", "", "a"))
		time.Sleep(wait)
		f.blockRounds.Unlock()
		age := <-ages
		require.Greater(t, age, wait-tolerance, "TLS: %t", isSecure)
		require.Less(t, age, time.Since(sendStart)+tolerance, "TLS: %t", isSecure)
	}
}
