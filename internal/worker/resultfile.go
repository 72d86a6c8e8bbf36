package worker

import (
	"bufio"
	"compress/gzip"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// resultFileName, with a suffix, is in Config.DataDirectory from a graceful shutdown until the next start. It holds one
// gob value for each core.UnfetchedResult.
// gob tolerates the fields of another release, and gzip's framing adds a checksum.
const resultFileName = "unfetched-results"

// fetchedFileName has the same lifetime and format, and holds the cache for retries.
const fetchedFileName = "fetched-results"

const (
	lockFileName        = "process-lock"
	unfetchedLogMessage = "saving unfetched results"
	fetchedLogMessage   = "saving fetched results"
)

// resultFiles are the paths of one worker's saved results.
type resultFiles struct {
	// unfetched, fetched and lock are prefixes for newUniquePath. No file is ever replaced, so a process cannot overwrite
	// or remove results that it has not read.
	unfetched, fetched, lock string
	// legacy has the unfetched results of release 0.3.0, which did not record their owner.
	legacy string
	// legacyDirectory is common to the cluster's workers, and contains legacyMarker.
	legacyDirectory, legacyMarker string
}

// newResultFiles derives the suffix from the cluster ID and the worker's name: ticket IDs repeat in other clusters, and
// gateways ask only a worker of the same name.
func newResultFiles(config *Config) resultFiles {
	owner := sha256.Sum256(fmt.Appendf(nil, "%q %q", config.Credentials.GetClusterID(), config.listWorkerNames()[0]))
	suffix := fmt.Sprintf("-%x", owner[:16])
	cluster := sha256.Sum256([]byte(config.Credentials.GetClusterID()))
	legacyDirectory := filepath.Join(config.DataDirectory, fmt.Sprintf("legacy-results-%x", cluster[:16]))
	return resultFiles{
		unfetched:       filepath.Join(config.DataDirectory, resultFileName+suffix),
		fetched:         filepath.Join(config.DataDirectory, fetchedFileName+suffix),
		lock:            filepath.Join(config.DataDirectory, lockFileName+suffix),
		legacy:          filepath.Join(config.DataDirectory, resultFileName),
		legacyDirectory: legacyDirectory,
		legacyMarker:    filepath.Join(legacyDirectory, "loaded"+suffix),
	}
}

// newUniquePath returns a path with prefix that sorts after those of earlier calls, unless the clock has gone back.
func newUniquePath(prefix string) string {
	return fmt.Sprintf("%s-%016x-%016x", prefix, time.Now().UnixNano(), rand.Uint64())
}

// workerCountSeparator precedes the writer's Config.Count at the end of a path of saveResults.
const workerCountSeparator = "-count-"

// parseWorkerCount returns 0 if path has no count.
func parseWorkerCount(path string) int {
	_, suffix, _ := strings.Cut(filepath.Base(path), workerCountSeparator)
	count, _ := strconv.Atoi(suffix)
	return count
}

// listPaths returns the existing paths with prefix, in ascending order.
func listPaths(prefix string) (paths []string, err error) {
	directory, namePrefix := filepath.Dir(prefix), filepath.Base(prefix)
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("--data-dir: %w", err)
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), namePrefix) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, nil
}

// maxUnsyncedBytes bounds one fsync of a result file, which delays the commits of a guard on the same disk.
const maxUnsyncedBytes = 16 << 20

// syncingWriter syncs destination after each maxUnsyncedBytes, if it is a file.
type syncingWriter struct {
	destination   io.Writer
	unsyncedBytes int
}

func (w *syncingWriter) Write(data []byte) (int, error) {
	count, err := w.destination.Write(data)
	w.unsyncedBytes += count
	file, isFile := w.destination.(interface{ Sync() error })
	if err != nil || !isFile || w.unsyncedBytes < maxUnsyncedBytes {
		return count, err
	}
	w.unsyncedBytes = 0
	return count, file.Sync()
}

