package pebblearchive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// The key space is divided into partitions of consecutive generations, so that
// pruning removes whole files and writes no tombstones:
//
//	partition number (4 bytes)               -> partition
//	partition number (4 bytes), request key  -> requestid.Entry.CodeValue
const (
	formatVersion = 1
	// pebbleFormat is the only Pebble format that the tests cover.
	pebbleFormat = pebble.FormatTableFormatV6
	// partitionsPerRetention trades disk space (up to 1/n above the retention) against lookups (n+1 partitions).
	partitionsPerRetention = 2
	blockCacheBytes        = 256 << 20
	bloomBitsPerKey        = 12
	// maxLevel0Sublevels is the read amplification at which ingest waits for compaction.
	maxLevel0Sublevels = 12
	ingestName         = "ingest.tmp"
)

var errUnsupportedFormat = errors.New("unsupported format")

// isDamage reports whether an error of openStore is caused by the content of the files.
func isDamage(err error) bool {
	var pathError *fs.PathError
	return !errors.Is(err, errUnsupportedFormat) && !errors.Is(err, errLocked) &&
		(errors.Is(err, fs.ErrNotExist) || !errors.As(err, &pathError))
}

var errLocked = errors.New("cannot lock the directory")

// partition describes one partition. It is written in the same table as each of its ingests.
type partition struct {
	number     uint32
	generation uint64
	// startWindow is the latest admission of its first ingest; expiryWindow covers all its entries.
	startWindow, expiryWindow protocol.Window
	// pruneThrough and lastEmbedded, the highest EmbeddedWindow, cover the whole archive.
	pruneThrough, lastEmbedded protocol.Window
}

func (p *partition) Code(c *codec.Coder) {
	codec.Version(c, formatVersion)
	codec.Uint(c, &p.generation)
	codec.Int(c, &p.startWindow)
	codec.Int(c, &p.expiryWindow)
	codec.Int(c, &p.pruneThrough)
	codec.Int(c, &p.lastEmbedded)
}

func appendPrefix(buffer []byte, number uint32) []byte {
	return binary.BigEndian.AppendUint32(buffer, number)
}

// store is one open Pebble database.
type store struct {
	database   *pebble.DB
	options    *pebble.Options
	directory  string
	partitions atomic.Pointer[[]partition] // oldest first
	sortBuffer []sortItem                  // ingest's
}

// openStore opens or creates a database. Cancelling ctx fails the table writes that wait for disk space.
func openStore(
	ctx context.Context,
	base vfs.FS,
	directory string,
	logger *slog.Logger,
	onDamage func(error),
) (*store, error) {
	options := &pebble.Options{
		FS:                    newPacedFileSystem(ctx, base, logger),
		FormatMajorVersion:    pebbleFormat,
		DisableWAL:            true,
		CacheSize:             blockCacheBytes,
		MemTableSize:          256 << 10, // unused: all data is ingested
		LBaseMaxBytes:         1 << 30,
		L0CompactionThreshold: 8,
		L0StopWritesThreshold: 1000,
		MaxOpenFiles:          16384,
		Logger:                pebbleLogger{logger},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { onDamage(info.Details) },
		},
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
	}
	options.TargetFileSizes[0] = 16 << 20
	options.Experimental.ReadSamplingMultiplier = -1
	options.Levels[0] = pebble.LevelOptions{
		BlockSize: 16 << 10, IndexBlockSize: 256 << 10, FilterPolicy: bloom.FilterPolicy(bloomBitsPerKey),
		Compression: func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	options.EnsureDefaults()
	if err := checkFormat(base, directory); err != nil {
		return nil, err
	}
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, err
	}
	opened := &store{database: database, options: options, directory: directory}
	if err := opened.readPartitions(); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return opened, nil
}

// checkFormat refuses an existing database in any format but pebbleFormat, which Open would upgrade or accept.
func checkFormat(fileSystem vfs.FS, directory string) error {
	description, err := pebble.Peek(directory, fileSystem)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errUnsupportedFormat, err)
	}
	// A lower format is a creation that a crash interrupted.
	if description.FormatMajorVersion > pebbleFormat {
		return fmt.Errorf(
			"%w: Pebble format %s, expected %s",
			errUnsupportedFormat,
			description.FormatMajorVersion,
			pebbleFormat,
		)
	}
	return nil
}

