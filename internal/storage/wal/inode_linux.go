package wal

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// describeInode returns a value that a copy of path does not share. It includes the creation time,
// because inode numbers are reused, and omits the device number, which a reboot can change.
func describeInode(path string) (string, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return "", fmt.Errorf("statx %s: %w", path, err)
	}
	return fmt.Sprintf("%d@%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec), nil
}
