package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// A link has between minReadLimit and maxReadLimit unanswered Reads. Two keep a slow link busy. The
	// maximum is half of the backlog from which a worker stops pushing small outputs.
	minReadLimit = 2
	maxReadLimit = 32
	// maxReadDelay is how much later than the fastest a Read may be answered before the limit falls.
	// Small results wait behind the answers for about as long.
	maxReadDelay = 10 * time.Millisecond
)

// readQueue shares one link among the calls that read output: in turn among tenants, and in turn among a tenant's
// calls. It keeps only as many Reads unanswered as the link carries without queueing, as TCP Vegas does with segments.
type readQueue struct {
	// tenants have at least one handle each. The first is next.
	tenants []tenantReads
	// sentAt has the times of the unanswered Reads. A worker answers them in order.
	sentAt []time.Duration
	// extraLimit is the limit above minReadLimit.
	extraLimit int
	minLatency time.Duration
}

type tenantReads struct {
	tenant  protocol.TenantID
	handles []uint64
}

func (q *readQueue) push(tenant protocol.TenantID, handle uint64) {
	index := slices.IndexFunc(q.tenants, func(queued tenantReads) bool { return queued.tenant == tenant })
	if index < 0 {
		index = len(q.tenants)
		q.tenants = append(q.tenants, tenantReads{tenant: tenant})
	}
	q.tenants[index].handles = append(q.tenants[index].handles, handle)
}

// pop returns the call that may send a Read now, or 0.
func (q *readQueue) pop() (handle uint64) {
	if len(q.tenants) == 0 || len(q.sentAt) >= minReadLimit+q.extraLimit {
		return 0
	}
	next := q.tenants[0]
	q.tenants = q.tenants[1:]
	if len(next.handles) > 1 {
		q.tenants = append(q.tenants, tenantReads{next.tenant, next.handles[1:]})
	}
	return next.handles[0]
}

func (q *readQueue) recordRead(now time.Duration) { q.sentAt = append(q.sentAt, now) }

func (q *readQueue) recordAnswer(now time.Duration) {
	if len(q.sentAt) == 0 {
		return
	}
	latency := now - q.sentAt[0]
	q.sentAt = q.sentAt[1:]
	if q.minLatency == 0 || latency < q.minLatency {
		q.minLatency = latency
	}
	if latency > q.minLatency+maxReadDelay {
		q.extraLimit = max(q.extraLimit-1, 0)
	} else if len(q.tenants) > 0 {
		q.extraLimit = min(q.extraLimit+1, maxReadLimit-minReadLimit)
	}
}