func (s *store) readPartitions() (err error) {
	iterator, err := s.database.NewIter(nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	var partitions []partition
	for found := iterator.First(); found; {
		key, value := iterator.Key(), iterator.Value()
		if len(key) != 4 || len(value) == 0 {
			return fmt.Errorf("key %x does not start a partition", key)
		}
		if value[0] != formatVersion {
			return fmt.Errorf("%w: version %d, expected %d", errUnsupportedFormat, value[0], formatVersion)
		}
		next := partition{number: binary.BigEndian.Uint32(key)}
		if err := codec.Decode(value, &next); err != nil {
			return err
		}
		partitions = append(partitions, next)
		found = iterator.SeekGE(appendPrefix(nil, next.number+1))
	}
	s.partitions.Store(&partitions)
	return nil
}

// getState returns the latest partition, or the zero partition if the archive is empty.
func (s *store) getState() partition {
	if partitions := *s.partitions.Load(); len(partitions) > 0 {
		return partitions[len(partitions)-1]
	}
	return partition{}
}

// lookup sets the entry of each probe that is on disk. probes are in key order.
func (s *store) lookup(probes []probe, entries []requestid.Entry) (err error) {
	partitions := *s.partitions.Load()
	iterator, err := s.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	var key []byte
	for _, searched := range partitions { // A later partition overwrites an earlier one's entry.
		for _, target := range probes {
			key = append(appendPrefix(key[:0], searched.number), target.key[:]...)
			if !iterator.SeekPrefixGE(key) {
				if err := iterator.Error(); err != nil {
					return err
				}
				continue
			}
			value, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			decoder := codec.NewDecoder(value)
			entries[target.index].Key = target.key
			entries[target.index].CodeValue(&decoder)
			if decoder.Err() != nil {
				return fmt.Errorf("key %x: %w", key, decoder.Err())
			}
		}
	}
	return nil
}

// ingest writes consecutive generations atomically, then drops the expired partitions.
func (s *store) ingest(ctx context.Context, generations []generation) error {
	for s.database.Metrics().Levels[0].Sublevels >= maxLevel0Sublevels {
		if err := sleep(ctx, 20*time.Millisecond); err != nil {
			return err
		}
	}
	partitions := slices.Clone(*s.partitions.Load())
	target := choosePartition(s.getState(), generations)
	path := s.options.FS.PathJoin(s.directory, ingestName)
	if err := s.writeTable(path, &target, generations); err != nil {
		return err
	}
	if err := s.database.Ingest(ctx, []string{path}); err != nil {
		return err
	}
	partitions = append(slices.DeleteFunc(partitions, func(p partition) bool { return p.number == target.number }), target)
	for len(partitions) > 1 && partitions[0].expiryWindow <= target.pruneThrough {
		span := pebble.KeyRange{
			Start: appendPrefix(nil, partitions[0].number),
			End:   appendPrefix(nil, partitions[0].number+1),
		}
		if err := s.database.Excise(ctx, span); err != nil {
			return err
		}
		partitions = partitions[1:]
	}
	s.partitions.Store(&partitions)
	return nil
}

// choosePartition returns the partition that receives generations, as it will be afterwards.
func choosePartition(target partition, generations []generation) partition {
	var lastAdmission, lastEmbedded protocol.Window
	for _, added := range generations {
		entries := added.table.CopyEntries()
		for index := range entries {
			lastAdmission = max(lastAdmission, entries[index].Window)
			lastEmbedded = max(lastEmbedded, entries[index].EmbeddedWindow)
		}
		target.generation, target.pruneThrough = added.number, added.pruneThrough
	}
	retention := max(lastAdmission-target.pruneThrough, 0)
	if target.number == 0 || lastAdmission-target.startWindow > retention/partitionsPerRetention {
		target.number = target.number + 1
		target.startWindow = lastAdmission
		target.expiryWindow = 0
	}
	target.expiryWindow = max(target.expiryWindow, lastAdmission, lastEmbedded)
	target.lastEmbedded = max(target.lastEmbedded, lastEmbedded)
	return target
}

// sortItem refers to an entry by position, with the first half of its key.
type sortItem struct {
	keyPrefix            uint64
	generation, position uint32
}

func (s *store) writeTable(path string, target *partition, generations []generation) error {
	tables, items := make([][]requestid.Entry, len(generations)), s.sortBuffer[:0]
	for index, added := range generations {
		tables[index] = added.table.CopyEntries()
		for position := range tables[index] {
			items = append(
				items,
				sortItem{binary.BigEndian.Uint64(tables[index][position].Key[:]), uint32(index), uint32(position)},
			)
		}
	}
	s.sortBuffer = items
	getEntry := func(item sortItem) *requestid.Entry { return &tables[item.generation][item.position] }
	slices.SortFunc(items, func(x, y sortItem) int { // by key, latest first
		if x.keyPrefix != y.keyPrefix {
			return cmp.Compare(x.keyPrefix, y.keyPrefix)
		}
		return cmp.Or(
			bytes.Compare(getEntry(x).Key[:], getEntry(y).Key[:]),
			cmp.Compare(y.generation, x.generation),
			cmp.Compare(y.position, x.position),
		)
	})

	file, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: s.options.BytesPerSync})
	writer := sstable.NewWriter(
		objstorageprovider.NewFileWritable(file),
		s.options.MakeWriterOptions(0, s.database.TableFormat()),
	)
	key, value := appendPrefix(nil, target.number), codec.Append(nil, target)
	err = writer.Set(key, value)
	var previous *requestid.Entry
	for index := 0; index < len(items) && err == nil; index++ {
		entry := getEntry(items[index])
		if previous != nil && previous.Key == entry.Key {
			continue
		}
		encoder := codec.NewEncoder(value[:0])
		entry.CodeValue(&encoder)
		previous = entry
		key = append(key[:4], entry.Key[:]...)
		value = encoder.GetBuffer()
		err = writer.Set(key, value)
	}
	return errors.Join(err, writer.Close())
}

// pebbleLogger adapts slog to pebble.Logger.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("request ID archive", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("request ID archive", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it when its manifest is in an unknown state.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic("request ID archive: " + fmt.Sprintf(format, arguments...))
}
