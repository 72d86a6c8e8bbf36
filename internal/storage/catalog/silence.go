package catalog

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Silence sets the Liveness and MissedSince of Count workers with consecutive IDs. An
// election or a congested link changes these for thousands of workers at once, and every
// gateway receives each change. It never changes which workers count as capacity.
type Silence struct {
	First, Count protocol.WorkerID
	Liveness     Liveness
	MissedSince  time.Duration
}

// Code implements codec.Codable.
func (s *Silence) Code(c *codec.Coder) {
	codec.Uint(c, &s.First)
	codec.Uint(c, &s.Count)
	codec.Uint(c, &s.Liveness)
	codec.Duration(c, &s.MissedSince)
}

// AppendSilence adds the state of a worker whose ID is above all those in silences.
func AppendSilence(silences []Silence, worker *Worker) []Silence {
	if len(silences) > 0 {
		if last := &silences[len(silences)-1]; last.First+last.Count == worker.ID && last.Liveness == worker.Liveness &&
			last.MissedSince == worker.MissedSince {
			last.Count++
			return silences
		}
	}
	return append(
		silences,
		Silence{First: worker.ID, Count: 1, Liveness: worker.Liveness, MissedSince: worker.MissedSince},
	)
}

func applyWorkers(workers List[Worker], change *Change, overwritesSilences bool) List[Worker] {
	editor := listEditor[Worker]{List: workers, original: workers}
	for _, worker := range change.Workers {
		*editor.editElement(uint64(worker.ID)) = worker
	}
	for _, silence := range change.Silences {
		for id := uint64(silence.First); id-uint64(silence.First) < uint64(silence.Count); id++ {
			worker := editor.Get(id)
			if worker == nil {
				break // AppendSilence joins only existing workers.
			}
			if !overwritesSilences {
				worker = editor.editElement(id)
			}
			worker.Liveness, worker.MissedSince = silence.Liveness, silence.MissedSince
		}
	}
	for _, id := range change.RemovedWorkers {
		editor.removeElement(uint64(id))
	}
	return editor.List
}
