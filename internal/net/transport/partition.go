package transport

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/net/eventloop"
)

// partitionPollInterval is the longest delay from the end of a partition to the delivery of its input.
const partitionPollInterval = 2 * time.Millisecond

// partitions holds the injected partitions. Like a firewall, they apply to the whole process.
var partitions struct {
	mutex sync.Mutex
	peers map[string][]string // by partition ID
	// blocked is the union of peers, or nil if that is empty.
	blocked atomic.Pointer[[]string]
}

// SetPartition injects a fault for tests: this process receives nothing from the
// peers with the given certificate names, until a call with the same id and no peers.
// As when a network drops TCP segments, the input and the end of a connection are
// delayed rather than lost, and no handshake with those peers completes.
func SetPartition(id string, peers []string) {
	partitions.mutex.Lock()
	defer partitions.mutex.Unlock()
	if partitions.peers == nil {
		partitions.peers = make(map[string][]string)
	}
	partitions.peers[id] = peers
	if len(peers) == 0 {
		delete(partitions.peers, id)
	}
	if blocked := slices.Concat(slices.Collect(maps.Values(partitions.peers))...); len(blocked) > 0 {
		partitions.blocked.Store(&blocked)
	} else {
		partitions.blocked.Store(nil)
	}
}

func (s *socket) isPartitioned() bool {
	blocked := partitions.blocked.Load()
	return blocked != nil && slices.Contains(*blocked, s.peerName)
}

// waitWhilePartitioned returns once the peer is reachable or the socket is closed locally.
func (s *socket) waitWhilePartitioned() {
	for s.isPartitioned() && s.raw.Control(func(uintptr) {}) == nil {
		time.Sleep(partitionPollInterval)
	}
}

// Read holds back the result of a read during a partition. If the socket is closed
// meanwhile, the result is dropped.
func (s *socket) Read(buffer []byte) (int, error) {
	if polled, isPolled := s.Conn.(*eventloop.Socket); isPolled && polled.IsServing() {
		if !s.isPartitioned() {
			return polled.Read(buffer)
		}
		if !s.isRetryScheduled.Swap(true) {
			time.AfterFunc(partitionPollInterval, func() {
				s.isRetryScheduled.Store(false)
				polled.Reschedule()
			})
		}
		return 0, eventloop.ErrWouldBlock
	}
	count, err := s.readBlocking(buffer)
	if partitions.blocked.Load() != nil {
		s.waitWhilePartitioned()
		if closedErr := s.raw.Control(func(uintptr) {}); closedErr != nil {
			return 0, closedErr
		}
	}
	return count, err
}
