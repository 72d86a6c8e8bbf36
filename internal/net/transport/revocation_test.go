package transport_test

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/pki/pkitest"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
)

func TestRevocationOfAGuardReachesOtherNodesConnections(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	newEndpoint := func(role pki.Role, name string) *transport.Endpoint {
		return &transport.Endpoint{Credentials: authority.Issue(role, name), Logger: slog.New(slog.DiscardHandler)}
	}
	guard, worker := newEndpoint(pki.RoleGuard, "guard"), newEndpoint(pki.RoleWorker, "worker")
	revoked, other := newEndpoint(pki.RoleGateway, "revoked"), newEndpoint(pki.RoleGateway, "other")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go worker.Serve(t.Context(), listener, transport.Server{Roles: pki.Roles, HandleConn: func(conn *transport.Conn) {
		for frame, payload, err := conn.Read(); err == nil; frame, payload, err = conn.Read() {
			conn.Send(frame, transport.Raw(payload))
		}
	}})
	exchangePing := func(conn *transport.Conn) error {
		conn.Send(protocol.FramePing, transport.Raw(nil))
		_, _, err := conn.Read()
		return err
	}
	dial := func(endpoint *transport.Endpoint) (*transport.Conn, error) {
		conn, err := endpoint.Dial(t.Context(), listener.Addr().String(), pki.RoleWorker)
		if err != nil {
			return nil, err
		}
		t.Cleanup(conn.Close)
		return conn, exchangePing(conn)
	}
	conns := map[*transport.Endpoint]*transport.Conn{}
	for _, endpoint := range []*transport.Endpoint{guard, revoked, other} {
		conns[endpoint], err = dial(endpoint)
		require.NoError(t, err)
	}
	revocations := protocol.Revocations{{Name: "revoked", IssuedUntil: protocol.Time(time.Now().UnixMicro())}}
	guard.Credentials.Revocations.Add(revocations)
	require.NoError(t, exchangePing(conns[guard]))
	require.Error(t, exchangePing(conns[revoked]))
	_, err = dial(revoked)
	require.Error(t, err)
	require.NoError(t, exchangePing(conns[other]))

	time.Sleep(time.Microsecond)
	_, err = dial(newEndpoint(pki.RoleGateway, "revoked"))
	require.NoError(t, err, "a later certificate of the name is valid")

	revocations[0].Name = "guard"
	conns[other].Send(254, &revocations)
	require.Error(t, exchangePing(conns[other]), "only a guard may send revocations")
	require.NoError(t, exchangePing(conns[guard]))
}
