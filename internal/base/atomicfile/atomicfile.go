// Package atomicfile replaces files so that a reader, or a restart after power loss,
// sees either the old content or the new content.
package atomicfile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Write durably replaces the file at path with data and sets its permissions to mode.
func Write(path string, data []byte, mode fs.FileMode) error {
	return WriteFunc(path, mode, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

// WriteFunc is Write for content that write produces.
func WriteFunc(path string, mode fs.FileMode, write func(io.Writer) error) error {
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	if err = errors.Join(file.Chmod(mode), write(file), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return SyncDirectory(vfs.Default, directory)
}

// SyncDirectory makes the creations, renames and removals in the directory at path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
