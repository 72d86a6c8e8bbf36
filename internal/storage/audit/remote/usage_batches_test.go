package remote_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/audit/remote"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// slowReplica takes flushTime, in virtual time, for each flush.
type slowReplica struct {
	replica
	flushTime time.Duration
}

func (r slowReplica) Flush(ctx context.Context) error {
	select {
	case <-time.After(r.flushTime):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

const usageTenantCount = 40

// askUsageAtOnce returns each tenant's response, and the virtual time until the last.
func askUsageAtOnce(t *testing.T, flushTime time.Duration) (
	responses [usageTenantCount]*httptest.ResponseRecorder, expected map[protocol.TenantID]audit.ShardUsage,
	duration time.Duration,
) {
	history, directory := audittest.NewHistory(1, usageTenantCount, 2, 10), t.TempDir()
	history.AppendLoad(t, audittest.Load{Duration: 4 * time.Second, EntryInterval: 20 * time.Millisecond,
		RequestsPerEntry: 8, Gateways: 1, GenerationEntries: 1000})
	history.Write(t, directory, 8<<10)
	group, selected := protocol.ShardID(0).Group(), audit.NewTenantRange(0, audit.Query{})
	segments, err := audit.Directories{directory}.ListSegments(t.Context(), group)
	require.NoError(t, err)
	expected, err = audit.SumShardUsage(t.Context(), 0, segments, selected)
	require.NoError(t, err)
	lastIndex := segments[len(segments)-1].LastIndex
	synctest.Test(t, func(t *testing.T) {
		guard := remote.NewHandler(remote.HandlerConfig{
			DataDirectory: directory, Contracts: audit.NewTimelineCache(directory),
			GetCatalog: func() *catalog.Catalog { return history.Catalog },
			GetReplica: func(uint32) remote.Replica { return slowReplica{replica{lastIndex: lastIndex}, flushTime} },
		})
		start := time.Now()
		var requests sync.WaitGroup
		for index := range responses {
			responses[index] = httptest.NewRecorder()
			path := fmt.Sprintf("/v1/audit/groups/%d/usage?tenant=%d&from=%d&to=%d&through=%d",
				group, index+1, selected.From, selected.To, lastIndex)
			requests.Go(func() {
				guard.ServeHTTP(responses[index], httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
			})
		}
		requests.Wait()
		duration = time.Since(start)
	})
	return responses, expected, duration
}

func TestStalledReplicaFailsAllUsageQueriesAtOnce(t *testing.T) {
	responses, _, duration := askUsageAtOnce(t, time.Hour)
	assert.Less(t, duration, 3*time.Second)
	for _, response := range responses {
		assert.Equal(t, http.StatusServiceUnavailable, response.Code)
	}
}

func TestConcurrentUsageQueriesEachGetTheirOwnTenant(t *testing.T) {
	responses, expected, duration := askUsageAtOnce(t, time.Second)
	assert.Equal(t, time.Second, duration)
	require.Greater(t, len(expected), usageTenantCount/2)
	for index, response := range responses {
		var usage audit.ShardUsage
		require.NoError(t, json.Unmarshal(response.Body.Bytes(), &usage), response.Body.String())
		assert.ElementsMatch(t, expected[protocol.TenantID(index+1)].Rows, usage.Rows, "tenant %d", index+1)
	}
}
