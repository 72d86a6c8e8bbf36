// Package grpcpki provides gRPC transport credentials whose connections end when the peer's certificate expires
// or is revoked.
package grpcpki

import (
	"context"
	"crypto/tls"
	"net"

	"google.golang.org/grpc/credentials"

	"github.com/floorguard/floorguard/internal/net/pki"
)

type watchedCredentials struct {
	credentials.TransportCredentials
	revocations *pki.RevocationList
}

// NewCredentials is credentials.NewTLS for a config that requires the peer's certificate.
func NewCredentials(config *tls.Config, revocations *pki.RevocationList) credentials.TransportCredentials {
	return watchedCredentials{credentials.NewTLS(config), revocations}
}

func (c watchedCredentials) Clone() credentials.TransportCredentials {
	return watchedCredentials{c.TransportCredentials.Clone(), c.revocations}
}

func (c watchedCredentials) ClientHandshake(
	ctx context.Context,
	authority string,
	raw net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	return c.closeWhenInvalid(c.TransportCredentials.ClientHandshake(ctx, authority, raw))
}

func (c watchedCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return c.closeWhenInvalid(c.TransportCredentials.ServerHandshake(raw))
}

func (c watchedCredentials) closeWhenInvalid(
	conn net.Conn,
	info credentials.AuthInfo,
	err error,
) (net.Conn, credentials.AuthInfo, error) {
	if err != nil {
		return nil, nil, err
	}
	return c.revocations.CloseWhenInvalid(conn, info.(credentials.TLSInfo).State), info, nil
}
