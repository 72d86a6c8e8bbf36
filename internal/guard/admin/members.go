package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"

	"github.com/floorguard/floorguard/internal/guard"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication"
)

// A membership change is a sequence of idempotent steps, each a catalog command or a change of one
// replica in one Raft group. At every step the catalog lists at least the Raft group's members, so no
// process stops a replica that still votes. An interrupted change continues when it is repeated.

// replicaPath is where the control leader asks a shard's leader to change one replica.
const replicaPath = "/v1/node/replicas"

type replicaChange struct {
	Group            uint32
	Member           protocol.MemberID
	Voter, Remove    bool
	AllowFewerVoters bool
}

// Validate returns an error if the member's name or one of its addresses is malformed.
func (m Member) Validate() error {
	if err := (pki.Identity{Role: pki.RoleGuard, Name: m.Name}).Validate(); err != nil {
		return err
	}
	for _, address := range []string{m.Address, m.AdminAddress} {
		host, portText, err := net.SplitHostPort(address)
		port, portErr := strconv.ParseUint(portText, 10, 16)
		if err != nil || portErr != nil || port == 0 || host == "" ||
			net.ParseIP(host).IsUnspecified() {
			return fmt.Errorf(
				"guard %q: invalid address %q: expected the HOST:PORT at which other nodes reach it",
				m.Name,
				address,
			)
		}
	}
	if m.Address == m.AdminAddress {
		return fmt.Errorf("guard %q: the address and the admin address are both %s", m.Name, m.Address)
	}
	return nil
}

// CheckConflict returns an error if the member shares its name or an address with other.
func (m Member) CheckConflict(other catalog.Member) error {
	addresses := []string{other.Address, other.AdminAddress}
	if m.Name == other.Name || slices.Contains(addresses, m.Address) || slices.Contains(addresses, m.AdminAddress) {
		return fmt.Errorf(
			"guard %q conflicts with guard %q, which has the addresses %s and %s",
			m.Name,
			other.Name,
			other.Address,
			other.AdminAddress,
		)
	}
	return nil
}

func listMembers(current *catalog.Catalog) []catalog.Member {
	return slices.DeleteFunc(slices.Clone(current.Members), func(member catalog.Member) bool { return member.Removed })
}

// isVoter reports whether the catalog gives member a vote in group.
func isVoter(current *catalog.Catalog, member catalog.Member, group uint32) bool {
	if shard := getShard(current, group); shard != nil {
		return slices.Contains(shard.Replicas, member.ID)
	}
	return member.ControlVoter
}

func countVoters(current *catalog.Catalog, group uint32) int {
	if shard := getShard(current, group); shard != nil {
		return len(shard.Replicas)
	}
	return control.CountVoters(current)
}

// checkSurplusVoter refuses to remove one of an odd count of voters, which lowers the count of failures that the group
// tolerates. A replacement first makes the count even. The removal of a sole voter fails for lack of a quorum.
func checkSurplusVoter(group uint32, voterCount int) error {
	if voterCount%2 == 0 || voterCount == 1 {
		return nil
	}
	return fmt.Errorf(
		"the removal would leave %s with %d of its %d voters: first run 'floorguard member add NAME --groups %[1]s' "+
			"for another guard, or pass --allow-fewer-voters",
		protocol.GetGroupName(group), voterCount-1, voterCount)
}

func convertMember(current *catalog.Catalog, member catalog.Member) Member {
	converted := Member{member.Name, member.Address, member.AdminAddress, member.Zone, []string{}}
	for _, group := range listGroupNumbers(current) {
		if isVoter(current, member, group) {
			converted.Groups = append(converted.Groups, protocol.GetGroupName(group))
		}
	}
	return converted
}

func parseGroups(current *catalog.Catalog, names []string) ([]uint32, error) {
	var groups []uint32
	all := listGroupNumbers(current)
	for _, name := range names {
		index := slices.IndexFunc(all, func(group uint32) bool { return protocol.GetGroupName(group) == name })
		if index < 0 {
			return nil, fmt.Errorf("unknown group %q: expected control, or shard-0 to shard-%d", name, len(current.Shards)-1)
		}
		groups = append(groups, all[index])
	}
	return groups, nil
}

// listUniversalGroups returns the groups in which every member other than name votes. Joining and leaving members
// do not count, because their groups are incomplete.
func listUniversalGroups(current *catalog.Catalog, name string) []uint32 {
	return slices.DeleteFunc(listGroupNumbers(current), func(group uint32) bool {
		return slices.ContainsFunc(listMembers(current), func(member catalog.Member) bool {
			return member.Name != name && !member.Joining && !member.Leaving && !isVoter(current, member, group)
		})
	})
}

