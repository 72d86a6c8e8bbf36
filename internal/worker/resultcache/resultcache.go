// Package resultcache keeps the results that a client has fetched, for duplicates: for a limited
// time and within a byte limit. Results are appended to large segments and evicted a
// segment at a time: the oldest of the tenant that uses the most bytes, so that one tenant's large results
// evict no other's. Small results share their segments, and count as one tenant's.
// Each segment has its own index, so that Put touches only
// memory that is in the processor's cache. Neither the contents nor the indexes hold pointers,
// so the garbage collector's work does not grow with the count of results.
package resultcache

import (
	"math"
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	maxSegmentBytes = 256 << 10
	// minSegmentCount bounds the fraction of a small cache that one eviction removes.
	minSegmentCount = 16
	// indexEntryBytes is charged against the byte limit for each result's index entry.
	indexEntryBytes = 96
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
	// The output is Blocks, which the cache retains, and then Output, which it copies.
	Blocks [][]byte
	Output []byte
	Expiry protocol.Time
	// Tenant is charged for a result with Blocks. Get does not return it.
	Tenant protocol.TenantID
}

type location struct {
	expiry         protocol.Time
	offset, length uint32
}

type segment struct {
	data  []byte
	index map[Key]location
	// minTicket and maxTicket bound the keys of index. Tickets end roughly in order, so Get skips most segments.
	minTicket, maxTicket protocol.DecisionID
	expiry               protocol.Time // the latest of its results
	// blocks are those of the segment's only result, or nil. blockBytes is their size.
	blocks     [][]byte
	blockBytes int
	owner      protocol.TenantID // 0 for a segment of small results
}

func (s *segment) getChargedBytes() int {
	return cap(s.data) + s.blockBytes + len(s.index)*indexEntryBytes
}

// Cache is a deterministic result cache. It is not safe for concurrent use.
type Cache struct {
	maxBytes     int
	segmentBytes int
	usedBytes    int
	// tenantBytes is the part of usedBytes in segments that have an owner.
	tenantBytes map[protocol.TenantID]int
	segments    []segment
	spare       segment // the buffers of the last evicted segment
	coder       codec.Coder
}

// New returns a cache that uses at most maxBytes.
func New(maxBytes int) *Cache {
	return &Cache{
		maxBytes:     maxBytes,
		segmentBytes: min(maxSegmentBytes, maxBytes/minSegmentCount),
		tenantBytes:  map[protocol.TenantID]int{},
	}
}

func (c *Cache) codeResult(result *Result) {
	codec.Uint(&c.coder, &result.Assignment)
	result.Outcome.Code(&c.coder)
	codec.Flags(&c.coder, &result.Stream)
	codec.Bytes(&c.coder, &result.Output)
}

// Put copies result into the cache, unless it would occupy more than half of the byte limit.
func (c *Cache) Put(now protocol.Time, key Key, result *Result) {
	size := maxHeaderBytes + len(result.Output)
	blockBytes := 0
	for _, block := range result.Blocks {
		blockBytes += len(block)
	}
	if result.Expiry <= now || size+blockBytes+indexEntryBytes > c.maxBytes/2 {
		return
	}
	if blockBytes > 0 {
		c.segments = append(c.segments, segment{data: make([]byte, 0, size), index: map[Key]location{},
			minTicket: math.MaxUint64, blocks: result.Blocks, blockBytes: blockBytes, owner: result.Tenant})
		c.usedBytes += size + blockBytes
	} else if count := len(c.segments); count == 0 || c.segments[count-1].blocks != nil ||
		cap(c.segments[count-1].data)-len(c.segments[count-1].data) < size {
		c.addSegment(size)
	}
	last := &c.segments[len(c.segments)-1]
	offset := len(last.data)
	c.coder = codec.NewEncoder(last.data)
	c.codeResult(result)
	last.data = c.coder.GetBuffer()
	last.expiry = max(last.expiry, result.Expiry)
	last.minTicket, last.maxTicket = min(last.minTicket, key.Ticket), max(last.maxTicket, key.Ticket)
	previousCount := len(last.index)
	last.index[key] = location{result.Expiry, uint32(offset), uint32(len(last.data) - offset)}
	c.usedBytes += (len(last.index) - previousCount) * indexEntryBytes
	if last.owner != 0 {
		c.tenantBytes[last.owner] += last.getChargedBytes()
	}
	c.Evict(now)
}

func (c *Cache) addSegment(size int) {
	next := c.spare
	c.spare = segment{}
	if cap(next.data) < size {
		next = segment{data: make([]byte, 0, max(size, c.segmentBytes)), index: map[Key]location{}}
	}
	next.minTicket = math.MaxUint64
	c.segments = append(c.segments, next)
	c.usedBytes += cap(next.data)
}

// Get returns the result of a ticket. Its Output is valid until the next Put.
func (c *Cache) Get(now protocol.Time, key Key) (result Result, found bool) {
	for position := range slices.Backward(c.segments) {
		candidate := &c.segments[position]
		if key.Ticket < candidate.minTicket || key.Ticket > candidate.maxTicket {
			continue
		}
		if entry, found := candidate.index[key]; found && entry.expiry > now {
			c.coder = codec.NewDecoder(candidate.data[entry.offset:][:entry.length])
			c.codeResult(&result)
			result.Blocks = candidate.blocks
			result.Expiry = entry.expiry
			return result, true
		}
	}
	return result, false
}

// Evict frees the segments that have expired or exceed the byte limit.
func (c *Cache) Evict(now protocol.Time) {
	count := 0
	for ; count < len(c.segments) && c.segments[count].expiry <= now; count++ {
		c.releaseSegment(&c.segments[count])
	}
	c.segments = slices.Delete(c.segments, 0, count)
	for c.usedBytes > c.maxBytes {
		owner := c.findLargestOwner()
		oldest := 0
		for c.segments[oldest].owner != owner {
			oldest++
		}
		c.releaseSegment(&c.segments[oldest])
		c.segments = slices.Delete(c.segments, oldest, oldest+1)
	}
}

// findLargestOwner returns the segment owner with the most bytes, and the lowest ID among equals.
func (c *Cache) findLargestOwner() protocol.TenantID {
	largest := protocol.TenantID(0)
	largestBytes := 0
	sharedBytes := c.usedBytes
	for tenant, byteCount := range c.tenantBytes {
		sharedBytes -= byteCount
		if byteCount > largestBytes || byteCount == largestBytes && tenant < largest {
			largest, largestBytes = tenant, byteCount
		}
	}
	if sharedBytes >= largestBytes {
		return 0
	}
	return largest
}

func (c *Cache) releaseSegment(released *segment) {
	c.usedBytes -= released.getChargedBytes()
	if released.owner != 0 {
		c.tenantBytes[released.owner] -= released.getChargedBytes()
		if c.tenantBytes[released.owner] == 0 {
			delete(c.tenantBytes, released.owner)
		}
	}
	if cap(released.data) == c.segmentBytes {
		clear(released.index)
		c.spare = segment{data: released.data[:0], index: released.index}
	}
}

// GetUsedBytes returns the memory charged against the byte limit.
func (c *Cache) GetUsedBytes() int { return c.usedBytes }
