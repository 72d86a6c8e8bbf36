package httpserver

import (
	"encoding/binary"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

// maxHeavySources bounds the program that steers new connections.
const maxHeavySources = 250

// Up to maxRetainedSources sources of in-floor requests stay known for sourceRetention after their last connection.
const maxRetainedSources, sourceRetention = 4096, 10 * time.Minute

// sourceKey is a client's IPv4 address, or the XOR of the two halves of its IPv6 /64 prefix.
type sourceKey uint32

func getSourceKey(address net.Addr) sourceKey {
	ip := address.(*net.TCPAddr).IP
	if version4 := ip.To4(); version4 != nil {
		return sourceKey(binary.BigEndian.Uint32(version4))
	}
	return sourceKey(binary.BigEndian.Uint32(ip) ^ binary.BigEndian.Uint32(ip[4:]))
}

// source groups the connections of one client address, which is all that is known of a connection
// before its first request.
type source struct {
	key             sourceKey
	connectionCount int
	isHeavy         atomic.Bool
	reservedCount   atomic.Int64
	accounts        sourceAccounts
}

// sourceTable finds the heavy sources: those with many unreserved connections. Their new connections get
// an accept queue of their own, so a flood that overflows it delays no other source. Server.mutex protects it.
type sourceTable struct {
	all, heavy map[sourceKey]*source
	// retainedSince has the Server.elapsed at which each retained source was left without a connection.
	retainedSince map[sourceKey]time.Duration
	// steerSources replaces the set of sources whose connections go to that queue. It is nil without such a queue.
	steerSources func([]sourceKey)
}

func newSourceTable() sourceTable {
	return sourceTable{
		all: map[sourceKey]*source{}, heavy: map[sourceKey]*source{}, retainedSince: map[sourceKey]time.Duration{},
	}
}

// getExcess returns the count by which the source's unreserved connections exceed its reserved ones.
func (s *source) getExcess() int { return s.connectionCount - 2*int(s.reservedCount.Load()) }

// getHeavyThreshold returns the excess above which a source is heavy. It is low, because that state costs nothing
// without a flood, and because a flood's connections from before the change remain in the first queue.
func (s *Server) getHeavyThreshold() int { return min(max(s.MaxConnections/64, 16), 256) }

// addConnection counts a new connection, which is unreserved.
func (t *sourceTable) addConnection(key sourceKey, heavyThreshold int) *source {
	from := t.all[key]
	if from == nil {
		from = &source{key: key}
		t.all[key] = from
	}
	delete(t.retainedSince, key)
	from.connectionCount++
	if from.getExcess() > heavyThreshold && !from.isHeavy.Load() && len(t.heavy) < maxHeavySources {
		from.isHeavy.Store(true)
		t.heavy[key] = from
		t.publishHeavySources()
	}
	return from
}

func (t *sourceTable) removeConnection(from *source, isReserved bool, now time.Duration) {
	if isReserved {
		from.reservedCount.Add(-1)
	}
	from.connectionCount--
	t.releaseIfUnused(from, now)
}

// releaseIfUnused retains a source of in-floor requests, so that its next handshake is still preferred.
func (t *sourceTable) releaseIfUnused(from *source, now time.Duration) {
	switch {
	case from.connectionCount > 0 || from.isHeavy.Load():
	case len(t.retainedSince) < maxRetainedSources && !from.accounts.isEmpty():
		t.retainedSince[from.key] = now
	default:
		delete(t.all, from.key)
	}
}

func (t *sourceTable) expireRetainedSources(now time.Duration) {
	for key, since := range t.retainedSince {
		if now-since > sourceRetention {
			delete(t.retainedSince, key)
			delete(t.all, key)
		}
	}
}

// releaseLightSources ends the heavy state of the sources that have fallen to half of heavyThreshold.
func (t *sourceTable) releaseLightSources(heavyThreshold int, now time.Duration) {
	heavyCount := len(t.heavy)
	for key, from := range t.heavy {
		if from.getExcess() <= heavyThreshold/2 {
			from.isHeavy.Store(false)
			delete(t.heavy, key)
			t.releaseIfUnused(from, now)
		}
	}
	if len(t.heavy) < heavyCount {
		t.publishHeavySources()
	}
}

func (t *sourceTable) publishHeavySources() {
	if t.steerSources != nil {
		t.steerSources(slices.Collect(maps.Keys(t.heavy)))
	}
}
