package resultstore

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newStoreOnMockServer(t *testing.T, handle http.HandlerFunc) *Store {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "mock", "AWS_SECRET_ACCESS_KEY": "mock", "AWS_PROFILE": "",
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	server := httptest.NewUnstartedServer(handle)
	server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		assert.NoError(t, conn.(*net.TCPConn).SetReadBuffer(128<<10))
		return ctx
	}
	server.Start()
	t.Cleanup(server.Close)
	return New("s3://results/prefix?region=us-east-1&use_path_style=true&endpoint="+server.URL, "cluster")
}

func TestRemovalNeedsOnlyThePermissionToDelete(t *testing.T) {
	deletedPaths := make(chan string, 1)
	store := newStoreOnMockServer(t, func(response http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodDelete {
			response.WriteHeader(http.StatusForbidden)
			return
		}
		deletedPaths <- request.URL.Path
		response.WriteHeader(http.StatusNoContent)
	})
	require.NoError(t, store.Remove(t.Context(), testName))
	require.Equal(t, "/results/prefix/results-1/cluster/"+testName.String(), <-deletedPaths)
}

// The server reads each step only once the client has reported progress since the previous one.
func TestUploadReportsProgressAsTheServerReads(t *testing.T) {
	const stepBytes, stepCount = 1 << 20, 5
	var progressCount atomic.Int64
	store := newStoreOnMockServer(t, func(_ http.ResponseWriter, request *http.Request) {
		for step := int64(1); step*stepBytes < request.ContentLength-stepBytes/2; step++ {
			before := progressCount.Load()
			_, err := io.CopyN(io.Discard, request.Body, stepBytes)
			assert.NoError(t, err)
			assert.Eventually(t, func() bool { return progressCount.Load() > before }, 10*time.Second, time.Millisecond)
		}
		_, _ = io.Copy(io.Discard, request.Body)
	})
	ctx := context.WithValue(t.Context(), progressKey{}, func() { progressCount.Add(1) })
	require.NoError(t, store.Write(ctx, testName, newOutput(stepBytes*stepCount)))
}

func TestWatchedContextEndsOnlyAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := WatchProgress(t.Context(), time.Second)
		defer cancel()
		for range 100 {
			time.Sleep(time.Second - time.Millisecond)
			recordProgress(ctx)
		}
		require.NoError(t, ctx.Err())
		<-ctx.Done()
		require.ErrorIs(t, context.Cause(ctx), context.DeadlineExceeded)
	})
}
