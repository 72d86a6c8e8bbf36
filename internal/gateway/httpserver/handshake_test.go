package httpserver

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

// tlsFixture counts the handshakes that reach their signature.
type tlsFixture struct {
	*fixture
	clientConfig   *tls.Config
	signatureCount atomic.Int64
}

func startTLSServer(t *testing.T, maxConnections int, options ...func(*Server)) *tlsFixture {
	source := httptest.NewTLSServer(nil) // only for its certificate, and a client that trusts it
	t.Cleanup(source.Close)
	f := &tlsFixture{clientConfig: source.Client().Transport.(*http.Transport).TLSClientConfig.Clone()}
	f.clientConfig.ServerName = "example.com"
	f.fixture = startServerWithLimit(t, time.Minute, maxConnections, append(options, func(s *Server) {
		s.TLS = &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			f.signatureCount.Add(1)
			return &source.TLS.Certificates[0], nil
		}}
	})...)
	return f
}

func (f *tlsFixture) connectSecurely(input string) *client {
	c := f.connect("")
	c.Conn = tls.Client(c.Conn, f.clientConfig)
	c.reader = bufio.NewReader(c.Conn)
	c.send(input)
	return c
}

func (f *tlsFixture) waitForConnections(count int) {
	testsupport.WaitUntil(f.t, time.Minute, time.Millisecond, "the connection count matches",
		func() bool { return f.GetConnectionCount() == count })
}

// writeOnlyConn ends a client's handshake after its ClientHello.
type writeOnlyConn struct{ net.Conn }

func (writeOnlyConn) Read([]byte) (int, error) { return 0, io.EOF }

func TestWaitingHandshakesYieldToOpenConnectionsAndEndWithTheirClients(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // There is then one turn at a time.
	f := startTLSServer(t, 100)
	open := f.connectSecurely(formatPost("/", "", "first"))
	open.requireResponse(http.StatusOK, "first")

	running := f.Loop.NewTask(eventloop.PriorityNormal, nil)
	running.BeginTurn()
	var waiting []*client
	for range 20 {
		c := f.connect("")
		require.Error(t, tls.Client(writeOnlyConn{c.Conn}, f.clientConfig).Handshake())
		waiting = append(waiting, c)
	}
	f.waitForConnections(1 + len(waiting))
	open.send(formatPost("/", "", "second"))
	open.requireResponse(http.StatusOK, "second")
	for _, c := range waiting {
		require.NoError(t, c.Close())
	}
	f.waitForConnections(1)
	running.EndTurn()

	f.connectSecurely(formatPost("/", "", "third")).requireResponse(http.StatusOK, "third")
	require.EqualValues(t, 2, f.signatureCount.Load())
}

func TestUnfinishedHandshakesCloseNoEstablishedConnection(t *testing.T) {
	f := startTLSServer(t, 16)
	for range f.getSoftLimit() {
		f.connect("")
	}
	f.waitForConnections(f.getSoftLimit())
	c := f.connectSecurely(formatPost("/", "", "first"))
	c.requireResponse(http.StatusOK, "first")
	c.send(formatPost("/", "", "second"))
	c.requireResponse(http.StatusOK, "second")
}
