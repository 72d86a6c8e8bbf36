package httpserver

import (
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/net/eventloop"
)

// The kernel numbers the listeners of an address in the order in which they were opened.
const (
	mainListenerIndex = iota
	heavyListenerIndex
	dropListenerIndex
)

// queueCheckInterval lets 200,000 connections a second fill no more than half of the default net.core.somaxconn.
const queueCheckInterval = 10 * time.Millisecond

// standingCheckCount checks in a row tell a standing queue from a burst.
const standingCheckCount = 3

// heavyQueue is the accept queue of the heavy sources. While it is over half full, their SYN packets are dropped, so
// that it does not overflow and the excess clients wait in connect. An overflow also drops the last packet of
// handshakes. Those clients are connected and send requests, which are reset once the kernel has expired the handshake.
// The other sources' SYN packets are dropped too, while the main queue stays over three quarters full.
// journal/overload.md compares TCP_DEFER_ACCEPT.
type heavyQueue struct {
	logger *slog.Logger
	// dropListener needs Accept too, because joinListenerGroup lets some packets pass.
	mainListener, heavyListener, dropListener net.Listener

	mutex      sync.Mutex // protects the fields below
	keys       []sourceKey
	isDropping bool
	// mainFullCount counts the latest checks in a row that found the main queue over three quarters full.
	mainFullCount int
	isWatching    bool // watchLength is running
}

// openHeavyQueue opens the queue on the address of main.
func openHeavyQueue(main net.Listener, loop *eventloop.Loop, logger *slog.Logger) (*heavyQueue, error) {
	openListener := func(dropsPackets bool) (net.Listener, error) {
		listener, err := joinListenerGroup(main, dropsPackets)
		if err != nil {
			return nil, err
		}
		return loop.AdoptListener(listener)
	}
	heavy, err := openListener(false)
	if err != nil {
		return nil, err
	}
	drop, err := openListener(true)
	if err != nil {
		return nil, errors.Join(err, heavy.Close())
	}
	queue := &heavyQueue{logger: logger, mainListener: main, heavyListener: heavy, dropListener: drop}
	if err := steerSources(main, nil, heavyListenerIndex, mainListenerIndex); err != nil {
		queue.close()
		return nil, err
	}
	return queue, nil
}

func (q *heavyQueue) close() {
	_ = q.dropListener.Close()
	_ = q.heavyListener.Close()
}

// setSources replaces the set of sources whose new connections go to the queue.
func (q *heavyQueue) setSources(keys []sourceKey) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.keys = keys
	q.updateSteeringLocked()
	q.startWatchingLocked()
}

// startWatching begins to check the queues' lengths, for a caller that accepts many connections.
func (q *heavyQueue) startWatching() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.startWatchingLocked()
}

func (q *heavyQueue) startWatchingLocked() {
	if !q.isWatching {
		q.isWatching = true
		go q.watchLength()
	}
}

// watchLength runs until the queue is closed, or has no sources while the main queue is empty.
func (q *heavyQueue) watchLength() {
	for q.checkLength() {
		time.Sleep(queueCheckInterval)
	}
}

// checkLength updates isDropping and mainFullCount, and reports whether another check is needed.
func (q *heavyQueue) checkLength() bool {
	length, capacity, err := measureAcceptQueue(q.heavyListener)
	mainLength, mainCapacity, mainErr := measureAcceptQueue(q.mainListener)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	previousIndex := q.getDefaultIndexLocked()
	if q.mainFullCount++; mainLength <= mainCapacity*3/4 {
		q.mainFullCount = 0
	}
	if mustDrop := length > capacity/2; mustDrop != q.isDropping || q.getDefaultIndexLocked() != previousIndex {
		q.isDropping = mustDrop
		q.updateSteeringLocked()
	}
	q.isWatching = err == nil && mainErr == nil && len(q.keys)+mainLength > 0
	return q.isWatching
}

// getDefaultIndexLocked returns the listener of the sources that are not heavy.
func (q *heavyQueue) getDefaultIndexLocked() uint32 {
	if q.mainFullCount >= standingCheckCount {
		return dropListenerIndex
	}
	return mainListenerIndex
}

func (q *heavyQueue) updateSteeringLocked() {
	listenerIndex := uint32(heavyListenerIndex)
	if q.isDropping {
		listenerIndex = dropListenerIndex
	}
	err := steerSources(q.mainListener, q.keys, listenerIndex, q.getDefaultIndexLocked())
	if err != nil && !errors.Is(err, net.ErrClosed) {
		q.logger.Warn("heavy sources were not steered", "error", err)
	}
}
