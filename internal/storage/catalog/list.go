package catalog

import (
	"cmp"
	"hash/maphash"
	"iter"
	"maps"
	"math/bits"
	"slices"
)

// chunkIDCount is the count of consecutive IDs in one chunk: the bits of chunk.present.
const chunkIDCount = 64

// Entity is a pointer to an element of a List.
type Entity[T any] interface {
	*T
	GetListID() uint64
}

// List is an immutable list in ID order. A changed list shares all other chunks with its predecessor, so both an
// update and Changes cost about the count of changed elements. The zero value is empty.
type List[T any] struct {
	chunks []*chunk[T] // in order of number; none is empty
	count  int
}

// chunk has the elements whose ID divided by chunkIDCount is number.
type chunk[T any] struct {
	number   uint64
	present  uint64 // one bit for each remainder
	elements []T
}

// NewList returns the list of elements, of which a later one replaces an earlier one with the same ID.
func NewList[T any, P Entity[T]](elements ...T) List[T] { return Put[T, P](List[T]{}, elements...) }

// Put returns list with each of elements inserted, or in place of the one with its ID.
func Put[T any, P Entity[T]](list List[T], elements ...T) List[T] {
	editor := listEditor[T]{List: list, original: list}
	for index := range elements {
		*editor.editElement(P(&elements[index]).GetListID()) = elements[index]
	}
	return editor.List
}

// Len returns the count of elements.
func (l List[T]) Len() int { return l.count }

// IsSame reports whether both lists are the result of the same update, and so equal.
func (l List[T]) IsSame(other List[T]) bool { return IsSameList(l.chunks, other.chunks) }

func (l List[T]) findChunk(number uint64) (index int, found bool) {
	if len(l.chunks) > 0 {
		if guess := number - l.chunks[0].number; guess < uint64(len(l.chunks)) && l.chunks[guess].number == number {
			return int(guess), true // IDs rarely have gaps.
		}
	}
	return slices.BinarySearchFunc(l.chunks, number,
		func(c *chunk[T], number uint64) int { return cmp.Compare(c.number, number) })
}

// findElement returns the index in elements that id has or would have.
func (c *chunk[T]) findElement(id uint64) (index int, found bool) {
	bit := uint64(1) << (id % chunkIDCount)
	return bits.OnesCount64(c.present & (bit - 1)), c.present&bit != 0
}

func (c *chunk[T]) getElement(id uint64) *T {
	if index, found := c.findElement(id); found {
		return &c.elements[index]
	}
	return nil
}

// Get returns the element with that ID, or nil.
func (l List[T]) Get(id uint64) *T {
	if index, found := l.findChunk(id / chunkIDCount); found {
		return l.chunks[index].getElement(id)
	}
	return nil
}

// GetFirst returns the element with the lowest ID, or nil.
func (l List[T]) GetFirst() *T {
	if l.count == 0 {
		return nil
	}
	return &l.chunks[0].elements[0]
}

// GetLast returns the element with the highest ID, or nil.
func (l List[T]) GetLast() *T {
	if l.count == 0 {
		return nil
	}
	elements := l.chunks[len(l.chunks)-1].elements
	return &elements[len(elements)-1]
}

// All yields the elements in ID order.
func (l List[T]) All() iter.Seq[*T] { return l.AllFrom(0) }

// AllFrom is All without the IDs below first.
func (l List[T]) AllFrom(first uint64) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		firstChunk, _ := l.findChunk(first / chunkIDCount)
		for _, c := range l.chunks[firstChunk:] {
			index := 0
			if c.number == first/chunkIDCount {
				index, _ = c.findElement(first)
			}
			for ; index < len(c.elements); index++ {
				if !yield(&c.elements[index]) {
					return
				}
			}
		}
	}
}

// ToSlice returns a copy of the elements, which is nil for an empty list.
func (l List[T]) ToSlice() []T {
	elements := slices.Grow([]T(nil), l.count)
	for _, c := range l.chunks {
		elements = append(elements, c.elements...)
	}
	return elements
}

