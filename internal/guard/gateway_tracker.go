package guard

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// GatewayRetention is the time after its last ping for which a disconnected gateway is still reported.
const GatewayRetention = 10 * time.Minute

// GatewayContact is one guard's view of the gateways that have one certificate name.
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

// gatewayTracker records the gateways' pings for the status. No decision reads it. The zero value is ready.
type gatewayTracker struct {
	mutex   sync.Mutex // protects records and their connectionCount
	records map[string]*gatewayRecord
}

type gatewayRecord struct {
	connectionCount int
	createdAt       time.Time
	lastPing        atomic.Int64 // nanoseconds since createdAt, so that it is monotonic
	profile         atomic.Pointer[protocol.GatewayProfile]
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

// addConnection returns the record of name, which the caller must pass to removeConnection.
func (t *gatewayTracker) addConnection(now time.Time, name string) *gatewayRecord {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.records == nil {
		t.records = map[string]*gatewayRecord{}
	}
	record := t.records[name]
	if record == nil {
		t.deleteExpiredLocked(now)
		record = &gatewayRecord{createdAt: now}
		record.profile.Store(new(protocol.GatewayProfile))
		t.records[name] = record
	}
	record.connectionCount++
	record.recordPing(now)
	return record
}

func (t *gatewayTracker) removeConnection(record *gatewayRecord) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record.connectionCount--
}

func (t *gatewayTracker) deleteExpiredLocked(now time.Time) {
	maps.DeleteFunc(t.records, func(_ string, record *gatewayRecord) bool {
		return record.connectionCount == 0 && record.getSilence(now) > GatewayRetention
	})
}

// listContacts returns the contacts in no particular order.
func (t *gatewayTracker) listContacts(now time.Time) []GatewayContact {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteExpiredLocked(now)
	contacts := make([]GatewayContact, 0, len(t.records))
	for name, record := range t.records {
		contacts = append(contacts, GatewayContact{
			Name:           name,
			IsConnected:    record.connectionCount > 0,
			Silence:        record.getSilence(now),
			GatewayProfile: *record.profile.Load(),
		})
	}
	return contacts
}
