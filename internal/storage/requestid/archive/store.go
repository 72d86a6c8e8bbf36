package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	// mergeFanIn is the count of runs of one level that are merged. More means fewer
	// rewrites on every replica, and more runs for the leader to search.
	mergeFanIn = 8
	// spansPerRetention limits a run to that fraction of the retention, since it expires as a whole.
	spansPerRetention = 4
	maxRunBytes       = 256 << 30
	// mergeReserveBytes is the free disk space that a merge leaves for the log.
	mergeReserveBytes = 1 << 30
	// lookupBatchSize keeps the lines that a lookup has loaded in the CPU's cache.
	lookupBatchSize = 256
)

// environment is what a store needs from its archive.
type environment struct {
	fileSystem vfs.FS
	mapFile    mapFunc
	dropCache  func(file vfs.File, offset, length int64)
	logger     *slog.Logger
}

// store is the runs of one directory. One goroutine may call ingest, and one lookup.
type store struct {
	environment
	directory                   string
	seed                        uint64
	lastNumber                  atomic.Uint64
	onDamage                    func(error)     // receives the damage that a merge finds
	onRetry                     func(delta int) // see retryWrite
	onPostpone                  func(error)     // receives the error that postpones a merge
	ingestLimiter, mergeLimiter *rate.Limiter
	merges, releases            sync.WaitGroup
	sorter                      entrySorter

	// commitMutex orders the changes of manifest and runs. Changing runs also takes runsMutex.
	commitMutex sync.Mutex
	manifest    manifest
	runsMutex   sync.RWMutex
	runs        []*run // oldest first
}

// openStore writes nothing, so it works on a full disk. A store without a manifest is empty.
func openStore(env environment, directory string, onDamage func(error)) (*store, error) {
	s := &store{
		environment: env,
		directory:   directory,
		onDamage:    onDamage,
		ingestLimiter: rate.NewLimiter(
			writeBytesPerSecond,
			2*writeBytes,
		),
		mergeLimiter: rate.NewLimiter(writeBytesPerSecond, 2*writeBytes),
	}
	names, err := s.fileSystem.List(directory)
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, runSuffix) })
	if s.manifest, err = readManifest(s.fileSystem, directory); errors.Is(err, fs.ErrNotExist) && len(names) == 0 {
		s.manifest.seed = rand.Uint64()
	} else if err != nil {
		return nil, err
	}
	s.seed = s.manifest.seed
	for _, info := range s.manifest.runs {
		opened, err := s.openRun(info)
		if err != nil {
			return nil, errors.Join(err, s.close())
		}
		s.runs = append(s.runs, opened)
		names = slices.DeleteFunc(names, func(name string) bool { return name == info.getName() })
		s.lastNumber.Store(max(s.lastNumber.Load(), info.number))
	}
	for _, name := range names { // left by a crash
		if err := s.fileSystem.Remove(s.getPath(name)); err != nil {
			return nil, errors.Join(err, s.close())
		}
	}
	return s, nil
}

func (s *store) getPath(name string) string { return s.fileSystem.PathJoin(s.directory, name) }

