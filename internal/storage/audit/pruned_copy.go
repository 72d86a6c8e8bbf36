package audit

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
)

// CopyPrunedFiles copies the file that Prune saves from one shard directory to another, whose log ends at lastIndex.
// It omits a damaged file, which readers ignore, and a file that describes entries after lastIndex.
func CopyPrunedFiles(sourceDirectory, targetDirectory string, lastIndex uint64) error {
	data, err := os.ReadFile(filepath.Join(sourceDirectory, prunedTicketsName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if content, err := DecodeEntryRange(data); err == nil && content.LastIndex <= lastIndex {
		return atomicfile.Write(filepath.Join(targetDirectory, prunedTicketsName), data, 0o600)
	}
	return nil
}
