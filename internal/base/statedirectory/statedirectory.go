// Package statedirectory locates the files that a node keeps on its machine, outside any data directory.
package statedirectory

import (
	"os"
	"path/filepath"
)

// Find returns floorguard/name in $XDG_STATE_HOME or its default. That is on the machine's own disk, so the rollback
// of a data volume leaves it unchanged.
func Find(name string) (string, error) {
	if directory := os.Getenv("XDG_STATE_HOME"); directory != "" {
		return filepath.Join(directory, "floorguard", name), nil
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local", "state", "floorguard", name), err
}
