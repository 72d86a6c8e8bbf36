// Package resultstore keeps the results that no client has fetched, one object each, in a directory or an S3 bucket.
// A Log spares a directory the objects of results that are fetched soon.
package resultstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"
	"gocloud.dev/gcerrors"
	"golang.org/x/sync/semaphore"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// formatDirectory begins every key, and has the version of the format.
	formatDirectory = "results-1"
	// markerKey distinguishes a store that lacks a result from an empty mount point or a missing bucket.
	markerKey = "marker"
	// directoryMode admits gateways and workers that run as different users of one group.
	directoryMode = 0o770
	listPageSize  = 1000
	// maxObjectBytes exceeds the largest --max-output-bytes with its trailers.
	maxObjectBytes = 1<<30 + 1<<20
	// MaxSweepInterval is the longest time between two calls of RemoveExpired by one node.
	MaxSweepInterval = 10 * time.Minute
	// maxRangeReadTime is the time after which Read returns the blocks that it has. A gateway discards those that arrive
	// after protocol.DeliveryLease.
	maxRangeReadTime = protocol.DeliveryLease / 3
	// AllBlocks makes Read return the whole result.
	AllBlocks = -1
)

var (
	// ErrAbsent says that the store is reachable and does not have the result.
	ErrAbsent = errors.New("the result is not in the store")
	// ErrDamaged says that the object exists and fails its checksums. It wraps ErrAbsent.
	ErrDamaged = fmt.Errorf("%w, or is damaged", ErrAbsent)
)

// Store is the part of a directory or a bucket that belongs to one owner. It is safe for concurrent use.
type Store struct {
	// RequiresMarker, unless nil, reports whether a directory must already have the marker. Without one it may be an empty
	// mount point, where results would be hidden, and a new marker would make those of the real store count as lost.
	RequiresMarker func() bool

	location *url.URL
	// prefix begins the key of each object.
	owner, prefix  string
	lastSyncedLeaf atomic.Value // a string
	preparedAt     atomic.Pointer[time.Time]
	readProgress   atomic.Uint64
	// directoryOperations counts those of runWithinDeadline.
	directoryOperations operationLimiter

	mutex  sync.Mutex // protects bucket
	bucket *blob.Bucket
}

// New returns the store of owner at rawURL, which is valid for catalog.CheckResultStore. owner is a relative path that
// begins with the cluster's ID. New does no I/O: each later call opens the store until one succeeds.
func New(rawURL, owner string) *Store {
	location, err := url.Parse(rawURL)
	if err != nil {
		location = &url.URL{} // No bucket opens without a scheme.
	}
	prefix := path.Join(formatDirectory, owner) + "/"
	if location.Scheme != fileblob.Scheme {
		prefix = strings.TrimPrefix(path.Join(location.Path, prefix), "/") + "/"
	}
	return &Store{location: location, owner: owner, prefix: prefix,
		directoryOperations: operationLimiter{permits: semaphore.NewWeighted(maxDirectoryOperations)}}
}

// FormatDirectoryURL returns the URL of the directory at absolutePath.
func FormatDirectoryURL(absolutePath string) string {
	return (&url.URL{Scheme: fileblob.Scheme, Path: absolutePath}).String()
}

// GetClusterOwner returns the owner of the cluster's results in a shared store.
func GetClusterOwner(clusterID string) string { return "cluster-" + url.PathEscape(clusterID) }

// IsDirectory reports false for an S3 bucket.
func (s *Store) IsDirectory() bool { return s.location.Scheme == fileblob.Scheme }

// GetPath returns the file of key in a store that is a directory.
func (s *Store) GetPath(key string) string { return filepath.Join(s.location.Path, s.prefix, key) }

func (s *Store) openBucket(ctx context.Context) (*blob.Bucket, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var err error
	switch {
	case s.bucket != nil:
	case s.IsDirectory():
		s.mutex.Unlock() // The call may never return from a hung mount.
		opened, err := fileblob.OpenBucket(s.location.Path,
			&fileblob.Options{DirFileMode: directoryMode, NoTempDir: true, Metadata: fileblob.MetadataDontWrite})
		s.mutex.Lock()
		s.bucket = cmp.Or(s.bucket, opened)
		return opened, err
	default:
		s.bucket, err = openS3Bucket(ctx, s.location)
	}
	return s.bucket, err
}