func writeResults(destination io.Writer, results []core.UnfetchedResult) error {
	buffered := bufio.NewWriter(&syncingWriter{destination: destination})
	framed, err := gzip.NewWriterLevel(buffered, gzip.NoCompression)
	if err != nil {
		return err
	}
	encoder := gob.NewEncoder(framed)
	for index := range results {
		if err := encoder.Encode(&results[index]); err != nil {
			return err
		}
	}
	return errors.Join(framed.Close(), buffered.Flush())
}

// readResults returns all results or none, since the checksum follows the last.
func readResults(source io.Reader) (results []core.UnfetchedResult, err error) {
	framed, err := gzip.NewReader(source)
	if err != nil {
		return nil, err
	}
	decoder := gob.NewDecoder(framed)
	for {
		var result core.UnfetchedResult
		err := decoder.Decode(&result)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	// gob also reports io.EOF for some damaged values, before the checksum.
	if _, err := io.Copy(io.Discard, framed); err != nil {
		return nil, err
	}
	return results, nil
}

// removeResultFile tolerates a missing file and an empty path.
func removeResultFile(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// writeResultFile writes results to a new file with prefix. Without results, it returns an empty path.
func (a *agent) writeResultFile(prefix, logMessage string, results []core.UnfetchedResult) (path string, err error) {
	return a.writeResultsToPath(newUniquePath(prefix), logMessage, results)
}

func (a *agent) writeResultsToPath(path, logMessage string, results []core.UnfetchedResult) (string, error) {
	if len(results) == 0 {
		return "", nil
	}
	a.config.Logger.Info(logMessage, "path", path, "count", len(results))
	return path, atomicfile.WriteFunc(path, 0o600, func(file io.Writer) error { return writeResults(file, results) })
}

// readResultFile returns no results and no error if the file is missing or damaged.
func (a *agent) readResultFile(path string) ([]core.UnfetchedResult, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("--data-dir: %w", err)
	}
	defer func() { _ = file.Close() }()
	results, err := readResults(file)
	if _, isIOError := errors.AsType[*fs.PathError](err); isIOError { // The file may be intact.
		return nil, fmt.Errorf("--data-dir: %w", err)
	} else if err != nil {
		a.config.Logger.Error("the saved results are damaged, and are dropped", "path", path, "error", err)
	}
	info, err := file.Stat()
	if err != nil {
		return nil, fmt.Errorf("--data-dir: %w", err)
	}
	excludeDowntime(results, info.ModTime(), a.config.Limits.ResultRetention)
	if filepath.Base(path) == resultFileName { // Only release 0.3.0 adds no suffix.
		for index := range results {
			results[index].IsLegacy, results[index].LegacySavedAt = true, protocol.Time(info.ModTime().UnixMicro())
		}
	}
	return results, nil
}

// saveResults writes the unfetched results to the data directory, and then removes their earlier copies.
func (a *agent) saveResults() error {
	var results []core.UnfetchedResult
	a.Update(func(now protocol.Time, host *core.Host) { results = host.ListUnfetchedResults(now) })
	path := newUniquePath(a.files.unfetched) + workerCountSeparator + strconv.Itoa(a.config.Count)
	path, err := a.writeResultsToPath(path, unfetchedLogMessage, results)
	if err != nil {
		return err
	}
	a.takeover.mutex.Lock()
	previousPaths := append([]string{a.takeover.savedPath}, a.takeover.copiedPaths...)
	a.takeover.savedPath = path
	for _, result := range results {
		a.takeover.markSaved(result)
	}
	a.takeover.mutex.Unlock()
	return removeResultFiles(previousPaths)
}

// saveFetchedResults writes the cache to the data directory, and returns the results if it cannot.
func (a *agent) saveFetchedResults() (unsaved []core.FetchedResult) {
	a.Update(func(now protocol.Time, host *core.Host) { unsaved = host.ListFetchedResults(now) })
	if a.config.DataDirectory == "" {
		return unsaved
	}
	if _, err := a.writeResultFile(a.files.fetched, fetchedLogMessage, unsaved); err != nil {
		a.config.Logger.Error("cannot save the fetched results", "error", err)
		return unsaved
	}
	return nil
}

// loadResults takes over the results that the previous process saved. It removes the
// files, so that no response stays on disk past its retention.
func (a *agent) loadResults() error {
	if a.config.DataDirectory == "" {
		return nil
	}
	if err := os.MkdirAll(a.config.DataDirectory, 0o700); err != nil {
		return fmt.Errorf("--data-dir: %w", err)
	}
	a.Update(func(_ protocol.Time, host *core.Host) { host.MayLackResults = true }) // Until the first LeaseGranted.
	a.takeover.mutex.Lock()
	defer a.takeover.mutex.Unlock()
	return a.loadResultsLocked(true)
}

// readNewResultFiles reads the files with prefix that are not in takeoverState.loadedPaths.
func (a *agent) readNewResultFiles(prefix string) (paths []string, results []core.UnfetchedResult, err error) {
	if paths, err = listPaths(prefix); err != nil {
		return nil, nil, err
	}
	paths = slices.DeleteFunc(paths, a.takeover.isKnownPath)
	for _, path := range paths {
		fileResults, err := a.readResultFile(path)
		if err != nil {
			return nil, nil, err
		}
		results = append(results, fileResults...)
	}
	return paths, results, nil
}

// loadResultsLocked requires takeoverState.mutex.
func (a *agent) loadResultsLocked(includesLegacy bool) error {
	a.announceResultsLocked()
	unfetchedPaths, unfetched, err := a.readNewResultFiles(a.files.unfetched)
	if err != nil {
		return err
	}
	fetchedPaths, fetched, err := a.readNewResultFiles(a.files.fetched)
	if err != nil {
		return err
	}
	var legacy []core.UnfetchedResult
	if includesLegacy {
		if legacy, err = a.readLegacyResults(); err != nil {
			return err
		}
	}
	unfetched = append(legacy, unfetched...)
	if a.takeover.loadsWithoutRemoval { // A process that starts meanwhile rewrites the files, with results fetched since.
		unfetched = slices.DeleteFunc(unfetched, a.takeover.markSaved)
	}
	a.restoreResults(unfetched, fetched)
	// A failed start must leave the unfetched results, so their files are removed last.
	a.takeover.loadedPaths = append(a.takeover.loadedPaths, fetchedPaths...)
	a.recordUnfetchedPathsLocked(unfetchedPaths)
	if a.takeover.loadsWithoutRemoval {
		return nil
	}
	if err := removeResultFiles(fetchedPaths); err != nil {
		return err
	}
	if len(legacy) > 0 {
		if err := a.markLegacyResultsLoaded(); err != nil {
			return err
		}
	}
	if err := removeResultFiles(a.takeover.loadedPaths); err != nil {
		return err
	}
	a.takeover.loadedPaths = nil
	return nil
}

// recordUnfetchedPathsLocked adds each path to loadedPaths or to retainedPaths. It requires takeoverState.mutex.
func (a *agent) recordUnfetchedPathsLocked(paths []string) {
	state := &a.takeover
	for _, path := range paths {
		if state.hasName.Load() && parseWorkerCount(path) > max(a.config.Count, 1) {
			state.retainedPaths = append(state.retainedPaths, path)
		} else {
			state.loadedPaths = append(state.loadedPaths, path)
		}
	}
}

// restoreResults holds the agent's mutex for one result at a time, because jobs and heartbeats wait for it.
func (a *agent) restoreResults(unfetched, fetched []core.UnfetchedResult) {
	for index := range unfetched {
		a.Update(func(_ protocol.Time, host *core.Host) { host.RestoreResult(&unfetched[index]) })
	}
	for chunk := range slices.Chunk(fetched, 1) {
		a.Update(func(now protocol.Time, host *core.Host) { host.RestoreFetchedResults(now, chunk) })
	}
}

func removeResultFiles(paths []string) error {
	for _, path := range paths {
		if err := removeResultFile(path); err != nil {
			return err
		}
	}
	return nil
}
