package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/replication"
)

// A removal has three parts, each of which the client derives from the status, so a repetition continues it:
//
//  1. The shard's tenants move to the other shards.
//  2. control.RemoveShard commits, after which the shard gets no tenants, gateways, workers or slots.
//  3. Its replicas leave the guards that host no serving shard, so that those can be removed.

// statusShardHasTenants is the HTTP status of control.ErrShardHasTenants.
const statusShardHasTenants = http.StatusPreconditionFailed

func (s *server) removeShard(ctx context.Context, r *request) (any, error) {
	id, err := strconv.ParseUint(r.PathValue("id"), 10, 16)
	if err != nil {
		return nil, &Error{http.StatusBadRequest, fmt.Sprintf("invalid shard ID %q", r.PathValue("id"))}
	}
	_, _, err = s.executeCommand(ctx, r, control.RemoveShard(protocol.ShardID(id)))
	if errors.Is(err, control.ErrShardHasTenants) {
		return nil, &Error{statusShardHasTenants, err.Error()}
	}
	return nil, err
}

// RemoveShard takes all steps of a shard's removal, and describes each to report. It returns the guards that then
// host no shard.
func (c *Client) RemoveShard(ctx context.Context, id int, report func(string)) (idleGuards []string, err error) {
	for {
		if isRemoved, err := c.evacuateShard(ctx, id, report); err != nil {
			return nil, err
		} else if isRemoved {
			break
		}
		wait.Sleep(ctx, control.RetryInterval)
	}
	for {
		status, err := c.GetStatus(ctx)
		if err != nil {
			return nil, err
		} else if status.Stale {
			wait.Sleep(ctx, control.RetryInterval)
			continue
		}
		step, err := planReplicaStep(status)
		if err != nil {
			return nil, fmt.Errorf("shard-%d is removed, but %w", id, err)
		} else if step == nil {
			return listIdleGuards(status), c.promoteReplicas(ctx, status)
		}
		if err := c.replaceReplica(ctx, step); err != nil {
			return nil, fmt.Errorf("shard-%d is removed, but the move of its records from %s failed: %w", id, step.from, err)
		}
		report(fmt.Sprintf("The records of %s have left %s.", step.group, step.from))
	}
}

// evacuateShard moves the shard's tenants away, and removes it unless it has gained another one meanwhile.
func (c *Client) evacuateShard(ctx context.Context, id int, report func(string)) (isRemoved bool, err error) {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return false, err
	}
	moves, err := planEvacuation(status, id)
	if err != nil {
		return false, err
	}
	for index, move := range moves {
		if err := c.MoveTenant(ctx, move.Tenant, move.To); err != nil {
			return false, fmt.Errorf("move %d of %d, of tenant %q: %w", index+1, len(moves), move.Tenant, err)
		}
		report(fmt.Sprintf("Tenant %q is on shard-%d (%d of %d).", move.Tenant, move.To, index+1, len(moves)))
	}
	err = c.sendWithRetries(ctx, apiCall{method: http.MethodDelete, path: "/v1/shards/" + strconv.Itoa(id)})
	if failure, isAnswer := errors.AsType[*Error](err); isAnswer && failure.StatusCode == statusShardHasTenants {
		return false, nil
	}
	return err == nil, err
}

// planEvacuation sends each tenant of the shard, highest load first, to the least loaded shard that can decide its
// current and scheduled floors, as its guards must too. It fails unless all of them fit.
func planEvacuation(status *Status, id int) (moves []PlannedMove, err error) {
	if status.Stale {
		return nil, errors.New("no guard has contact with a majority")
	} else if id < 0 || id >= len(status.Shards) {
		return nil, fmt.Errorf("shard must be from 0 to %d, got %d", len(status.Shards)-1, id)
	}
	type target struct {
		ShardStatus
		load        uint64
		tenantCount int
	}
	var targets []*target
	var floors []uint64
	var schedules []FloorSchedule
	for _, shard := range status.Shards {
		floors, schedules = append(floors, shard.FloorRPS), append(schedules, FloorSchedule{})
		if shard.ID != id && shard.isServing() {
			targets = append(targets, &target{ShardStatus: shard})
		}
	}
	if len(targets) == 0 {
		return nil, fmt.Errorf("shard-%d is the last shard that serves requests", id)
	}
	placements := slices.Clone(status.Placements)
	slices.SortStableFunc(placements, func(a, b TenantPlacement) int { return cmp.Compare(b.GetLoad(), a.GetLoad()) })
	for _, placement := range placements {
		schedules[placement.Shard].addTenant(&placement, 1)
		if index := slices.IndexFunc(targets, func(t *target) bool { return t.ID == placement.Shard }); index >= 0 {
			targets[index].load += placement.GetLoad()
			targets[index].tenantCount++
		}
	}
	for _, placement := range placements {
		if placement.Shard != id {
			continue
		}
		slices.SortStableFunc(targets, func(a, b *target) int {
			return cmp.Or(cmp.Compare(a.load, b.load), a.tenantCount-b.tenantCount)
		})
		schedules[id].addTenant(&placement, -1)
		hasFloor := placement.FloorRPS > 0 || len(placement.FloorChanges) > 0
		var nextFloors []uint64
		var guardDeficits []string
		index := slices.IndexFunc(targets, func(t *target) bool {
			nextFloors = slices.Clone(floors)
			nextSchedule := maps.Clone(schedules[t.ID])
			nextSchedule.addTenant(&placement, 1)
			nextFloors[id], nextFloors[t.ID] = schedules[id].findPeak(), nextSchedule.findPeak()
			if !t.LeaderReported || hasFloor && describeShardDeficit(t.ID, nextFloors[t.ID], t.CapacityRPS) != "" {
				return false
			}
			guardDeficits = listGuardDeficits(status.GuardCapacities, floors, nextFloors)
			return len(guardDeficits) == 0
		})
		if index < 0 && len(guardDeficits) > 0 {
			return nil, fmt.Errorf("no other shard can take tenant %q: %s", placement.Tenant, guardDeficits[0])
		} else if index < 0 {
			schedule := FloorSchedule{}
			schedule.addTenant(&placement, 1)
			return nil, fmt.Errorf("no other shard has a leader and the decision capacity for the floors of tenant %q, "+
				"%d requests/s", placement.Tenant, schedule.findPeak())
		}
		chosen := targets[index]
		chosen.load += placement.GetLoad()
		schedules[chosen.ID].addTenant(&placement, 1)
		floors = nextFloors
		chosen.tenantCount++
		moves = append(moves, PlannedMove{placement.Tenant, id, chosen.ID, placement.GetLoad()})
	}
	return moves, nil
}

