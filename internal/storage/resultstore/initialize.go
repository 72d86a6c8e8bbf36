package resultstore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// maxVoteAge is the age, against the caller's own vote, from which another is of a process that has ended.
const maxVoteAge = 30 * time.Second

// ErrNoMajority says that too few workers have shown that they see the same directory.
var ErrNoMajority = errors.New("the directory may be an empty mount point")

// Vote is a process's part in the initialization of a directory.
type Vote struct {
	// Process is a file name that stays the same when the process restarts.
	Process string
	// WorkerCount of the cluster's TotalWorkerCount are the process's own.
	WorkerCount, TotalWorkerCount int
}

// Initialize is Probe for a new store, regardless of RequiresMarker. One process cannot tell a new directory from an
// empty mount point, so a directory gets its marker only once most workers have written their votes into it.
func (s *Store) Initialize(ctx context.Context, vote Vote) error {
	return s.recordPreparation(runActionWithinDeadline(ctx, s, func() error {
		if !s.IsDirectory() {
			return s.writeAndSync(ctx, s.prefix+markerKey, writeMarker)
		}
		votesKey := strings.TrimSuffix(s.prefix, "/") + "-votes"
		if _, err := os.Stat(s.GetPath(markerKey)); err != nil {
			if err := s.castVote(ctx, votesKey, vote); err != nil {
				return err
			}
		}
		if err := s.writeAndSync(ctx, s.prefix+markerKey, writeMarker); err != nil {
			return err
		}
		_ = os.RemoveAll(filepath.Join(s.location.Path, votesKey)) // A vote that remains has no effect.
		return nil
	}))
}

// castVote returns ErrNoMajority unless the recent votes under votesKey are those of most workers.
func (s *Store) castVote(ctx context.Context, votesKey string, vote Vote) error {
	directory, ownName := filepath.Join(s.location.Path, votesKey), fmt.Sprint(vote.WorkerCount, "-", vote.Process)
	if err := s.writeAndSync(ctx, path.Join(votesKey, ownName+".vote"), writeMarker); err != nil {
		return err
	}
	own, statErr := os.Stat(filepath.Join(directory, ownName+".vote"))
	entries, err := os.ReadDir(directory)
	if err = errors.Join(statErr, err); err != nil {
		return err
	}
	countsByProcess, workerCount := map[string]int{}, 0
	for _, entry := range entries {
		countText, process, _ := strings.Cut(entry.Name(), "-")
		count, _ := strconv.Atoi(countText) // Another file counts as 0.
		info, err := entry.Info()
		if err == nil && path.Ext(process) == ".vote" && own.ModTime().Sub(info.ModTime()) < maxVoteAge {
			workerCount += max(count-countsByProcess[process], 0)
			countsByProcess[process] = max(count, countsByProcess[process])
		}
	}
	if 2*workerCount <= vote.TotalWorkerCount {
		return fmt.Errorf("%w: %d of %d workers have written to it, and most must", ErrNoMajority, workerCount,
			vote.TotalWorkerCount)
	}
	return nil
}
