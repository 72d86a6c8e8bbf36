package remote

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/pki"
)

// The second guard accepts connections and never answers, so its revocation query lasts until the timeout.
func TestSilentGuardLeavesAProbeTimeForItsRequest(t *testing.T) {
	authority, err := pki.NewAuthority("cluster")
	require.NoError(t, err)
	authorityDirectory, guardDirectory := t.TempDir(), t.TempDir()
	require.NoError(t, authority.Save(authorityDirectory))
	require.NoError(t, authority.Issue(guardDirectory, pki.Identity{Role: pki.RoleGuard, Name: "guard-1"}, time.Hour))
	credentials, err := pki.Load(guardDirectory)
	require.NoError(t, err)
	guard := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write([]byte("{}")) // The probe reports a failure.
	}))
	guard.Listener = tls.NewListener(guard.Listener, credentials.GetAnonymousServerConfig())
	guard.Start()
	t.Cleanup(guard.Close)
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = silent.Close() })
	file := &clusterfile.File{
		CAFile:              filepath.Join(authorityDirectory, pki.AuthorityFileName),
		Nodes:               []clusterfile.Node{{Role: pki.RoleGuard, AdminURL: "https://" + guard.Listener.Addr().String()}},
		UnselectedAdminURLs: []string{"https://" + silent.Addr().String()},
	}
	// A busy machine can fail one attempt. Each has a new verifier, whose cache is empty.
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		config, err := NewConfig(file)
		require.NoError(collect, err)
		defer config.Client.CloseIdleConnections()
		require.NoError(collect, NewSource(config).probeURLs(t.Context(), config.URLs, 0, false)[0].err)
	}, time.Minute, time.Millisecond)
}
