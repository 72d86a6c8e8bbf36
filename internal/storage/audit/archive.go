package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

const (
	// The files of a data directory and of an archive that have a clusterIdentity.
	dataIdentityName    = "identity.json"
	archiveIdentityName = "archive.json"
)

type clusterIdentity struct {
	ClusterID string `json:"cluster_id"`
	// Member is 0 in an archive.
	Member protocol.MemberID `json:"member_id,omitempty"`
}

// readIdentity returns no ClusterID for a directory that has not adopted one. The logs are compared in any case.
func readIdentity(directory, name string) (identity clusterIdentity, err error) {
	data, err := os.ReadFile(filepath.Join(directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return identity, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &identity)
	}
	if err != nil {
		return identity, fmt.Errorf("reading %s in %s: %w", name, directory, err)
	}
	return identity, nil
}

// checkArchive returns the hosted groups of a data directory, unless the archive holds another cluster or history in
// any of them. It precedes every write, so that no group of such an archive is extended or pruned.
func checkArchive(ctx context.Context, dataDirectory, archiveDirectory string) ([]uint32, error) {
	return checkArchiveWith(ctx, dataDirectory, archiveDirectory, func(name string) (bool, error) {
		return wal.CheckArchive(filepath.Join(dataDirectory, name), filepath.Join(archiveDirectory, name))
	})
}

