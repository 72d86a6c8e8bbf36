package httpserver

import (
	"encoding/binary"
	"maps"
	"net"
	"slices"
	"sync/atomic"
)

// maxHeavySources bounds the program that steers new connections.
const maxHeavySources = 250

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
	// steerSources replaces the set of sources whose connections go to that queue. It is nil without such a queue.
	steerSources func([]sourceKey)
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
	from.connectionCount++
	if from.getExcess() > heavyThreshold && !from.isHeavy.Load() && len(t.heavy) < maxHeavySources {
		from.isHeavy.Store(true)
		t.heavy[key] = from
		t.publishHeavySources()
	}
	return from
}

func (t *sourceTable) removeConnection(from *source, isReserved bool) {
	if isReserved {
		from.reservedCount.Add(-1)
	}
	from.connectionCount--
	if from.connectionCount == 0 && !from.isHeavy.Load() {
		delete(t.all, from.key)
	}
}

// releaseLightSources ends the heavy state of the sources that have fallen to half of heavyThreshold.
func (t *sourceTable) releaseLightSources(heavyThreshold int) {
	heavyCount := len(t.heavy)
	for key, from := range t.heavy {
		if from.getExcess() <= heavyThreshold/2 {
			from.isHeavy.Store(false)
			delete(t.heavy, key)
			if from.connectionCount == 0 {
				delete(t.all, key)
			}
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
