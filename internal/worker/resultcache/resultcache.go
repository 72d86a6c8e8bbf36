// Package resultcache keeps the results that a gateway has written to a client, for duplicates and for the retry of a
// client that did not receive them: for a limited time and within a byte limit. Each tenant's results are appended to
// its own segments. Eviction takes the oldest segment of the tenant that uses the most bytes, so no tenant loses a
// result while it is below an equal share. Neither the contents nor the indexes of segments hold pointers,
// so the garbage collector's work does not grow with the count of results.
package resultcache

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	minSegmentBytes = 1 << 10
	maxSegmentBytes = 256 << 10
	// segmentDivisor bounds the fraction of a tenant's bytes that is unused, or that one eviction removes.
	segmentDivisor = 8
	// indexEntryBytes is charged against the byte limit for each result's index entry and the spare capacity after it.
	indexEntryBytes = 64
	maxHeaderBytes  = 96
)

// Key identifies a ticket.
type Key struct {
	Ticket protocol.DecisionID
	Shard  protocol.ShardID
}

// Result is the cached end of a job.
type Result struct {
	Assignment protocol.AssignmentID
	Outcome    protocol.Outcome
	// Stream says that the output is server-sent events instead of a response body.
	Stream bool
	// The output is Blocks, which the cache retains, and then Output, which it copies. Each of Blocks has
	// protocol.OutputBlockBytes or, if IsCompressed, is the compressed form of compressedBlockBytes.
	Blocks       [][]byte
	Output       []byte
	IsCompressed bool
	Expiry       protocol.Time
	Tenant       protocol.TenantID
	// Window is that of the ticket.
	Window protocol.Window
}

// MatchesTicket reports whether the result can be that of a ticket with its Key, tenant and window.
func (r *Result) MatchesTicket(tenant protocol.TenantID, window protocol.Window) bool {
	return r.Tenant == tenant && r.Window == window
}

type indexEntry struct {
	key            Key
	expiry         protocol.Time
	offset, length uint32
}

type segment struct {
	data  []byte
	index []indexEntry
	// minTicket and maxTicket bound the keys of index. Tickets end roughly in order, so Get skips most segments.
	minTicket, maxTicket protocol.DecisionID
	expiry               protocol.Time // the latest of its results
	// blocks are those of the segment's only result, or nil. blockBytes is their size.
	blocks     [][]byte
	blockBytes int
}

func (s *segment) hasRoom(byteCount int) bool {
	return s.blocks == nil && cap(s.data)-len(s.data) >= byteCount
}

// partition holds one tenant's results.
type partition struct {
	tenant    protocol.TenantID
	usedBytes int
	segments  []segment // oldest first, and never empty between calls of Cache's methods
}

// comparePartitions orders partitions by their priority for eviction.
func comparePartitions(a, b *partition) int {
	if a.usedBytes != b.usedBytes {
		return cmp.Compare(a.usedBytes, b.usedBytes)
	}
	return cmp.Compare(b.segments[0].expiry, a.segments[0].expiry)
}

// Cache is a deterministic result cache. It is not safe for concurrent use.
type Cache struct {
	maxBytes, usedBytes int
	partitions          []*partition
	byTenant            map[protocol.TenantID]*partition
	// nextExpiry is at most the expiry of each partition's oldest segment.
	nextExpiry protocol.Time
	// spares has the buffers of the last evicted segment of each regular size.
	spares map[int]segment
	coder  codec.Coder
}

// New returns a cache that uses at most maxBytes.
func New(maxBytes int) *Cache {
	return &Cache{maxBytes: maxBytes, byTenant: map[protocol.TenantID]*partition{}, spares: map[int]segment{}}
}

func (c *Cache) codeResult(result *Result) {
	codec.Uint(&c.coder, &result.Assignment)
	codec.Int(&c.coder, &result.Window)
	result.Outcome.Code(&c.coder)
	codec.Flags(&c.coder, &result.Stream, &result.IsCompressed)
	codec.Bytes(&c.coder, &result.Output)
}

// PrefetchPut starts to load the memory to which Put would copy result.
func (c *Cache) PrefetchPut(result *Result) {
	if owner := c.byTenant[result.Tenant]; owner != nil {
		last := &owner.segments[len(owner.segments)-1]
		prefetch.Slice(last.data[len(last.data):min(len(last.data)+len(result.Output), cap(last.data))])
		prefetch.Slice(last.index[len(last.index):min(len(last.index)+1, cap(last.index))])
	}
}

