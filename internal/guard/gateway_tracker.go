package guard

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// GatewayRetention is the time after its last ping for which a disconnected gateway is still reported.
const GatewayRetention = 10 * time.Minute

// GatewayContact is one guard's view of a gateway.
type GatewayContact struct {
	Name        string
	IsConnected bool
	// Silence is the time since the last ping or new connection.
	Silence time.Duration
	// GatewayProfile is from the last ping.
	protocol.GatewayProfile
}

// gatewaySilenceTimeout is the time without a ping at any guard after which a gateway is down: 8 ping intervals.
const gatewaySilenceTimeout = 2 * time.Second

// IsLive reports whether a gateway has a recent ping on an open connection.
func (c *GatewayContact) IsLive() bool { return c.IsConnected && c.Silence < gatewaySilenceTimeout }

// gatewayTracker records the gateways' pings for status and apply. The zero value is ready.
type gatewayTracker struct {
	mutex   sync.Mutex       // protects records and their isConnected
	records []*gatewayRecord // one for each open connection, and the last closed one of each gateway
}

// gatewayRecord describes one connection.
type gatewayRecord struct {
	certificateName string
	isConnected     bool
	createdAt       time.Time
	lastPing        atomic.Int64                            // nanoseconds since createdAt, so that it is monotonic
	profile         atomic.Pointer[protocol.GatewayProfile] // nil before the first ping
}

func (r *gatewayRecord) recordPing(now time.Time) { r.lastPing.Store(int64(now.Sub(r.createdAt))) }

// recordProfile takes an encoded protocol.Ping. The router ends a connection on which one is malformed.
func (r *gatewayRecord) recordProfile(payload []byte) {
	var ping protocol.Ping
	if codec.Decode(payload, &ping) == nil {
		r.profile.Store(&ping.Profile)
	}
}

func (r *gatewayRecord) getSilence(now time.Time) time.Duration {
	return max(0, now.Sub(r.createdAt)-time.Duration(r.lastPing.Load()))
}

// getName returns "" until the first ping has named the gateway.
func (r *gatewayRecord) getName() string {
	if profile := r.profile.Load(); profile != nil {
		return cmp.Or(profile.GatewayName, r.certificateName)
	}
	return ""
}

// addConnection returns the connection's record, which the caller must pass to removeConnection.
func (t *gatewayTracker) addConnection(now time.Time, certificateName string) *gatewayRecord {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteExpiredLocked(now)
	record := &gatewayRecord{certificateName: certificateName, isConnected: true, createdAt: now}
	t.records = append(t.records, record)
	return record
}

func (t *gatewayTracker) removeConnection(removed *gatewayRecord) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	name := removed.getName()
	t.records = slices.DeleteFunc(t.records, func(record *gatewayRecord) bool {
		return record == removed && name == "" || !record.isConnected && record.getName() == name
	})
	removed.isConnected = false
}

func (t *gatewayTracker) deleteExpiredLocked(now time.Time) {
	t.records = slices.DeleteFunc(t.records, func(record *gatewayRecord) bool {
		return !record.isConnected && record.getSilence(now) > GatewayRetention
	})
}

// listContacts returns one contact for each name, from its connection with the latest ping, in no particular order.
// Live gateways that share a name but differ in memory have one each, so that apply checks the smallest.
func (t *gatewayTracker) listContacts(now time.Time) []GatewayContact {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteExpiredLocked(now)
	var candidates []GatewayContact
	for _, record := range t.records {
		if name := record.getName(); name != "" {
			candidates = append(candidates, GatewayContact{
				Name:           name,
				IsConnected:    record.isConnected,
				Silence:        record.getSilence(now),
				GatewayProfile: *record.profile.Load(),
			})
		}
	}
	getRank := func(contact GatewayContact) time.Duration {
		if contact.IsConnected {
			return contact.Silence - GatewayRetention
		}
		return contact.Silence
	}
	slices.SortFunc(candidates, func(a, b GatewayContact) int { return cmp.Compare(getRank(a), getRank(b)) })
	contacts, memories := []GatewayContact{}, map[string][]protocol.InFloorMemory{}
	for _, contact := range candidates {
		if listed := memories[contact.Name]; listed == nil || contact.IsLive() && !slices.Contains(listed, contact.Memory) {
			contacts, memories[contact.Name] = append(contacts, contact), append(listed, contact.Memory)
		}
	}
	return contacts
}
