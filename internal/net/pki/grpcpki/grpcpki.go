// Package grpcpki provides gRPC transport credentials whose connections end when the peer's certificate expires.
package grpcpki

import (
	"context"
	"crypto/tls"
	"net"

	"google.golang.org/grpc/credentials"

	"github.com/floorguard/floorguard/internal/net/pki"
)

type expiringCredentials struct {
	credentials.TransportCredentials
}

// NewCredentials is credentials.NewTLS for a config that requires the peer's certificate.
func NewCredentials(config *tls.Config) credentials.TransportCredentials {
	return expiringCredentials{credentials.NewTLS(config)}
}

func (c expiringCredentials) Clone() credentials.TransportCredentials {
	return expiringCredentials{c.TransportCredentials.Clone()}
}

func (c expiringCredentials) ClientHandshake(
	ctx context.Context,
	authority string,
	raw net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	return closeAtExpiry(c.TransportCredentials.ClientHandshake(ctx, authority, raw))
}

func (c expiringCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return closeAtExpiry(c.TransportCredentials.ServerHandshake(raw))
}

func closeAtExpiry(conn net.Conn, info credentials.AuthInfo, err error) (net.Conn, credentials.AuthInfo, error) {
	if err != nil {
		return nil, nil, err
	}
	return pki.CloseAtExpiry(conn, info.(credentials.TLSInfo).State), info, nil
}
