// Package pidfile records a process ID in a file that the process keeps locked. The kernel releases
// the lock when the process exits, so a stale file is never mistaken for a running process.
package pidfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"
	"time"
)

const retryInterval = 10 * time.Millisecond

// Acquire locks the file at path and writes the caller's process ID to it. It waits up to timeout
// for a previous holder to exit. Closing the result releases the lock.
func Acquire(path string, timeout time.Duration) (io.Closer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(timeout); ; time.Sleep(retryInterval) {
		owner, err := lockFile(file, syscall.LOCK_EX)
		if err == nil && owner == nil {
			break
		}
		if err == nil && time.Now().After(deadline) {
			err = fmt.Errorf("%s is locked by running process %d", path, *owner)
		}
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	if err = file.Truncate(0); err == nil {
		_, err = file.WriteAt(fmt.Appendln(nil, os.Getpid()), 0)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// FindOwner returns the ID of the running process that holds the file at path, or 0.
func FindOwner(path string) (int, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	owner, err := lockFile(file, syscall.LOCK_SH)
	if owner == nil {
		return 0, err
	}
	return *owner, nil
}

// lockFile takes the lock without blocking. If another process holds it, lockFile returns the
// recorded process ID, which is 0 until the holder has written it.
func lockFile(file *os.File, mode int) (owner *int, err error) {
	if err := syscall.Flock(int(file.Fd()), mode|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, err
	}
	var pid int
	_, _ = fmt.Fscan(io.NewSectionReader(file, 0, 32), &pid)
	return &pid, nil
}
