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
	"os"
	"path/filepath"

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

// resultFiles are the paths of one worker's saved results.
type resultFiles struct {
	unfetched, fetched string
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
		legacy:          filepath.Join(config.DataDirectory, resultFileName),
		legacyDirectory: legacyDirectory,
		legacyMarker:    filepath.Join(legacyDirectory, "loaded"+suffix),
	}
}

func writeResults(destination io.Writer, results []core.UnfetchedResult) error {
	buffered := bufio.NewWriter(destination)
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

func removeResultFile(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// writeResultFile writes results to the data directory, if there are any.
func (a *agent) writeResultFile(path, logMessage string, results []core.UnfetchedResult) error {
	if len(results) == 0 {
		return nil
	}
	a.config.Logger.Info(logMessage, "path", path, "count", len(results))
	return atomicfile.WriteFunc(path, 0o600, func(file io.Writer) error { return writeResults(file, results) })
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
	return results, nil
}

// saveResults writes the unfetched results to the data directory.
func (a *agent) saveResults() error {
	var results []core.UnfetchedResult
	a.Update(func(now protocol.Time, host *core.Host) { results = host.ListUnfetchedResults(now) })
	return a.writeResultFile(a.files.unfetched, "saving unfetched results", results)
}

// saveFetchedResults writes the cache to the data directory, and returns the results if it cannot.
func (a *agent) saveFetchedResults() (unsaved []core.FetchedResult) {
	a.Update(func(now protocol.Time, host *core.Host) { unsaved = host.ListFetchedResults(now) })
	if a.config.DataDirectory == "" {
		return unsaved
	}
	if err := a.writeResultFile(a.files.fetched, "saving fetched results", unsaved); err != nil {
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
	legacy, err := a.readLegacyResults()
	if err != nil {
		return err
	}
	unfetched, err := a.readResultFile(a.files.unfetched)
	if err != nil {
		return err
	}
	for index := range legacy {
		legacy[index].IsLegacy = true
	}
	unfetched = append(legacy, unfetched...)
	fetched, err := a.readResultFile(a.files.fetched)
	if err != nil {
		return err
	}
	a.Update(func(now protocol.Time, host *core.Host) {
		for index := range unfetched {
			host.RestoreResult(&unfetched[index])
		}
		host.RestoreFetchedResults(now, fetched)
	})
	if err := removeResultFile(a.files.fetched); err != nil { // A failed start must leave the unfetched results.
		return err
	}
	if len(legacy) > 0 {
		err = a.markLegacyResultsLoaded()
	} else {
		err = removeResultFile(a.files.legacy) // It may be damaged.
	}
	if err != nil {
		return err
	}
	return removeResultFile(a.files.unfetched)
}
