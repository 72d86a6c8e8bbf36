package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication"
)

// ChooseReplicas picks up to count of candidates for a new group. It spreads them over zones, then
// prefers members with fewer replicas of shards. The first, the preferred leader, is the one that
// leads the fewest shards, in the zone that leads the fewest.
func ChooseReplicas(candidates []catalog.Member, shards []catalog.Shard, count int) []protocol.MemberID {
	replicaCounts := map[protocol.MemberID]int{}
	leaderCounts := map[protocol.MemberID]int{}
	zoneCounts := map[string]int{}
	for _, shard := range shards {
		if shard.Removed {
			continue
		}
		leaderCounts[shard.Replicas[0]]++
		for _, id := range shard.Replicas {
			replicaCounts[id]++
		}
	}
	zoneLeaderCounts := map[string]int{}
	for _, member := range candidates {
		zoneLeaderCounts[member.Zone] += leaderCounts[member.ID]
	}
	var chosen []protocol.MemberID
	for remaining := slices.Clone(candidates); len(chosen) < count && len(remaining) > 0; remaining = remaining[1:] {
		slices.SortFunc(remaining, func(a, b catalog.Member) int {
			byReplicas := replicaCounts[a.ID] - replicaCounts[b.ID]
			byLeaders := leaderCounts[a.ID] - leaderCounts[b.ID]
			if len(chosen) == 0 {
				return cmp.Or(byLeaders, byReplicas, zoneLeaderCounts[a.Zone]-zoneLeaderCounts[b.Zone], cmp.Compare(a.ID, b.ID))
			}
			return cmp.Or(zoneCounts[a.Zone]-zoneCounts[b.Zone], byReplicas, -byLeaders, cmp.Compare(a.ID, b.ID))
		})
		chosen = append(chosen, remaining[0].ID)
		zoneCounts[remaining[0].Zone]++
	}
	return chosen
}

// ChooseControlVoters picks up to count of candidates for the control group. It spreads them over zones
// and, with several shards, over the shards' guards, so that one shard's outage need not stop the others.
func ChooseControlVoters(candidates []catalog.Member, shards []catalog.Shard, count int) []protocol.MemberID {
	if len(shards) == 1 {
		return shards[0].Replicas
	}
	var chosen []protocol.MemberID
	zoneCounts := map[string]int{}
	overlaps := map[protocol.MemberID]int{}
	leaderCounts := map[protocol.MemberID]int{}
	for _, shard := range shards {
		leaderCounts[shard.Replicas[0]]++
	}
	for remaining := slices.Clone(candidates); len(chosen) < count && len(remaining) > 0; remaining = remaining[1:] {
		slices.SortFunc(remaining, func(a, b catalog.Member) int {
			return cmp.Or(zoneCounts[a.Zone]-zoneCounts[b.Zone], overlaps[a.ID]-overlaps[b.ID],
				leaderCounts[a.ID]-leaderCounts[b.ID], cmp.Compare(a.ID, b.ID))
		})
		chosen = append(chosen, remaining[0].ID)
		zoneCounts[remaining[0].Zone]++
		for _, shard := range shards {
			if slices.Contains(shard.Replicas, remaining[0].ID) {
				for _, id := range shard.Replicas {
					overlaps[id]++
				}
			}
		}
	}
	return chosen
}

// listLiveMembers returns the members whose control replica is caught up, as the control leader sees them.
func (s *server) listLiveMembers() map[protocol.MemberID]bool {
	live := map[protocol.MemberID]bool{}
	for _, replica := range s.node.GetGroup(protocol.ControlGroup).GetStatus().Replicas {
		live[replica.ID] = replica.Match > 0 &&
			(replica.State == replication.StateVoter || replica.State == replication.StateNonVoter)
	}
	return live
}

// startPendingShards starts each new shard that waits only for replicas that are down, if the others are a quorum.
// Such a shard could otherwise neither elect a leader nor replace those replicas. A start reverts nothing, and so needs
// no fencing token.
func (s *server) startPendingShards(ctx context.Context, r *request) error {
	live := s.listLiveMembers()
	for _, shard := range s.node.GetCatalog().Shards {
		if len(shard.Pending) > 0 &&
			!slices.ContainsFunc(shard.Pending, func(id protocol.MemberID) bool { return live[id] }) {
			if _, _, err := s.commitFencedCommand(ctx, r, control.StartShardWithQuorum(shard.ID)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *server) addShard(ctx context.Context, r *request) (any, error) {
	var body ShardPlacement
	if err := r.decodeBody(&body); err != nil {
		return nil, err
	}
	if body.ID < 0 || body.ID >= control.MaxShards {
		return nil, fmt.Errorf("shard ID must be from 0 to %d, got %d", control.MaxShards-1, body.ID)
	}
	if err := s.startPendingShards(ctx, r); err != nil {
		return nil, err
	}
	id, live := protocol.ShardID(body.ID), s.listLiveMembers()
	_, current, err := s.executeCommand(ctx, r, func(current *catalog.Catalog, change *catalog.Change) error {
		if current.GetShard(id) != nil {
			return nil
		}
		replicas, err := resolveReplicas(current, body.Replicas, live)
		if err != nil {
			return err
		}
		group := groupVoters{group: id.Group()}
		for _, replica := range replicas {
			group.voters = append(group.voters, *current.GetMember(replica))
		}
		return cmp.Or(control.AddShard(id, replicas)(current, change), checkGroupSurvival(current, group))
	})
	if err != nil {
		return nil, err
	}
	shard, result := current.GetShard(id), ShardPlacement{ID: body.ID}
	for _, member := range shard.Replicas {
		result.Replicas = append(result.Replicas, getMemberName(current, member))
	}
	if len(body.Replicas) > 0 && !slices.Equal(body.Replicas, result.Replicas) {
		return nil, fmt.Errorf("shard %d already exists, on %v", id, result.Replicas)
	}
	if len(shard.Pending) > 0 || s.node.GetLeader(id.Group()) == 0 {
		return nil, newRetryError(
			"shard %d is being created on %v; 'floorguard status' shows its progress",
			id,
			result.Replicas,
		)
	}
	return result, nil
}

// resolveReplicas returns the named members or, with no names, as many as the first cell has. All must be
// live, because a new shard starts only after each of its replicas has created it.
func resolveReplicas(
	current *catalog.Catalog,
	names []string,
	live map[protocol.MemberID]bool,
) ([]protocol.MemberID, error) {
	if len(names) == 0 {
		candidates := slices.DeleteFunc(listMembers(current), func(member catalog.Member) bool { return !live[member.ID] })
		count := len(current.Shards[current.ListCells()[0]].Replicas)
		if len(candidates) < count {
			return nil, fmt.Errorf("a new shard needs %d live guards, found %d", count, len(candidates))
		}
		return ChooseReplicas(candidates, current.Shards, count), nil
	}
	var replicas []protocol.MemberID
	for _, name := range names {
		member := current.FindMember(name)
		if member == nil || !live[member.ID] {
			return nil, fmt.Errorf("guard %q is not a live member", name)
		}
		replicas = append(replicas, member.ID)
	}
	return replicas, nil
}
