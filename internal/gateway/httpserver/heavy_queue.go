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

// heavyQueue is the accept queue of the heavy sources. While it is over half full, their SYN packets are dropped, so
// that it does not overflow and the excess clients wait in connect. An overflow also drops the last packet of
// handshakes. Those clients are connected and send requests, which are reset once the kernel has expired the handshake.
// journal/overload.md compares TCP_DEFER_ACCEPT.
type heavyQueue struct {
	logger *slog.Logger
	// dropListener needs Accept too, because joinListenerGroup lets some packets pass.
	mainListener, heavyListener, dropListener net.Listener

	mutex      sync.Mutex // protects the fields below
	keys       []sourceKey
	isDropping bool
	isWatching bool // watchLength is running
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
	if err := steerSources(main, nil, heavyListenerIndex); err != nil {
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
	if !q.isWatching {
		q.isWatching = true
		go q.watchLength()
	}
}

// watchLength runs until the queue has no sources or is closed.
func (q *heavyQueue) watchLength() {
	for q.checkLength() {
		time.Sleep(queueCheckInterval)
	}
}

// checkLength updates isDropping, and reports whether another check is needed.
func (q *heavyQueue) checkLength() bool {
	length, capacity, err := measureAcceptQueue(q.heavyListener)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if mustDrop := length > capacity/2; mustDrop != q.isDropping {
		q.isDropping = mustDrop
		q.updateSteeringLocked()
	}
	q.isWatching = err == nil && len(q.keys) > 0
	return q.isWatching
}

func (q *heavyQueue) updateSteeringLocked() {
	listenerIndex := uint32(heavyListenerIndex)
	if q.isDropping {
		listenerIndex = dropListenerIndex
	}
	if err := steerSources(q.mainListener, q.keys, listenerIndex); err != nil && !errors.Is(err, net.ErrClosed) {
		q.logger.Warn("heavy sources were not steered", "error", err)
	}
}
