package dispatch

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// maxQueueTimeAfterLoss keeps P4: a queued ticket whose gateway or worker has died resolves within 5 s.
const maxQueueTimeAfterLoss = 3 * time.Second

// loss is an event that took a job from its gateway or worker, either of which may have died.
type loss struct {
	// failsAt is when the job fails if it is queued, unless gateway and worker are both alive.
	failsAt protocol.Time
	gateway protocol.Incarnation
	worker  protocol.WorkerID // 0 if the job was queued
}

func (j *Job) recordLoss(now protocol.Time) {
	entry := loss{failsAt: now.Add(maxQueueTimeAfterLoss), gateway: j.Gateway}
	if j.worker != nil {
		entry.worker = j.worker.id
	}
	j.losses = append(j.losses, entry)
}

// removeDisprovedLosses forgets the due losses whose gateway holds the job again and whose worker is live. By then
// the catalog shows a dead worker as silent. It reports whether it removed any.
func (j *Job) removeDisprovedLosses(now protocol.Time, current *catalog.Catalog) bool {
	previousCount := len(j.losses)
	j.losses = slices.DeleteFunc(j.losses, func(entry loss) bool {
		if now < entry.failsAt || entry.gateway != j.Gateway {
			return false
		}
		w := current.GetWorker(entry.worker)
		return entry.worker == 0 || w != nil && w.Liveness == catalog.Live && w.Health == protocol.WorkerHealthy
	})
	return len(j.losses) < previousCount
}
