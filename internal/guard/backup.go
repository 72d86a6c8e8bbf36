package guard

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
	"github.com/floorguard/floorguard/internal/storage/requestid/archive"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// consistencyTimeout is how long a backup waits for its source's groups to agree.
const consistencyTimeout = 5 * time.Second

// CopiedGroup describes one group of a backup or of a restored directory.
type CopiedGroup struct {
	Name string
	// EndTime is the time of its last entry, or 0 if it has none.
	EndTime protocol.Time
}

// CreateBackup copies the control group and the hosted shards of source, whose guard may be running, to target.
func CreateBackup(ctx context.Context, source, target string) (_ []CopiedGroup, err error) {
	identities, err := checkCopyPaths([]string{source}, target)
	if err != nil {
		return nil, err
	}
	if err := waitForControlCommit(ctx, source); err != nil {
		return nil, err
	}
	if err := waitForCurrentReplicas(ctx, source); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(consistencyTimeout); ; {
		images, err := captureSource(ctx, source, identities[0].Self, deadline)
		if err != nil {
			return nil, err
		}
		mismatch := errors.Join(images.checkControlTime(), images.checkVoters(images.getCatalog()),
			images.checkHostedShards(identities[0].Self))
		if mismatch == nil {
			groups, err := images.write(ctx, target, identities[0])
			return groups, errors.Join(err, images.close())
		}
		if err := images.close(); err != nil {
			return nil, err
		} else if time.Now().After(deadline) {
			return nil, fmt.Errorf("a replica in %s is behind; back up another guard, or retry later: %w", source, mismatch)
		} else if !wait.Sleep(ctx, captureRetryInterval) {
			return nil, ctx.Err()
		}
	}
}

// RestoreConfig describes a restore.
type RestoreConfig struct {
	// Sources are backups or data directories of one cluster.
	Sources []string
	Target  string
	// Name is the guard that Target is for.
	Name string
	// Replacements must be the same for all guards.
	Replacements []Replacement
}

// RestoreBackups writes the groups that a guard hosts, each from the source with the latest log. The sources must hold
// every shard, because the other guards cannot resume without theirs.
func RestoreBackups(ctx context.Context, config RestoreConfig) (_ []CopiedGroup, err error) {
	identities, err := checkCopyPaths(config.Sources, config.Target)
	if err != nil {
		return nil, err
	}
	images := imageSet{}
	defer func() { err = errors.Join(err, images.close()) }()
	captured := make([]imageSet, len(config.Sources))
	defer func() {
		for _, source := range captured {
			err = errors.Join(err, source.close())
		}
	}()
	for index, source := range config.Sources {
		if captured[index], err = captureSource(ctx, source, identities[index].Self, time.Time{}); err != nil {
			return nil, err
		}
	}
	if err := images.mergeSources(captured); err != nil {
		return nil, err
	}
	if err := images.checkDivergedShards(ctx); err != nil {
		return nil, err
	}
	images.dropRemovedVoters(images.getCatalog())
	restored := identities[0]
	if restored.Amendment, err = buildAmendment(images, config.Replacements); err != nil {
		return nil, err
	}
	current := restored.Amendment.amendCatalog(images.getCatalog())
	if err := images.checkVoters(current); err != nil {
		return nil, fmt.Errorf("the backups are from before and after a guard joined or left the cluster: %w", err)
	}
	member := current.FindMember(config.Name)
	if member == nil {
		return nil, fmt.Errorf("guard %q is replaced, or was not a member at the backup: if it has replaced one since, "+
			"restore every guard with --replace OLD=%[1]s=HOST:PORT", config.Name)
	}
	// Such a guard would never learn the new epoch, and neither would the workers that send heartbeats to it.
	isVoter := func(image *groupImage) bool { return slices.Contains(image.voters, member.ID) }
	if member.Leaving && !slices.ContainsFunc(slices.Collect(maps.Values(images)), isVoter) {
		return nil, fmt.Errorf("guard %q had left every group at the backup: keep it stopped, restore the others, "+
			"and repeat 'floorguard member remove %[1]s'", config.Name)
	}
	restored.Self, restored.CatalogVersion, restored.Members = member.ID, current.Version, current.Members
	if err := images.selectHostedShards(ctx, current, config.Target, member.ID); err != nil {
		return nil, err
	}
	return images.write(ctx, config.Target, restored)
}

