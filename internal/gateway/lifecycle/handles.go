package lifecycle

// minHandleEntries is a power of two.
const minHandleEntries = 256

// handleTable maps non-zero handles, which are issued in sequence, to requests. Consecutive handles
// have adjacent entries, so the requests of one batch share cache lines, which a hash table would scatter.
type handleTable struct {
	// entries is indexed by the low bits of a handle. overflow has the entries that a later handle displaced.
	entries  []handleEntry
	overflow map[uint64]*Request
	count    int
}

type handleEntry struct {
	handle  uint64
	request *Request
}

func newHandleTable() handleTable {
	return handleTable{entries: make([]handleEntry, minHandleEntries), overflow: map[uint64]*Request{}}
}

func (t *handleTable) getEntry(handle uint64) *handleEntry {
	return &t.entries[handle&uint64(len(t.entries)-1)]
}

// getRequest returns nil for an unknown handle.
func (t *handleTable) getRequest(handle uint64) *Request {
	if entry := t.getEntry(handle); entry.handle == handle {
		return entry.request
	}
	return t.overflow[handle]
}

// addRequest requires a handle that is not in the table.
func (t *handleTable) addRequest(handle uint64, request *Request) {
	t.count++
	if 4*t.count > len(t.entries) {
		previous := t.entries
		t.entries = make([]handleEntry, 2*len(previous))
		for _, entry := range previous {
			if entry.request != nil {
				*t.getEntry(entry.handle) = entry
			}
		}
	}
	entry := t.getEntry(handle)
	if entry.request != nil {
		t.overflow[entry.handle] = entry.request
	}
	*entry = handleEntry{handle, request}
}

// removeRequest does nothing for an unknown handle.
func (t *handleTable) removeRequest(handle uint64) {
	if entry := t.getEntry(handle); entry.handle == handle && entry.request != nil {
		*entry = handleEntry{}
		t.count--
	} else if t.overflow[handle] != nil {
		delete(t.overflow, handle)
		t.count--
	}
}

func (t *handleTable) getCount() int { return t.count }
