package guard

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
	"github.com/floorguard/floorguard/internal/storage/requestid/archive"
	"github.com/floorguard/floorguard/internal/storage/wal"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// captureRetryInterval is the time between two captures of a source whose groups disagree.
const captureRetryInterval = 50 * time.Millisecond

// groupImage is one group's log and request IDs.
type groupImage struct {
	directory     string // of log
	log           *wal.Image
	requestIDs    *archive.Image // empty for the control group
	voters        []protocol.MemberID
	catalog       *catalog.Catalog // of the control group only
	creationEpoch protocol.ClusterEpoch
	// endTime is the time of the last entry, or 0. leaseUntil is a shard's lease at that entry.
	endTime, leaseUntil protocol.Time
	// sourceCatalog is the catalog of the backup or data directory that has log.
	sourceCatalog *catalog.Catalog
}

// imageSet has one image for each group.
type imageSet map[uint32]*groupImage

// captureSource returns the control group of member's directory, and the shards in which member votes.
// It captures the control group last, and again until deadline while that is older than a shard.
func captureSource(
	ctx context.Context,
	directory string,
	member protocol.MemberID,
	deadline time.Time,
) (_ imageSet, err error) {
	groups, err := audit.Directories{directory}.ListGroups()
	if err != nil {
		return nil, err
	}
	images, failures := imageSet{}, map[uint32]error{}
	defer func() {
		if err != nil {
			err = errors.Join(err, images.close())
		}
	}()
	for _, group := range groups[1:] {
		if image, err := captureGroup(directory, group); err != nil {
			failures[group] = err
		} else {
			images[group] = image
		}
	}
	for {
		control, err := captureGroup(directory, protocol.ControlGroup)
		if err != nil {
			return nil, err
		}
		images[protocol.ControlGroup] = control
		if images.checkControlTime() == nil || time.Now().After(deadline) {
			break
		}
		if err := images.remove(protocol.ControlGroup); err != nil {
			return nil, err
		} else if !wait.Sleep(ctx, captureRetryInterval) {
			return nil, ctx.Err()
		}
	}
	for _, group := range groups[1:] {
		isAbandoned := audit.IsAbandoned(images.getCatalog(), group, member)
		if !isAbandoned && failures[group] != nil {
			return nil, failures[group]
		}
		if isAbandoned || !slices.Contains(images[group].voters, member) {
			if err := images.remove(group); err != nil {
				return nil, err
			}
		}
	}
	for _, image := range images {
		image.sourceCatalog = images.getCatalog()
	}
	return images, images.removeLostShards(images.getCatalog())
}

// removeLostShards removes each shard whose ID current has given to another since a restore.
func (s imageSet) removeLostShards(current *catalog.Catalog) (err error) {
	for _, shard := range current.Shards {
		if group := shard.ID.Group(); s[group] != nil && !current.HasGroup(group, s[group].creationEpoch) {
			err = errors.Join(err, s.remove(group))
		}
	}
	return err
}

func captureGroup(directory string, group uint32) (_ *groupImage, err error) {
	path := filepath.Join(directory, protocol.GetGroupName(group))
	image := &groupImage{directory: path, requestIDs: new(archive.Image)}
	image.log, err = wal.CaptureImage(path, func() error {
		captured, err := archive.CaptureImage(path + requestIDSuffix)
		if err == nil {
			err = image.requestIDs.Close() // It is that of an earlier attempt.
			image.requestIDs = captured
		}
		return err
	})
	if err != nil {
		return nil, errors.Join(err, image.requestIDs.Close())
	}
	image.voters, err = core.ListStoredVoters(image.log.GetContents())
	if err == nil {
		image.creationEpoch, _, err = audit.ReadCreationEpoch(path)
	}
	if err == nil && group == protocol.ControlGroup {
		if image.catalog, err = audit.ReadCatalog(image.log); err == nil {
			image.endTime = image.catalog.Time
		}
	} else if err == nil {
		err = image.readShardState()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), image.close())
	}
	return image, nil
}

