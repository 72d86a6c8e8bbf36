package gateway

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/remote"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	usageRangeTimeout   = 30 * time.Second
	adminConnectTimeout = 5 * time.Second
	adminIdleTimeout    = 10 * time.Second
	// usageLeaderTimeout exceeds the timeout of one request to a paused leader, so that its successor is asked too.
	usageLeaderTimeout = 3 * time.Second
)

var (
	errUsageUnavailable = newCauseError(protocol.CodeGuardUnavailable, http.StatusServiceUnavailable,
		"no guard has summed the range in time; retry, on any gateway")
	errUsagePruned = newInvalidRequest("from", "the operator has archived a part of this range; "+
		"give bounds at 00:00 UTC, and if that fails too, ask the operator")

	usageErrorLog = rate.Sometimes{Interval: 10 * time.Second}
)

// usageRanges are the gateway's queries of the guards' logs. The zero value is ready.
type usageRanges struct {
	clientOnce sync.Once
	client     *http.Client
	mutex      sync.Mutex // protects tenantQueries
	// tenantQueries allows each tenant one query at a time.
	tenantQueries map[protocol.TenantID]*semaphore.Weighted
}

// usageRangeQuery is GET /v1/usage with a bound. The ledger has only totals, so it bypasses the state machine.
// It implements httpserver.DisconnectListener.
type usageRangeQuery struct {
	x      *exchange
	cancel context.CancelFunc
}

// usagePeriod is the part of the response that only a range has.
type usagePeriod struct {
	From        time.Time `json:"from,omitzero"`
	To          time.Time `json:"to,omitzero"`
	Final       bool      `json:"final"`
	OpenTickets int64     `json:"open_tickets"`
}

func parseUsageBounds(parameters url.Values) (bounds audit.Query, failure *apiError) {
	for name, bound := range map[string]*time.Time{"from": &bounds.From, "to": &bounds.To} {
		var err error
		if *bound, err = audit.ParseBound(parameters.Get(name)); err != nil && parameters.Has(name) {
			return bounds, newInvalidRequest(name, "the query parameter %q is invalid: %s", name, err)
		}
		*bound = protocol.ClampTime(*bound)
	}
	if !bounds.To.IsZero() && bounds.From.After(bounds.To) {
		return bounds, newInvalidRequest("from", `the query parameter "from" is after "to"`)
	}
	return bounds, nil
}

// submitUsageRange replaces submit.
func (x *exchange) submitUsageRange() *apiError {
	if failure := x.requireFreshCatalog(nil); failure != nil {
		return failure
	}
	g := x.gateway
	ctx, cancel := context.WithTimeout(g.peers, usageRangeTimeout)
	query := &usageRangeQuery{x, cancel}
	g.lock()
	defer g.unlock()
	x.conn.SetDisconnectListener(query)
	go func() {
		defer cancel()
		query.finish(query.sumShards(ctx))
	}()
	return nil
}

func (q *usageRangeQuery) sumShards(ctx context.Context) (body []byte, failure *apiError) {
	g, bounds, tenantID := q.x.gateway, q.x.usageBounds, q.x.Attempt.Tenant
	queries := ensureEntry(&g.usageRanges.mutex, &g.usageRanges.tenantQueries, tenantID, func() *semaphore.Weighted {
		return semaphore.NewWeighted(1)
	})
	if queries.Acquire(ctx, 1) != nil {
		return nil, errUsageUnavailable
	}
	defer queries.Release(1)
	current, now, selected := g.view.Load().catalog, g.getClusterTime(), audit.NewTenantRange(tenantID, *bounds)
	tenant := current.GetTenant(tenantID)
	if tenant == nil || current.MayUnmergedShardHaveTenant(tenantID) {
		return nil, errUsageUnavailable
	}
	var total audit.ShardUsage
	isFinal := true
	for index := range current.Shards {
		shard := &current.Shards[index]
		if !current.HasOwner(tenant, shard.ID, catalog.OwnerExpired) {
			continue
		}
		usage, err := g.newAuditSource(current, shard).SumTenantUsage(ctx, shard.ID, selected)
		if errors.Is(err, audit.ErrPruned) {
			return nil, errUsagePruned
		} else if err != nil {
			usageErrorLog.Do(func() { g.config.Logger.Warn("cannot sum a usage range", "shard", shard.ID, "error", err) })
			return nil, errUsageUnavailable
		}
		total.Rows, total.OpenTickets = append(total.Rows, usage.Rows...), total.OpenTickets+usage.OpenTickets
		isFinal = isFinal && selected.IsFinal(usage, now, current.Restore.Epoch)
	}
	slices.SortFunc(total.Rows, protocol.CompareUsageRows)
	return q.x.renderUsage(total.Rows, &usagePeriod{bounds.From, bounds.To, isFinal, total.OpenTickets})
}

// newAuditSource returns a client of the admin addresses of the shard's replicas.
func (g *gateway) newAuditSource(current *catalog.Catalog, shard *catalog.Shard) *remote.Source {
	g.usageRanges.clientOnce.Do(func() {
		credentials := g.config.Credentials
		g.usageRanges.client = &http.Client{Transport: &http.Transport{
			DialTLSContext: pki.NewTLSDialer(
				credentials.GetClientConfig(pki.RoleGuard), &credentials.Revocations, adminConnectTimeout),
			IdleConnTimeout: adminIdleTimeout,
		}}
	})
	config := remote.Config{Client: g.usageRanges.client, HasAllReplicas: true, LeaderTimeout: usageLeaderTimeout}
	for _, member := range current.Members {
		if slices.Contains(shard.Replicas, member.ID) {
			config.URLs = append(config.URLs, "https://"+member.AdminAddress)
		}
	}
	return remote.NewSource(config)
}

// finish answers unless the client has left. Only the first call has an effect.
func (q *usageRangeQuery) finish(body []byte, failure *apiError) {
	x, g := q.x, q.x.gateway
	g.lock()
	defer g.unlock()
	x.release()
	if x.conn == nil {
		return
	}
	g.markClientDirty(x.conn)
	x.writeResult(body, failure)
}

// HandleEviction implements httpserver.DisconnectListener.
func (q *usageRangeQuery) HandleEviction() {
	q.finish(nil, errEvicted)
	q.cancel()
}

// HandleDisconnect implements httpserver.DisconnectListener.
func (q *usageRangeQuery) HandleDisconnect() {
	q.x.gateway.lock()
	q.x.conn = nil
	q.x.gateway.unlock()
	q.cancel()
}
