package lifecycle

// minHandleSlots is a power of two.
const minHandleSlots = 256

// handleTable maps non-zero handles, which are issued in sequence, to requests. Consecutive handles
// have adjacent slots, so the requests of one batch share cache lines, which a hash table would scatter.
type handleTable struct {
	// slots is indexed by the low bits of a handle. overflow has the entries that a later handle displaced.
	slots    []handleSlot
	overflow map[uint64]*Request
	count    int
}

type handleSlot struct {
	handle  uint64
	request *Request
}

func newHandleTable() handleTable {
	return handleTable{slots: make([]handleSlot, minHandleSlots), overflow: map[uint64]*Request{}}
}

func (t *handleTable) getSlot(handle uint64) *handleSlot {
	return &t.slots[handle&uint64(len(t.slots)-1)]
}

// getRequest returns nil for an unknown handle.
func (t *handleTable) getRequest(handle uint64) *Request {
	if slot := t.getSlot(handle); slot.handle == handle {
		return slot.request
	}
	return t.overflow[handle]
}

// addRequest requires a handle that is not in the table.
func (t *handleTable) addRequest(handle uint64, request *Request) {
	t.count++
	if 4*t.count > len(t.slots) {
		previous := t.slots
		t.slots = make([]handleSlot, 2*len(previous))
		for _, slot := range previous {
			if slot.request != nil {
				*t.getSlot(slot.handle) = slot
			}
		}
	}
	slot := t.getSlot(handle)
	if slot.request != nil {
		t.overflow[slot.handle] = slot.request
	}
	*slot = handleSlot{handle, request}
}

// removeRequest does nothing for an unknown handle.
func (t *handleTable) removeRequest(handle uint64) {
	if slot := t.getSlot(handle); slot.handle == handle && slot.request != nil {
		*slot = handleSlot{}
		t.count--
	} else if t.overflow[handle] != nil {
		delete(t.overflow, handle)
		t.count--
	}
}
