package simulation

import (
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// generation is one eviction of request IDs.
type generation struct {
	table        *requestid.Table
	pruneThrough protocol.Window
}

// archive is a shardhost.Archive in memory, which forgets each request ID as early as it may.
type archive struct {
	generations []generation
	entries     requestid.Table
}

func (a *archive) Add(_ uint64, table *requestid.Table, pruneThrough protocol.Window) {
	a.generations = append(a.generations, generation{table, pruneThrough})
	for _, entry := range table.CopyEntries() {
		a.entries.Put(&entry)
	}
}

func (a *archive) GetGeneration() uint64 { return uint64(len(a.generations)) }

// TakeWrittenTable returns no table for reuse, because snapshots refer to them.
func (a *archive) TakeWrittenTable() *requestid.Table { return nil }

func (a *archive) lookUp(batch *shard.Batch) {
	batch.ArchiveGeneration = a.GetGeneration()
	for index, key := range batch.Keys {
		entry := a.entries.Get(key)
		if entry != nil && max(entry.Window, entry.EmbeddedWindow) > a.generations[len(a.generations)-1].pruneThrough {
			batch.Archived[index] = *entry
		}
	}
}
