package audit

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
)

// CopyPrunedFiles copies the files that Prune saves from one shard directory to another, whose log ends at lastIndex.
// It omits a damaged file, which readers ignore, and a file that describes entries after lastIndex.
func CopyPrunedFiles(sourceDirectory, targetDirectory string, lastIndex uint64) error {
	for _, name := range []string{prunedTicketsName, prunedGatewaysName} {
		data, err := os.ReadFile(filepath.Join(sourceDirectory, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if content, err := DecodeEntryRange(data); err != nil || content.LastIndex > lastIndex {
			continue
		}
		if err := atomicfile.Write(filepath.Join(targetDirectory, name), data, 0o600); err != nil {
			return err
		}
	}
	return nil
}
