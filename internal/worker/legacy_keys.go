package worker

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/resultcache"
)

// Only the owner of a result of release 0.3.0 gets its Ack. It appends the key to a file in
// resultFiles.legacyDirectory, and the other workers remove their copies. After a lost key, a copy expires instead.

const (
	legacyKeyInterval = time.Second
	// legacyKeyFormat has a shard and a ticket. Its delimiters keep a partial write from parsing as another key.
	legacyKeyFormat = "[%d-%d]\n"
)

func (f *resultFiles) getLegacyKeyPath() string {
	return filepath.Join(f.legacyDirectory, "fetched-keys")
}

// runLegacyKeyExchange calls exchangeLegacyKeys every legacyKeyInterval, and when ctx ends.
func (a *agent) runLegacyKeyExchange(ctx context.Context) {
	for a.config.DataDirectory != "" && ctx.Err() == nil {
		wait.Sleep(ctx, legacyKeyInterval)
		if err := a.exchangeLegacyKeys(); err != nil {
			a.config.Logger.Warn("cannot exchange the keys of the fetched results of release 0.3.0", "error", err)
		}
	}
}

// exchangeLegacyKeys tolerates a missing file, and the removal of its directory by expireLegacyResults.
func (a *agent) exchangeLegacyKeys() error {
	var keys []resultcache.Key
	hasResults := false
	a.Update(func(_ protocol.Time, host *core.Host) {
		keys, hasResults = host.TakeFetchedLegacyKeys(), host.HasLegacyResult()
		if hasResults { // A drained worker may wait for the Acks of an idle owner.
			a.requestAcksLocked()
		}
	})
	err := appendLegacyKeys(a.files.getLegacyKeyPath(), keys)
	if err == nil && hasResults {
		keys, err = readLegacyKeys(a.files.getLegacyKeyPath())
		a.Update(func(_ protocol.Time, host *core.Host) { host.RemoveLegacyCopies(keys) })
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func appendLegacyKeys(path string, keys []resultcache.Key) error {
	if len(keys) == 0 {
		return nil
	}
	var lines []byte
	for _, key := range keys {
		lines = fmt.Appendf(lines, legacyKeyFormat, uint64(key.Shard), uint64(key.Ticket))
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	return errors.Join(err, file.Close())
}

// readLegacyKeys skips malformed lines.
func readLegacyKeys(path string) (keys []resultcache.Key, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(string(content)) {
		var key resultcache.Key
		if _, err := fmt.Sscanf(line, legacyKeyFormat, &key.Shard, &key.Ticket); err == nil {
			keys = append(keys, key)
		}
	}
	return keys, nil
}
