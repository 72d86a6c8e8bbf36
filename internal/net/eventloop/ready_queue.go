package eventloop

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Priority decides how a socket's input waits when there is more than one round can handle.
type Priority int32

// The priorities.
const (
	// PriorityPeer input is always handled in the next round, so work that was accepted finishes
	// however much new work waits. It is a new socket's priority.
	PriorityPeer Priority = iota
	// PriorityBulk is for a peer's best-effort transfers. It gets socketsPerRound, which share bulkBudgetBytes.
	PriorityBulk
	// PriorityPreferred, PriorityNormal and PriorityLow each get socketsPerRound, so a backlog in one
	// does not delay the others. During a backlog of PriorityPreferred, the other two get less: see backlogDivisors.
	PriorityPreferred
	PriorityNormal
	PriorityLow
	// PriorityUpload is for the tasks of large bodies that may have a deadline. No handshake shares their rotation.
	PriorityUpload
	// PriorityExcess is for the tasks of a preferred client beyond its share.
	PriorityExcess
	priorityCount
)

const (
	// socketsPerRound, for each core that the process gets, keeps a round to a few milliseconds.
	socketsPerRound = 64
	// maxRoundCores keeps a priority's share well below maxEventsPerPoll. Otherwise a backlog would stay in the kernel,
	// which has one queue for all.
	maxRoundCores = 4
	// maxRecentInputAge is the wait up to which input counts as recent.
	maxRecentInputAge = 15 * time.Millisecond
)

// backlogDivisors reduce the shares of a round that leaves PriorityPreferred sockets waiting. With equal shares, a
// flood would take half of the loop. With none, it would starve the new connections of preferred clients.
var backlogDivisors = [priorityCount]int{
	PriorityBulk: 1, PriorityPreferred: 1, PriorityNormal: 8, PriorityLow: 16, PriorityUpload: 1, PriorityExcess: 1,
}

// SetPriority applies from the socket's next event.
func (s *Socket) SetPriority(priority Priority) { s.priority.Store(int32(priority)) }

// HasPendingInput reports whether input may have arrived that no handler call has finished with.
// It must not be called from a handler.
func (s *Socket) HasPendingInput() bool {
	s.handlerMutex.Lock()
	defer s.handlerMutex.Unlock()
	if s.mayHaveInput.Load() {
		return true
	}
	hasInput := false
	_ = s.control(func(descriptor int) {
		// Unlike a peek, a poll ignores input below the low-water mark, of which the reader is waiting for the rest.
		if count, _, _ := syscall.Recvfrom(descriptor, make([]byte, 1), syscall.MSG_PEEK); count > 0 {
			readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
			hasInput = readyCount > 0 || err != nil
		}
	})
	return hasInput
}

// HasRecentInput reports whether the input of the socket's last event certainly arrived just now.
func (s *Socket) HasRecentInput() bool {
	return time.Since(s.loop.start)-time.Duration(s.inputNotBefore.Load()) <= maxRecentInputAge
}

// readyQueues hold the sockets that wait for a handler call, in the order of their events.
type readyQueues struct {
	queues [priorityCount][]*Socket
	// heads are the indexes of the first waiting sockets.
	heads [priorityCount]int
}

// add queues the socket, unless it is queued. Its input arrived after notBefore.
func (r *readyQueues) add(socket *Socket, notBefore time.Duration) {
	if !socket.isQueued {
		priority := socket.priority.Load()
		socket.isQueued, r.queues[priority] = true, append(r.queues[priority], socket)
		socket.inputNotBefore.Store(int64(notBefore))
	}
}

func (r *readyQueues) countSockets() (count int) {
	for priority, queue := range r.queues {
		count += len(queue) - r.heads[priority]
	}
	return count
}

func (r *readyQueues) hasBacklog(priority Priority) bool {
	return len(r.queues[priority]) > r.heads[priority]
}

// take moves the sockets of one round on coreCount cores to ready, and reports whether more are waiting.
func (r *readyQueues) take(ready []*Socket, coreCount float64) (_ []*Socket, hasBacklog bool) {
	for priority, queue := range r.queues {
		taken := queue[r.heads[priority]:]
		if Priority(priority) != PriorityPeer {
			share := int(socketsPerRound * coreCount)
			if r.hasBacklog(PriorityPreferred) {
				share /= backlogDivisors[priority]
			}
			taken = taken[:min(len(taken), share)]
		}
		readBudget := getReadBudget(Priority(priority), len(taken), coreCount)
		spareBudget := max(bulkBudgetBytes/max(len(taken), 1)-readBudget, 0)
		for _, socket := range taken {
			socket.isQueued, socket.roundBudget, ready = false, readBudget, append(ready, socket)
			socket.spareBudget = spareBudget
		}
		r.heads[priority] += len(taken)
		if 2*r.heads[priority] >= len(queue) {
			remaining := copy(queue, queue[r.heads[priority]:])
			clear(queue[remaining:])
			r.queues[priority], r.heads[priority] = queue[:remaining], 0
		}
		hasBacklog = hasBacklog || len(r.queues[priority]) > 0
	}
	return ready, hasBacklog
}