func (s *store) openRun(info runInfo) (*run, error) {
	file, err := s.fileSystem.Open(s.getPath(info.getName()))
	if err != nil {
		return nil, err
	}
	opened := &run{runInfo: info, file: file}
	if err = opened.checkSize(); err == nil {
		opened.lines, opened.unmap, err = s.mapFile(file, int(info.bucketCount*lineBytes))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return opened, nil
}

// close requires that the context of every ingest is cancelled.
func (s *store) close() (err error) {
	s.merges.Wait()
	s.releases.Wait()
	for _, closing := range s.runs {
		err = errors.Join(err, closing.close())
	}
	return err
}

// lookup sets the absent entries of batch that are on disk.
func (s *store) lookup(batch *lookupBatch) (err error) {
	s.runsMutex.RLock()
	defer s.runsMutex.RUnlock()
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		// A disk error or a truncation under a mapping is a memory fault.
		if recovered := recover(); recovered != nil {
			fault, isFault := recovered.(interface {
				runtime.Error
				Addr() uintptr
			})
			if !isFault {
				panic(recovered)
			}
			err = fmt.Errorf("%w: %w", errMappedRead, fault)
			for _, mapped := range s.runs {
				err = errors.Join(err, mapped.checkSize())
			}
		}
	}()
	for first := 0; first < len(batch.keys) && len(s.runs) > 0; first += lookupBatchSize {
		batch.pending = batch.pending[:0]
		for index := first; index < min(first+lookupBatchSize, len(batch.keys)); index++ {
			batch.pending = append(batch.pending, pendingKey{keyHash: hashKey(batch.keys[index][:], s.seed), index: index})
		}
		for _, searched := range slices.Backward(s.runs) {
			if err := searched.lookup(batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// ingest makes a generation durable, drops the expired runs and starts the merges that are due.
func (s *store) ingest(ctx context.Context, added generation) error {
	info := runInfo{entryCount: uint64(added.table.Len())}
	for entry := range added.table.All() {
		info.lastWindow = max(info.lastWindow, entry.Window)
		info.lastEmbedded = max(info.lastEmbedded, entry.EmbeddedWindow)
	}
	info.startWindow, info.expiryWindow = info.lastWindow, max(info.lastWindow, info.lastEmbedded)
	s.runsMutex.RLock()
	isFirst := s.manifest.generation == 0
	s.runsMutex.RUnlock()
	if isFirst { // Runs without a manifest would look like damage.
		if err := s.retryWrite(ctx, func() error { return s.manifest.write(s.fileSystem, s.directory) }); err != nil {
			return err
		}
	}
	var written *run
	if err := s.retryWrite(ctx, func() (err error) {
		written, err = s.writeRun(
			ctx,
			s.ingestLimiter,
			info,
			func(output *runWriter) error { return s.sorter.writeEntries(output, added.table, s.seed) },
		)
		return err
	}); err != nil {
		return err
	}
	return s.commit(ctx, written, func(next *manifest, runs []*run) []*run {
		next.generation, next.pruneThrough = added.number, added.pruneThrough
		return append(
			slices.DeleteFunc(runs, func(old *run) bool { return !old.merging && old.expiryWindow <= added.pruneThrough }),
			written,
		)
	})
}

// writeRun creates, syncs and opens a run. After an error it leaves no file.
func (s *store) writeRun(
	ctx context.Context,
	limiter *rate.Limiter,
	info runInfo,
	fill func(*runWriter) error,
) (*run, error) {
	info.number = s.lastNumber.Add(1)
	path := s.getPath(info.getName())
	file, err := s.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	output := newRunWriter(pacedWriter{ctx: ctx, file: file, limiter: limiter}, info)
	if err = fill(output); err == nil {
		err = errors.Join(output.flush(), file.Sync())
	}
	var written *run
	if err = errors.Join(err, file.Close()); err == nil {
		written, err = s.openRun(output.runInfo)
	}
	if err != nil {
		return nil, errors.Join(err, s.fileSystem.Remove(path))
	}
	return written, nil
}

// commit durably replaces the runs with the result of edit, which includes written.
func (s *store) commit(ctx context.Context, written *run, edit func(next *manifest, runs []*run) []*run) error {
	s.commitMutex.Lock()
	next, previous := s.manifest, s.runs
	runs := edit(&next, slices.Clone(previous))
	next.runs = make([]runInfo, len(runs))
	for index, listed := range runs {
		next.runs[index] = listed.runInfo
	}
	if err := s.retryWrite(ctx, func() error { return next.write(s.fileSystem, s.directory) }); err != nil {
		s.commitMutex.Unlock()
		return errors.Join(err, written.close())
	}
	s.runsMutex.Lock()
	s.manifest, s.runs = next, runs
	s.runsMutex.Unlock()
	s.startMergesLocked(ctx)
	s.commitMutex.Unlock()

	removed := slices.DeleteFunc(slices.Clone(previous), func(old *run) bool { return slices.Contains(runs, old) })
	for _, old := range removed {
		if err := s.fileSystem.Remove(s.getPath(old.getName())); err != nil {
			s.logger.Warn("removing a replaced run failed; the next start removes it", "error", err)
		}
	}
	if len(removed) > 0 {
		s.releases.Go(func() { s.releaseRuns(ctx, removed) })
	}
	return nil
}

// startMergesLocked starts a merge for each level that has none and has mergeFanIn consecutive runs.
func (s *store) startMergesLocked(ctx context.Context) {
	retention := s.runs[len(s.runs)-1].lastWindow - s.manifest.pruneThrough
	for first := 0; first+mergeFanIn <= len(s.runs); first++ {
		inputs := s.runs[first:][:mergeFanIn]
		level, merged := inputs[0].level, sumRuns(inputs)
		if slices.ContainsFunc(inputs, func(input *run) bool { return input.level != level }) ||
			slices.ContainsFunc(s.runs, func(other *run) bool { return other.level == level && other.merging }) ||
			merged.lastWindow-merged.startWindow > retention/spansPerRetention || merged.fileBytes > maxRunBytes ||
			!s.hasSpaceFor(merged) {
			continue
		}
		for _, input := range inputs {
			input.merging = true
		}
		s.merges.Go(func() {
			if err := s.merge(ctx, inputs, merged); err != nil && ctx.Err() == nil {
				s.onDamage(err)
			}
		})
	}
}

func (s *store) hasSpaceFor(merged runInfo) bool {
	usage, err := s.fileSystem.GetDiskUsage(s.directory)
	return err != nil || usage.AvailBytes >= merged.fileBytes+mergeReserveBytes
}

// sumRuns describes the merge of inputs.
func sumRuns(inputs []*run) runInfo {
	sum := runInfo{level: inputs[0].level + 1, startWindow: inputs[0].startWindow}
	for _, input := range inputs {
		sum.entryCount, sum.fileBytes = sum.entryCount+input.entryCount, sum.fileBytes+input.fileBytes
		sum.lastWindow = max(sum.lastWindow, input.lastWindow)
		sum.expiryWindow = max(sum.expiryWindow, input.expiryWindow)
		sum.lastEmbedded = max(sum.lastEmbedded, input.lastEmbedded)
	}
	return sum
}

func (s *store) merge(ctx context.Context, inputs []*run, info runInfo) error {
	written, err := s.writeRun(
		ctx,
		s.mergeLimiter,
		info,
		func(output *runWriter) error { return mergeRuns(output, inputs, s.seed) },
	)
	if err != nil && !isDamage(err) && ctx.Err() == nil {
		// The inputs stay usable, and can expire. A later commit may try again.
		s.logger.Warn("request ID archive postpones a merge", "error", err)
		s.onPostpone(err)
		s.commitMutex.Lock()
		defer s.commitMutex.Unlock()
		for _, input := range inputs {
			input.merging = false
		}
		return nil
	} else if err != nil {
		return err
	}
	return s.commit(ctx, written, func(_ *manifest, runs []*run) []*run {
		first := slices.Index(runs, inputs[0])
		return slices.Replace(runs, first, first+len(inputs), written)
	})
}

// linkFiles fills a new directory with a copy of the store that shares its runs.
func (s *store) linkFiles(directory string) error {
	s.runsMutex.RLock()
	copied := s.manifest
	err := s.fileSystem.MkdirAll(directory, 0o700)
	for index := 0; index < len(copied.runs) && err == nil; index++ {
		name := copied.runs[index].getName()
		err = s.fileSystem.Link(s.getPath(name), s.fileSystem.PathJoin(directory, name))
	}
	s.runsMutex.RUnlock()
	if err != nil {
		return err
	}
	return copied.write(s.fileSystem, directory)
}