// Put copies result into the cache, unless it would occupy more than half of the byte limit.
func (c *Cache) Put(now protocol.Time, key Key, result *Result) {
	size := maxHeaderBytes + len(result.Output)
	blockBytes := result.GetLength() - len(result.Output) // CopyBlocks may expand the whole cache.
	if result.Expiry <= now || size+blockBytes+indexEntryBytes > c.maxBytes/2 {
		return
	}
	owner := c.ensurePartition(result.Tenant)
	if blockBytes > 0 {
		c.addSegment(owner, segment{data: make([]byte, 0, size), blocks: result.Blocks, blockBytes: blockBytes})
	} else if count := len(owner.segments); count == 0 || !owner.segments[count-1].hasRoom(size) {
		c.addSegment(owner, c.allocateSegment(max(size, roundSegmentBytes(owner.usedBytes/segmentDivisor))))
	}
	last := &owner.segments[len(owner.segments)-1]
	offset := len(last.data)
	c.coder = codec.NewEncoder(last.data)
	c.codeResult(result)
	last.data = c.coder.GetBuffer()
	last.expiry = max(last.expiry, result.Expiry)
	last.minTicket, last.maxTicket = min(last.minTicket, key.Ticket), max(last.maxTicket, key.Ticket)
	last.index = append(last.index, indexEntry{key, result.Expiry, uint32(offset), uint32(len(last.data) - offset)})
	c.chargeBytes(owner, indexEntryBytes)
	c.nextExpiry = min(c.nextExpiry, result.Expiry)
	c.Evict(now)
}

func (c *Cache) ensurePartition(tenant protocol.TenantID) *partition {
	found := c.byTenant[tenant]
	if found == nil {
		found = &partition{tenant: tenant}
		c.byTenant[tenant] = found
		c.partitions = append(c.partitions, found)
	}
	return found
}

// roundSegmentBytes rounds down to a regular size: a power of two from minSegmentBytes to maxSegmentBytes.
func roundSegmentBytes(byteCount int) int {
	return 1 << (bits.Len(uint(min(max(byteCount, minSegmentBytes), maxSegmentBytes))) - 1)
}

func (c *Cache) allocateSegment(byteCount int) segment {
	spare, found := c.spares[byteCount]
	if !found {
		return segment{data: make([]byte, 0, byteCount)}
	}
	delete(c.spares, byteCount)
	return spare
}

func (c *Cache) addSegment(owner *partition, added segment) {
	added.minTicket = math.MaxUint64
	owner.segments = append(owner.segments, added)
	c.chargeBytes(owner, cap(added.data)+added.blockBytes)
}

func (c *Cache) chargeBytes(owner *partition, byteCount int) {
	owner.usedBytes += byteCount
	c.usedBytes += byteCount
}

// Get returns the result of a tenant's ticket. Its Output is valid until the next Put.
func (c *Cache) Get(now protocol.Time, tenant protocol.TenantID, window protocol.Window, key Key) (Result, bool) {
	owner := c.byTenant[tenant]
	if owner == nil {
		return Result{}, false
	}
	for position := range slices.Backward(owner.segments) {
		candidate := &owner.segments[position]
		if key.Ticket < candidate.minTicket || key.Ticket > candidate.maxTicket {
			continue
		}
		for _, entry := range slices.Backward(candidate.index) {
			if entry.key == key && entry.expiry > now {
				if result := c.decodeResult(tenant, candidate, entry); result.MatchesTicket(tenant, window) {
					return result, true
				}
			}
		}
	}
	return Result{}, false
}

func (c *Cache) decodeResult(tenant protocol.TenantID, source *segment, entry indexEntry) Result {
	result := Result{Blocks: source.blocks, Expiry: entry.expiry, Tenant: tenant}
	c.coder = codec.NewDecoder(source.data[entry.offset:][:entry.length])
	c.codeResult(&result)
	return result
}

// VisitResults passes each unexpired result to visit, a tenant's oldest first. Its Output is valid until the next Put.
func (c *Cache) VisitResults(now protocol.Time, visit func(Key, Result)) {
	for _, owner := range c.partitions {
		for position := range owner.segments {
			source := &owner.segments[position]
			for _, entry := range source.index {
				if entry.expiry > now {
					visit(entry.key, c.decodeResult(owner.tenant, source, entry))
				}
			}
		}
	}
}

// Evict frees the segments that have expired or exceed the byte limit.
func (c *Cache) Evict(now protocol.Time) {
	if now >= c.nextExpiry {
		c.removeExpired(now)
	}
	for c.usedBytes > c.maxBytes {
		c.removeOldestSegment(slices.MaxFunc(c.partitions, comparePartitions))
	}
}

func (c *Cache) removeExpired(now protocol.Time) {
	c.nextExpiry = math.MaxInt64
	for _, owner := range slices.Backward(c.partitions) { // Removing a partition moves only those after it.
		for len(owner.segments) > 0 && owner.segments[0].expiry <= now {
			c.removeOldestSegment(owner)
		}
		if len(owner.segments) > 0 {
			c.nextExpiry = min(c.nextExpiry, owner.segments[0].expiry)
		}
	}
}

// removeOldestSegment also removes a partition that becomes empty.
func (c *Cache) removeOldestSegment(owner *partition) {
	removed := &owner.segments[0]
	size := cap(removed.data)
	c.chargeBytes(owner, -size-removed.blockBytes-len(removed.index)*indexEntryBytes)
	if size == roundSegmentBytes(size) {
		c.spares[size] = segment{data: removed.data[:0], index: removed.index[:0]}
	}
	*removed = segment{}
	owner.segments = owner.segments[1:]
	if len(owner.segments) == 0 {
		delete(c.byTenant, owner.tenant)
		index := slices.Index(c.partitions, owner)
		c.partitions = slices.Delete(c.partitions, index, index+1)
	}
}

// GetUsedBytes returns the memory charged against the byte limit.
func (c *Cache) GetUsedBytes() int { return c.usedBytes }
