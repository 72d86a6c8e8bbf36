package worker

import (
	"context"
	"os"
	"runtime/debug"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
)

const (
	// maxResultGarbageBytes is the growth of the heap between two collections that the results may cause.
	maxResultGarbageBytes = 128 << 20
	defaultGCPercent      = 100
	minGCPercent          = 10
	heapCheckInterval     = 250 * time.Millisecond
)

// computeGCPercent keeps the garbage collector from doubling a heap that is full of results. They have no pointers, so
// a collection costs no more than without them.
func computeGCPercent(resultBytes int) int {
	return max(defaultGCPercent*maxResultGarbageBytes/max(resultBytes, maxResultGarbageBytes), minGCPercent)
}

// limitHeapGrowth applies computeGCPercent until ctx ends, unless GOGC is set.
func (a *agent) limitHeapGrowth(ctx context.Context) {
	for applied := defaultGCPercent; os.Getenv("GOGC") == "" && ctx.Err() == nil; wait.Sleep(ctx, heapCheckInterval) {
		a.mutex.Lock()
		percent := computeGCPercent(a.host.GetUnfetchedBytes())
		a.mutex.Unlock()
		if percent != applied {
			applied = percent
			debug.SetGCPercent(percent)
		}
	}
}
