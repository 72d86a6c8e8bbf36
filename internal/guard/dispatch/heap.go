package dispatch

// heapNode is embedded in a value for each heap that it can be in.
type heapNode[T any] struct {
	owner *T
	index int
}

type heapEntry[T any] struct {
	key  float64
	node *heapNode[T]
}

// minHeap is an intrusive binary heap. Unlike container/heap it keeps the keys
// inline, so a comparison needs neither an interface call nor a pointer load.
type minHeap[T any] []heapEntry[T]

// getMin returns the value with the lowest key, or nil.
func (h minHeap[T]) getMin() *T {
	if len(h) == 0 {
		return nil
	}
	return h[0].node.owner
}

func (h *minHeap[T]) push(node *heapNode[T], owner *T, key float64) {
	node.owner, node.index = owner, len(*h)
	*h = append(*h, heapEntry[T]{})
	h.setKey(node, key)
}

func (h *minHeap[T]) remove(node *heapNode[T]) {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	if last.node != node {
		last.node.index = node.index
		h.setKey(last.node, last.key)
	}
}

// setKey moves node from node.index to the position for key.
func (h minHeap[T]) setKey(node *heapNode[T], key float64) {
	index := node.index
	moveFrom := func(source int) {
		h[index] = h[source]
		h[index].node.index = index
		index = source
	}
	for index > 0 && h[(index-1)/2].key > key {
		moveFrom((index - 1) / 2)
	}
	for child := 2*index + 1; child < len(h); child = 2*index + 1 {
		if child+1 < len(h) && h[child+1].key < h[child].key {
			child++
		}
		if h[child].key >= key {
			break
		}
		moveFrom(child)
	}
	h[index], node.index = heapEntry[T]{key, node}, index
}
