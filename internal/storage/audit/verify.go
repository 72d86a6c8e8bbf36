package audit

import (
	"context"
	"errors"
	"fmt"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Verifications are the results of Verify.
type Verifications []Verification

// Err returns the damage that was found, or nil.
func (v Verifications) Err() (err error) {
	for _, result := range v {
		if result.Error != "" && !result.Unreachable {
			err = errors.Join(err, fmt.Errorf("%s at %s is damaged: %s", result.Group, result.Location, result.Error))
		}
	}
	return err
}

// Verify checks the checksums and the hash chain of every copy of every group that
// sources hold. Damage is in the results, not the error.
func Verify(ctx context.Context, sources ...Source) (Verifications, error) {
	var results Verifications
	log, openError := Open(ctx, sources...)
	// If the history does not open, the count of shards is unknown: stop at the first that is absent.
	for group := uint32(0); openError != nil || int(group) <= len(log.shards); group++ {
		first := len(results)
		for _, source := range sources {
			copies, err := source.Verify(ctx, group)
			if err != nil {
				return nil, err
			}
			results = append(results, copies...)
		}
		if openError == nil && len(results) == first {
			results = append(
				results,
				Verification{Group: protocol.GetGroupName(group), Unreachable: true, Error: "no directory holds this group"},
			)
		}
		compareCopies(results[first:])
		if openError != nil && !hasReachableCopy(results[first:]) {
			break
		}
	}
	if openError != nil && results.Err() == nil {
		return nil, openError
	}
	return results, nil
}

// CheckArchivedShards fails if no archive has a running shard that their own control log names.
func CheckArchivedShards(ctx context.Context, archives Directories) error {
	log, err := Open(ctx, archives)
	if err != nil {
		return err
	}
	for index, segments := range log.shards {
		if segments == nil {
			err = errors.Join(err, fmt.Errorf("no --archive has %s: run 'audit archive' on a guard that hosts it",
				protocol.GetGroupName(protocol.ShardID(index).Group())))
		}
	}
	return err
}

func hasReachableCopy(copies []Verification) bool {
	for _, result := range copies {
		if !result.Unreachable {
			return true
		}
	}
	return false
}

// compareCopies marks a copy whose hash chain differs from another's at the same index.
func compareCopies(copies []Verification) {
	for index := range copies {
		for _, other := range copies[:index] {
			if result := &copies[index]; result.Error == "" && other.Error == "" && result.LastIndex == other.LastIndex &&
				result.Hash != other.Hash {
				result.Error = fmt.Sprintf("the hash chain at index %d differs from that of %s", other.LastIndex, other.Location)
			}
		}
	}
}
