// Package requestid remembers the request IDs of closed tickets. The current
// generation is a Table in the ledger; a log record evicts it to the archive.
package requestid

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Entry is what is remembered of a closed ticket. It holds no pointer.
type Entry struct {
	Key      protocol.RequestKey
	Ticket   protocol.DecisionID // 0 means that there is no entry
	BodyHash uint64
	Window   protocol.Window
	// EmbeddedWindow is the creation time that the request ID carries, or 0.
	// The entry may be pruned once both windows are at or below the prune watermark.
	EmbeddedWindow protocol.Window
	Worker         protocol.WorkerID

	PromptTokens, CompletionTokens uint32
	BackendStatus                  uint16
	Model                          protocol.ModelID
	Class                          protocol.Class
	Cause                          protocol.Code
	NeverStarted, Billed, Stream   bool
	Estimated                      bool
	// IsCredited says that the result was lost, and the bill reversed.
	IsCredited bool
}

// GetOutcome returns the ticket's outcome, without its durations.
func (e *Entry) GetOutcome() protocol.Outcome {
	return protocol.Outcome{Cause: e.Cause, NeverStarted: e.NeverStarted, Billed: e.Billed, Estimated: e.Estimated,
		BackendStatus: e.BackendStatus, PromptTokens: e.PromptTokens, CompletionTokens: e.CompletionTokens}
}

// IsTaken reports whether the entry exists and forbids a new ticket with its request ID.
func (e *Entry) IsTaken() bool {
	outcome := e.GetOutcome()
	return e.Ticket != 0 && !outcome.FreesRequestID()
}

// Code implements codec.Codable.
func (e *Entry) Code(c *codec.Coder) {
	codec.Array(c, e.Key[:])
	e.CodeValue(c)
}

// CodeValue codes all fields but Key.
func (e *Entry) CodeValue(c *codec.Coder) {
	codec.Uint(c, &e.Ticket)
	codec.Fixed64(c, &e.BodyHash)
	codec.Int(c, &e.Window)
	codec.Int(c, &e.EmbeddedWindow)
	codec.Uint(c, &e.Worker)
	codec.Uint(c, &e.PromptTokens)
	codec.Uint(c, &e.CompletionTokens)
	codec.Uint(c, &e.BackendStatus)
	codec.Uint(c, &e.Model)
	codec.Uint(c, &e.Class)
	codec.Uint(c, &e.Cause)
	codec.Flags(c, &e.NeverStarted, &e.Billed, &e.Stream, &e.Estimated, &e.IsCredited)
}

// Table is an append-only list of entries with a hash index. A later entry hides
// an earlier one with the same key. The zero value is empty.
type Table struct {
	// chunks are full, except for the last, and a clone shares the full ones. One allocation
	// for a whole generation would stall the shard while its pages are zeroed.
	chunks [][]Entry
	length int
	// The first sharedCount chunks may have other readers. Clear moves the others to spareChunks, because
	// new memory costs page faults, which stall the shard.
	sharedCount int
	spareChunks [][]Entry
	// buckets is an open-addressing index: the hash's high 32 bits, then the
	// entry's position plus 1. A miss therefore reads no entry.
	buckets []uint64
}

const (
	chunkEntries = 1024
	// An index that outgrows maxSmallCapacity gets room for a whole generation, so no large one is rebuilt.
	maxSmallCapacity, generationCapacity = 4096, 1 << 18
)

// seeds keep tenants from choosing IDs that collide in an index. No result depends on them.
var seeds = [2]uint64{rand.Uint64(), rand.Uint64()}

// HashKey returns this process's hash of key, for an index in memory.
func HashKey(key *protocol.RequestKey) uint64 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(key[:])^seeds[0], binary.LittleEndian.Uint64(key[8:])^seeds[1])
	return high ^ low
}

// NewTable returns a table whose index has room for capacity entries.
func NewTable(capacity int) *Table {
	table := new(Table)
	table.resize(capacity)
	return table
}

// Len returns the count of entries.
func (t *Table) Len() int { return t.length }

// GetChunks returns all entries in insertion order, without copying them.
// Later calls of Put and Clear leave the result unchanged.
func (t *Table) GetChunks() [][]Entry {
	t.sharedCount = len(t.chunks)
	return slices.Clone(t.chunks)
}

