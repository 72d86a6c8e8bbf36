// Package guardcache keeps the addresses of the guards that a gateway or worker has discovered, so that it finds the
// cluster after a restart although all guards in its --guards were replaced. An outdated address is harmless, since
// the handshake verifies each guard.
package guardcache

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/base/statedirectory"
)

// Cache is one file, which the processes with the same cluster and --guards share. It is safe for concurrent use.
// A nil Cache keeps nothing.
type Cache struct {
	configured []string
	logger     *slog.Logger
	path       string
	pathError  error

	writeMutex sync.Mutex // serializes the writes
	writers    sync.WaitGroup

	mutex     sync.Mutex // protects addresses, whose slice is never modified
	addresses []string
}

// Open reads the cache of a node with the configured guard addresses. A missing or damaged file has no address.
func Open(clusterID string, configured []string, logger *slog.Logger) *Cache {
	key := clusterID + " " + strings.Join(slices.Sorted(slices.Values(configured)), " ")
	directory, err := statedirectory.Find("guards")
	c := &Cache{configured: configured, logger: logger, pathError: err,
		path: filepath.Join(directory, fmt.Sprintf("%016x", xxh3.HashString(key)))}
	if content, readError := os.ReadFile(c.path); err == nil && readError == nil {
		c.addresses = slices.DeleteFunc(strings.Fields(string(content)), func(address string) bool {
			_, _, err := net.SplitHostPort(address)
			return err != nil
		})
	}
	return c
}

func (c *Cache) listAddresses() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.addresses
}

// Merge returns the addresses that are cached or in inherited, without the configured ones.
func (c *Cache) Merge(inherited []string) []string {
	return c.removeConfigured(slices.Concat(c.listAddresses(), inherited))
}

func (c *Cache) removeConfigured(addresses []string) []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(addresses))), func(address string) bool {
		return slices.Contains(c.configured, address)
	})
}

// Update takes the addresses of all current guards, and writes any change in the background.
func (c *Cache) Update(addresses []string) {
	if c == nil {
		return
	}
	addresses = c.removeConfigured(addresses)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.Equal(addresses, c.addresses) {
		c.addresses = addresses
		c.writers.Go(c.writeFile)
	}
}

// Close waits for the writes.
func (c *Cache) Close() { c.writers.Wait() }

func (c *Cache) writeFile() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	err := c.pathError
	if err == nil {
		err = os.MkdirAll(filepath.Dir(c.path), 0o700)
	}
	if err == nil {
		err = atomicfile.Write(c.path, []byte(strings.Join(c.listAddresses(), "\n")+"\n"), 0o600)
	}
	if err != nil {
		c.logger.Warn("cannot save the guards that --guards lacks, so a restart needs one that it has; "+
			"set XDG_STATE_HOME to a writable directory", "error", err)
	}
}
