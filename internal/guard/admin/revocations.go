package admin

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	revocationsPath = "/v1/revocations"
	// peersPath, followed by a certificate's name, returns whether this guard has a connection to it.
	// From cluster version 1, a further "/issued" returns the protocol.Time of the latest such certificate, or 0.
	peersPath = "/v1/node/peers/"
)

// Revocation revokes the certificates of one name, in any role, that were issued up to a time.
type Revocation struct {
	Name string `json:"name"`
	// IssuedUntil is by the clock that issues certificates, so that no later certificate counts as an earlier one.
	IssuedUntil time.Time `json:"issued_until"`
}

// RevocationResult is the response of POST /v1/revocations, whose body is a Revocation.
type RevocationResult struct {
	Revocation
	// WasConnected is false if no guard had a connection to that name, which may then be a mistake.
	WasConnected bool `json:"was_connected"`
}

// RevokeCertificates returns once the revocation is committed.
func (c *Client) RevokeCertificates(ctx context.Context, revocation Revocation) (*RevocationResult, error) {
	result := new(RevocationResult)
	return result, c.sendWithRetries(ctx,
		apiCall{method: http.MethodPost, path: revocationsPath, body: revocation, result: result})
}

// ListRevocations returns the revocations in order of their names.
func (c *Client) ListRevocations(ctx context.Context) (revocations []Revocation, err error) {
	err = c.sendWithRetries(ctx, apiCall{method: http.MethodGet, path: revocationsPath, result: &revocations})
	return revocations, err
}

func (s *server) listRevocations(context.Context, *request) (any, error) {
	revocations := []Revocation{}
	for _, revocation := range s.node.GetCatalog().Revocations {
		revocations = append(revocations, Revocation{revocation.Name, revocation.IssuedUntil.UTC()})
	}
	return revocations, nil
}

func (s *server) hasPeer(_ context.Context, r *request) (any, error) {
	return s.credentials.FindLatestIssueTime(r.PathValue("name")) != 0, nil
}

func (s *server) getPeerIssueTime(_ context.Context, r *request) (any, error) {
	return s.credentials.FindLatestIssueTime(r.PathValue("name")), nil
}

func (s *server) revokeCertificates(ctx context.Context, r *request) (any, error) {
	var body Revocation
	if err := r.decodeBody(&body); err != nil {
		return nil, err
	}
	if err := (pki.Identity{Role: pki.RoleWorker, Name: body.Name}).Validate(); err != nil {
		return nil, err
	}
	if now := s.node.Now().UTC(); body.IssuedUntil.Sub(now).Abs() > control.MaxRevocationLead {
		return nil, fmt.Errorf("issued_until is %s, expected a time within %s of the cluster's, %s",
			body.IssuedUntil.UTC().Format(time.RFC3339), control.MaxRevocationLead, now.Format(time.RFC3339))
	}
	body.IssuedUntil = body.IssuedUntil.UTC()
	revocation := protocol.Revocation{Name: body.Name, IssuedUntil: protocol.Time(body.IssuedUntil.UnixMicro())}
	var groups []groupVoters
	if current := s.node.GetCatalog(); current.FindMember(body.Name) != nil {
		groups = listGroupVoters(current, s.gatherReports(ctx, current, r.token, true))
	}
	issuedAt := s.gatherLatestIssueTime(ctx, r.token, body.Name)
	before, after, err := s.executeCommand(ctx, r, func(current *catalog.Catalog, change *catalog.Change) error {
		merged, isChanged := current.Revocations.Merge([]protocol.Revocation{revocation})
		if !isChanged {
			return nil
		} else if len(merged) > protocol.MaxRevocations {
			return fmt.Errorf("the cluster has revoked its limit of %d names", protocol.MaxRevocations)
		}
		change.Revocations = protocol.Revocations{revocation}
		if issuedAt > change.Time { // The certificate already exists, so its issuer's clock is ahead.
			change.Revocations[0].IssuedUntil = max(revocation.IssuedUntil, issuedAt)
		}
		return checkMajorityWithout(s.markRevokedVoters(current, groups), body.Name)
	})
	if err != nil {
		return nil, err
	}
	if issuedAt > revocation.IssuedUntil && after.Revocations.Covers(body.Name, issuedAt) {
		body.IssuedUntil = issuedAt.UTC()
	}
	// An earlier attempt of this request has closed the connections.
	return RevocationResult{body, issuedAt != 0 || before.Revocations.Covers(body.Name, revocation.IssuedUntil)}, nil
}

// markRevokedVoters returns groups with the guards unavailable that have not connected since their revocation. The
// reports behind groups may precede that.
func (s *server) markRevokedVoters(current *catalog.Catalog, groups []groupVoters) (marked []groupVoters) {
	for _, group := range groups {
		group.unavailable = maps.Clone(group.unavailable)
		for _, voter := range group.voters {
			if current.Revocations.Covers(voter.Name, s.credentials.FindLatestIssueTime(voter.Name)) {
				group.unavailable[voter.Name] = true
			}
		}
		marked = append(marked, group)
	}
	return marked
}

// checkMajorityWithout refuses to disconnect a guard that a group needs for its majority.
func checkMajorityWithout(groups []groupVoters, name string) error {
	for _, group := range groups {
		remaining := slices.DeleteFunc(slices.Clone(group.voters),
			func(voter catalog.Member) bool { return voter.Name == name || group.unavailable[voter.Name] })
		isVoter := slices.ContainsFunc(group.voters, func(voter catalog.Member) bool { return voter.Name == name })
		if isVoter && !group.unavailable[name] && 2*len(remaining) <= len(group.voters) {
			return fmt.Errorf("without guard %q, %s would have %d of its %d voters: first restore or replace the others",
				name, protocol.GetGroupName(group.group), len(remaining), len(group.voters))
		}
	}
	return nil
}

// gatherLatestIssueTime returns the latest time of issue of a certificate with that name that any guard has a
// connection to, or 0. In cluster version 0, it is 1 for a certificate that only other guards know.
func (s *server) gatherLatestIssueTime(ctx context.Context, token, name string) protocol.Time {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	current := s.node.GetCatalog()
	members := listMembers(current)
	times := make([]protocol.Time, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			var hasPeer bool
			call := apiCall{method: http.MethodGet, path: peersPath + name, result: &hasPeer}
			if current.ClusterVersion >= 1 {
				call.path, call.result = call.path+"/issued", &times[index]
			}
			if s.peers.send(ctx, "https://"+member.AdminAddress, token, call) == nil && hasPeer {
				times[index] = 1
			}
		})
	}
	calls.Wait()
	return slices.Max(append(times, s.credentials.FindLatestIssueTime(name)))
}
