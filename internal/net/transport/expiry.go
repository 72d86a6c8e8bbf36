package transport

import (
	"crypto/tls"
	"fmt"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// frameRenewal carries a pki.Renewal. Conn.Read consumes it.
	frameRenewal protocol.Frame = 255

	// The certificates are checked at half the time to the nearer expiry, within these bounds. The
	// lower one is how late before its expiry a certificate may be replaced, and the upper one how
	// late a step of the wall clock is noticed.
	minExpiryCheckInterval = 100 * time.Millisecond
	maxExpiryCheckInterval = 10 * time.Minute
)

// expiryWatcher closes a connection when the peer's certificate expires or is revoked. On a framed connection it also
// presents this node's renewed certificate, so that a renewal interrupts no request.
type expiryWatcher struct {
	conn     *Conn
	endpoint *Endpoint
	state    tls.ConnectionState
	watch    pki.Watch

	mutex                 sync.Mutex // protects the fields below
	timer                 *time.Timer
	isStopped, isFramed   bool
	ownExpiry, peerExpiry time.Time // of the certificates that were last presented
}

func (e *Endpoint) watchExpiry(conn *Conn) {
	w := &expiryWatcher{conn: conn, endpoint: e, state: conn.tls.ConnectionState(), ownExpiry: conn.initialExpiry}
	w.peerExpiry = w.state.PeerCertificates[0].NotAfter
	w.watch = pki.Watch{Peer: w.state.PeerCertificates[0], Close: conn.Close, HandleChange: w.sendRevocations}
	w.mutex.Lock()
	conn.socket.expiry.Store(w)
	w.timer = time.AfterFunc(w.getCheckDelayLocked(), w.checkCertificates)
	w.mutex.Unlock()
	conn.versions.addWatcher(w)
	w.applyClusterVersion()
	e.Credentials.Revocations.AddWatch(&w.watch)
}

func (w *expiryWatcher) getCheckDelayLocked() time.Duration {
	delay := min(time.Until(w.peerExpiry), maxExpiryCheckInterval)
	return min(delay, max(time.Until(w.ownExpiry)/2, minExpiryCheckInterval))
}

func (w *expiryWatcher) enableRenewals() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isFramed = true
}

func (w *expiryWatcher) stop() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isStopped = true
	w.timer.Stop()
	w.conn.versions.removeWatcher(w)
	w.endpoint.Credentials.Revocations.RemoveWatch(&w.watch)
}

func (w *expiryWatcher) checkCertificates() {
	if expiry, isExpired := w.renewOrExpire(); isExpired {
		w.endpoint.Logger.Warn("closing a connection whose certificate expired", "peer", w.conn.Peer.Name, "expiry", expiry)
		w.conn.Close()
	}
}

// renewOrExpire schedules the next check, unless the peer's certificate has expired.
func (w *expiryWatcher) renewOrExpire() (peerExpiry time.Time, isExpired bool) {
	currentExpiry := w.endpoint.Credentials.GetExpiry() // It reads the disk, so it precedes the lock.
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isStopped || !time.Now().Before(w.peerExpiry) {
		return w.peerExpiry, !w.isStopped
	}
	if w.isFramed && currentExpiry.After(w.ownExpiry) {
		renewal, expiry, err := w.endpoint.Credentials.SignRenewal(&w.state)
		if err == nil {
			w.ownExpiry = expiry
			w.conn.Send(frameRenewal, codec.Message{Value: renewal})
		} else {
			w.endpoint.Logger.Error("presenting the renewed certificate failed", "peer", w.conn.Peer.Name, "error", err)
		}
	}
	w.timer.Reset(w.getCheckDelayLocked())
	return w.peerExpiry, false
}

// handleRenewal ignores an invalid certificate, such as one of an authority that this node does not trust yet.
// The previous one then still applies.
func (w *expiryWatcher) handleRenewal(payload []byte) error {
	var renewal pki.Renewal
	if err := codec.Decode(payload, codec.Message{Value: &renewal}); err != nil {
		return fmt.Errorf("decoding a certificate renewal: %w", err)
	}
	expiry, err := w.endpoint.Credentials.VerifyRenewal(&w.state, &renewal)
	if err != nil {
		w.endpoint.Logger.Warn("ignoring a renewed certificate", "peer", w.conn.Peer.Name, "error", err)
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if expiry.After(w.peerExpiry) {
		w.peerExpiry = expiry
	}
	return nil
}
