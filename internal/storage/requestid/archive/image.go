package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
)

// Image is a consistent state of an archive that another process may have open.
type Image struct {
	manifest *manifest  // nil for an empty archive
	files    []vfs.File // by run; open, so that a merge may remove them
}

// CaptureImage captures the archive in directory. After a concurrent merge it fails with fs.ErrNotExist,
// and can be repeated.
func CaptureImage(directory string) (*Image, error) {
	current := filepath.Join(directory, currentName)
	captured, err := readManifest(vfs.Default, current)
	if errors.Is(err, fs.ErrNotExist) {
		if runs, _ := filepath.Glob(filepath.Join(current, "*"+runSuffix)); len(runs) == 0 {
			return new(Image), nil
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", current, err)
	}
	image := &Image{manifest: &captured}
	for _, info := range captured.runs {
		file, err := vfs.Default.Open(filepath.Join(current, info.getName()))
		if err != nil {
			return nil, errors.Join(err, image.Close())
		}
		image.files = append(image.files, file)
	}
	return image, nil
}

// GetGeneration returns the latest generation in the image, or 0.
func (i *Image) GetGeneration() uint64 {
	if i.manifest == nil {
		return 0
	}
	return i.manifest.generation
}

// Write creates an archive in directory. Open and Scrub verify it.
func (i *Image) Write(directory string) error {
	if i.manifest == nil {
		return nil
	}
	current := filepath.Join(directory, currentName)
	if err := vfs.Default.MkdirAll(current, 0o700); err != nil {
		return err
	}
	for index, info := range i.manifest.runs {
		if err := writeSyncedFile(vfs.Default, filepath.Join(current, info.getName()), i.files[index]); err != nil {
			return err
		}
	}
	return errors.Join(i.manifest.write(vfs.Default, current), atomicfile.SyncDirectory(vfs.Default, directory))
}

// Close releases the image's files.
func (i *Image) Close() (err error) {
	for _, file := range i.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

func writeSyncedFile(fileSystem vfs.FS, path string, content io.Reader) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writeBytes})
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Sync(), file.Close())
}
