package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// ErrPruned says that a range needs entries which the source no longer has.
var ErrPruned = errors.New("the range needs pruned entries")

// ParseBound returns the UTC time of a bound of a range.
func ParseBound(text string) (time.Time, error) {
	for _, layout := range []string{
		time.RFC3339Nano, "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateTime, time.DateOnly, "2006-01",
	} {
		if parsed, err := time.Parse(layout, text); err == nil && !parsed.IsZero() { // Zero is no bound.
			return parsed.UTC(), nil
		}
	}
	// A number of under 9 digits is more likely a year or a date than an instant of 1970.
	if seconds, err := strconv.ParseUint(text, 10, 34); err == nil && (seconds == 0 || seconds >= 1e8) {
		return time.Unix(int64(seconds), 0).UTC(), nil
	}
	return time.Time{}, errors.New(
		"expected a UTC time such as 2027-01-31T12:00:00Z, 2027-01-31 or 2027-01, or Unix seconds")
}

// TenantRange selects the bills of one tenant in the windows that start from From until before To.
type TenantRange struct {
	Tenant   protocol.TenantID
	From, To protocol.Time
}

// NewTenantRange takes the bounds of query.
func NewTenantRange(tenant protocol.TenantID, query Query) TenantRange {
	from, to := query.getBounds()
	return TenantRange{tenant, from, to}
}

// ShardUsage is one shard's part of the bills of a TenantRange. Several rows can have one model and class.
type ShardUsage struct {
	Rows        []protocol.UsageRow `json:"rows"`
	OpenTickets int64               `json:"open_tickets"`
	// MayLackData says that a restore up to Epoch may have lost a part of the range.
	MayLackData bool                  `json:"may_lack_data,omitempty"`
	Epoch       protocol.ClusterEpoch `json:"epoch,omitempty"`

	lastOutcomeTime protocol.Time
}

// IsFinal reports whether usage, whose read began at now and in epoch, can no longer change.
func (r TenantRange) IsFinal(usage ShardUsage, now protocol.Time, epoch protocol.ClusterEpoch) bool {
	return isRangeFinal(r.To, now, usage.OpenTickets, usage.MayLackData || usage.Epoch < epoch)
}

// AddRestores sets the MayLackData and Epoch of the usage of selected. latest is the Restore of the current catalog.
func (c *TimelineCache) AddRestores(
	ctx context.Context,
	latest catalog.Restore,
	selected TenantRange,
	usage *ShardUsage,
) {
	if usage.Epoch = latest.Epoch; latest.Epoch == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasLatest := func() bool { return c.history != nil && c.history.catalog.Restore == latest }
	if !hasLatest() {
		c.refreshLocked(ctx)
	}
	bounds := &filter{from: selected.From, to: selected.To}
	usage.MayLackData = !hasLatest() || c.history.hasLostData(bounds, usage.lastOutcomeTime) ||
		slices.ContainsFunc(c.history.gaps, func(gap *controlGap) bool { return gap.mayHideRestore && !gap.precedes(bounds) })
}

// SumShardUsage is ComputeUsage for the segments of one shard, without the control log, and on about one core.
// A selected.Tenant of 0 selects all tenants. The result omits one without a ticket or a credit.
func SumShardUsage(
	ctx context.Context,
	shard protocol.ShardID,
	segments []Segment,
	selected TenantRange,
) (map[protocol.TenantID]ShardUsage, error) {
	log := &Log{shards: make([][]Segment, shard+1), usesRollups: true}
	log.shards[shard] = segments
	s := &scan{
		log: log, filter: filter{from: selected.From, to: selected.To, tenant: selected.Tenant},
		start: selected.From - decisionLead, shards: []protocol.ShardID{shard},
		prunedRollups: map[protocol.ShardID]prunedRollup{}, isSerial: true,
	}
	if segments[0].FirstIndex > 1 {
		first, err := readStartTime(ctx, segments)
		if err != nil {
			return nil, err
		} else if first >= s.start && !s.selectPrunedRollup(ctx, shard) {
			return nil, fmt.Errorf("%w of %s", ErrPruned, protocol.GetGroupName(shard.Group()))
		}
	}
	total, err := s.sumShard(ctx, shard)
	if err != nil {
		return nil, err
	}
	usages, sums := map[protocol.TenantID]ShardUsage{}, bills{}
	for key, row := range total.rows {
		sums.getOrCreate(billKey{tenant: key.tenant, model: key.model, class: key.class}).Merge(row.usage)
		usage := usages[key.tenant]
		usage.lastOutcomeTime = max(usage.lastOutcomeTime, row.lastOutcomeTime)
		usages[key.tenant] = usage
	}
	for key, sum := range sums {
		usage := usages[key.tenant]
		usage.Rows = append(usage.Rows,
			protocol.UsageRow{Model: protocol.ModelID(key.model), Class: protocol.Class(key.class), Usage: *sum})
		usages[key.tenant] = usage
	}
	for _, ticket := range total.open {
		usage := usages[ticket.tenant]
		usage.OpenTickets++
		usages[ticket.tenant] = usage
	}
	return usages, nil
}
