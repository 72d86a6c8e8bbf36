package audit

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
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

// HasEnded reports whether the range can gain no ticket after now.
func (r TenantRange) HasEnded(now protocol.Time) bool { return now > r.To+decisionDelay }

// MayPrecede reports whether a decision of the range can have been logged before instant.
func (r TenantRange) MayPrecede(instant protocol.Time) bool { return r.From-decisionLead < instant }

// ShardUsage is one shard's part of the bills of a TenantRange. Several rows can have one model and class.
type ShardUsage struct {
	Rows        []protocol.UsageRow `json:"rows"`
	OpenTickets int64               `json:"open_tickets"`
}

// SumShardUsage is ComputeUsage for the segments of one shard, without the control log, and on about one core.
func SumShardUsage(
	ctx context.Context,
	shard protocol.ShardID,
	segments []Segment,
	selected TenantRange,
) (usage ShardUsage, err error) {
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
			return usage, err
		} else if first >= s.start && !s.selectPrunedRollup(ctx, shard) {
			return usage, fmt.Errorf("%w of %s", ErrPruned, protocol.GetGroupName(shard.Group()))
		}
	}
	sums, openCount, err := s.sumRollups(ctx, false)
	for key, sum := range sums {
		usage.Rows = append(usage.Rows,
			protocol.UsageRow{Model: protocol.ModelID(key.model), Class: protocol.Class(key.class), Usage: *sum})
	}
	usage.OpenTickets = openCount
	return usage, err
}
