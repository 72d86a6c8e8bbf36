package history

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/zstd"
)

// compressedSuffix marks a file in the Zstandard format.
const compressedSuffix = ".zst"

// findRecords returns path or, if only that exists, the path of its compressed copy.
func findRecords(path string) string {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(path + compressedSuffix); err == nil {
			return path + compressedSuffix
		}
	}
	return path
}

// OpenRecords returns the uncompressed content of the file at path, or of its compressed copy.
func OpenRecords(path string) (io.ReadCloser, error) {
	path = findRecords(path)
	file, err := os.Open(path)
	if err != nil || !strings.HasSuffix(path, compressedSuffix) {
		return file, err
	}
	decoder, err := zstd.NewReader(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return compressedFile{decoder, file}, nil
}

type compressedFile struct {
	*zstd.Decoder
	file *os.File
}

func (c compressedFile) Close() error {
	c.Decoder.Close()
	return c.file.Close()
}

// ListAuditPaths returns the files of the audit export: AuditFile, or any number of audit-NAME.jsonl.zst
// that each hold one range of time.
func ListAuditPaths(directory string) ([]string, error) {
	paths, err := fs.Glob(os.DirFS(directory), "audit*.jsonl"+compressedSuffix)
	for index, name := range paths {
		paths[index] = filepath.Join(directory, name)
	}
	return paths, err
}
