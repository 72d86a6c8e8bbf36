package remote_test

import (
	"bytes"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/storage/audit"
)

func TestClusterQueriesReadFewSegments(t *testing.T) {
	directory := writeHistory(t, 20*time.Second)
	guard := newGuard(t, directory, true)
	var readCount atomic.Int64
	source := newSource(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/entries") && !request.URL.Query().Has("head") {
			readCount.Add(1)
		}
		guard.ServeHTTP(writer, request)
	}))
	all, err := exportAll(t, source)
	require.NoError(t, err)
	log, err := audit.Open(t.Context(), source)
	require.NoError(t, err)
	expected, err := log.ScanUsage(t.Context(), audit.Query{})
	require.NoError(t, err)
	require.Greater(t, readCount.Swap(0), int64(60))

	actual, err := log.ComputeUsage(t.Context(), audit.Query{})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.LessOrEqual(t, readCount.Swap(0), int64(2)) // the unsealed entries of each shard

	requestID := gjson.Get(all, `..#(type=="admit").request_id`).Str
	var output bytes.Buffer
	require.NoError(t, log.Export(t.Context(), audit.Query{RequestID: requestID}, &output))
	require.Equal(t, strings.Count(all, requestID), strings.Count(output.String(), requestID))
	require.LessOrEqual(t, readCount.Load(), int64(7))
}
