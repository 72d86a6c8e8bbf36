package guard

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/replication"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// lagLockName is the file that a guard locks while a local log may lack committed entries. An idle shard logs nothing,
// so its files cannot show that. A lock needs no disk write, and ends with its process.
const lagLockName = "lag.lock"

// maintainLagLock holds the lock of lagLockName from the start, and then whenever a replica lags.
func (n *Node) maintainLagLock() {
	for n.ctx.Err() == nil {
		lock, err := vfs.Default.Lock(filepath.Join(n.config.DataDirectory, lagLockName))
		if err == nil { // Otherwise the next round repeats it, if a replica lags.
			n.waitForLagState(false)
			_ = lock.Close() // The file is empty.
		}
		n.waitForLagState(true)
	}
}

func (n *Node) waitForLagState(isLagging bool) {
	for wait.SleepAligned(n.ctx, SuperviseInterval) {
		if n.hasLaggingLog() == isLagging {
			return
		}
	}
}

func (n *Node) hasLaggingLog() bool {
	for _, shard := range n.GetCatalog().Shards {
		if len(shard.Pending) == 0 && n.shouldHost(&shard) && !n.isLogCurrent(shard.ID.Group()) {
			return true
		}
	}
	return !n.isLogCurrent(protocol.ControlGroup)
}

// isLogCurrent reports whether a leader finds that the local replica of a group has the committed entries.
func (n *Node) isLogCurrent(number uint32) bool {
	group := n.GetGroup(number)
	if group == nil {
		return false
	}
	status := group.GetStatus()
	return status.Leader != 0 && slices.ContainsFunc(status.Replicas, func(r replication.Replica) bool {
		return r.ID == n.self && r.Deficit != core.DeficitLog &&
			(r.State == core.StateVoter || r.State == core.StateNonVoter)
	})
}

// waitForCurrentReplicas waits until no process holds the lag lock of directory.
func waitForCurrentReplicas(ctx context.Context, directory string) error {
	for deadline := time.Now().Add(consistencyTimeout); ; {
		if isLagging, err := isFileLocked(filepath.Join(directory, lagLockName)); !isLagging {
			return err
		} else if time.Now().After(deadline) {
			return newStaleSourceError(directory, "has had a replica that is behind or has no leader")
		} else if !wait.Sleep(ctx, captureRetryInterval) {
			return ctx.Err()
		}
	}
}

func newStaleSourceError(directory, symptom string) error {
	return fmt.Errorf("the guard of %s is running, but %s for %s, so its data may be stale: "+
		"back up another guard, or stop this one to copy its data as it is", directory, symptom, consistencyTimeout)
}

// isFileLocked reports whether another process holds a POSIX record lock on path. The holder must not call it,
// because closing the file would release its lock.
func isFileLocked(path string) (bool, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer func() { _ = file.Close() }()
	lock := syscall.Flock_t{Type: syscall.F_RDLCK}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock); err != nil {
		return false, fmt.Errorf("testing the lock of %s: %w", path, err)
	}
	return lock.Type != syscall.F_UNLCK, nil
}

// waitForControlCommit waits until the running guard of directory commits a control entry that it did not have at the
// call. A control leader logs one every control.StepInterval. It returns at once if the guard is stopped.
func waitForControlCommit(ctx context.Context, directory string) error {
	path := filepath.Join(directory, protocol.GetGroupName(protocol.ControlGroup))
	if isRunning, err := isFileLocked(filepath.Join(path, wal.LockName)); !isRunning {
		return err
	}
	initialLastIndex, _, err := readLogIndexes(path)
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(consistencyTimeout); wait.Sleep(ctx, captureRetryInterval); {
		isLastAttempt := time.Now().After(deadline)
		if _, commitIndex, err := readLogIndexes(path); err != nil || commitIndex > initialLastIndex {
			return err
		}
		if isLastAttempt {
			return newStaleSourceError(directory, "has committed no control entry")
		}
	}
	return ctx.Err()
}

func readLogIndexes(path string) (lastIndex, commitIndex uint64, err error) {
	image, err := wal.InspectImage(path)
	if err != nil {
		return 0, 0, err
	}
	contents := image.GetContents()
	return contents.Snapshot.Index + uint64(len(contents.Entries)), contents.State.Commit, image.Close()
}
