package gateway

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/storage/resultstore"
)

// newGatewayWithHungStore returns a gateway whose store "healthy" has the result of read, and whose store "hung"
// blocks in open(2), as an unreachable NFS mount does.
func newGatewayWithHungStore(t *testing.T) (g *gateway, read lifecycle.StoreRead) {
	g = &gateway{config: Config{Ops: ops.New(), Logger: slog.New(slog.DiscardHandler)}, peers: t.Context()}
	g.metrics = registerMetrics(g)
	read = lifecycle.StoreRead{Name: resultstore.Name{Window: 100, Tenant: 1, Ticket: 1}, BlockCount: 1}
	hung := resultstore.New(resultstore.FormatDirectoryURL(t.TempDir()), "cluster")
	healthy := resultstore.New(resultstore.FormatDirectoryURL(t.TempDir()), "cluster")
	g.stores.byURL = map[string]*resultstore.Store{"hung": hung, "healthy": healthy}
	require.NoError(t, healthy.Write(t.Context(), read.Name, resultstore.Output{Blocks: [][]byte{[]byte("answer")}}))
	path := hung.GetPath(read.Name.String())
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	t.Cleanup(func() {
		writer, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
		require.NoError(t, writer.Close())
	})
	return g, read
}

func TestHungStoreDoesNotBlockTheReadsOfItsReplacement(t *testing.T) {
	g, read := newGatewayWithHungStore(t)
	read.URLs = []string{"hung"}
	failures := make(chan error, maxTenantStoreReads)
	for range maxTenantStoreReads {
		go func(read lifecycle.StoreRead) {
			_, err := g.readStores(&read, keepReading)
			failures <- err
		}(read)
	}
	for range maxTenantStoreReads {
		select {
		case err := <-failures:
			require.ErrorIs(t, err, context.DeadlineExceeded)
		case <-time.After(3 * storeReadTimeout):
			require.FailNow(t, "readStores ignores storeReadTimeout")
		}
	}
	read.URLs = []string{"healthy", "hung"}
	output, err := g.readStores(&read, keepReading)
	require.NoError(t, err)
	require.Equal(t, "answer", string(output.Blocks[0]))
}

// Each read that blocks in a system call holds a thread, and the runtime aborts at 10,000 threads.
func TestHungStoreBlocksABoundedCountOfGoroutines(t *testing.T) {
	const readCount, maxBlockedCount = 2000, 1000
	g, read := newGatewayWithHungStore(t)
	read.URLs = []string{"healthy", "hung"}
	initialCount := runtime.NumGoroutine()
	for range readCount {
		_, err := g.readStores(&read, keepReading)
		require.NoError(t, err)
	}
	require.Less(t, runtime.NumGoroutine()-initialCount, maxBlockedCount)
}

func keepReading(bool) bool { return true }

func TestReadThatNoRequestNeedsEndsAndFreesItsSlot(t *testing.T) {
	g, read := newGatewayWithHungStore(t)
	read.URLs = []string{"hung"}
	_, err := g.readStores(&read, func(hasProgressed bool) bool {
		require.False(t, hasProgressed)
		return false
	})
	require.Error(t, err)
	require.Empty(t, *g.stores.tenantReads[read.Name.Tenant])
}

func TestWaitingReadSeesTheProgressOfItsStore(t *testing.T) {
	g, read := newGatewayWithHungStore(t)
	read.URLs = []string{"healthy"}
	_, err := g.readStores(&read, keepReading)
	require.NoError(t, err)
	for range maxTenantStoreReads {
		*g.stores.tenantReads[read.Name.Tenant] <- struct{}{}
	}
	var reports []bool
	_, err = g.readStores(&read, func(hasProgressed bool) bool {
		_, err := g.getStore("healthy").Read(t.Context(), read.Name, 0, 1)
		require.NoError(t, err)
		reports = append(reports, hasProgressed)
		return len(reports) < 2
	})
	require.Error(t, err)
	require.Equal(t, []bool{false, true}, reports)
}
