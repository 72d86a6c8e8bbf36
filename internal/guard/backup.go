package guard

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/requestid/archive"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// controlCaptureDelay lets the local control replica receive every change that the captured shards refer to.
const controlCaptureDelay = 200 * time.Millisecond

// CopyConfig describes a backup or a restore, which are the same operation.
type CopyConfig struct {
	// Sources are data directories or backups of one cluster. Their guards may be running.
	Sources []string
	Target  string
	// Name is the guard that Target is for. The default is the guard of the first source.
	Name string
}

// groupImage is one group's log and request IDs.
type groupImage struct {
	log        *wal.Image
	requestIDs *archive.Image // empty for the control group
}

// CopyData writes a data directory that has each group of the sources, from the source with the latest log.
// Its replicas start as restored. The identity file comes last, so an interrupted copy is no data directory.
func CopyData(ctx context.Context, config CopyConfig) (groupNames []string, err error) {
	if entries, err := os.ReadDir(config.Target); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() != "lost+found" }) {
		return nil, fmt.Errorf("%s is not empty: move its contents away first", config.Target)
	}
	identity, err := buildCopyIdentity(config)
	if err != nil {
		return nil, err
	}
	groups, err := audit.Directories(config.Sources).ListGroups()
	if err != nil {
		return nil, err
	}
	images := make([]*groupImage, len(groups))
	defer func() {
		for _, image := range images {
			err = errors.Join(err, image.close())
		}
	}()
	for index, group := range slices.Backward(groups) { // The control group comes last.
		if group == protocol.ControlGroup {
			time.Sleep(controlCaptureDelay)
		}
		if images[index], err = captureLatestLog(config.Sources, protocol.GetGroupName(group)); err != nil {
			return nil, err
		}
	}
	for index, group := range groups {
		name := protocol.GetGroupName(group)
		options := wal.Options{Directory: filepath.Join(config.Target, name), Group: group, Member: identity.Self}
		if err := images[index].write(ctx, options); err != nil {
			return nil, fmt.Errorf("copying %s: %w", name, err)
		}
		groupNames = append(groupNames, name)
	}
	return groupNames, identity.save(config.Target)
}

// buildCopyIdentity checks that the sources are of one cluster, and returns the identity of the target.
func buildCopyIdentity(config CopyConfig) (*identity, error) {
	var result *identity
	for _, source := range config.Sources {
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
		if result == nil {
			result = stored
		} else if stored.Genesis != result.Genesis {
			return nil, fmt.Errorf("%s and %s are of different clusters", config.Sources[0], source)
		}
	}
	if config.Name != "" {
		member := (&catalog.Catalog{Members: result.Members}).FindMember(config.Name)
		if member == nil {
			return nil, fmt.Errorf("guard %q was not a member when %s was written", config.Name, config.Sources[0])
		}
		result.Self = member.ID
	}
	return result, nil
}

func captureLatestLog(sources []string, groupName string) (latest *groupImage, err error) {
	for _, source := range sources {
		path := filepath.Join(source, groupName)
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		image := &groupImage{requestIDs: new(archive.Image)}
		image.log, err = wal.CaptureImage(path, func() error {
			captured, err := archive.CaptureImage(path + requestIDSuffix)
			if err == nil {
				err = image.requestIDs.Close() // It is that of an earlier attempt.
				image.requestIDs = captured
			}
			return err
		})
		if err != nil {
			return nil, errors.Join(err, image.requestIDs.Close(), latest.close())
		}
		if latest == nil || image.log.IsAheadOf(latest.log) {
			latest, image = image, latest
		}
		if err := image.close(); err != nil {
			return nil, errors.Join(err, latest.close())
		}
	}
	return latest, nil
}

func (i *groupImage) write(ctx context.Context, options wal.Options) error {
	if err := i.log.Write(ctx, options); err != nil || options.Group == protocol.ControlGroup {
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

func (i *groupImage) close() error {
	if i == nil {
		return nil
	}
	return errors.Join(i.log.Close(), i.requestIDs.Close())
}