func (s *server) addMember(ctx context.Context, r *request) (any, error) {
	var body Member
	if err := r.decodeBody(&body); err != nil {
		return nil, err
	}
	groups, err := parseGroups(s.node.GetCatalog(), body.Groups)
	if err != nil {
		return nil, err
	}
	current, err := s.executeStep(ctx, r, formatGuardSubject(body.Name), registerMember(body))
	if err != nil {
		return nil, err
	}
	if body.Groups == nil {
		groups = listUniversalGroups(current, body.Name)
	}
	id := current.FindMember(body.Name).ID
	// Every guard hosts a control replica, from which it learns which shards to host.
	if err := s.changeReplica(ctx, r, replicaChange{Group: protocol.ControlGroup, Member: id}); err != nil {
		return nil, err
	}
	if !s.listLiveMembers()[id] {
		return nil, newRetryError(
			"guard %q is registered but has not caught up; start it on an empty data directory with --peers",
			body.Name,
		)
	}
	if err := s.startPendingShards(ctx, r); err != nil {
		return nil, err
	}
	for _, group := range groups {
		if err := s.addVoter(ctx, r, group, id); err != nil {
			return nil, err
		}
	}
	completion := updateMember(id, func(member *catalog.Member) { member.Joining, member.Leaving = false, false })
	if current, err = s.executeStep(ctx, r, formatGuardSubject(body.Name), completion); err != nil {
		return nil, err
	}
	return convertMember(current, *current.GetMember(id)), nil
}

// registerMember adds the member to the catalog. For an existing member, the addresses may be empty,
// and a zone replaces its own.
func registerMember(member Member) control.Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		if existing := current.FindMember(member.Name); existing != nil &&
			(member.Address == "" || member.Address == existing.Address && member.AdminAddress == existing.AdminAddress) {
			setZone := func(updated *catalog.Member) { updated.Zone = cmp.Or(member.Zone, updated.Zone) }
			return updateMember(existing.ID, setZone)(current, change)
		}
		if err := member.Validate(); err != nil {
			return err
		}
		for _, other := range listMembers(current) {
			if err := member.CheckConflict(other); err != nil {
				return err
			}
		}
		return control.PutMember(
			catalog.Member{
				Name:         member.Name,
				Address:      member.Address,
				AdminAddress: member.AdminAddress,
				Zone:         member.Zone,
				Joining:      true,
			},
		)(
			current,
			change,
		)
	}
}

func (s *server) addVoter(ctx context.Context, r *request, group uint32, id protocol.MemberID) error {
	promotion := replicaChange{Group: group, Member: id, Voter: true}
	if group != protocol.ControlGroup {
		if err := s.executeMemberStep(ctx, r, id, setShardHosting(group, id, true)); err != nil {
			return err
		}
		return s.changeReplica(ctx, r, promotion)
	}
	if err := s.changeReplica(ctx, r, promotion); err != nil {
		return err
	}
	return s.executeMemberStep(ctx, r, id, updateMember(id, func(member *catalog.Member) { member.ControlVoter = true }))
}

func (s *server) removeMember(ctx context.Context, r *request) (any, error) {
	var body removalRequest
	if err := r.decodeBody(&body); err != nil {
		return nil, err
	}
	current, name := s.node.GetCatalog(), r.PathValue("name")
	member := current.FindMember(name)
	if member == nil &&
		slices.ContainsFunc(current.Members, func(removed catalog.Member) bool { return removed.Name == name }) {
		_, err := s.executeStep(ctx, r, formatGuardSubject(name), changeNothing)
		return nil, err
	} else if member == nil {
		return nil, &Error{http.StatusNotFound, fmt.Sprintf("no member is named %q", name)}
	}
	groups, err := parseGroups(current, body.Groups)
	if err != nil {
		return nil, err
	} else if slices.Contains(groups, protocol.ControlGroup) {
		return nil, errors.New("a guard leaves the control group only by leaving the cluster; omit the groups")
	} else if len(groups) == 0 {
		groups = listGroupNumbers(current)
		slices.Reverse(groups) // The control group comes last, because shards need the member's catalog until then.
	}
	// Each group's leader checks its actual voters too. This check refuses before any group has changed.
	for _, group := range groups {
		if body.AllowFewerVoters || !isVoter(current, *member, group) {
			continue
		}
		if err := checkSurplusVoter(group, countVoters(current, group)); err != nil {
			return nil, err
		}
	}
	if err := checkRemovalSurvival(current, groups, member.ID); err != nil {
		return nil, err
	}
	// Even a removal that changes nothing stops the earlier changes of the member.
	start := updateMember(member.ID, func(member *catalog.Member) {
		member.Leaving = member.Leaving || len(body.Groups) == 0
	})
	if current, err = s.executeStep(ctx, r, formatGuardSubject(name), start); err != nil {
		return nil, err
	}
	if err := s.startPendingShards(ctx, r); err != nil {
		return nil, err
	}
	for _, group := range groups {
		command := updateMember(member.ID, func(member *catalog.Member) { member.Removed = true })
		if group != protocol.ControlGroup {
			if !isVoter(current, *member, group) {
				continue
			}
			command = setShardHosting(group, member.ID, false)
		}
		removal := replicaChange{Group: group, Member: member.ID, Remove: true, AllowFewerVoters: body.AllowFewerVoters}
		if err := s.changeReplica(ctx, r, removal); err != nil {
			return nil, err
		}
		if err := s.executeMemberStep(ctx, r, member.ID, command); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// executeMemberStep is executeStep for a change of the member id.
func (s *server) executeMemberStep(
	ctx context.Context,
	r *request,
	id protocol.MemberID,
	command control.Command,
) error {
	_, err := s.executeStep(ctx, r, formatGuardSubject(getMemberName(s.node.GetCatalog(), id)), command)
	return err
}

func updateMember(id protocol.MemberID, update func(*catalog.Member)) control.Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		member := *current.GetMember(id)
		update(&member)
		if member == *current.GetMember(id) {
			return nil
		}
		return control.PutMember(member)(current, change)
	}
}

