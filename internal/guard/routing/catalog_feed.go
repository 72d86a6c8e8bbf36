package routing

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

var emptyCatalog = new(catalog.Catalog)

// CatalogFeed holds the current catalog, and streams its changes to subscribers. The zero value has an
// empty catalog. It is safe for concurrent use, with one publisher.
type CatalogFeed[C Conn] struct {
	current atomic.Pointer[catalog.Catalog]

	mutex       sync.Mutex // orders changes of current with subscriptions
	subscribers []subscriber[C]
	history     CatalogHistory
}

// subscriber had the catalog of that version when it subscribed. A guard that replays its log is far behind that.
type subscriber[C Conn] struct {
	conn    C
	version uint64
}

func (f *CatalogFeed[C]) removeSubscriber(conn C) {
	f.subscribers = slices.DeleteFunc(f.subscribers, func(other subscriber[C]) bool { return other.conn == conn })
}

// Get returns the current catalog.
func (f *CatalogFeed[C]) Get() *catalog.Catalog {
	if current := f.current.Load(); current != nil {
		return current
	}
	return emptyCatalog
}

// Publish takes the next catalog with the change or snapshot that yields it, and retains payload.
func (f *CatalogFeed[C]) Publish(next *catalog.Catalog, frame protocol.Frame, payload []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.current.Store(next)
	f.history.AddUpdate(frame, payload)
	for _, to := range f.subscribers {
		if next.Version > to.version {
			to.conn.Send(frame, transport.Raw(payload))
		}
	}
}

// Subscribe sends what follows version, and then every later change.
func (f *CatalogFeed[C]) Subscribe(conn C, version uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.removeSubscriber(conn)
	f.subscribers = append(f.subscribers, subscriber[C]{conn, version})
	frame, payloads := f.history.ListUpdates(f.Get(), version)
	for _, payload := range payloads {
		conn.Send(frame, transport.Raw(payload))
	}
}

// Unsubscribe ends the connection's subscription, if it has one.
func (f *CatalogFeed[C]) Unsubscribe(conn C) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.removeSubscriber(conn)
}

// DiscardHistory makes every subscriber that lags need a snapshot.
func (f *CatalogFeed[C]) DiscardHistory() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.history = CatalogHistory{}
}