// All yields the entries in insertion order.
func (t *Table) All() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for position := 0; position < t.length && yield(t.GetEntry(uint32(position))); {
			position++
		}
	}
}

// CopyEntries returns a copy of all entries in insertion order.
func (t *Table) CopyEntries() []Entry { return slices.Concat(t.chunks...) }

// GetEntry returns the entry at position, in insertion order.
func (t *Table) GetEntry(position uint32) *Entry {
	return &t.chunks[position/chunkEntries][position%chunkEntries]
}

// Get returns the latest entry with that key, or nil.
func (t *Table) Get(key protocol.RequestKey) *Entry {
	if len(t.buckets) == 0 {
		return nil
	}
	if bucket, _ := t.findBucket(key); *bucket != 0 {
		return t.GetEntry(uint32(*bucket) - 1)
	}
	return nil
}

// FillMissing sets each absent entries[i] to the latest entry with keys[i], if there is one.
func (t *Table) FillMissing(keys []protocol.RequestKey, entries []Entry) {
	const prefetchDistance = 16
	for index, key := range keys {
		if later := index + prefetchDistance; later < len(keys) {
			t.Prefetch(HashKey(&keys[later]))
		}
		if entries[index].Ticket != 0 {
			continue
		}
		if entry := t.Get(key); entry != nil {
			entries[index] = *entry
		}
	}
}

// Put appends an entry.
func (t *Table) Put(entry *Entry) {
	if t.length == len(t.buckets)/2 {
		if t.length < maxSmallCapacity {
			t.resize(4 * t.length)
		} else {
			t.resize(max(2*t.length, generationCapacity))
		}
	}
	if t.length%chunkEntries == 0 {
		t.addChunk()
	}
	last := &t.chunks[len(t.chunks)-1]
	*last = append(*last, *entry)
	if later := len(*last) + 2; later < cap(*last) {
		prefetch.Value(&(*last)[:later+1][later])
	}
	t.indexEntry(uint32(t.length))
	t.length++
}

func (t *Table) addChunk() {
	if last := len(t.spareChunks) - 1; last >= 0 {
		t.chunks, t.spareChunks = append(t.chunks, t.spareChunks[last][:0]), t.spareChunks[:last]
	} else {
		t.chunks = append(t.chunks, make([]Entry, 0, min(t.length, chunkEntries))) // The first chunk grows gradually.
	}
}

// Clear removes all entries and keeps their memory, so the results of Get and All become invalid.
func (t *Table) Clear() {
	t.spareChunks = append(t.spareChunks, t.chunks[t.sharedCount:]...)
	t.chunks = nil
	t.length = 0
	t.sharedCount = 0
	clear(t.buckets)
}

// Prefetch starts to load the index entry of the key with that HashKey.
func (t *Table) Prefetch(hash uint64) {
	if len(t.buckets) > 0 {
		prefetch.Value(&t.buckets[hash&uint64(len(t.buckets)-1)])
	}
}

// Clone returns an independent copy. It copies little besides the index.
func (t *Table) Clone() *Table {
	clone := &Table{
		chunks:      t.GetChunks(),
		length:      t.length,
		sharedCount: len(t.chunks),
		buckets:     slices.Clone(t.buckets),
	}
	if last := len(clone.chunks) - 1; last >= 0 {
		clone.chunks[last] = slices.Clip(clone.chunks[last]) // The clone's next append copies it.
	}
	return clone
}

func (t *Table) indexEntry(position uint32) {
	bucket, tag := t.findBucket(t.GetEntry(position).Key)
	*bucket = tag<<32 | uint64(position+1)
}

func (t *Table) findBucket(key protocol.RequestKey) (bucket *uint64, tag uint64) {
	hash, mask := HashKey(&key), uint64(len(t.buckets)-1)
	for index := hash; ; index++ {
		bucket = &t.buckets[index&mask]
		if *bucket == 0 || *bucket>>32 == hash>>32 && t.GetEntry(uint32(*bucket)-1).Key == key {
			return bucket, hash >> 32
		}
	}
}

func (t *Table) resize(capacity int) {
	size := 16
	for size < 2*capacity {
		size *= 2
	}
	t.buckets = make([]uint64, size)
	clear(t.buckets) // A new page that is read before it is written faults twice, and interrupts every other thread.
	for position := range uint32(t.length) {
		t.indexEntry(position)
	}
}
