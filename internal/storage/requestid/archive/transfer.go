package archive

import (
	"archive/tar"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
)

// The entries of an archive's directory.
const (
	lockName    = "lock"
	currentName = "current"
	// importedName is a complete import that has yet to replace currentName.
	importedName = "imported"
	// temporaryPrefix starts the name of an export or an incomplete import.
	temporaryPrefix = "temporary-"
)

// trailerName is the last file of an export. It marks the stream as complete, and names its version.
var trailerName = fmt.Sprintf("end-of-export-v%d", formatVersion)

// Export writes all generations added so far, as a tar stream of the manifest and the runs.
func (a *Archive) Export(output io.Writer) (err error) {
	if err := a.Sync(a.GetGeneration()); err != nil {
		return err
	}
	checkpoint := a.getPath(temporaryPrefix + rand.Text())
	defer func() { err = errors.Join(err, a.fileSystem.RemoveAll(checkpoint)) }()
	if err := a.createCheckpoint(checkpoint); err != nil {
		return err
	}
	names, err := a.fileSystem.List(checkpoint)
	if err != nil {
		return err
	}
	// The trailer waits for the checksums, so that a peer never imports damage.
	ctx, cancel := context.WithCancel(context.Background())
	var verification errgroup.Group
	verification.Go(func() error { return a.verifyCheckpoint(ctx, checkpoint, rate.Inf) })
	defer func() { cancel(); _ = verification.Wait() }()
	writer := tar.NewWriter(output)
	for _, name := range names {
		if err := a.exportFile(writer, a.fileSystem.PathJoin(checkpoint, name)); err != nil {
			return err
		}
	}
	if err := verification.Wait(); err != nil {
		return err
	}
	return errors.Join(writer.WriteHeader(&tar.Header{Name: trailerName}), writer.Close())
}

func (a *Archive) createCheckpoint(directory string) error {
	a.storeMutex.RLock()
	defer a.storeMutex.RUnlock()
	if err := a.Err(); err != nil {
		return err
	}
	return a.store.linkFiles(directory)
}

func (a *Archive) exportFile(writer *tar.Writer, path string) (err error) {
	file, err := a.fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := writer.WriteHeader(&tar.Header{Name: a.fileSystem.PathBase(path), Size: info.Size()}); err != nil {
		return err
	}
	_, err = io.Copy(writer, file)
	return err
}

// Import replaces the content, damaged or not, with an Export's. It is atomic, and
// durable on return. A truncated stream changes nothing, and nor does one with no later generation than
// an intact archive has. Calls must not overlap.
func (a *Archive) Import(input io.Reader) (err error) {
	incoming := a.getPath(temporaryPrefix + rand.Text())
	defer func() { err = errors.Join(err, a.fileSystem.RemoveAll(incoming)) }()
	if err := a.receiveFiles(tar.NewReader(input), incoming); err != nil {
		return fmt.Errorf("import request ID archive: %w", err)
	}
	received, err := openStore(a.environment, incoming, nil)
	if err == nil {
		err = received.close()
	}
	if err != nil {
		return fmt.Errorf("import request ID archive: %w", err)
	}
	if !a.beginImport(received.manifest.generation) {
		return a.Sync(received.manifest.generation)
	}
	defer a.endImport()
	return a.replaceStore(incoming)
}

// beginImport blocks Add and reports true, unless the archive is intact and has generation already.
func (a *Archive) beginImport(generation uint64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isImporting = a.err != nil || a.latest < generation
	return a.isImporting
}

func (a *Archive) endImport() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isImporting = false
	a.changed.Broadcast()
}

// replaceStore makes the verified store in the directory incoming current.
func (a *Archive) replaceStore(incoming string) error {
	a.storeMutex.Lock()
	defer a.storeMutex.Unlock()
	if errors.Is(a.Err(), ErrClosed) {
		return ErrClosed
	}
	if err := a.fileSystem.Rename(incoming, a.getPath(importedName)); err != nil {
		return err
	}
	if err := a.stop(); err != nil {
		a.logger.Warn("closing the replaced request ID archive failed", "error", err)
	}
	for attempt := 0; ; attempt++ {
		err := a.start()
		if err == nil || errors.Is(a.Err(), ErrClosed) {
			return a.Err()
		}
		if attempt == 0 {
			a.logger.Warn("opening the imported request ID archive failed and will be retried", "error", err)
		}
		time.Sleep(retryDelay)
	}
}

func (a *Archive) receiveFiles(reader *tar.Reader, directory string) error {
	if err := a.fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for {
		header, err := reader.Next()
		switch {
		case errors.Is(err, io.EOF):
			return fmt.Errorf("no %s in the stream: %w", trailerName, io.ErrUnexpectedEOF)
		case err != nil:
			return err
		case header.Name == trailerName:
			if _, err := reader.Next(); !errors.Is(err, io.EOF) {
				return errors.Join(errors.New("data after the end of the export"), err)
			}
			return atomicfile.SyncDirectory(a.fileSystem, directory)
		case !filepath.IsLocal(header.Name) || filepath.Base(header.Name) != header.Name:
			return fmt.Errorf("invalid file name %q", header.Name)
		}
		if err := writeSyncedFile(a.fileSystem, a.fileSystem.PathJoin(directory, header.Name), reader); err != nil {
			return err
		}
	}
}

// prepareCurrent makes a complete import current, also one that a crash interrupted, or creates an empty directory.
func (a *Archive) prepareCurrent() error {
	imported, current := a.getPath(importedName), a.getPath(currentName)
	if _, err := a.fileSystem.Stat(imported); err == nil {
		if err := atomicfile.SyncDirectory(a.fileSystem, a.directory); err != nil {
			return err
		}
		if err := a.fileSystem.RemoveAll(current); err != nil {
			return err
		}
		if err := a.fileSystem.Rename(imported, current); err != nil {
			return err
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(a.fileSystem.MkdirAll(current, 0o700), atomicfile.SyncDirectory(a.fileSystem, a.directory))
}

// removeTemporaries deletes the exports and imports that a crash interrupted.
func (a *Archive) removeTemporaries() error {
	names, err := a.fileSystem.List(a.directory)
	for _, name := range names {
		if strings.HasPrefix(name, temporaryPrefix) {
			err = errors.Join(err, a.fileSystem.RemoveAll(a.getPath(name)))
		}
	}
	return err
}
