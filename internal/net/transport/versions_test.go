package transport_test

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/pki/pkitest"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
)

func TestRaisedVersionDisconnectsAndStopsOnlyANodeOfTheSameHistory(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	refusals := make(chan error, 1)
	newEndpoint := func(role pki.Role, epoch protocol.ClusterEpoch) *transport.Endpoint {
		lineage := transport.NewFollowerTracker()
		if role == pki.RoleGuard {
			lineage = transport.NewGuardTracker(1)
			lineage.Adopt()
			lineage.RaiseEpoch(epoch)
		}
		return &transport.Endpoint{
			Credentials: authority.Issue(role, "shared"),
			Logger:      slog.New(slog.DiscardHandler),
			Lineage:     lineage,
			Versions: &transport.VersionTracker{
				NodeName:     "own",
				Release:      "v1",
				HandleTooOld: func(err error) { refusals <- err },
			},
		}
	}
	guard, worker := newEndpoint(pki.RoleGuard, 2), newEndpoint(pki.RoleWorker, 0)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	accepted := make(chan *transport.Conn, 1)
	go guard.Serve(ctx, listener, transport.Server{Roles: []pki.Role{pki.RoleGuard, pki.RoleWorker},
		HandleConn: func(conn *transport.Conn) {
			accepted <- conn
			_, _, _ = conn.Read() // It returns once the connection closes.
		}})
	conn, err := worker.Dial(ctx, listener.Addr().String(), pki.RoleGuard)
	require.NoError(t, err)
	defer conn.Close()
	serverConn := <-accepted
	software := transport.Software{NodeName: "own", Release: "v1", NewestClusterVersion: codec.NewestClusterVersion}
	assert.Equal(
		t,
		[]transport.PeerSoftware{{Role: pki.RoleWorker, Software: software}},
		guard.Versions.ListPeers(time.Time{}),
	)
	silentSince := time.Now()
	assert.Empty(t, guard.Versions.ListPeers(silentSince), "a silent peer may be dead")
	require.Eventually(t, func() bool {
		serverConn.RecordContact()
		return len(guard.Versions.ListPeers(silentSince)) == 1
	}, time.Minute, time.Millisecond)

	guard.Versions.Set(codec.NewestClusterVersion + 1)
	assert.Empty(t, guard.Versions.ListPeers(time.Time{}))
	_, _, err = conn.Read()
	require.Error(t, err)
	expected := &codec.TooOldError{Required: codec.NewestClusterVersion + 1}
	_, err = worker.Dial(ctx, listener.Addr().String(), pki.RoleGuard)
	assert.Equal(t, expected, err)
	assert.Equal(t, expected, <-refusals)

	// A restore has returned this guard to the earlier version, and the other runs on the replaced history.
	_, err = newEndpoint(pki.RoleGuard, 4).Dial(ctx, listener.Addr().String(), pki.RoleGuard)
	assert.Equal(t, expected, err)
	assert.Empty(t, refusals)
}