// checkCopyPaths checks that target is empty and that the sources are of one cluster, and returns their identities.
func checkCopyPaths(sources []string, target string) (identities []*identity, err error) {
	if entries, err := os.ReadDir(target); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() != "lost+found" }) {
		return nil, fmt.Errorf("%s is not empty: move its contents away first", target)
	}
	for _, source := range sources {
		stored, err := readIdentity(source)
		if err != nil {
			return nil, err
		} else if stored == nil {
			return nil, fmt.Errorf("%s is not a data directory or a complete backup: it has no valid %s",
				source, identityFileName)
		}
		if stored.Genesis, err = readGenesis(source); err != nil {
			return nil, err
		}
		if identities = append(identities, stored); stored.Genesis != identities[0].Genesis {
			return nil, fmt.Errorf("%s and %s are of different clusters", sources[0], source)
		}
	}
	return identities, nil
}

// selectHostedShards fails unless s has every shard that has run. It removes those that self does not host, and
// writes the first entry of a pending shard that s lacks.
func (s imageSet) selectHostedShards(
	ctx context.Context,
	current *catalog.Catalog,
	target string,
	self protocol.MemberID,
) error {
	for _, shard := range current.Shards {
		if s[shard.ID.Group()] == nil && len(shard.Pending) == 0 {
			var names []string
			for _, id := range shard.Replicas {
				names = append(names, current.GetMember(id).Name)
			}
			return fmt.Errorf("no backup has a current replica of %s: add --from with a backup of one of %v",
				protocol.GetGroupName(shard.ID.Group()), names)
		}
	}
	for group := range s {
		// A control leader that restored another backup of the shard does not commit this amendment. The replica of
		// self then runs, and the shard would never resume if it were empty.
		isAbandoned := audit.IsAbandoned(current, group, self) && audit.IsAbandoned(s.getCatalog(), group, self)
		if int(group) > len(current.Shards) || isAbandoned {
			if err := s.remove(group); err != nil {
				return err
			}
		}
	}
	for _, shard := range current.Shards {
		if group := shard.ID.Group(); s[group] == nil && slices.Contains(shard.Replicas, self) {
			batch, err := core.BuildBootstrapBatch(shard.Replicas, nil, nil)
			options := buildCopyOptions(target, group, self)
			if err == nil {
				err = writeCreationEpoch(options.Directory, current.GetCreationEpoch(group))
			}
			if err == nil {
				batch.State.Recovery = wal.CauseRestored
				err = wal.Create(ctx, options, batch)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func buildCopyOptions(target string, group uint32, self protocol.MemberID) wal.Options {
	return wal.Options{Directory: filepath.Join(target, protocol.GetGroupName(group)), Group: group, Member: self}
}

// write creates a data directory whose replicas start as restored. The identity file comes last, so an interrupted
// copy is no data directory.
func (s imageSet) write(ctx context.Context, target string, identity *identity) (groups []CopiedGroup, err error) {
	for _, group := range slices.Sorted(maps.Keys(s)) {
		name := protocol.GetGroupName(group)
		if err := s[group].write(ctx, buildCopyOptions(target, group, identity.Self)); err != nil {
			return nil, fmt.Errorf("copying %s: %w", name, err)
		}
		groups = append(groups, CopiedGroup{name, s[group].endTime})
	}
	return groups, identity.save(target)
}

func (i *groupImage) write(ctx context.Context, options wal.Options) error {
	if err := writeCreationEpoch(options.Directory, i.creationEpoch); err != nil {
		return err
	}
	if err := i.log.Write(ctx, options); err != nil || options.Group == protocol.ControlGroup {
		return err
	}
	if err := audit.CopyPrunedFiles(i.directory, options.Directory, i.log.GetLastIndex()); err != nil {
		return err
	}
	directory := options.Directory + requestIDSuffix
	if err := i.requestIDs.Write(directory); err != nil {
		return err
	}
	written, err := archive.Open(directory, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	return errors.Join(written.Verify(ctx), written.Close())
}
