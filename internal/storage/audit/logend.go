package audit

import (
	"context"
	"fmt"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// listDirectoryMembers returns the guards whose data directories are among sources.
func listDirectoryMembers(sources []Source) (members []protocol.MemberID, err error) {
	for _, source := range sources {
		directories, _ := source.(Directories)
		for _, directory := range directories {
			identity, err := readIdentity(directory, dataIdentityName)
			if err != nil {
				return nil, err
			}
			if identity.Member != 0 {
				members = append(members, identity.Member)
			}
		}
	}
	return members, nil
}

// CheckRangeEnd fails if a log that was read from a directory ends before query.To, so that Export and ComputeReport
// may lack records. Without query.To, each such log must reach query.From, and if data directories were read,
// one of their guards must still host each selected shard.
func (l *Log) CheckRangeEnd(ctx context.Context, query Query) error {
	selected, err := l.resolveQuery(query)
	if err != nil {
		return err
	}
	shards, err := l.selectShards(selected.tenant)
	if err != nil {
		return err
	}
	flagName, requiredTime := "--to", selected.to
	if query.To.IsZero() {
		flagName, requiredTime = "--from", selected.from
		if err := l.checkShardsHosted(shards); err != nil {
			return err
		}
	}
	if requiredTime == minTime {
		return nil
	}
	earliestGroup, earliestEnd := protocol.ControlGroup, maxTime
	if mayContinue(l.control.segments) {
		earliestEnd = l.control.lastTime
	}
	for _, shard := range shards {
		if !mayContinue(l.shards[shard]) || !query.To.IsZero() && l.control.isShardAddedAfter(shard, requiredTime) {
			continue
		}
		end, err := readEndTime(ctx, l.shards[shard])
		if err != nil {
			return err
		}
		if end < earliestEnd {
			earliestGroup, earliestEnd = shard.Group(), end
		}
	}
	if earliestEnd >= requiredTime {
		return nil
	}
	description := "has no entry"
	if earliestEnd > 0 {
		description = "ends at " + formatTime(earliestEnd)
	}
	return fmt.Errorf("the output may be incomplete: this copy of %s %s, before %s %s: "+
		"pass an earlier %[3]s, --cluster, or the --data-dir of a guard that hosts it",
		protocol.GetGroupName(earliestGroup), description, flagName, formatTime(requiredTime))
}

// isShardAddedAfter reports whether shard was added too late to have decided a request that arrived before end.
func (h *controlHistory) isShardAddedAfter(shard protocol.ShardID, end protocol.Time) bool {
	index := slices.IndexFunc(h.changes, func(change controlChange) bool {
		return slices.ContainsFunc(change.Shards, func(added catalog.Shard) bool { return added.ID == shard })
	})
	return index >= 0 && h.changes[index].Time > end+decisionDelay
}

// checkShardsHosted fails if data directories were read, but none of their guards hosts one of shards.
func (l *Log) checkShardsHosted(shards []protocol.ShardID) error {
	members, err := listDirectoryMembers(l.sources)
	if err != nil || len(members) == 0 {
		return err
	}
	for _, shard := range shards {
		isHost := func(member protocol.MemberID) bool { return !IsAbandoned(l.control.catalog, shard.Group(), member) }
		if mayContinue(l.shards[shard]) && !slices.ContainsFunc(members, isHost) {
			return fmt.Errorf("the output may be incomplete: no --data-dir has a current replica of %s: "+
				"add that of a guard that hosts it, or pass --to", protocol.GetGroupName(shard.Group()))
		}
	}
	return nil
}
