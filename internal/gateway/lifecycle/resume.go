package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// After a pause, the gateway reads its workers' frames and its clients' disconnects in any order. Any frame to a worker
// would confirm, and so bill, keyless completions. The first is therefore protocol.FrameResumeStart.

const (
	// minPauseDuration is the least time without uptime that counts as a pause.
	minPauseDuration = 200 * time.Millisecond
	// The unread input grows with the pause, so the resume period is its duration divided by resumePeriodDivisor.
	resumePeriodDivisor = 4
)

// resumePeriod lasts until the uptime end, before which disconnects from a pause may be unread. It is then zero.
type resumePeriod struct{ duration, end time.Duration }

func (w *WorkerClient) startResumePeriod(pauseDuration time.Duration) {
	hasCalls := false
	for _, link := range w.links.all {
		if link.connected && len(link.calls) > 0 {
			link.isResuming, hasCalls = true, true
			w.output.SendToWorker(link, protocol.FrameResumeStart, &protocol.Ping{})
		}
	}
	// Only a much longer pause restarts a period, so that a starved gateway still gets its completions.
	duration := min(pauseDuration/resumePeriodDivisor, protocol.MaxResumePeriod)
	if hasCalls && duration > 2*w.resumePeriod.duration {
		w.resumePeriod = resumePeriod{duration: duration, end: w.uptime + duration}
	} else if w.resumePeriod.end > w.uptime+duration {
		// pauseDuration counts toward the current period, but what remains is at least this pause's own period.
		w.resumePeriod.end = max(w.resumePeriod.end-pauseDuration, w.uptime+duration)
	}
}

func (w *WorkerClient) tickResumePeriod() {
	if w.resumePeriod.end == 0 || w.uptime < w.resumePeriod.end {
		return
	}
	w.resumePeriod = resumePeriod{}
	for _, link := range w.links.all {
		if link.connected && link.isResuming {
			link.isResuming = false
			w.output.SendToWorker(link, protocol.FrameResumeEnd, &protocol.Ping{})
		}
	}
}
