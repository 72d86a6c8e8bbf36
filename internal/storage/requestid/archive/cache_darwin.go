package archive

import "github.com/cockroachdb/pebble/v2/vfs"

// dropCache has no effect, because macOS has no posix_fadvise.
func dropCache(vfs.File, int64, int64) {}