// Prepare writes the marker, without which Read never returns ErrAbsent for a missing object. It does so again after
// MaxSweepInterval, because a bucket's lifecycle rule removes old objects.
func (s *Store) Prepare(ctx context.Context) error {
	if preparedAt := s.preparedAt.Load(); preparedAt != nil && time.Since(*preparedAt) < MaxSweepInterval {
		return nil
	}
	return s.Probe(ctx)
}

// Probe writes the marker now.
func (s *Store) Probe(ctx context.Context) error {
	return s.recordPreparation(s.writeObject(ctx, s.prefix+markerKey, writeMarker))
}

// writeMarker writes data, because a full disk still takes an empty file.
func writeMarker(writer io.Writer) error {
	_, err := io.WriteString(writer, formatDirectory+"\n")
	return err
}

func (s *Store) recordPreparation(err error) error {
	if err == nil {
		s.preparedAt.Store(new(time.Now()))
	}
	return err
}

// Write returns once output is durable.
func (s *Store) Write(ctx context.Context, name Name, output Output) error {
	if err := s.Prepare(ctx); err != nil {
		return err
	}
	return s.writeObject(ctx, s.prefix+name.String(), func(writer io.Writer) error {
		return encodeBlocks(writer, s.getChecksumKey(name), output)
	})
}

// getChecksumKey omits the URL's prefix, so that an operator can copy a store.
func (s *Store) getChecksumKey(name Name) string { return s.owner + "/" + name.String() }

func (s *Store) writeObject(ctx context.Context, key string, write func(io.Writer) error) error {
	return runActionWithinDeadline(ctx, s, func() error {
		if s.IsDirectory() && s.RequiresMarker != nil && s.RequiresMarker() {
			if _, err := os.Stat(s.GetPath(markerKey)); err != nil {
				return fmt.Errorf("mount the result store, or create its marker as an empty file if it was emptied: %w", err)
			}
		}
		return s.writeAndSync(ctx, key, write)
	})
}

func (s *Store) writeAndSync(ctx context.Context, key string, write func(io.Writer) error) error {
	bucket, err := s.openBucket(ctx)
	if err != nil {
		return err
	}
	ctx, abort := context.WithCancel(ctx)
	defer abort()
	var file *os.File // fileblob syncs neither a file nor its directories.
	writer, err := bucket.NewWriter(ctx, key, &blob.WriterOptions{
		ContentType: "application/octet-stream",
		BeforeWrite: func(convert func(any) bool) error { convert(&file); return nil },
	})
	if err != nil {
		return err
	}
	if err = write(writer); err == nil && s.IsDirectory() {
		err = file.Sync()
	}
	if err != nil {
		abort()
	}
	if err = errors.Join(err, writer.Close()); err != nil || !s.IsDirectory() {
		return err
	}
	return s.syncDirectories(path.Dir(key))
}

// syncDirectories syncs leaf and, unless the previous write has done so, its ancestors within the store's URL.
func (s *Store) syncDirectories(leaf string) error {
	for directory := leaf; ; directory = path.Dir(directory) {
		if err := atomicfile.SyncDirectory(vfs.Default, filepath.Join(s.location.Path, directory)); err != nil {
			return err
		}
		if directory == "." || s.lastSyncedLeaf.Load() == leaf {
			s.lastSyncedLeaf.Store(leaf)
			return nil
		}
	}
}

// Read returns up to blockCount blocks from firstIndex, which must be within the result.
// An error that is not ErrAbsent says nothing about the result.
func (s *Store) Read(ctx context.Context, name Name, firstIndex uint64, blockCount int) (Output, error) {
	return runWithinDeadline(ctx, s, func() (Output, error) { return s.readBlocks(ctx, name, firstIndex, blockCount) })
}

// GetReadProgress returns a counter that grows whenever any Read receives data.
func (s *Store) GetReadProgress() uint64 { return s.readProgress.Load() }

