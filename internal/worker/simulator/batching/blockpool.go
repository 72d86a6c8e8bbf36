package batching

// blockIndex is an index of blockPool.blocks. Index 0 is the sentinel of the circular eviction list.
type blockIndex int32

// block is a full block of a prompt. It is in the eviction list while referenceCount is 0.
type block struct {
	hash           uint64
	previous, next blockIndex
	referenceCount int32
}

// blockPool is the KV memory. Only the blocks in the prefix cache have an identity. Private blocks, which hold
// outputs and the ends of prompts, are only counted. It has no pointers, so the garbage collector does not scan it.
type blockPool struct {
	blocks []block
	byHash map[uint64]blockIndex
	// unusedIndexes are the entries of blocks that were evicted.
	unusedIndexes []blockIndex
	// emptyCount blocks hold nothing, and evictableCount are cached without a reference.
	emptyCount, evictableCount int
}

func newBlockPool(blockCount int) blockPool {
	return blockPool{blocks: make([]block, 1), byHash: map[uint64]blockIndex{}, emptyCount: blockCount}
}

func (p *blockPool) countAvailable() int { return p.emptyCount + p.evictableCount }

// findPrefix appends the cached blocks of the longest prefix of hashes. evictableCount of them have no reference.
func (p *blockPool) findPrefix(found []blockIndex, hashes []uint64) (_ []blockIndex, evictableCount int) {
	for _, hash := range hashes {
		index, isCached := p.byHash[hash]
		if !isCached {
			break
		}
		found = append(found, index)
		if p.blocks[index].referenceCount == 0 {
			evictableCount++
		}
	}
	return found, evictableCount
}

// allocatePrivate takes count blocks, at most countAvailable. It evicts the least recently used if too few are empty.
func (p *blockPool) allocatePrivate(count int) {
	for ; p.emptyCount < count; p.emptyCount++ {
		index := p.blocks[0].next
		p.unlinkBlock(index)
		delete(p.byHash, p.blocks[index].hash)
		p.unusedIndexes = append(p.unusedIndexes, index)
	}
	p.emptyCount -= count
}

func (p *blockPool) releasePrivate(count int) { p.emptyCount += count }

// cacheBlock turns a private block into a reference to the cached block with that hash.
func (p *blockPool) cacheBlock(hash uint64) blockIndex {
	index, isCached := p.byHash[hash]
	if isCached {
		p.retainBlock(index)
		p.releasePrivate(1)
		return index
	}
	if last := len(p.unusedIndexes) - 1; last >= 0 {
		index, p.unusedIndexes = p.unusedIndexes[last], p.unusedIndexes[:last]
	} else {
		index, p.blocks = blockIndex(len(p.blocks)), append(p.blocks, block{})
	}
	p.blocks[index], p.byHash[hash] = block{hash: hash, referenceCount: 1}, index
	return index
}

func (p *blockPool) retainBlock(index blockIndex) {
	if p.blocks[index].referenceCount == 0 {
		p.unlinkBlock(index)
	}
	p.blocks[index].referenceCount++
}

func (p *blockPool) releaseBlock(index blockIndex) {
	released := &p.blocks[index]
	if released.referenceCount--; released.referenceCount == 0 {
		released.previous, released.next = p.blocks[0].previous, 0
		p.blocks[released.previous].next, p.blocks[0].previous = index, index
		p.evictableCount++
	}
}

func (p *blockPool) unlinkBlock(index blockIndex) {
	unlinked := p.blocks[index]
	p.blocks[unlinked.previous].next, p.blocks[unlinked.next].previous = unlinked.next, unlinked.previous
	p.evictableCount--
}
