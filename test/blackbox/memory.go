package blackbox

import (
	"os"
	"runtime"
	"runtime/debug"
	"time"
)

// ReserveMemory keeps the client's own stalls out of the record. It maps byteCount of heap, because on a virtual
// machine the first write to a page is slow, and leaves garbage collection to RunLoad until the heap is four times
// that. Paced by the live heap, the collector would run just as an outage multiplies the goroutines, and stall them for
// up to 200 ms. See journal/independent-check.md. restoreCollector restores the collector's previous settings.
func ReserveMemory(byteCount int64) (restoreCollector func()) {
	previousPercent := debug.SetGCPercent(-1)
	previousLimit := debug.SetMemoryLimit(4 * byteCount)
	pages := make([]byte, byteCount)
	for i := 0; i < len(pages); i += os.Getpagesize() {
		pages[i] = 1
	}
	runtime.GC()
	return func() {
		debug.SetGCPercent(previousPercent)
		debug.SetMemoryLimit(previousLimit)
	}
}

// collectGarbage runs the collector every 5 s, unless more than offeredRPS / 4 attempts are open.
func (l *load) collectGarbage(offeredRPS int) {
	for l.waitFor(5 * time.Second) {
		if 4*l.openCount.Load() < int64(offeredRPS) {
			runtime.GC()
		}
	}
}
