package worker

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// processLock is a file that a process locks while it may have results in memory. The lock outlasts a pause of the
// process, and the kernel releases it after a crash. The zero value is not held.
type processLock struct {
	file *os.File
	path string
}

// acquireProcessLock locks a new file before its path gets prefix, because probeProcessLock removes an unlocked one.
func acquireProcessLock(prefix string) (processLock, error) {
	file, err := os.CreateTemp(filepath.Dir(prefix), "."+filepath.Base(prefix))
	if err != nil {
		return processLock{}, err
	}
	_ = file.Chmod(0o644) // The next process may have another user. Some file systems have no modes.
	path := newUniquePath(prefix)
	if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return processLock{}, errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	return processLock{file: file, path: path}, nil
}

func (l *processLock) release() {
	if l.file != nil {
		_ = os.Remove(l.path) // After an error, probeProcessLock removes it.
		_ = l.file.Close()
	}
	*l = processLock{}
}

// probeProcessLock returns false only with proof that no process holds the lock at path, and then removes its file.
func probeProcessLock(path string) (mayBeHeld bool) {
	file, err := os.Open(path)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	defer func() { _ = file.Close() }()
	if syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) != nil {
		return true
	}
	_ = os.Remove(path) // The next probe tries again.
	return false
}
