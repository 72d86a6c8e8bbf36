package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

// PrunedFiles are the files that Prune saves in the shard directory with this path: its prefix rollups and its
// PrunedTickets. They cannot be recomputed, so backups and new replicas get a copy. It is a replication.PrunedFiles.
type PrunedFiles string

// IsComplete reports whether the directory has a rollup of all its pruned entries, or cannot be listed yet.
func (p PrunedFiles) IsComplete() bool {
	reader, err := wal.OpenReaderAfterGaps(string(p))
	return err != nil || reader.Start.Index == 0 || p.findRollupEnd() != 0
}

// findRollupEnd returns the last index of the rollup of the pruned entries, or 0.
func (p PrunedFiles) findRollupEnd() (lastIndex uint64) {
	if reader, err := wal.OpenReaderAfterGaps(string(p)); err == nil && reader.Start.Index != 0 {
		_, lastIndex = newSummaryFiles(reader, string(p)).readPrunedRollup()
	}
	return lastIndex
}

// Export passes each intact file to send, except for the rollups that end before minIndex.
func (p PrunedFiles) Export(minIndex uint64, send func(file []byte) error) error {
	names, err := listPrefixRollups(string(p))
	if err != nil {
		return err
	}
	for _, name := range append(names, prunedTicketsName) {
		if name != prunedTicketsName && parsePrefixEnd(name) < minIndex {
			continue
		}
		data, err := os.ReadFile(filepath.Join(string(p), name))
		if errors.Is(err, fs.ErrNotExist) && name != prunedTicketsName {
			return p.Export(minIndex, send) // A prune has replaced it with a longer one.
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if content, err := DecodeEntryRange(data); err == nil {
			file := EntryRange{LastIndex: content.LastIndex, Entries: []wal.Entry{{Data: []byte(name)}, {Data: data}}}
			if err := send(file.Encode()); err != nil {
				return err
			}
		}
	}
	return nil
}

// Import durably stores a file from Export. A rollup's name has the hash chain at its end, so readers ignore one of
// another history.
func (p PrunedFiles) Import(file []byte) error {
	content, err := DecodeEntryRange(file)
	if err != nil {
		return err
	} else if len(content.Entries) != 2 {
		return fmt.Errorf("a pruned file has %d parts, expected a name and its content", len(content.Entries))
	}
	switch name, data := string(content.Entries[0].Data), content.Entries[1].Data; {
	case name == prunedTicketsName:
		return p.addPrunedTickets(data, content.LastIndex)
	case parsePrefixEnd(name) != 0:
		return (&summaryFiles{paths: []string{string(p)}}).writeFile(name, data)
	default:
		return fmt.Errorf("a pruned file has the unknown name %q", name)
	}
}

// addPrunedTickets merges the file data of another directory, which may have pruned up to another index.
func (p PrunedFiles) addPrunedTickets(data []byte, prunedIndex uint64) error {
	path := filepath.Join(string(p), prunedTicketsName)
	stored, added := PrunedTickets{}, PrunedTickets{}
	isStored := readPrunedFile(path, &stored)
	storedCount := len(stored)
	decodePrunedFile(data, &added)
	if maps.Copy(stored, added); isStored && len(stored) == storedCount {
		return nil
	}
	return writePrunedFile(path, prunedIndex, stored)
}

// CopyPrunedFiles copies the PrunedFiles of one shard directory to another, whose log ends at lastIndex.
// It omits a file that describes entries after lastIndex, and fails if the target needs that file.
func CopyPrunedFiles(sourceDirectory, targetDirectory string, lastIndex uint64) error {
	source, target := PrunedFiles(sourceDirectory), PrunedFiles(targetDirectory)
	err := source.Export(0, func(file []byte) error {
		if content, err := DecodeEntryRange(file); err != nil || content.LastIndex > lastIndex {
			return err
		}
		return target.Import(file)
	})
	if err == nil && source.findRollupEnd() > lastIndex && !target.IsComplete() {
		return fmt.Errorf("%s was pruned beyond index %d during the copy: repeat the command", sourceDirectory, lastIndex)
	}
	return err
}
