package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	revocationsPath = "/v1/revocations"
	// peersPath, followed by a certificate's name, returns whether this guard has a connection to it.
	peersPath = "/v1/node/peers/"
	// maxRevocationLead bounds the time for which a wrong clock can keep a name from getting a valid certificate.
	maxRevocationLead = time.Hour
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
	return s.credentials.Revocations.HasPeer(r.PathValue("name")), nil
}

func (s *server) revokeCertificates(ctx context.Context, r *request) (any, error) {
	var body Revocation
	if err := r.decodeBody(&body); err != nil {
		return nil, err
	}
	if err := (pki.Identity{Role: pki.RoleWorker, Name: body.Name}).Validate(); err != nil {
		return nil, err
	}
	if now := s.node.Now().UTC(); body.IssuedUntil.Sub(now).Abs() > maxRevocationLead {
		return nil, fmt.Errorf("issued_until is %s, expected a time within %s of the cluster's, %s",
			body.IssuedUntil.UTC().Format(time.RFC3339), maxRevocationLead, now.Format(time.RFC3339))
	}
	body.IssuedUntil = body.IssuedUntil.UTC()
	revocation := protocol.Revocation{Name: body.Name, IssuedUntil: protocol.Time(body.IssuedUntil.UnixMicro())}
	var groups []groupVoters
	if current := s.node.GetCatalog(); current.FindMember(body.Name) != nil {
		groups = listGroupVoters(current, s.gatherReports(ctx, current, r.token, true))
	}
	result := RevocationResult{body, s.isConnectedToAnyGuard(ctx, r.token, body.Name)}
	before, _, err := s.executeCommand(ctx, r, func(current *catalog.Catalog, change *catalog.Change) error {
		merged, isChanged := current.Revocations.Merge([]protocol.Revocation{revocation})
		if !isChanged {
			return nil
		} else if len(merged) > protocol.MaxRevocations {
			return fmt.Errorf("the cluster has revoked its limit of %d names", protocol.MaxRevocations)
		}
		change.Revocations = protocol.Revocations{revocation}
		return checkMajorityWithout(groups, body.Name)
	})
	if err != nil {
		return nil, err
	}
	// An earlier attempt of this request has closed the connections.
	result.WasConnected = result.WasConnected || before.Revocations.Covers(revocation.Name, revocation.IssuedUntil)
	return result, nil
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

func (s *server) isConnectedToAnyGuard(ctx context.Context, token, name string) bool {
	if s.credentials.Revocations.HasPeer(name) || name == s.credentials.GetIdentity().Name {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var isConnected atomic.Bool
	for _, member := range listMembers(s.node.GetCatalog()) {
		calls.Go(func() {
			var hasPeer bool
			call := apiCall{method: http.MethodGet, path: peersPath + name, result: &hasPeer}
			if s.peers.send(ctx, "https://"+member.AdminAddress, token, call) == nil && hasPeer {
				isConnected.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	return isConnected.Load()
}