func setShardHosting(group uint32, id protocol.MemberID, hosted bool) control.Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		shard := getShard(current, group)
		if slices.Contains(shard.Replicas, id) == hosted {
			return nil
		}
		if len(shard.Pending) > 0 {
			return newRetryError("shard-%d is being created; a majority of its replicas must be running", shard.ID)
		}
		replicas := slices.DeleteFunc(
			slices.Clone(shard.Replicas),
			func(replica protocol.MemberID) bool { return replica == id },
		)
		if hosted {
			replicas = append(replicas, id)
		}
		return control.SetShardReplicas(shard.ID, replicas)(current, change)
	}
}

// changeReplica makes the change on the group's leader.
func (s *server) changeReplica(ctx context.Context, r *request, change replicaChange) error {
	// The group's leader expects the request's fencing token in its catalog.
	if err := s.executeMemberStep(ctx, r, change.Member, changeNothing); err != nil {
		return err
	}
	if s.node.GetLeader(change.Group) == s.node.GetMemberID() {
		return s.changeLocalReplica(ctx, r.fencingToken, change)
	}
	call := apiCall{method: http.MethodPost, path: replicaPath, body: change, fencingToken: r.fencingToken}
	return s.callLeader(ctx, change.Group, r.token, call)
}

func (s *server) serveReplicaChange(ctx context.Context, r *request) (any, error) {
	var change replicaChange
	if err := r.decodeBody(&change); err != nil {
		return nil, err
	}
	return nil, s.changeLocalReplica(ctx, r.fencingToken, change)
}

func (s *server) changeLocalReplica(ctx context.Context, fencingToken uint64, change replicaChange) error {
	var subject string
	if !s.waitForCatalog(func(current *catalog.Catalog) bool {
		subject = formatGuardSubject(getMemberName(current, change.Member))
		return current.SubjectTokens.GetToken(subject) >= fencingToken && s.node.IsCatalogFresh()
	}) {
		return newRetryError("the leader of %s lacks the current catalog", protocol.GetGroupName(change.Group))
	}
	current, group := s.node.GetCatalog(), s.node.GetGroup(change.Group)
	precondition := func(membership replication.Membership) error {
		if err := checkSubjectToken(s.node.GetCatalog(), subject, fencingToken); err != nil {
			return err
		}
		if change.Remove && !change.AllowFewerVoters && slices.Contains(membership.Voters, change.Member) {
			return checkSurplusVoter(change.Group, len(membership.Voters))
		}
		return nil
	}
	var err error
	switch member := current.GetMember(change.Member); {
	case group == nil:
		err = guard.ErrNotLeader
	case member == nil ||
		!change.Remove &&
			(member.Removed || change.Group != protocol.ControlGroup && !isVoter(current, *member, change.Group)):
		err = newRetryError("the catalog does not assign this group to the member")
	case !change.Remove:
		err = group.AddMember(ctx, change.Member, change.Voter, precondition)
	case change.Member != s.node.GetMemberID() || len(group.GetStatus().Replicas) == 1:
		err = group.RemoveMember(ctx, change.Member, precondition)
	default:
		// A leader hands over before its removal, which avoids an election.
		err = newRetryError("the leader is handing over")
		if transferErr := group.TransferLeadership(ctx, 0); transferErr != nil {
			err = fmt.Errorf("%w: %w", err, transferErr)
		}
	}
	if err != nil {
		return fmt.Errorf(
			"%s, replica %s: %w",
			protocol.GetGroupName(change.Group),
			getMemberName(current, change.Member),
			err,
		)
	}
	return nil
}
