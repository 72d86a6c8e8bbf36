package shard

import "slices"

// maxScannedHolders is the count of holders up to which a ticket's are scanned for each event of one of them.
// Beyond it that would cost the square of the count, which a tenant's duplicates choose.
const maxScannedHolders = 16

type holderKey struct {
	session *session
	handle  uint64
}

func (h holder) getKey() holderKey { return holderKey{h.session, h.handle} }

// findHolder returns the index of a holder, or -1.
func (t *ticket) findHolder(from *session, handle uint64) int {
	key := holderKey{from, handle}
	if len(t.holders) <= maxScannedHolders {
		t.holderIndexes = nil
		return slices.IndexFunc(t.holders, func(h holder) bool { return h.getKey() == key })
	}
	if len(t.holderIndexes) != len(t.holders) { // It is nil, or a review has removed holders.
		t.holderIndexes = make(map[holderKey]int, len(t.holders))
		for index, h := range t.holders {
			t.holderIndexes[h.getKey()] = index
		}
	}
	if index, isFound := t.holderIndexes[key]; isFound {
		return index
	}
	return -1
}

// appendHolder adds a holder that findHolder has just not found.
func (t *ticket) appendHolder(added holder) {
	if t.holderIndexes != nil {
		t.holderIndexes[added.getKey()] = len(t.holders)
	}
	t.holders = append(t.holders, added)
}

// removeHolder removes the holder at an index that findHolder has just returned.
func (t *ticket) removeHolder(index int) {
	if last := len(t.holders) - 1; t.holderIndexes != nil {
		t.holderIndexes[t.holders[last].getKey()] = index
		delete(t.holderIndexes, t.holders[index].getKey())
		t.holders[index] = t.holders[last]
		index = last
	}
	t.holders = slices.Delete(t.holders, index, index+1)
}
