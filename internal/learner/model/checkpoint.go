package model

import (
	"encoding/json"
	"fmt"
	"math"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const checkpointVersion = 1

// Checkpoint is a copy of a model's learned parameters, without load. It marshals to JSON.
type Checkpoint struct {
	Version int                                 `json:"version"`
	Pools   map[protocol.ModelID]poolCheckpoint `json:"pools"`
	Workers map[protocol.WorkerID]filter        `json:"workers"`
}

type poolCheckpoint struct {
	Predictor predictor                            `json:"predictor"`
	Tenants   map[protocol.TenantID]outputEstimate `json:"tenants"`
}

// TakeCheckpoint copies the learned parameters.
func (m *Model) TakeCheckpoint() *Checkpoint {
	checkpoint := &Checkpoint{
		Version: checkpointVersion,
		Pools:   make(map[protocol.ModelID]poolCheckpoint, len(m.pools)),
		Workers: make(map[protocol.WorkerID]filter, len(m.workers)),
	}
	for id, p := range m.pools {
		tenants := make(map[protocol.TenantID]outputEstimate, len(p.tenants))
		for tenantID, t := range p.tenants {
			tenants[tenantID] = t.output
		}
		checkpoint.Pools[id] = poolCheckpoint{p.predictor, tenants}
	}
	for id, w := range m.workers {
		checkpoint.Workers[id] = w.speed
	}
	return checkpoint
}

// Restore returns the model of a marshalled Checkpoint. It proposes no worker until a feed lists them.
func Restore(seed uint64, data []byte) (*Model, error) {
	var checkpoint Checkpoint
	if err := json.Unmarshal(data, &checkpoint); err != nil {
		return nil, fmt.Errorf("invalid checkpoint: %w", err)
	}
	if checkpoint.Version != checkpointVersion {
		return nil, fmt.Errorf("checkpoint has version %d, expected %d", checkpoint.Version, checkpointVersion)
	}
	m := New(seed)
	for id, saved := range checkpoint.Pools {
		if !saved.Predictor.isValid() {
			return nil, fmt.Errorf("checkpoint has a parameter of model %d out of range", id)
		}
		p := m.getPool(id)
		p.predictor = saved.Predictor
		p.updateUnitSeconds()
		p.updateFactors()
		for tenantID, output := range saved.Tenants {
			if !isInRange(output.LimitFraction.Mean, 0, 1) || !isInRange(output.UnlimitedTokens.Mean, 0, math.MaxUint32) {
				return nil, fmt.Errorf("checkpoint has a parameter of tenant %d out of range", tenantID)
			}
			p.getTenant(tenantID).output = output
		}
	}
	for id, speed := range checkpoint.Workers {
		if !speed.isValid() {
			return nil, fmt.Errorf("checkpoint has a parameter of worker %d out of range", id)
		}
		m.workers[id] = &worker{id: id, speed: speed}
	}
	return m, nil
}

func (p *predictor) isValid() bool {
	const logLimit = 100
	return p.Costs.isValid() && isInRange(p.NoiseVariance, minNoiseVariance, logLimit) &&
		isInRange(p.MeanSeconds, 0, maxSeconds) &&
		isInRange(max(math.Abs(p.MedianOffset), math.Abs(p.P99Offset), math.Abs(p.LogTailSeconds)), 0, logLimit) &&
		p.SampleCount < math.MaxInt64
}

func isInRange(value, lower, upper float64) bool { return value >= lower && value <= upper }
