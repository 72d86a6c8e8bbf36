package guard

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const cacheSecretFileName = "cache-secret.json"

// cacheSecretKeeper holds the cluster's protocol.CacheSecret outside the log. A guard without one creates its own, and
// every guard adopts the oldest that a peer's pong has. A change of the secret only empties the prefix caches.
type cacheSecretKeeper struct {
	path    string
	logger  *slog.Logger
	mutex   sync.Mutex // serializes changes of current and of the file
	current *atomic.Pointer[protocol.DatedCacheSecret]
}

// openCacheSecret publishes the saved secret in current, or a new one if the file is absent or damaged.
func openCacheSecret(config *Config, current *atomic.Pointer[protocol.DatedCacheSecret]) *cacheSecretKeeper {
	keeper := &cacheSecretKeeper{
		path: filepath.Join(config.DataDirectory, cacheSecretFileName), logger: config.Logger, current: current,
	}
	var saved protocol.DatedCacheSecret
	data, err := os.ReadFile(keeper.path)
	if err == nil {
		err = json.Unmarshal(data, &saved)
	}
	if err == nil && saved.Secret != (protocol.CacheSecret{}) {
		current.Store(&saved)
		return keeper
	} else if !errors.Is(err, fs.ErrNotExist) {
		keeper.logger.Warn("replacing an unreadable cache secret", "file", keeper.path, "error", err)
	}
	keeper.saveSecret(protocol.DatedCacheSecret{
		Secret: protocol.NewCacheSecret(), Created: protocol.Time(time.Now().UnixMicro()),
	})
	return keeper
}

// adoptIfOlder takes a peer's secret, which may be zero.
func (k *cacheSecretKeeper) adoptIfOlder(other protocol.DatedCacheSecret) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	own := k.current.Load()
	order := cmp.Or(cmp.Compare(other.Created, own.Created), bytes.Compare(other.Secret[:], own.Secret[:]))
	if order < 0 && other.Secret != (protocol.CacheSecret{}) {
		k.saveSecret(other)
	}
}

func (k *cacheSecretKeeper) saveSecret(secret protocol.DatedCacheSecret) {
	k.current.Store(&secret)
	data, _ := json.Marshal(secret) // Numbers always encode.
	if err := atomicfile.Write(k.path, data, 0o600); err != nil {
		k.logger.Warn("saving the cache secret failed", "file", k.path, "error", err)
	}
}
