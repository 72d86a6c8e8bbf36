package archive

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

func TestReuseOfWrittenTablesHidesNoEntryFromLookups(t *testing.T) {
	const generationCount, generationSize = 40, 100
	archive := openArchive(t, "ids", vfs.NewMem())
	keys := make([]protocol.RequestKey, generationCount*generationSize)
	for id := range keys {
		keys[id] = newEntry(id, 0).Key
	}
	var lookups sync.WaitGroup
	var isDone atomic.Bool
	defer lookups.Wait()
	defer isDone.Store(true)
	lookups.Go(func() {
		for entries := make([]requestid.Entry, len(keys)); !isDone.Load(); {
			latest, err := archive.Lookup(keys, make([]protocol.Window, len(keys)), entries)
			assert.NoError(t, err)
			for id, entry := range entries[:latest*generationSize] {
				if expected := newEntry(id, uint64(id/generationSize+1)); entry != expected {
					assert.Equal(t, expected, entry)
					return
				}
			}
		}
	})
	table := new(requestid.Table)
	for number := range uint64(generationCount) {
		for offset := range generationSize {
			entry := newEntry(int(number)*generationSize+offset, number+1)
			table.Put(&entry)
		}
		archive.Add(number+1, table, 0)
		require.Eventually(t, func() bool { return archive.TakeWrittenTable() == table }, time.Minute, 100*time.Microsecond)
		table.Clear()
	}
}
