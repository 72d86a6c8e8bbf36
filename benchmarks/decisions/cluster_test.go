package main

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/pki/pkitest"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
)

func TestEmulatedWorkerKeepsItsConnectionAfterAGuardList(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	newEndpoint := func(role pki.Role) *transport.Endpoint {
		return &transport.Endpoint{Credentials: authority.Issue(role, "node"), Incarnation: transport.NewIncarnation(),
			Logger: slog.New(slog.DiscardHandler)}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	answerHeartbeats := func(conn *transport.Conn) {
		conn.Send(protocol.FrameGuardList, &protocol.GuardList{Addresses: []string{"guard-1:7000"}})
		for range 2 {
			if _, _, err := conn.Read(); err != nil {
				return
			}
			conn.Send(protocol.FrameLeases, &protocol.Leases{})
		}
		cancel()
	}
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	guard := newEndpoint(pki.RoleGuard)
	servers.Go(func() {
		guard.Serve(ctx, listener, transport.Server{Roles: []pki.Role{pki.RoleWorker}, HandleConn: answerHeartbeats})
	})
	conn, err := newEndpoint(pki.RoleWorker).Dial(ctx, listener.Addr().String(), pki.RoleGuard)
	require.NoError(t, err)
	defer conn.Close()
	renewLeases(ctx, conn, &protocol.Heartbeats{})
	require.Error(t, ctx.Err(), "the connection ended before the second heartbeat")
}
