package resultstore

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/net/codec"
)

// A segment is a file of a Log: records, followed by zeros. A record is the checksum of its payload, the payload's
// length, and the payload. A removal overwrites the checksum with zeros.
const (
	logDirectory      = "log"
	checksumBytes     = 8
	recordHeaderBytes = checksumBytes + 4
	// extensionBytes of zeros are written ahead, so that most syncs need no update of the file's metadata.
	extensionBytes = 256 << 10
	// claimedSuffix is added to the name of a segment before another process reads it.
	claimedSuffix = ".claimed"
	// maxCheckpointWrites bounds the concurrent writes of one segment's results as objects.
	maxCheckpointWrites = 16
)

// errClaimed says that another process may have read a segment before its last append.
var errClaimed = errors.New("another process has claimed the segment of the result log")

type record struct {
	name   Name
	output Output
}

// locatedRecord is a record and its offset in a segment.
type locatedRecord struct {
	record
	offset int64
}

// CodeResult encodes or decodes a result with its name, except for Output.Length.
func CodeResult(c *codec.Coder, name *Name, output *Output) {
	codec.Int(c, &name.Window)
	codec.Uint(c, &name.Tenant)
	codec.Uint(c, &name.Shard)
	codec.Uint(c, &name.Ticket)
	codec.Flags(c, &output.IsStream)
	codec.SliceFunc(c, &output.Blocks, codec.Bytes)
}

func appendRecord(buffer []byte, owner string, appended record) []byte {
	encoder := codec.NewEncoder(append(buffer, make([]byte, recordHeaderBytes)...))
	CodeResult(&encoder, &appended.name, &appended.output)
	encoded := encoder.GetBuffer()
	header, payload := encoded[len(buffer):], encoded[len(buffer)+recordHeaderBytes:]
	binary.BigEndian.PutUint64(header, xxh3.HashSeed(payload, xxh3.HashString(owner)))
	binary.BigEndian.PutUint32(header[checksumBytes:], uint32(len(payload)))
	return encoded
}

// decodeRecords omits the records that are removed, damaged or incomplete.
func decodeRecords(content []byte, owner string) (records []locatedRecord) {
	for totalBytes := len(content); len(content) >= recordHeaderBytes; {
		decoded := locatedRecord{offset: int64(totalBytes - len(content))}
		checksum, length := binary.BigEndian.Uint64(content), binary.BigEndian.Uint32(content[checksumBytes:])
		if content = content[recordHeaderBytes:]; length == 0 || uint64(length) > uint64(len(content)) {
			break
		}
		if checksum != 0 && checksum == xxh3.HashSeed(content[:length], xxh3.HashString(owner)) {
			decoder := codec.NewDecoder(content[:length])
			if CodeResult(&decoder, &decoded.name, &decoded.output); decoder.Err() == nil && len(decoded.output.Blocks) > 0 {
				records = append(records, decoded)
			}
		}
		content = content[length:]
	}
	return records
}

// segment is one that this process has created, or has adopted after a failed recovery.
type segment struct {
	path string
	// Log.appendMutex protects the two lengths.
	usedBytes, fileBytes int64

	mutex sync.RWMutex // A checkpoint holds it exclusively, so that a removal also finds the new object.
	file  vfs.File     // nil after the checkpoint
	// mayHaveObjects says that a checkpoint has begun. One that fails leaves the objects that it has written.
	mayHaveObjects bool
}

func (s *Store) createSegment(ctx context.Context) (*segment, error) {
	if err := s.Prepare(ctx); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(s.GetPath(logDirectory), directoryMode); err != nil {
		return nil, err
	}
	path := filepath.Join(s.GetPath(logDirectory), rand.Text())
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := s.syncDirectories(s.prefix + logDirectory); err != nil {
		return nil, errors.Join(err, file.Close(), os.Remove(path))
	}
	return &segment{path: path, file: file}, nil
}

// appendDurably returns the offset of records. After an error, the next call overwrites them.
func (g *segment) appendDurably(records []byte) (offset int64, err error) {
	offset, end := g.usedBytes, g.usedBytes+int64(len(records))
	if end > g.fileBytes {
		records = append(records, make([]byte, extensionBytes)...)
	}
	if _, err := g.file.WriteAt(records, offset); err != nil {
		return 0, err
	}
	if err := errors.Join(g.file.SyncData(), g.checkUnclaimed()); err != nil {
		return 0, err
	}
	g.usedBytes, g.fileBytes = end, max(g.fileBytes, offset+int64(len(records)))
	return offset, nil
}

// checkUnclaimed returns nil only if a process that claims the segment will read all earlier writes.
func (g *segment) checkUnclaimed() error {
	_, err := os.Stat(g.path)
	if errors.Is(err, fs.ErrNotExist) {
		return errClaimed
	}
	return err
}

// removeRecord reports whether the result at offset may also exist as an object.
func (g *segment) removeRecord(offset int64) (mayHaveObject bool, err error) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if g.file == nil {
		return true, nil
	}
	_, err = g.file.WriteAt(make([]byte, checksumBytes), offset)
	return g.mayHaveObjects || g.checkUnclaimed() != nil, err
}

// checkpointFile writes the results of the segment at path as objects, and then removes it. After an error it also
// returns the results. A missing file is no error: another process has claimed it, or finished its checkpoint.
func (s *Store) checkpointFile(ctx context.Context, path string) ([]locatedRecord, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, ignoreMissingFile(err)
	}
	records := decodeRecords(content, s.owner)
	var group errgroup.Group
	group.SetLimit(maxCheckpointWrites)
	for _, logged := range records {
		group.Go(func() error { return s.Write(ctx, logged.name, logged.output) })
	}
	if err := group.Wait(); err != nil {
		return records, err
	}
	return nil, ignoreMissingFile(os.Remove(path))
}

// claimSegments runs checkpointFile for each segment that isSelected accepts. Its writer may still be running.
// unmoved has the results of the segments whose objects could not be written, by path.
func (s *Store) claimSegments(
	ctx context.Context,
	isSelected func(fs.DirEntry) bool,
) (unmoved map[string][]locatedRecord, err error) {
	unmoved = map[string][]locatedRecord{}
	entries, err := os.ReadDir(s.GetPath(logDirectory))
	err = ignoreMissingFile(err)
	for _, entry := range entries {
		if !isSelected(entry) {
			continue
		}
		path := filepath.Join(s.GetPath(logDirectory), entry.Name())
		if !strings.HasSuffix(path, claimedSuffix) {
			if renameErr := ignoreMissingFile(os.Rename(path, path+claimedSuffix)); renameErr != nil {
				err = errors.Join(err, renameErr)
				continue
			}
			path += claimedSuffix
		}
		records, checkpointErr := s.checkpointFile(ctx, path)
		if err = errors.Join(err, checkpointErr); len(records) > 0 {
			unmoved[path] = records
		}
	}
	return unmoved, err
}

func ignoreMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
