// Package requestid remembers the request IDs of closed tickets. The current
// generation is a Table in the ledger; a log record evicts it to the archive.
package requestid

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/floorguard/floorguard/internal/codec"
	"github.com/floorguard/floorguard/internal/protocol"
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
}

// GetOutcome returns the ticket's outcome, without its durations.
func (e *Entry) GetOutcome() protocol.Outcome {
	return protocol.Outcome{Cause: e.Cause, NeverStarted: e.NeverStarted, Billed: e.Billed,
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
	codec.Flags(c, &e.NeverStarted, &e.Billed, &e.Stream)
}

// Table is an append-only list of entries with a hash index. A later entry hides
// an earlier one with the same key. The zero value is empty.
type Table struct {
	// inherited precedes entries, and is shared with the table of which this is a clone.
	inherited, entries []Entry
	// isShared is set once a clone has inherited entries, which must then never be overwritten.
	isShared bool
	// slots is an open-addressing index: the hash's high 32 bits, then the
	// entry's position plus 1. A miss therefore reads no entry.
	slots []uint64
}

// seeds keep tenants from choosing IDs that collide in an index. No result depends on them.
var seeds = [2]uint64{rand.Uint64(), rand.Uint64()}

// HashKey returns this process's hash of key, for an index in memory.
func HashKey(key protocol.RequestKey) uint64 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(key[:])^seeds[0], binary.LittleEndian.Uint64(key[8:])^seeds[1])
	return high ^ low
}

// NewTable returns a table with room for capacity entries.
func NewTable(capacity int) *Table {
	table := &Table{entries: make([]Entry, 0, capacity)}
	table.resize(capacity)
	return table
}

// Entries returns all entries in insertion order. Later calls of Put leave the slice unchanged.
func (t *Table) Entries() []Entry {
	if len(t.inherited) > 0 {
		return slices.Concat(t.inherited, t.entries)
	}
	return slices.Clip(t.entries)
}

// Len returns the count of entries.
func (t *Table) Len() int { return len(t.inherited) + len(t.entries) }

func (t *Table) getEntry(position int) *Entry {
	if position < len(t.inherited) {
		return &t.inherited[position]
	}
	return &t.entries[position-len(t.inherited)]
}

// Get returns the latest entry with that key, or nil.
func (t *Table) Get(key protocol.RequestKey) *Entry {
	if len(t.slots) == 0 {
		return nil
	}
	if slot, _ := t.findSlot(key); *slot != 0 {
		return t.getEntry(int(uint32(*slot)) - 1)
	}
	return nil
}

// FillMissing sets each absent entries[i] to the latest entry with keys[i], if there is one.
func (t *Table) FillMissing(keys []protocol.RequestKey, entries []Entry) {
	for index, key := range keys {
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
	if len(t.entries) == cap(t.entries) {
		t.entries = append(make([]Entry, 0, getNextCapacity(len(t.entries))), t.entries...)
	}
	if t.Len() == len(t.slots)/2 {
		t.resize(getNextCapacity(t.Len()))
	}
	t.entries = append(t.entries, *entry)
	t.indexEntry(t.Len() - 1)
}

// getNextCapacity returns a power of 4 above length. A copy stalls the shard, so there are few: a table
// that outgrows maxSmallCapacity gets a whole generation, whose pages cost nothing until they are used.
func getNextCapacity(length int) int {
	const maxSmallCapacity, generationCapacity = 4096, 1 << 18
	capacity := 16
	if length >= maxSmallCapacity {
		capacity = generationCapacity
	}
	for capacity <= length {
		capacity *= 4
	}
	return capacity
}

// Clear removes all entries, and invalidates the earlier results of Entries.
func (t *Table) Clear() {
	if t.isShared {
		t.entries, t.isShared = nil, false
	}
	t.inherited, t.entries = nil, t.entries[:0]
	clear(t.slots)
}

// Prefetch loads the index entries of keys into the cache. The caller keeps the meaningless result,
// so that the compiler keeps the loads.
func (t *Table) Prefetch(keys []protocol.RequestKey) (sum uint64) {
	for index := 0; index < len(keys) && len(t.slots) > 0; index++ {
		sum += t.slots[HashKey(keys[index])&uint64(len(t.slots)-1)]
	}
	return sum
}

// Clone returns an independent copy. It copies only the index, because a failover waits for it.
func (t *Table) Clone() *Table {
	t.isShared = true
	return &Table{inherited: t.Entries(), slots: slices.Clone(t.slots)}
}

func (t *Table) indexEntry(position int) {
	slot, tag := t.findSlot(t.getEntry(position).Key)
	*slot = tag<<32 | uint64(position+1)
}

func (t *Table) findSlot(key protocol.RequestKey) (slot *uint64, tag uint64) {
	hash, mask := HashKey(key), uint64(len(t.slots)-1)
	for index := hash; ; index++ {
		slot = &t.slots[index&mask]
		if *slot == 0 || *slot>>32 == hash>>32 && t.getEntry(int(uint32(*slot))-1).Key == key {
			return slot, hash >> 32
		}
	}
}

func (t *Table) resize(capacity int) {
	size := 16
	for size < 2*capacity {
		size *= 2
	}
	t.slots = make([]uint64, size)
	for position := range t.Len() {
		t.indexEntry(position)
	}
}
