package pki

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"
)

type expiringConn struct {
	net.Conn
	timer *time.Timer
}

// CloseAtExpiry returns conn, which now also closes when the peer's certificate in state expires.
func CloseAtExpiry(conn net.Conn, state tls.ConnectionState) net.Conn {
	expiry := state.PeerCertificates[0].NotAfter
	return &expiringConn{conn, time.AfterFunc(time.Until(expiry), func() { _ = conn.Close() })}
}

func (c *expiringConn) Close() error {
	c.timer.Stop()
	return c.Conn.Close()
}

// NewTLSDialer returns an http.Transport's DialTLSContext, whose connections close when the server's
// certificate expires. timeout bounds the dial and the handshake each.
func NewTLSDialer(config *tls.Config, timeout time.Duration) func(context.Context, string, string) (net.Conn, error) {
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
		return CloseAtExpiry(conn, conn.ConnectionState()), nil
	}
}
