package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// formatVersion covers the manifest, the runs and the export stream.
	formatVersion = 1
	manifestName  = "manifest"
	runSuffix     = ".run"
)

var errUnsupportedFormat = errors.New("unsupported format")

// manifest lists the runs. Its file is its encoding and a CRC-32C, and is replaced atomically.
type manifest struct {
	// seed keeps tenants from choosing IDs that share a bucket.
	seed         uint64
	generation   uint64
	pruneThrough protocol.Window
	runs         []runInfo // oldest first
}

func (m *manifest) Code(c *codec.Coder) {
	codec.Version(c, formatVersion)
	codec.Fixed64(c, &m.seed)
	codec.Uint(c, &m.generation)
	codec.Int(c, &m.pruneThrough)
	codec.Slice(c, &m.runs)
}

func readManifest(fileSystem vfs.FS, directory string) (result manifest, err error) {
	file, err := fileSystem.Open(fileSystem.PathJoin(directory, manifestName))
	if err != nil {
		return result, err
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return result, err
	}
	length := len(data) - crc32.Size
	if length < 1 || binary.LittleEndian.Uint32(data[length:]) != crc32.Checksum(data[:length], checksumTable) {
		return result, fmt.Errorf("%w: the manifest fails its checksum", errCorrupt)
	}
	if data[0] != formatVersion {
		return result, fmt.Errorf("%w: version %d, expected %d", errUnsupportedFormat, data[0], formatVersion)
	}
	if err := codec.Decode(data[:length], &result); err != nil {
		return result, fmt.Errorf("%w: the manifest: %w", errCorrupt, err)
	}
	return result, nil
}

// write makes m, and all files of directory that were synced before, durable.
func (m *manifest) write(fileSystem vfs.FS, directory string) error {
	path, data := fileSystem.PathJoin(directory, manifestName), codec.Append(nil, m)
	file, err := fileSystem.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, checksumTable)))
	if err := errors.Join(err, file.Sync(), file.Close(), atomicfile.SyncDirectory(fileSystem, directory)); err != nil {
		return err
	}
	if err := fileSystem.Rename(path+".new", path); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(fileSystem, directory)
}
