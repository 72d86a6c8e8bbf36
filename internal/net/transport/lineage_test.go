package transport_test

import (
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/pki/pkitest"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
)

func TestOnlyADialedGuardSetsOrEndsAWorkersEpoch(t *testing.T) {
	type node struct {
		*transport.Endpoint
		role    pki.Role
		address string
	}
	authority := pkitest.NewAuthority(t)
	startNode := func(role pki.Role, lineage *transport.LineageTracker) node {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		endpoint := &transport.Endpoint{
			Credentials: authority.Issue(role, "node"), Logger: slog.New(slog.DiscardHandler), Lineage: lineage,
		}
		go endpoint.Serve(t.Context(), listener, transport.Server{
			Roles: []pki.Role{pki.RoleGuard, pki.RoleWorker},
			HandleConn: func(conn *transport.Conn) {
				conn.Send(protocol.FramePong, transport.Raw(nil))
				_, _, _ = conn.Read() // It returns when the peer closes.
			},
		})
		return node{endpoint, role, listener.Addr().String()}
	}
	startGuardInEpoch := func(epoch protocol.ClusterEpoch) node {
		lineage := transport.NewGuardTracker(1)
		lineage.Adopt()
		lineage.RaiseEpoch(epoch)
		return startNode(pki.RoleGuard, lineage)
	}
	// The read returns only after the server has checked the hello.
	readFirstFrame := func(from, to node) error {
		conn, err := from.Dial(t.Context(), to.address, to.role)
		if err == nil {
			defer conn.Close()
			_, _, err = conn.Read()
		}
		return err
	}
	guard, restoredCopy := startGuardInEpoch(0), startGuardInEpoch(3)
	worker := startNode(pki.RoleWorker, transport.NewFollowerTracker())

	require.Error(t, readFirstFrame(restoredCopy, worker))
	require.NoError(t, readFirstFrame(worker, guard))
	require.Error(t, readFirstFrame(restoredCopy, worker))
	require.False(t, worker.Lineage.HasEpochEnded())
	require.NoError(t, readFirstFrame(guard, worker))

	guard.Lineage.RaiseEpoch(5)
	require.Error(t, readFirstFrame(worker, guard))
	require.True(t, worker.Lineage.HasEpochEnded())
}
