package lifecycle

import "slices"

// requestTable has the unfinished requests, and lists those that a tick must visit.
type requestTable struct {
	byHandle   handleTable
	lastHandle uint64
	// undecided lists unanswered attempts in Handle order; each tick drops the answered ones.
	undecided []*Request
	// waiting lists the requests that have a timer; each tick drops the others.
	waiting []*Request
}

// tableEntry is a request's membership of a requestList, and of requestTable.waiting.
type tableEntry struct {
	previous, next *Request
	isWaiting      bool
}

func newRequestTable() requestTable { return requestTable{byHandle: newHandleTable()} }

func (t *requestTable) getCount() int { return t.byHandle.getCount() }

// find returns the unfinished request with that Attempt.Handle, or nil.
func (t *requestTable) find(handle uint64) *Request { return t.byHandle.getRequest(handle) }

// add sets the request's Attempt.Handle.
func (t *requestTable) add(request *Request) {
	t.lastHandle++
	request.Attempt.Handle = t.lastHandle
	t.byHandle.addRequest(t.lastHandle, request)
}

func (t *requestTable) remove(request *Request) { t.byHandle.removeRequest(request.Attempt.Handle) }

func (t *requestTable) addUndecided(request *Request) { t.undecided = append(t.undecided, request) }

// visitUndecided calls visit for each attempt of addUndecided, and then drops those that are answered.
func (t *requestTable) visitUndecided(visit func(*Request)) {
	for _, request := range t.undecided {
		visit(request)
	}
	t.undecided = slices.DeleteFunc(t.undecided, func(request *Request) bool { return request.phase > phaseUndecided })
}

// findLowestUndecided returns protocol.ShardRequest.DecidedBelow.
func (t *requestTable) findLowestUndecided() uint64 {
	for _, request := range t.undecided {
		if request.phase <= phaseUndecided {
			return request.Attempt.Handle
		}
	}
	return t.lastHandle + 1
}

func (t *requestTable) hasWaiting() bool { return len(t.waiting) > 0 }

func (t *requestTable) addWaiting(request *Request) {
	if !request.entry.isWaiting {
		request.entry.isWaiting, t.waiting = true, append(t.waiting, request)
	}
}

// visitWaiting calls visit for each request of addWaiting, and then drops those that have no timer.
func (t *requestTable) visitWaiting(visit func(*Request)) {
	for _, request := range t.waiting {
		visit(request)
	}
	t.waiting = slices.DeleteFunc(t.waiting, func(request *Request) bool {
		request.entry.isWaiting = request.phase != phaseFinished &&
			(request.phase != phaseHolding || request.call.isPending() || request.isBehind())
		return !request.entry.isWaiting
	})
}

// requestList has a shard's requests, in the order in which they came to it.
type requestList struct{ first, last *Request }

func (l *requestList) isEmpty() bool { return l.first == nil }

// all is an iterator, whose loop may remove the present request.
func (l *requestList) all(yield func(*Request) bool) {
	for next := l.first; next != nil; {
		request := next
		next = request.entry.next
		if !yield(request) {
			return
		}
	}
}

func (l *requestList) add(request *Request) {
	request.entry.previous = l.last
	if l.last == nil {
		l.first = request
	} else {
		l.last.entry.next = request
	}
	l.last = request
}

func (l *requestList) remove(request *Request) {
	entry := &request.entry
	if entry.previous == nil {
		l.first = entry.next
	} else {
		entry.previous.entry.next = entry.next
	}
	if entry.next == nil {
		l.last = entry.previous
	} else {
		entry.next.entry.previous = entry.previous
	}
	entry.previous, entry.next = nil, nil
}