// readShardState sets endTime and leaseUntil. It fails if request IDs are missing that the log cannot rebuild.
func (i *groupImage) readShardState() error {
	snapshot, err := i.log.ReadSnapshot()
	if err != nil {
		return err
	}
	if snapshot != nil {
		state, err := ledger.Restore(snapshot)
		if err != nil {
			return err
		}
		if archived := i.requestIDs.GetGeneration(); archived < state.Generation {
			return fmt.Errorf("request IDs are missing: its %s directory has generation %d, but its snapshot needs %d",
				requestIDSuffix, archived, state.Generation)
		}
		i.endTime, i.leaseUntil = state.Time, state.LeaseUntil
	}
	for _, entry := range slices.Backward(i.log.GetContents().Entries) {
		if entry.Kind == wal.KindApplication {
			header, err := new(record.Decoder).Begin(entry.Data)
			i.endTime, i.leaseUntil = header.Time, header.LeaseUntil
			return err
		}
	}
	return nil
}

func (i *groupImage) close() error {
	if i == nil {
		return nil
	}
	return errors.Join(i.log.Close(), i.requestIDs.Close())
}

func (s imageSet) getCatalog() *catalog.Catalog { return s[protocol.ControlGroup].catalog }

// checkControlTime fails if a shard's lease derives from a later catalog than the control group's.
func (s imageSet) checkControlTime() error {
	end := s[protocol.ControlGroup].endTime
	for group, image := range s {
		if needed := image.leaseUntil.Add(-catalog.ReservationLease); needed > end {
			return fmt.Errorf("the control log ends %s before a change on which %s depends",
				needed.Sub(end), protocol.GetGroupName(group))
		}
	}
	return nil
}

// checkHostedShards fails if the set lacks a running shard of which member is a replica.
func (s imageSet) checkHostedShards(member protocol.MemberID) error {
	for _, hosted := range s.getCatalog().Shards {
		if group := hosted.ID.Group(); s[group] == nil && len(hosted.Pending) == 0 &&
			slices.Contains(hosted.Replicas, member) {
			return fmt.Errorf("the guard hosts %s, but has no log of it in which it votes", protocol.GetGroupName(group))
		}
	}
	return nil
}

// checkVoters fails if a group has a voter that would not run its replica under current. It would never resume.
func (s imageSet) checkVoters(current *catalog.Catalog) error {
	for group, image := range s {
		for _, id := range image.voters {
			if member := current.GetMember(id); member == nil || member.Removed || audit.IsAbandoned(current, group, id) {
				return fmt.Errorf("the log of %s has the voter with member ID %d, which the control log does not list for it",
					protocol.GetGroupName(group), id)
			}
		}
	}
	return nil
}

// dropRemovedVoters omits from each shard's voters the members that have left it in current, if a quorum remains.
// The shard resumes without them.
func (s imageSet) dropRemovedVoters(current *catalog.Catalog) {
	for group, image := range s {
		if group == protocol.ControlGroup {
			continue
		}
		remaining := slices.DeleteFunc(slices.Clone(image.voters), func(id protocol.MemberID) bool {
			return current.HasLeftShard(protocol.ShardID(group-1), id)
		})
		if 2*len(remaining) > len(image.voters) {
			image.voters = remaining
		}
	}
}

// mergeSources takes over the latest control log of sources, and the latest log of each shard of its catalog.
// The terms of two shards with one ID are not comparable.
func (s imageSet) mergeSources(sources []imageSet) (err error) {
	for _, source := range sources {
		err = errors.Join(err, s.mergeLatest(imageSet{protocol.ControlGroup: source[protocol.ControlGroup]}))
		delete(source, protocol.ControlGroup)
	}
	for _, source := range sources {
		err = errors.Join(err, source.removeLostShards(s.getCatalog()), s.mergeLatest(source))
	}
	return err
}

// mergeLatest takes over the images of other that are ahead of those of s, and closes the rest.
func (s imageSet) mergeLatest(other imageSet) error {
	for group, image := range other {
		if s[group] == nil || image.log.IsAheadOf(s[group].log) {
			s[group], other[group] = image, s[group]
		}
	}
	return other.close()
}

func (s imageSet) remove(group uint32) error {
	image := s[group]
	delete(s, group)
	return image.close()
}

func (s imageSet) close() (err error) {
	for group := range s {
		err = errors.Join(err, s.remove(group))
	}
	return err
}
