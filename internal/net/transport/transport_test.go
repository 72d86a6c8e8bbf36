package transport_test

import (
	"bytes"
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

// startGuard serves gateways with handle, and returns its address and a constructor of endpoints.
func startGuard(t *testing.T, handle func(*transport.Conn)) (string, func(pki.Role) *transport.Endpoint) {
	authority := pkitest.NewAuthority(t)
	newEndpoint := func(role pki.Role) *transport.Endpoint {
		return &transport.Endpoint{
			Credentials: authority.Issue(role, string(role)+"-1"),
			Incarnation: 7,
			Logger:      slog.New(slog.DiscardHandler),
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go newEndpoint(
		pki.RoleGuard,
	).Serve(t.Context(), listener, transport.Server{Roles: []pki.Role{pki.RoleGateway}, HandleConn: handle})
	return listener.Addr().String(), newEndpoint
}

func TestFramesKeepOrderThroughABacklog(t *testing.T) {
	release := make(chan struct{})
	address, newEndpoint := startGuard(t, func(conn *transport.Conn) {
		<-release
		for frame, payload, err := conn.Read(); err == nil; frame, payload, err = conn.Read() {
			conn.Send(frame, transport.Raw(payload))
		}
	})
	conn, err := newEndpoint(pki.RoleGateway).Dial(t.Context(), address, pki.RoleGuard)
	require.NoError(t, err)
	defer conn.Close()
	require.Equal(t, pki.Identity{Role: pki.RoleGuard, Name: "guard-1"}, conn.Peer)
	for index := range 200 {
		conn.Enqueue(protocol.FrameChunk, transport.Raw(bytes.Repeat([]byte{byte(index)}, 2000*index)))
		conn.Flush()
	}
	require.Positive(t, conn.GetBacklog())
	close(release)
	for index := range 200 {
		_, payload, err := conn.Read()
		require.NoError(t, err)
		require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(index)}, 2000*index), payload), "frame %d", index)
	}
}

func TestOtherRolesAreRefused(t *testing.T) {
	address, newEndpoint := startGuard(t, func(*transport.Conn) { t.Error("the handler ran") })
	for _, role := range []pki.Role{pki.RoleLearner, pki.RoleWorker} {
		_, err := newEndpoint(role).Dial(t.Context(), address, pki.RoleGuard)
		require.Error(t, err, role)
	}
	_, err := newEndpoint(pki.RoleGateway).Dial(t.Context(), address, pki.RoleWorker)
	require.Error(t, err, "the server is not a worker")
}

func TestDialWithOptionsBeginsItsHandshakeOnlyIfBothFunctionsAgree(t *testing.T) {
	address, newEndpoint := startGuard(t, func(conn *transport.Conn) { _, _, _ = conn.Read() })
	for _, allowedCount := range []int{0, 1, 2} {
		callCount := 0
		shouldContinue := func() bool { callCount++; return callCount <= allowedCount }
		conn, err := newEndpoint(pki.RoleGateway).DialWithOptions(t.Context(), address, pki.RoleGuard,
			&transport.DialOptions{
				AcknowledgementTimeout: time.Second,
				HandleAccept:           shouldContinue,
				HandleGreeting:         shouldContinue,
			})
		require.Equal(t, min(allowedCount+1, 2), callCount)
		if allowedCount < 2 {
			require.ErrorIs(t, err, transport.ErrDialCancelled)
		} else {
			require.NoError(t, err)
			conn.Close()
		}
	}
}

func TestOnlyAGuardsCatalogSnapshotMayExceedTheLimits(t *testing.T) {
	snapshot, received := make([]byte, transport.MaxBacklogBytes+16<<20), make(chan error)
	address, newEndpoint := startGuard(t, func(conn *transport.Conn) {
		conn.Enqueue(protocol.FrameCatalogSnapshot, transport.Raw(snapshot))
		conn.Flush()
		received <- nil
		_, _, err := conn.Read()
		received <- err
	})
	conn, err := newEndpoint(pki.RoleGateway).Dial(t.Context(), address, pki.RoleGuard)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, <-received)
	_, payload, err := conn.Read()
	require.NoError(t, err)
	require.Equal(t, len(snapshot), len(payload))
	conn.Send(protocol.FrameCatalogSnapshot, transport.Raw(snapshot[:transport.MaxFrameBytes+1]))
	require.ErrorContains(t, <-received, "exceeds the limit")
}