func (s *Store) readBlocks(ctx context.Context, name Name, firstIndex uint64, blockCount int) (Output, error) {
	bucket, err := s.openBucket(ctx)
	if err != nil {
		return Output{}, err
	}
	key, offset, length := s.prefix+name.String(), int64(firstIndex*storedBlockBytes), int64(-1)
	if blockCount != AllBlocks {
		length = int64(blockCount) * storedBlockBytes
	}
	reader, err := bucket.NewRangeReader(ctx, key, offset, length, nil)
	if gcerrors.Code(err) == gcerrors.NotFound {
		if _, err := bucket.Attributes(ctx, s.prefix+markerKey); err != nil {
			return Output{}, fmt.Errorf("no worker has written to the result store %s: %w", s.location, err)
		}
		return Output{}, ErrAbsent
	} else if err != nil {
		return Output{}, err
	}
	defer func() { _ = reader.Close() }()
	remainingBytes := max(reader.Size()-offset, 0)
	if blockCount != AllBlocks {
		remainingBytes = min(remainingBytes, length)
	} else if remainingBytes > maxObjectBytes {
		return Output{}, fmt.Errorf("%w: %s has %d bytes", ErrDamaged, key, remainingBytes)
	}
	stored := make([]byte, remainingBytes)
	record := func() {
		s.readProgress.Add(1)
		recordProgress(ctx)
	}
	for start, end := time.Now(), 0; end < len(stored); {
		byteCount, err := io.ReadFull(progressReader{reader, record}, stored[end:min(end+storedBlockBytes, len(stored))])
		if err != nil {
			return Output{}, err
		}
		if end += byteCount; blockCount != AllBlocks && time.Since(start) > maxRangeReadTime {
			stored = stored[:end]
		}
	}
	return decodeBlocks(stored, s.getChecksumKey(name), uint64(reader.Size()), firstIndex)
}

// Remove tolerates a missing result.
func (s *Store) Remove(ctx context.Context, name Name) error {
	return runActionWithinDeadline(ctx, s, func() error { return s.removeObject(ctx, name.String()) })
}

func (s *Store) removeObject(ctx context.Context, key string) error {
	bucket, err := s.openBucket(ctx)
	if err == nil {
		err = s.deleteObject(ctx, bucket, s.prefix+key)
	}
	if gcerrors.Code(err) == gcerrors.NotFound && bucket != nil {
		return nil
	}
	return err
}

// VisitNames passes each result's name to visit, in the order of their windows.
func (s *Store) VisitNames(ctx context.Context, visit func(Name)) error {
	return s.visitKeys(ctx, func(key string) (bool, error) {
		if name, isResult, _ := parseName(key); isResult {
			visit(name)
		}
		return true, nil
	})
}

// RemoveExpired removes the results, and the files of interrupted writes, whose windows precede oldest.
func (s *Store) RemoveExpired(ctx context.Context, oldest protocol.Window) error {
	return runActionWithinDeadline(ctx, s, func() error { return s.removeExpiredObjects(ctx, oldest) })
}

func (s *Store) removeExpiredObjects(ctx context.Context, oldest protocol.Window) error {
	err := s.visitKeys(ctx, func(key string) (bool, error) {
		name, _, err := parseName(key)
		if err != nil || name.Window >= oldest {
			return err != nil, nil
		}
		return true, s.removeObject(ctx, key)
	})
	if err != nil || !s.IsDirectory() {
		return err
	}
	directories, err := filepath.Glob(s.GetPath(strings.Repeat("[0-9]", len(path.Dir(Name{}.String())))))
	for _, directory := range directories {
		if filepath.Base(directory) < path.Dir(Name{Window: oldest}.String()) {
			_ = os.Remove(directory) // It fails only for a directory with foreign files, or after another's sweep.
		}
	}
	return err
}

// visitKeys passes the keys, relative to the store, in ascending order while visit returns true and no error.
func (s *Store) visitKeys(ctx context.Context, visit func(key string) (continues bool, err error)) error {
	bucket, err := s.openBucket(ctx)
	if err != nil {
		return err
	}
	if s.IsDirectory() {
		return s.visitFiles(ctx, visit)
	}
	for token := blob.FirstPageToken; len(token) > 0; {
		var objects []*blob.ListObject
		if objects, token, err = bucket.ListPage(ctx, token, listPageSize, &blob.ListOptions{Prefix: s.prefix}); err != nil {
			return err
		}
		for _, object := range objects {
			if continues, err := visit(strings.TrimPrefix(object.Key, s.prefix)); !continues || err != nil {
				return err
			}
		}
	}
	return nil
}

// visitFiles is visitKeys for a directory. The listing of fileblob fails if another process removes a file meanwhile.
// Like that, it skips the directories that it cannot read.
func (s *Store) visitFiles(ctx context.Context, visit func(key string) (continues bool, err error)) error {
	return fs.WalkDir(os.DirFS(s.GetPath("")), ".", func(key string, entry fs.DirEntry, readError error) error {
		if readError != nil || entry.IsDir() || ctx.Err() != nil {
			return ctx.Err()
		}
		continues, err := visit(key)
		if !continues && err == nil {
			return fs.SkipAll
		}
		return err
	})
}
