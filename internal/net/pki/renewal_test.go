package pki_test

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/pki/pkitest"
)

// connectWorker returns both sides' states of a new connection from a worker to a guard.
func connectWorker(t testing.TB, worker, guard *pki.Credentials) (workerState, guardState *tls.ConnectionState) {
	clientEnd, serverEnd := net.Pipe()
	t.Cleanup(func() { _ = clientEnd.Close() })
	client := tls.Client(clientEnd, worker.GetClientConfig(pki.RoleGuard))
	server := tls.Server(serverEnd, guard.ServerConfig(pki.RoleWorker))
	result := make(chan error)
	go func() { result <- server.Handshake() }()
	require.NoError(t, client.Handshake())
	require.NoError(t, <-result)
	return new(client.ConnectionState()), new(server.ConnectionState())
}

func TestRenewalIsBoundToItsNodeAndConnection(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	worker, guard := authority.Issue(pki.RoleWorker, "gpu-1"), authority.Issue(pki.RoleGuard, "guard-1")
	workerState, guardState := connectWorker(t, worker, guard)
	otherState, _ := connectWorker(t, worker, guard)
	verify := func(signer *pki.Credentials, state *tls.ConnectionState) error {
		renewal, _, err := signer.SignRenewal(state)
		require.NoError(t, err)
		_, err = guard.VerifyRenewal(guardState, renewal)
		return err
	}
	require.NoError(t, verify(authority.Issue(pki.RoleWorker, "gpu-1"), workerState))
	require.Error(t, verify(worker, otherState))
	require.Error(t, verify(authority.Issue(pki.RoleWorker, "gpu-2"), workerState))
	require.Error(t, verify(pkitest.NewAuthority(t).Issue(pki.RoleWorker, "gpu-1"), workerState))
}

func FuzzRenewal(f *testing.F) {
	authority := pkitest.NewAuthority(f)
	worker, guard := authority.Issue(pki.RoleWorker, "gpu-1"), authority.Issue(pki.RoleGuard, "guard-1")
	_, guardState := connectWorker(f, worker, guard)
	otherState, _ := connectWorker(f, worker, guard)
	renewal, _, err := worker.SignRenewal(otherState)
	require.NoError(f, err)
	f.Add(codec.Append(nil, renewal))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded := new(pki.Renewal); codec.Decode(data, decoded) == nil {
			_, err := guard.VerifyRenewal(guardState, decoded)
			require.Error(t, err)
		}
	})
}

func TestDialedConnectionClosesAtTheServersExpiry(t *testing.T) {
	t.Parallel()
	authority, err := pki.NewAuthority("test")
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, authority.Issue(directory, pki.Identity{Role: pki.RoleGuard, Name: "guard-1"}, 3*time.Second))
	guard, err := pki.Load(directory)
	require.NoError(t, err)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", guard.GetAnonymousServerConfig())
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = io.Copy(io.Discard, conn)
		}
	}()
	dial := pki.NewTLSDialer(guard.GetClientConfig(pki.RoleGuard), &guard.Revocations, time.Minute)
	conn, err := dial(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = conn.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
	require.WithinDuration(t, guard.GetExpiry(), time.Now(), time.Second)
}
