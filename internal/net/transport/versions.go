package transport

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// frameClusterVersion is an empty message, with which a guard announces that message's version as the cluster's.
// Conn.Read consumes it.
const frameClusterVersion protocol.Frame = 253

// Software is what a node advertises of itself in each handshake.
type Software struct {
	// NodeName is its --name. Nodes may share a certificate, and so the name in that.
	NodeName             string
	Release              string
	NewestClusterVersion codec.ClusterVersion
}

// PeerSoftware is the Software of a connected process.
type PeerSoftware struct {
	Role        pki.Role
	Incarnation protocol.Incarnation
	Software
}

// VersionTracker holds the cluster version in which a node writes its messages, and keeps it apart from the peers that
// cannot read them. A guard sets it from its catalog, and the other nodes follow the guards. It is safe for concurrent
// use once its exported fields are set.
type VersionTracker struct {
	NodeName, Release string
	// HandleTooOld, unless nil, takes the *codec.TooOldError of each handshake with a guard of this node's cluster
	// whose version this release lacks.
	HandleTooOld func(error)

	version   atomic.Uint32
	isFromLog atomic.Bool // Set was called

	mutex    sync.Mutex // protects watchers
	watchers map[*expiryWatcher]struct{}
}

// GetVersions returns Versions or, if that is nil, the endpoint's own tracker.
func (e *Endpoint) GetVersions() *VersionTracker { return cmp.Or(e.Versions, &e.defaultVersions) }

// Get returns the highest version that the node knows to be committed.
func (t *VersionTracker) Get() codec.ClusterVersion { return codec.ClusterVersion(t.version.Load()) }

// GetSoftware returns this node's Software.
func (t *VersionTracker) GetSoftware() Software {
	limit := func(text string) string { return text[:min(len(text), protocol.MaxNameBytes)] }
	return Software{limit(t.NodeName), limit(t.Release), codec.NewestClusterVersion}
}

// Set takes the version of a guard's catalog, after which the tracker follows no peer. It closes the connections of the
// peers that are too old, and tells the others.
func (t *VersionTracker) Set(version codec.ClusterVersion) {
	t.isFromLog.Store(true)
	if t.version.Swap(uint32(version)) < uint32(version) {
		for _, watcher := range t.listWatchers() {
			watcher.applyClusterVersion()
		}
	}
}

// followGuard takes a guard's version, which must not exceed codec.NewestClusterVersion.
func (t *VersionTracker) followGuard(version codec.ClusterVersion) {
	for current := t.version.Load(); current < uint32(version) && !t.isFromLog.Load(); current = t.version.Load() {
		t.version.CompareAndSwap(current, uint32(version))
	}
}

// RecordContact notes that the peer runs.
func (c *Conn) RecordContact() { c.contactedAt.Store(new(time.Now())) }

// ListPeers returns one element for each open connection with a handshake or a RecordContact after since. The
// connection of a machine that has died stays open for minutes.
func (t *VersionTracker) ListPeers(since time.Time) (peers []PeerSoftware) {
	for _, watcher := range t.listWatchers() {
		if conn := watcher.conn; conn.contactedAt.Load().After(since) {
			peers = append(peers, PeerSoftware{conn.Peer.Role, conn.PeerIncarnation, conn.PeerSoftware})
		}
	}
	return peers
}

func (t *VersionTracker) listWatchers() []*expiryWatcher {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.watchers))
}

func (t *VersionTracker) addWatcher(watcher *expiryWatcher) {
	watcher.conn.RecordContact()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.watchers == nil {
		t.watchers = map[*expiryWatcher]struct{}{}
	}
	t.watchers[watcher] = struct{}{}
}

func (t *VersionTracker) removeWatcher(watcher *expiryWatcher) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.watchers, watcher)
}

// checkPeer returns an error if either end of conn cannot read what the other writes.
func (t *VersionTracker) checkPeer(conn *Conn, peerVersion codec.ClusterVersion, isAuthoritative bool) error {
	if peerVersion > codec.NewestClusterVersion {
		err := &codec.TooOldError{Required: peerVersion}
		if isAuthoritative && t.HandleTooOld != nil {
			t.HandleTooOld(err)
		}
		return err
	}
	if isAuthoritative {
		t.followGuard(peerVersion)
	}
	return conn.checkPeerSoftware()
}

func (c *Conn) checkPeerSoftware() error {
	if peer, version := c.PeerSoftware, c.versions.Get(); peer.NewestClusterVersion < version {
		return fmt.Errorf("%s %q is too old: its release %q supports cluster versions up to %d, and the cluster has %d",
			c.Peer.Role, cmp.Or(peer.NodeName, c.Peer.Name), peer.Release, peer.NewestClusterVersion, version)
	}
	return nil
}

// applyClusterVersion takes any rise of the version since the connection's hello.
func (w *expiryWatcher) applyClusterVersion() {
	conn := w.conn
	if err := conn.checkPeerSoftware(); err != nil {
		w.endpoint.Logger.Warn("closing a connection", "error", err)
		conn.Close()
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isFramed && conn.versions.isFromLog.Load() && conn.versions.Get() > conn.announcedVersion {
		conn.Send(frameClusterVersion, codec.Message{Value: Raw(nil)})
	}
}

func (c *Conn) handleClusterVersion(payload []byte) error {
	if c.Peer.Role != pki.RoleGuard {
		return fmt.Errorf("a %s may not announce a cluster version", c.Peer.Role)
	}
	decoder := codec.NewDecoder(payload)
	if codec.BeginMessage(&decoder); decoder.Err() == nil {
		c.versions.followGuard(decoder.GetClusterVersion())
	}
	return decoder.Err()
}
