package dispatch

// maxDenseID bounds the slice of an idTable. Tenant and model IDs are consecutive until a restore makes them jump.
const maxDenseID = 1 << 18

// idTable maps tenant or model IDs to entries. The zero value is empty.
type idTable[ID ~uint32, T any] struct {
	dense  []*T
	sparse map[ID]*T
}

// get returns the entry of id, or nil.
func (t *idTable[ID, T]) get(id ID) *T {
	if int(id) < len(t.dense) {
		return t.dense[id]
	}
	return t.sparse[id]
}

func (t *idTable[ID, T]) put(id ID, entry *T) {
	if id <= maxDenseID {
		*getEntry(&t.dense, int(id)) = entry
		return
	}
	if t.sparse == nil {
		t.sparse = map[ID]*T{}
	}
	t.sparse[id] = entry
}
