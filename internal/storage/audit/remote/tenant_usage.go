package remote

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"golang.org/x/sync/semaphore"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
)

// GatewayPatterns are the routes that SumTenantUsage needs.
var GatewayPatterns = []string{"GET " + pathPrefix + "{group}/read-index", "GET " + pathPrefix + "{group}/usage"}

func parseTenantRange(request *http.Request) (audit.TenantRange, error) {
	query := request.URL.Query()
	tenant, tenantError := strconv.ParseUint(query.Get("tenant"), 10, 32)
	from, fromError := strconv.ParseInt(query.Get("from"), 10, 64)
	to, toError := strconv.ParseInt(query.Get("to"), 10, 64)
	return audit.TenantRange{Tenant: protocol.TenantID(tenant), From: protocol.Time(from), To: protocol.Time(to)},
		errors.Join(tenantError, fromError, toError)
}

// serveUsage lets each tenant have at most one query in the queue, so that a flood delays no other's.
func (h *handler) serveUsage(request *http.Request, group uint32) ([]byte, error) {
	through, indexError := parseIndex(request, "through")
	selected, err := parseTenantRange(request)
	if err = errors.Join(err, indexError); err != nil {
		return nil, err
	}
	if group == protocol.ControlGroup || h.GetCatalog().GetTenant(selected.Tenant) == nil {
		return nil, fmt.Errorf("%s has no tenant %d", protocol.GetGroupName(group), selected.Tenant)
	}
	ctx := request.Context()
	stored, _ := h.tenantQueries.LoadOrStore(selected.Tenant, semaphore.NewWeighted(1))
	tenantQueries := stored.(*semaphore.Weighted)
	if err := tenantQueries.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer tenantQueries.Release(1)
	// A replica that lags, or whose disk has stalled, must fail without taking the others' turns.
	if err := h.waitUntilReadable(ctx, group, through); err != nil {
		return nil, err
	}
	usage, err := h.sumUsage(ctx, group, through, selected)
	if err != nil {
		return nil, err
	}
	h.Contracts.AddRestores(ctx, h.GetCatalog().Restore, selected, &usage)
	return json.Marshal(usage)
}

// SumTenantUsage returns the bills that a shard had committed before the call. A replica computes them.
// The error is audit.ErrPruned if every replica has pruned a part of the range.
func (s *Source) SumTenantUsage(
	ctx context.Context,
	shard protocol.ShardID,
	selected audit.TenantRange,
) (usage audit.ShardUsage, err error) {
	var probes []probe
	var through uint64
	err = s.retryUntilLeaderTimeout(ctx, func() (err error) {
		probes, through, err = s.findReplicas(ctx, shard.Group())
		return err
	})
	if err != nil {
		return usage, err
	}
	resource := fmt.Sprintf("usage?tenant=%d&from=%d&to=%d&through=%d",
		selected.Tenant, selected.From, selected.To, through)
	var failure error
	for _, replica := range probes {
		if err = s.getJSON(ctx, replica.url, shard.Group(), resource, &usage); err == nil {
			return usage, nil
		} else if !errors.Is(err, audit.ErrPruned) {
			failure = err
		}
	}
	return audit.ShardUsage{}, cmp.Or(failure, err)
}
