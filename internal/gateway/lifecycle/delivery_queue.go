package lifecycle

import (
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

var readLimits = windowLimits{
	MinBytes: minReadLimit * protocol.OutputBlockBytes,
	MaxBytes: maxReadLimit * protocol.OutputBlockBytes,
	MaxDelay: maxReadDelay,
}

// readQueue shares one link among the calls that read output: in turn among tenants, and in turn among a tenant's
// calls. Each Read counts as a whole block in the window.
type readQueue struct {
	tenants tenantQueue
	window  window
}

func (q *readQueue) push(tenant protocol.TenantID, handle uint64) { q.tenants.push(tenant, handle) }

// pop returns the call that may send a Read now, or 0.
func (q *readQueue) pop() (handle uint64) {
	if len(q.tenants) == 0 || !q.window.hasRoom(readLimits) {
		return 0
	}
	return q.tenants.pop()
}

func (q *readQueue) recordRead(now time.Duration) {
	q.window.recordBlock(now, protocol.OutputBlockBytes)
}

func (q *readQueue) recordAnswer(now time.Duration) {
	q.window.recordAnswer(now, readLimits, len(q.tenants) > 0)
}