// Changes yields, in ID order, the old and the new value of every element that may differ between previous and l.
// The old one is nil for an added element, and the new one for a removed element. The lists may be unrelated.
func (l List[T]) Changes(previous List[T]) iter.Seq2[*T, *T] {
	return func(yield func(before, after *T) bool) {
		if l.IsSame(previous) {
			return
		}
		absent := new(chunk[T])
		for earlier, later := previous.chunks, l.chunks; len(earlier)+len(later) > 0; {
			before, after := absent, absent
			switch {
			case len(earlier) > 0 && len(later) > 0 && (earlier[0] == later[0] || earlier[0].number == later[0].number):
				before, after, earlier, later = earlier[0], later[0], earlier[1:], later[1:]
			case len(later) == 0 || len(earlier) > 0 && earlier[0].number < later[0].number:
				before, earlier = earlier[0], earlier[1:]
			default:
				after, later = later[0], later[1:]
			}
			if before == after {
				continue
			}
			for remaining := before.present | after.present; remaining != 0; remaining &= remaining - 1 {
				if offset := uint64(bits.TrailingZeros64(remaining)); !yield(before.getElement(offset), after.getElement(offset)) {
					return
				}
			}
		}
	}
}

// listEditor builds the successor of original, and copies each shared chunk once.
type listEditor[T any] struct {
	List[T]
	original List[T]
}

// editChunk returns the index of a chunk that original does not share, which it adds if necessary.
func (e *listEditor[T]) editChunk(number uint64) int {
	if e.IsSame(e.original) {
		e.chunks = slices.Clone(e.chunks)
	}
	index, found := e.findChunk(number)
	if !found {
		e.chunks = slices.Insert(e.chunks, index, &chunk[T]{number: number})
	} else if shared, found := e.original.findChunk(number); found && e.original.chunks[shared] == e.chunks[index] {
		e.chunks[index] = &chunk[T]{number, e.chunks[index].present, slices.Clone(e.chunks[index].elements)}
	}
	return index
}

// editElement returns the element with that ID, or a new zero one. It is valid until the next edit.
func (e *listEditor[T]) editElement(id uint64) *T {
	chunkIndex := e.editChunk(id / chunkIDCount)
	c := e.chunks[chunkIndex]
	index, found := c.findElement(id)
	if !found {
		c.present |= 1 << (id % chunkIDCount)
		c.elements = slices.Insert(c.elements, index, *new(T))
		e.count++
	}
	return &c.elements[index]
}

func (e *listEditor[T]) removeElement(id uint64) {
	if e.Get(id) == nil {
		return
	}
	chunkIndex := e.editChunk(id / chunkIDCount)
	c := e.chunks[chunkIndex]
	index, _ := c.findElement(id)
	c.present &^= 1 << (id % chunkIDCount)
	c.elements = slices.Delete(c.elements, index, index+1)
	e.count--
	if c.present == 0 {
		e.chunks = slices.Delete(e.chunks, chunkIndex, chunkIndex+1)
	}
}

const bucketCount = 256

var bucketSeed = maphash.MakeSeed()

// hashIndex is an immutable map to the highest ID of each key. An update copies only the buckets that it changes.
// The zero value is empty.
type hashIndex[K comparable, V cmp.Ordered] struct {
	buckets *[bucketCount]map[K]V
}

func getBucket[K comparable](key K) uint64 { return maphash.Comparable(bucketSeed, key) % bucketCount }

func (x hashIndex[K, V]) get(key K) (value V) {
	if x.buckets == nil {
		return value
	}
	return x.buckets[getBucket(key)][key]
}

// putAll returns the index with pairs, of which each replaces only a lower value.
func (x hashIndex[K, V]) putAll(pairs iter.Seq2[K, V]) hashIndex[K, V] {
	next := hashIndex[K, V]{new([bucketCount]map[K]V)}
	if x.buckets != nil {
		*next.buckets = *x.buckets
	}
	var isCopied [bucketCount]bool
	for key, value := range pairs {
		bucket := getBucket(key)
		if next.buckets[bucket] == nil {
			next.buckets[bucket], isCopied[bucket] = map[K]V{}, true
		}
		if next.buckets[bucket][key] >= value {
			continue
		}
		if !isCopied[bucket] {
			next.buckets[bucket], isCopied[bucket] = maps.Clone(next.buckets[bucket]), true
		}
		next.buckets[bucket][key] = value
	}
	return next
}
