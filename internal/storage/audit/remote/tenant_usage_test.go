package remote_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/remote"
)

func TestTenantUsageWaitsForAnElection(t *testing.T) {
	t.Parallel()
	directory := writeHistory(t, time.Second)
	follower, leader := newGuard(t, directory, false), newGuard(t, directory, true)
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case requestCount.Add(1) <= 2:
			follower.ServeHTTP(writer, request)
		case strings.HasSuffix(request.URL.Path, "/usage"):
			_, _ = writer.Write([]byte(`{"open_tickets": 7}`))
		default:
			leader.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	source := remote.NewSource(remote.Config{URLs: []string{server.URL}, Client: server.Client(), HasAllReplicas: true})

	usage, err := source.SumTenantUsage(t.Context(), 0, audit.NewTenantRange(1, audit.Query{}))
	require.NoError(t, err)
	require.EqualValues(t, 7, usage.OpenTickets)
}
