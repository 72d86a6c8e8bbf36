package generator

import "container/heap"

// timer sends an exchange at a time, or closes its connection if disconnect is set.
type timer struct {
	at         int64
	exchange   *exchange
	disconnect bool
}

type timerHeap []timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].at < h[j].at }
func (h timerHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *timerHeap) Push(value any)    { *h = append(*h, value.(timer)) }
func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (h *timerHeap) add(t timer) { heap.Push(h, t) }

// takeDue removes and returns the earliest timer if it is due.
func (h *timerHeap) takeDue(now int64) (timer, bool) {
	if len(*h) == 0 || (*h)[0].at > now {
		return timer{}, false
	}
	return heap.Pop(h).(timer), true
}
