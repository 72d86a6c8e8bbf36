package remote_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/audit/remote"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// 400 tenants each ask twice, and the newest segment has 20 s of 8,000 requests a second.
func TestUsageQueriesOfDifferentRangesEndInTime(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "if a scan takes over 10 ms", func(t *testing.T) {
		const tenantCount, queryTimeout = 400, 30 * time.Second
		history, directory := audittest.NewHistory(1, tenantCount, 2, 10), t.TempDir()
		history.AppendLoad(t, audittest.Load{Duration: 20 * time.Second, EntryInterval: 20 * time.Millisecond,
			RequestsPerEntry: 160, Gateways: 1, GenerationEntries: 1000})
		history.Write(t, directory, 64<<20)
		group, selected := protocol.ShardID(0).Group(), audit.NewTenantRange(0, audit.Query{})
		segments, err := audit.Directories{directory}.ListSegments(t.Context(), group)
		require.NoError(t, err)
		lastIndex := segments[len(segments)-1].LastIndex
		guard := remote.NewHandler(remote.HandlerConfig{
			DataDirectory: directory, Contracts: audit.NewTimelineCache(directory),
			GetCatalog: func() *catalog.Catalog { return history.Catalog },
			GetReplica: func(uint32) remote.Replica { return slowReplica{replica{lastIndex: lastIndex}, 0} },
		})
		countFailures := func(stepBetweenRanges time.Duration) int64 {
			ctx, cancel := context.WithTimeout(t.Context(), queryTimeout)
			defer cancel()
			var failureCount atomic.Int64
			var requests sync.WaitGroup
			for index := range 2 * tenantCount {
				path := fmt.Sprintf("/v1/audit/groups/%d/usage?tenant=%d&from=%d&to=%d&through=%d", group, 1+index%tenantCount,
					selected.From.Add(time.Duration(index)*stepBetweenRanges), selected.To, lastIndex)
				requests.Go(func() {
					response := httptest.NewRecorder()
					guard.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
					if response.Code != http.StatusOK {
						failureCount.Add(1)
					}
				})
			}
			requests.Wait()
			return failureCount.Load()
		}
		require.Zero(t, countFailures(0), "queries of one range fail")
		require.Zero(t, countFailures(time.Second), "queries of different ranges fail")
	})
}
