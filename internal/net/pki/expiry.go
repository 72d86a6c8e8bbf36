package pki

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"
)

type watchedConn struct {
	net.Conn
	timer       *time.Timer
	watch       Watch
	revocations *RevocationList
}

// CloseWhenInvalid returns conn, which now also closes when the peer's certificate in state expires or is revoked.
func (l *RevocationList) CloseWhenInvalid(conn net.Conn, state tls.ConnectionState) net.Conn {
	peer, closeConn := state.PeerCertificates[0], func() { _ = conn.Close() }
	// The end of a TLS connection can block on its last write.
	watch := Watch{Peer: peer, Close: func() { go closeConn() }}
	watched := &watchedConn{conn, time.AfterFunc(time.Until(peer.NotAfter), closeConn), watch, l}
	l.AddWatch(&watched.watch)
	return watched
}

func (c *watchedConn) Close() error {
	c.timer.Stop()
	c.revocations.RemoveWatch(&c.watch)
	return c.Conn.Close()
}

// NewTLSDialer returns an http.Transport's DialTLSContext, whose connections close when the server's
// certificate expires or is revoked. timeout bounds the dial and the handshake each.
func NewTLSDialer(
	config *tls.Config,
	revocations *RevocationList,
	timeout time.Duration,
) func(context.Context, string, string) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: timeout}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		raw, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		conn := tls.Client(raw, config)
		if err := conn.HandshakeContext(ctx); err != nil {
			_ = raw.Close()
			if errors.Is(err, context.DeadlineExceeded) {
				err = fmt.Errorf("TLS handshake timeout after %s", timeout)
			}
			return nil, err
		}
		return revocations.CloseWhenInvalid(conn, conn.ConnectionState()), nil
	}
}
