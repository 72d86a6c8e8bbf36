package learner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/learner/model"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const checkpointNameFormat = "shard-%d.json"

// loadCheckpoints restores each shard's model. A model can be learned again, so
// an unreadable checkpoint is reported and skipped.
func (s *server) loadCheckpoints() error {
	directory := s.config.DataDirectory
	if directory == "" {
		return nil
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("learner data directory: %w", err)
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return fmt.Errorf("learner data directory: %w", err)
	}
	for _, entry := range entries {
		var id protocol.ShardID
		if _, err := fmt.Sscanf(
			entry.Name(),
			checkpointNameFormat,
			&id,
		); err != nil ||
			entry.Name() != fmt.Sprintf(checkpointNameFormat, id) {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		restored, err := readCheckpoint(path)
		if err != nil {
			s.config.Logger.Warn("checkpoint ignored; the shard's model starts untrained", "path", path, "error", err)
			continue
		}
		s.shards[id] = newShard(restored)
		s.config.Logger.Info("checkpoint restored", "path", path, "sample_count", restored.GetStatistics().SampleCount)
	}
	return nil
}

func readCheckpoint(path string) (*model.Model, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return model.Restore(rand.Uint64(), data)
}

// saveCheckpointsUntil saves periodically until ctx is cancelled. A failure does not stop the learner.
func (s *server) saveCheckpointsUntil(ctx context.Context) {
	ticker := time.NewTicker(s.config.CheckpointInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if err := s.saveCheckpoints(); err != nil {
			s.metrics.checkpointFailures.Inc()
			s.config.Logger.Error("checkpoint failed", "error", err)
		}
	}
}

func (s *server) saveCheckpoints() (result error) {
	if s.config.DataDirectory == "" {
		return nil
	}
	for id, saved := range s.copyShards() {
		saved.mutex.Lock()
		checkpoint := saved.advisor.Model.TakeCheckpoint()
		saved.mutex.Unlock()
		data, err := json.Marshal(checkpoint)
		if err == nil {
			err = atomicfile.Write(filepath.Join(s.config.DataDirectory, fmt.Sprintf(checkpointNameFormat, id)), data, 0o600)
		}
		if err != nil {
			result = errors.Join(result, fmt.Errorf("save the checkpoint of shard %d: %w", id, err))
		}
	}
	return result
}

func (s *server) copyShards() map[protocol.ShardID]*shard {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.shards)
}