func (s *ShardStatus) isServing() bool { return !s.Removed && len(s.PendingReplicas) == 0 }

// replicaStep replaces one replica of a removed shard.
type replicaStep struct {
	group, from string
	// voters must vote before from leaves. They include the replacement, whose addition may have been interrupted.
	voters []string
	// hostCount includes from and the replacement.
	hostCount int
}

func (c *Client) replaceReplica(ctx context.Context, step *replicaStep) error {
	for _, name := range step.voters {
		if _, err := c.AddMember(ctx, Member{Name: name, Groups: []string{step.group}}); err != nil {
			return err
		}
	}
	// With an even count of hosts, the shard's leader refuses the removal if one of them does not vote.
	return c.RemoveMember(ctx, step.from, []string{step.group}, step.hostCount%2 == 1)
}

// promoteReplicas completes the addition of each replica of a removed shard that is live, but may not vote.
func (c *Client) promoteReplicas(ctx context.Context, status *Status) error {
	for _, shard := range status.Shards {
		for _, replica := range shard.Replicas {
			if shard.Removed && replica.State == string(replication.StateRecovering) {
				member := Member{Name: replica.Name, Groups: []string{formatShardName(shard.ID)}}
				if _, err := c.AddMember(ctx, member); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// planReplicaStep returns nil once each replica of every removed shard is on a guard that hosts a serving shard.
func planReplicaStep(status *Status) (*replicaStep, error) {
	isServing, isLive, voterCount := map[string]bool{}, map[string]bool{}, 0
	for _, shard := range status.Shards {
		if !shard.isServing() {
			continue
		}
		hosts := listHosts(status, shard.ID)
		voterCount = cmp.Or(min(voterCount, len(hosts)), len(hosts))
		for _, host := range hosts {
			isServing[host.Name] = true
		}
		for _, replica := range shard.Replicas {
			isLive[replica.Name] = isLive[replica.Name] || replica.State == string(replication.StateVoter)
		}
	}
	for _, shard := range status.Shards {
		hosts := listHosts(status, shard.ID)
		index := slices.IndexFunc(hosts, func(host Member) bool { return !isServing[host.Name] })
		if !shard.Removed || index < 0 {
			continue
		}
		from := hosts[index]
		step := &replicaStep{group: formatShardName(shard.ID), from: from.Name, hostCount: len(hosts)}
		for _, host := range hosts {
			if isLive[host.Name] {
				step.voters = append(step.voters, host.Name)
			} else if isServing[host.Name] {
				return nil, fmt.Errorf("%s, which takes the records of %s, is down or recovering: start or replace it, "+
					"and repeat the command", host.Name, step.group)
			}
		}
		if len(hosts) > voterCount {
			return step, nil
		}
		candidates := slices.DeleteFunc(slices.Clone(status.Members), func(member Member) bool {
			return !isLive[member.Name] || slices.Contains(member.Groups, step.group)
		})
		if len(candidates) == 0 {
			return nil, fmt.Errorf("no live guard of a serving shard can take the records of %s from %s", step.group, from.Name)
		}
		step.hostCount++
		step.voters = append(step.voters, chooseReplacement(candidates, slices.Delete(hosts, index, index+1)).Name)
		return step, nil
	}
	return nil, nil
}

// chooseReplacement spreads a group over zones, and then prefers the guard with the fewest groups.
func chooseReplacement(candidates, remaining []Member) Member {
	zoneCounts := map[string]int{}
	for _, host := range remaining {
		zoneCounts[host.Zone]++
	}
	return slices.MinFunc(candidates, func(a, b Member) int {
		return cmp.Or(zoneCounts[a.Zone]-zoneCounts[b.Zone], len(a.Groups)-len(b.Groups))
	})
}

func formatShardName(id int) string { return protocol.GetGroupName(protocol.ShardID(id).Group()) }

// listHosts returns the members to which the catalog assigns the shard.
func listHosts(status *Status, id int) []Member {
	return slices.DeleteFunc(slices.Clone(status.Members), func(member Member) bool {
		return !slices.Contains(member.Groups, formatShardName(id))
	})
}

func listIdleGuards(status *Status) (names []string) {
	for _, member := range status.Members {
		if !slices.ContainsFunc(member.Groups, func(group string) bool { return group != "control" }) {
			names = append(names, member.Name)
		}
	}
	return names
}
