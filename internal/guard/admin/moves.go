package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	movePath = "/v1/moves"
	// moveWaitTime is how long one request waits for a move before it answers with the move's state.
	moveWaitTime = time.Second
)

// Move is the body of POST /v1/moves.
type Move struct {
	Tenant string `json:"tenant"`
	Shard  int    `json:"shard"`
}

func (s *server) moveTenant(ctx context.Context, r *request) (any, error) {
	body := Move{Shard: -1}
	if err := r.decodeBody(&body); err != nil {
		return nil, err
	}
	current := s.node.GetCatalog()
	if body.Shard < 0 || body.Shard >= len(current.Shards) {
		return nil, fmt.Errorf("shard must be from 0 to %d, got %d", len(current.Shards)-1, body.Shard)
	}
	tenant, target := current.FindTenant(body.Tenant), protocol.ShardID(body.Shard)
	if tenant == nil || tenant.Deleted {
		return nil, fmt.Errorf("tenant %q does not exist", body.Tenant)
	}
	if err := s.waitForMove(ctx); err != nil {
		return nil, err
	}
	if source := s.node.GetCatalog().GetTenant(tenant.ID).Shard; source != target {
		if err := s.checkLeaders(ctx, r, source, target); err != nil {
			return nil, err
		}
	}
	command := enforceDecisionCapacity(control.MoveTenant(body.Tenant, target), s.node.GetDecisionCapacity)
	if _, err := s.executeStep(ctx, r, formatTenantSubject(body.Tenant), command); err != nil {
		return nil, err
	}
	if err := s.waitForMove(ctx); err != nil {
		return nil, err
	}
	if actual := s.node.GetCatalog().GetTenant(tenant.ID).Shard; actual != target {
		return nil, newRetryError("tenant %q is on shard-%d, not on shard-%d", body.Tenant, actual, target)
	}
	return body, nil
}

// checkLeaders fails unless each shard's leader answers. A move without one would delay all other moves.
func (s *server) checkLeaders(ctx context.Context, r *request, shards ...protocol.ShardID) error {
	reports := s.gatherReports(ctx, s.node.GetCatalog(), r.token, true)
	for _, shard := range shards {
		if !slices.ContainsFunc(reports[shard.Group()], func(report replicaReport) bool { return report.HasCounts }) {
			return newRetryError("the move has not started, because shard-%d has no leader", shard)
		}
	}
	return nil
}

// waitForMove returns nil once no tenant is moving, or after moveWaitTime what that move waits for.
func (s *server) waitForMove(ctx context.Context) error {
	var description string
	wait.Until(ctx, moveWaitTime, catalogPollInterval, func() bool {
		description = describeMove(s.node.GetCatalog())
		return description == ""
	})
	if description != "" {
		return newRetryError("%s", description)
	}
	return nil
}

// describeMove returns what the move in progress waits for, or "" without one.
func describeMove(current *catalog.Catalog) string {
	moving := current.Ownerships.FindMoving()
	if moving == nil {
		return ""
	}
	source, target := moving.GetMove()
	awaited := source.Shard
	if source.State == catalog.OwnerActive {
		awaited = target.Shard
	}
	return fmt.Sprintf("the move of tenant %q from shard-%d to shard-%d waits for shard-%d",
		current.GetTenant(moving.Tenant).Name, source.Shard, target.Shard, awaited)
}

// MoveTenant moves a tenant to a shard, and returns once the move has ended.
func (c *Client) MoveTenant(ctx context.Context, tenant string, shard int) error {
	return c.sendWithRetries(ctx, apiCall{method: http.MethodPost, path: movePath, body: Move{tenant, shard}})
}
