package wal

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// describeInode returns a value that a copy of path does not share.
func describeInode(path string) (string, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return "", fmt.Errorf("stat %s: %w", path, err)
	}
	return fmt.Sprintf("%d@%d.%09d", status.Ino, status.Btim.Sec, status.Btim.Nsec), nil
}
