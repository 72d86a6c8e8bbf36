package pki

import (
	"crypto/x509"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// RevocationList has the revocations that one process knows, and its open connections. Revocations are never removed,
// so they may arrive from any guard in any order. It is safe for concurrent use.
type RevocationList struct {
	mutex       sync.Mutex // protects the fields below
	revocations protocol.Revocations
	watches     map[*Watch]struct{}
	changed     chan struct{} // nil until GetChangeChannel needs it
}

// Watch is an open connection. Its functions may be called after it has closed, and must not block.
type Watch struct {
	// Peer is the certificate of the handshake.
	Peer *x509.Certificate
	// Close is called once Peer is revoked.
	Close func()
	// HandleChange, unless nil, is called after each other change of the list.
	HandleChange func()
}

// Get returns the known revocations.
func (l *RevocationList) Get() protocol.Revocations {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.revocations
}

// GetChangeChannel returns a channel that is closed at the next change.
func (l *RevocationList) GetChangeChannel() <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.changed == nil {
		l.changed = make(chan struct{})
	}
	return l.changed
}

// Add merges revocations, and closes the connections that they cover.
func (l *RevocationList) Add(revocations []protocol.Revocation) {
	var watches []*Watch
	var isChanged bool
	l.mutex.Lock()
	if l.revocations, isChanged = l.revocations.Merge(revocations); isChanged {
		watches = slices.Collect(maps.Keys(l.watches))
		if l.changed != nil {
			close(l.changed)
			l.changed = nil
		}
	}
	l.mutex.Unlock()
	for _, watch := range watches {
		if !l.closeIfRevoked(watch) && watch.HandleChange != nil {
			watch.HandleChange()
		}
	}
}

// AddWatch also covers a revocation since the connection's handshake.
func (l *RevocationList) AddWatch(watch *Watch) {
	l.mutex.Lock()
	if l.watches == nil {
		l.watches = map[*Watch]struct{}{}
	}
	l.watches[watch] = struct{}{}
	l.mutex.Unlock()
	l.closeIfRevoked(watch)
}

// RemoveWatch takes the end of a connection.
func (l *RevocationList) RemoveWatch(watch *Watch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.watches, watch)
}

// FindLatestIssueTime returns the latest time of issue of a certificate with that name, among this node's own and
// those of its open connections, or 0.
func (c *Credentials) FindLatestIssueTime(name string) (latest protocol.Time) {
	if name == c.identity.Name {
		latest = getIssueTime(c.getKeyMaterial().certificate.Leaf)
	}
	c.Revocations.mutex.Lock()
	defer c.Revocations.mutex.Unlock()
	for watch := range c.Revocations.watches {
		if watch.Peer.Subject.CommonName == name {
			latest = max(latest, getIssueTime(watch.Peer))
		}
	}
	return latest
}

func (l *RevocationList) closeIfRevoked(watch *Watch) bool {
	err := l.checkCertificate(watch.Peer)
	if err != nil {
		slog.Warn("closing a connection", "error", err)
		watch.Close()
	}
	return err != nil
}

func (l *RevocationList) checkCertificate(certificate *x509.Certificate) error {
	if name := certificate.Subject.CommonName; l.Get().Covers(name, getIssueTime(certificate)) {
		return fmt.Errorf("certificate %q is revoked", name)
	}
	return nil
}
