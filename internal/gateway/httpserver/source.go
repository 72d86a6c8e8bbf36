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

// source groups the connections of one client address, which is all that is known of a connection before its first request.
type source struct {
	key             sourceKey
	connectionCount int
	isHeavy         bool
	unreservedCount atomic.Int64
}

// sourceTable finds the heavy sources: those with many unreserved connections. Their new connections get
// an accept queue of their own, so a flood that overflows it delays no other source. Server.mutex protects it.
type sourceTable struct {
	all, heavy map[sourceKey]*source
	// steerSources replaces the set of sources whose connections go to that queue. It is nil without such a queue.
	steerSources func([]sourceKey)
}

// getHeavyThreshold returns the count of unreserved connections above which a source is heavy.
// It falls with the free connections, so a flood from up to 60 sources is heavy as a whole.
func (s *Server) getHeavyThreshold() int {
	return max(s.MaxConnections-s.GetConnectionCount(), s.MaxConnections-s.getHeavyLimit()) / 4
}

// addConnection counts a new connection, which is unreserved.
func (t *sourceTable) addConnection(key sourceKey, heavyThreshold int) *source {
	from := t.all[key]
	if from == nil {
		from = &source{key: key}
		t.all[key] = from
	}
	from.connectionCount++
	if from.unreservedCount.Add(1) > int64(heavyThreshold) && !from.isHeavy && len(t.heavy) < maxHeavySources {
		from.isHeavy = true
		t.heavy[key] = from
		t.publishHeavySources()
	}
	return from
}

func (t *sourceTable) removeConnection(from *source, isReserved bool) {
	if !isReserved {
		from.unreservedCount.Add(-1)
	}
	if from.connectionCount--; from.connectionCount == 0 && !from.isHeavy {
		delete(t.all, from.key)
	}
}

// releaseLightSources ends the heavy state of the sources that have fallen to half of heavyThreshold.
func (t *sourceTable) releaseLightSources(heavyThreshold int) {
	heavyCount := len(t.heavy)
	for key, from := range t.heavy {
		if from.unreservedCount.Load() <= int64(heavyThreshold/2) {
			from.isHeavy = false
			if delete(t.heavy, key); from.connectionCount == 0 {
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