func checkArchiveWith(
	ctx context.Context,
	dataDirectory, archiveDirectory string,
	checkGroup func(name string) (isArchived bool, err error),
) ([]uint32, error) {
	dataIdentity, dataError := readIdentity(dataDirectory, dataIdentityName)
	archiveIdentity, archiveError := readIdentity(archiveDirectory, archiveIdentityName)
	if err := errors.Join(dataError, archiveError); err != nil {
		return nil, err
	}
	groups, _, err := SplitGroups(dataDirectory)
	if err != nil {
		return nil, err
	}
	dataID, archiveID := dataIdentity.ClusterID, archiveIdentity.ClusterID
	if dataID != "" && archiveID != "" && dataID != archiveID {
		return nil, fmt.Errorf("archive %s is of another cluster, %s; %s is of cluster %s",
			archiveDirectory, archiveID, dataDirectory, dataID)
	}
	for _, group := range groups {
		name := protocol.GetGroupName(group)
		isArchived, err := checkGroup(name)
		if err == nil && isArchived && group == protocol.ControlGroup {
			_, err = listControlAfterGaps(ctx, dataDirectory, archiveDirectory) // compares the unsealed entries
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	return groups, nil
}

// listControlAfterGaps merges both control logs from their last gap on. wal.Archive checks the gaps.
func listControlAfterGaps(ctx context.Context, dataDirectory, archiveDirectory string) ([]Segment, error) {
	directories := Directories{archiveDirectory, dataDirectory}
	return directories.ListSegmentsAfterGaps(ctx, protocol.ControlGroup)
}

func archiveClusterID(dataDirectory, archiveDirectory string) error {
	identity, err := readIdentity(dataDirectory, dataIdentityName)
	path := filepath.Join(archiveDirectory, archiveIdentityName)
	if _, statError := os.Stat(path); err != nil || identity.ClusterID == "" || statError == nil {
		return err
	}
	data, err := json.Marshal(clusterIdentity{ClusterID: identity.ClusterID})
	if err != nil {
		return err
	}
	return atomicfile.WriteWithDirectoryOwner(path, data, 0o600)
}

// Archive copies and verifies the sealed segments of a guard's data directory that
// archiveDirectory lacks, and returns their count.
func Archive(ctx context.Context, dataDirectory, archiveDirectory string) (copiedCount int, err error) {
	lock, err := lockArchive(ctx, archiveDirectory)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	groups, err := checkArchive(ctx, dataDirectory, archiveDirectory)
	if err != nil {
		return 0, err
	}
	// The control group comes first, so that checkArchive knows the history of every shard segment,
	// and last, so that it names all that the copied shard segments refer to.
	for _, group := range append(groups, protocol.ControlGroup) {
		name := protocol.GetGroupName(group)
		count, err := wal.Archive(ctx, filepath.Join(dataDirectory, name), filepath.Join(archiveDirectory, name))
		copiedCount += count
		if err == nil && group == protocol.ControlGroup {
			err = archiveControlTail(ctx, dataDirectory, archiveDirectory)
		}
		if err != nil {
			return copiedCount, fmt.Errorf("%s: %w", name, err)
		}
	}
	err = archiveClusterID(dataDirectory, archiveDirectory)
	contracts := NewTimelineCache(archiveDirectory)
	for _, group := range groups {
		if err == nil {
			err = contracts.BuildSummaries(ctx, group, func(step func() error) error { return step() })
		}
	}
	return copiedCount, err
}

// ArchivePruned starts an archive with the segments that a restored data directory had pruned or lost. It takes them
// from oldDirectory, the archive of the history that the restore replaced.
func ArchivePruned(
	ctx context.Context,
	dataDirectory, oldDirectory, archiveDirectory string,
) (copiedCount int, err error) {
	lock, err := lockArchive(ctx, archiveDirectory)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	groups, err := checkArchiveWith(ctx, dataDirectory, archiveDirectory, func(name string) (bool, error) {
		return wal.CheckPartialArchive(
			filepath.Join(dataDirectory, name), filepath.Join(oldDirectory, name), filepath.Join(archiveDirectory, name))
	})
	if err != nil {
		return 0, err
	}
	for _, group := range groups {
		name := protocol.GetGroupName(group)
		path, oldPath := filepath.Join(dataDirectory, name), filepath.Join(oldDirectory, name)
		archivePath := filepath.Join(archiveDirectory, name)
		count, err := wal.ArchivePruned(ctx, path, oldPath, archivePath)
		copiedCount += count
		if err == nil {
			count, err = wal.ArchiveLost(ctx, path, oldPath, archivePath)
			copiedCount += count
		}
		if err != nil {
			return copiedCount, fmt.Errorf("%s: %w", name, err)
		}
	}
	return copiedCount, nil
}

// archiveControlTail saves the first control segment, sealed or not, that the archive lacks.
func archiveControlTail(ctx context.Context, dataDirectory, archiveDirectory string) error {
	archived, err := wal.OpenReaderAfterGaps(filepath.Join(archiveDirectory, protocol.GetGroupName(protocol.ControlGroup)))
	if err != nil {
		return err
	}
	segments, err := listControlAfterGaps(ctx, dataDirectory, archiveDirectory)
	tail := findSegmentOf(segments, archived.GetLastIndex()+1)
	if tail == nil {
		return err
	}
	entries, err := tail.Read(ctx)
	if err != nil {
		return err
	}
	return atomicfile.WriteWithDirectoryOwner(
		filepath.Join(archiveDirectory, controlTailName),
		EntryRange{tail.FirstIndex, tail.LastIndex, entries}.Encode(),
		0o600,
	)
}

// Prune deletes the shards' sealed segments of which archiveDirectory holds verified copies,
// and returns their count. The control log, which is small and holds the names, stays whole.
func Prune(ctx context.Context, dataDirectory, archiveDirectory string) (removedCount int, err error) {
	return pruneShards(ctx, dataDirectory, archiveDirectory, writePrunedFile)
}

func pruneShards(
	ctx context.Context,
	dataDirectory, archiveDirectory string,
	writeFile prunedFileWriter,
) (removedCount int, err error) {
	lock, err := lockPrunes(ctx, dataDirectory)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	groups, err := checkArchive(ctx, dataDirectory, archiveDirectory)
	if err != nil {
		return 0, err
	}
	for _, group := range groups[1:] {
		count, err := pruneShard(ctx, dataDirectory, archiveDirectory, group, ignoreFullDisk(writeFile))
		removedCount += count
		if err != nil {
			return removedCount, fmt.Errorf("%s: %w", protocol.GetGroupName(group), err)
		}
	}
	return removedCount, nil
}

// DescribeLostRanges names the ranges that a backup, a data directory or an archive records as lost.
func DescribeLostRanges(directory string) (descriptions []string, err error) {
	groups, err := Directories{directory}.ListGroups()
	if err != nil {
		return nil, err
	}
	for _, group := range groups {
		name := protocol.GetGroupName(group)
		lost, err := wal.ListLostRanges(filepath.Join(directory, name))
		if err != nil {
			return nil, err
		}
		for _, gap := range lost {
			descriptions = append(descriptions, fmt.Sprintf("%s of %s", gap, name))
		}
	}
	return descriptions, nil
}
