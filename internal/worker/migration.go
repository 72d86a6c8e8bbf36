package worker

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/resultstore"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// Releases 0.3.0 and 0.3.1 saved their results at a shutdown, as gzip files of one gob value for each. Those of 0.3.1
// have Config.getOwnerHash in their names. Those of 0.3.0 name no cluster, worker or window.
const (
	unfetchedFilePrefix = "unfetched-results"
	fetchedFilePrefix   = "fetched-results"
	lockFilePrefix      = "process-lock"
	// unownedFilePrefix is added to a file in which 0.3.1 saved results that it had loaded from 0.3.0.
	unownedFilePrefix = "unowned-"
)

// savedResult has the needed fields of such a value.
type savedResult struct {
	Key struct {
		Ticket protocol.DecisionID
		Shard  protocol.ShardID
	}
	Tenant protocol.TenantID
	Result struct {
		Outcome struct {
			Cause                          uint8
			BackendStatus                  uint16
			PromptTokens, CompletionTokens uint32
		}
		Stream bool
		Blocks [][]byte
		Output []byte
		// Window is 0 for a result of 0.3.0.
		Window protocol.Window
	}
}

func (r *savedResult) toStoredResult() core.StoredResult {
	return core.StoredResult{
		Name:   resultstore.Name{Window: r.Result.Window, Tenant: r.Tenant, Shard: r.Key.Shard, Ticket: r.Key.Ticket},
		Output: resultstore.Output{Blocks: append(r.Result.Blocks, r.Result.Output), IsStream: r.Result.Stream},
	}
}

// readSavedResults returns all results or none, since the checksum follows the last.
func readSavedResults(path string) (results []savedResult, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	framed, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	for decoder := gob.NewDecoder(framed); ; {
		var result savedResult
		if err := decoder.Decode(&result); errors.Is(err, io.EOF) {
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

// migrateSavedResults moves this worker's files of release 0.3.1 into the store.
func (a *agent) migrateSavedResults() error {
	entries, err := os.ReadDir(a.config.DataDirectory)
	suffix := "-" + a.config.getOwnerHash()
	for _, entry := range entries {
		switch name, path := entry.Name(), filepath.Join(a.config.DataDirectory, entry.Name()); {
		case name == unfetchedFilePrefix || strings.HasPrefix(name, unownedFilePrefix):
			a.warnOfUnownedResults(path)
		case strings.HasPrefix(name, unfetchedFilePrefix+suffix), strings.HasPrefix(name, fetchedFilePrefix+suffix):
			err = errors.Join(err, a.migrateFile(path))
		case strings.HasPrefix(name, lockFilePrefix+suffix):
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}

func (a *agent) warnOfUnownedResults(path string) {
	if a.config.ImportedResults == "" {
		a.config.Logger.Warn("a file has results of release 0.3.0, which do not name their owner; "+
			"if they are this cluster's, pass it to --import-results", "path", path)
	}
}

// migrateFile leaves a damaged file in place.
func (a *agent) migrateFile(path string) error {
	saved, err := readSavedResults(path)
	if _, isIOError := errors.AsType[*fs.PathError](err); isIOError {
		return err
	} else if err != nil {
		a.config.Logger.Error("the saved results are damaged", "path", path, "error", err)
		return nil
	}
	var results []core.StoredResult
	hasUnownedResult := false
	for _, result := range saved {
		if outcome := result.Result.Outcome; result.Result.Window == 0 {
			hasUnownedResult = true
		} else if outcome.Cause == 0 || outcome.BackendStatus != 0 {
			results = append(results, result.toStoredResult())
		}
	}
	if strings.HasPrefix(filepath.Base(path), fetchedFilePrefix) {
		err = a.saveCache(a.stores.ctx, results)
	} else {
		err = a.writeLocalResults(results)
	}
	if err != nil {
		return fmt.Errorf("migrate %s: %w", path, err)
	} else if !hasUnownedResult {
		return os.Remove(path)
	}
	unownedPath := filepath.Join(filepath.Dir(path), unownedFilePrefix+filepath.Base(path))
	a.warnOfUnownedResults(unownedPath)
	return os.Rename(path, unownedPath)
}

func (a *agent) writeLocalResults(results []core.StoredResult) error {
	var group errgroup.Group
	group.SetLimit(maxStoreOperations)
	for _, result := range results {
		group.Go(func() error { return a.stores.local.Write(a.stores.ctx, result.Name, result.Output) })
	}
	return group.Wait()
}

// importedResults are those of Config.ImportedResults, by their names without a window.
type importedResults map[resultstore.Name]savedResult

// readImportedResults returns nil for an empty path.
func readImportedResults(path string) (importedResults, error) {
	if path == "" {
		return nil, nil
	}
	saved, err := readSavedResults(path)
	imported := importedResults{}
	for _, result := range saved {
		imported[resultstore.Name{Tenant: result.Tenant, Shard: result.Key.Shard, Ticket: result.Key.Ticket}] = result
	}
	return imported, err
}

// find also compares the token counts of the bill, which rejects most results of a file that was named by mistake.
func (r importedResults) find(read *protocol.Read) (resultstore.Output, bool) {
	saved, found := r[resultstore.Name{Tenant: read.Tenant, Shard: read.Shard, Ticket: read.Ticket}]
	result := &saved.Result
	return saved.toStoredResult().Output, found && (result.Window == 0 || result.Window == read.Window) &&
		result.Outcome.PromptTokens == read.PromptTokens && result.Outcome.CompletionTokens == read.CompletionTokens
}
