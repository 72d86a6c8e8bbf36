package pki_test

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/pki/pkitest"
)

type handshakeResult struct {
	serverState, clientState tls.ConnectionState
	serverErr, clientErr     error
}

func performHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) (result handshakeResult) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	clientSocket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer func() { _ = clientSocket.Close() }()
	serverSocket, err := listener.Accept()
	require.NoError(t, err)
	defer func() { _ = serverSocket.Close() }()

	server := tls.Server(serverSocket, serverConfig)
	client := tls.Client(clientSocket, clientConfig)
	done := make(chan error)
	go func() { done <- server.Handshake() }()
	result.clientErr = client.Handshake()
	result.serverErr = <-done
	result.serverState, result.clientState = server.ConnectionState(), client.ConnectionState()
	return result
}

func TestHandshakeEnforcesRolesInBothDirections(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	guard := authority.Issue(pki.RoleGuard, "guard-1")
	gateway := authority.Issue(pki.RoleGateway, "gateway-1")
	for _, role := range pki.Roles {
		node := authority.Issue(role, "node-1")
		asClient := performHandshake(t, guard.ServerConfig(pki.RoleGateway), node.GetClientConfig(pki.RoleGuard))
		if role == pki.RoleGateway {
			require.NoError(t, asClient.serverErr)
			require.Equal(t, node.GetIdentity(), pki.GetPeerIdentity(asClient.serverState))
			require.Equal(t, guard.GetIdentity(), pki.GetPeerIdentity(asClient.clientState))
		} else {
			require.ErrorContains(t, asClient.serverErr, `has role "`+string(role))
		}
		asServer := performHandshake(t, node.ServerConfig(pki.RoleGateway), gateway.GetClientConfig(pki.RoleGuard))
		require.Equal(t, role == pki.RoleGuard, asServer.clientErr == nil, "server role %s", role)
	}
	require.Error(t, performHandshake(t, guard.ServerConfig(), gateway.GetClientConfig(pki.RoleGuard)).serverErr)
}

func TestHandshakeRejectsOtherClustersAndMissingCertificates(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	guard := authority.Issue(pki.RoleGuard, "guard-1")
	foreign := pkitest.NewAuthority(t).Issue(pki.RoleGuard, "guard-2")
	require.ErrorContains(
		t,
		performHandshake(t, foreign.ServerConfig(pki.RoleGuard), guard.GetClientConfig(pki.RoleGuard)).clientErr,
		"not valid for this cluster",
	)

	anonymous, err := pki.LoadAnonymousClientConfig(authority.File, pki.RoleGuard)
	require.NoError(t, err)
	require.Error(t, performHandshake(t, guard.ServerConfig(pki.Roles...), anonymous).serverErr)
	require.NoError(t, performHandshake(t, guard.GetAnonymousServerConfig(), anonymous).serverErr)

	anonymous.GetClientCertificate = foreign.GetClientConfig(pki.RoleGuard).GetClientCertificate
	require.ErrorContains(
		t,
		performHandshake(t, guard.ServerConfig(pki.RoleGuard), anonymous).serverErr,
		"not valid for this cluster",
	)
}

func TestCredentialsReloadOnlyValidFilesWithTheSameIdentity(t *testing.T) {
	created, err := pki.NewAuthority("test")
	require.NoError(t, err)
	authorityDirectory, directory := t.TempDir(), t.TempDir()
	require.NoError(t, created.Save(authorityDirectory))
	authority, err := pki.LoadAuthority(authorityDirectory)
	require.NoError(t, err)
	identity := pki.Identity{Role: pki.RoleWorker, Name: "worker-1"}
	require.NoError(t, authority.Issue(directory, identity, time.Hour))
	credentials, err := pki.Load(directory)
	require.NoError(t, err)
	initialExpiry := credentials.GetExpiry()

	require.NoError(t, os.WriteFile(filepath.Join(directory, pki.KeyFileName), []byte("truncated"), 0o600))
	require.Equal(t, initialExpiry, credentials.GetExpiry())
	require.NoError(t, authority.Issue(directory, pki.Identity{Role: pki.RoleGuard, Name: "worker-1"}, 10*time.Hour))
	require.Equal(t, initialExpiry, credentials.GetExpiry())
	require.NoError(t, authority.Issue(directory, identity, 10*time.Hour, "worker-1.example"))
	require.Greater(t, credentials.GetExpiry().Sub(initialExpiry), 8*time.Hour)
}

func TestValidateRejectsUnknownRolesAndUnsafeNames(t *testing.T) {
	require.ErrorContains(t, pki.Identity{Role: "admin", Name: "a"}.Validate(), `unknown role "admin"`)
	for _, name := range []string{"", "..", "a/b", "-a", "a b", "a\n"} {
		require.ErrorContains(t, pki.Identity{Role: pki.RoleGuard, Name: name}.Validate(), "invalid node name")
	}
}

// Like chown, the repair changes neither the size nor the modification time of the key.
func TestFailedReloadIsRepeatedWithoutAChangeOfTheFiles(t *testing.T) {
	authority, err := pki.NewAuthority("test")
	require.NoError(t, err)
	directory, identity := t.TempDir(), pki.Identity{Role: pki.RoleGateway, Name: "gateway"}
	require.NoError(t, authority.Issue(directory, identity, time.Hour))
	credentials, err := pki.Load(directory)
	require.NoError(t, err)
	initialExpiry := credentials.GetExpiry()

	require.NoError(t, authority.Issue(directory, identity, 10*time.Hour))
	keyPath, modifiedAt := filepath.Join(directory, pki.KeyFileName), time.Now()
	key, err := os.ReadFile(keyPath)
	require.NoError(t, err)
	writeKey := func(content []byte) {
		require.NoError(t, os.WriteFile(keyPath, content, 0o600))
		require.NoError(t, os.Chtimes(keyPath, modifiedAt, modifiedAt))
	}
	writeKey(make([]byte, len(key)))
	require.Equal(t, initialExpiry, credentials.GetExpiry())
	writeKey(key)
	require.Greater(t, credentials.GetExpiry().Sub(initialExpiry), 8*time.Hour)
}
