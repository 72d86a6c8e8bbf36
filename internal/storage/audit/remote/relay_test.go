package remote_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/remote"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// The reachable guard hosts no replica, and the client cannot connect to the leader.
func TestOneReachableGuardIsEnough(t *testing.T) {
	directory := writeHistory(t, 3*time.Second)
	leader := httptest.NewTLSServer(newGuard(t, directory, true))
	t.Cleanup(leader.Close)
	leaderAddress := leader.Listener.Addr().String()
	reachable := httptest.NewServer(remote.NewHandler(remote.HandlerConfig{
		GetCatalog: func() *catalog.Catalog {
			return &catalog.Catalog{Members: []catalog.Member{{AdminAddress: leaderAddress}}}
		},
		GetReplica:    func(uint32) remote.Replica { return nil },
		PeerTransport: leader.Client().Transport,
	}))
	t.Cleanup(reachable.Close)
	transport := &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == leaderAddress {
			return nil, errors.New("the leader is unreachable")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	t.Cleanup(transport.CloseIdleConnections)

	expected, err := exportAll(t, audit.Directories{directory})
	require.NoError(t, err)
	actual, err := exportAll(t, remote.NewSource(remote.Config{
		URLs: []string{reachable.URL}, Client: &http.Client{Transport: transport}, LeaderTimeout: time.Nanosecond,
	}))
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	response, err := reachable.Client().Get(reachable.URL + "/v1/audit/members/" + reachable.Listener.Addr().String() +
		"/v1/audit/groups/0/read-index")
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(body), "no member has the admin address")
}
