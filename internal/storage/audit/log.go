// Package audit reads the logs of the control group and of all shards as one
// history: it exports records, computes bills and contract reports, and replays
// the ledger. The same code reads a data directory, an archive or a cluster.
package audit

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// Segment is a range of one group's committed entries. Its functions are safe for concurrent use.
type Segment struct {
	FirstIndex, LastIndex uint64
	// MayContinue is set by a directory, which cannot know whether other replicas have later entries.
	MayContinue bool
	// UncommittedCount is the count of later entries that the disk holds without knowing them to be committed.
	UncommittedCount uint64
	// FollowingGap is the lost range that ends the listing after this segment, or nil.
	FollowingGap *wal.Gap
	// Read returns the application entries, with verified checksums and hash chain.
	Read func(context.Context) ([]wal.Entry, error)
	// ReadFirst returns at most the first application entry, cheaply.
	ReadFirst func(context.Context) ([]wal.Entry, error)
	// Summaries is nil if the source has none for the group.
	Summaries Summaries
}

// Source is a place that holds logs.
type Source interface {
	// ListSegments returns the segments of a group in log order, or none if the source does not have the group.
	// Those of a shard are contiguous.
	ListSegments(ctx context.Context, group uint32) ([]Segment, error)
	// Verify checks all that the source stores of a group, and returns one result for each copy.
	Verify(ctx context.Context, group uint32) ([]Verification, error)
	// ReadPrunedTickets returns those of a shard. It omits what it cannot read.
	ReadPrunedTickets(ctx context.Context, group uint32) PrunedTickets
}

// Log is a fixed prefix of every group's history.
type Log struct {
	// Progress, if set, receives the count of segments read so far and the count expected.
	Progress func(readCount, totalCount int)

	sources []Source
	control *controlHistory
	shards  [][]Segment // by shard ID; nil for a shard that no source has
	// needsOnlyLatestCatalog lets a query include a gap of the control log.
	needsOnlyLatestCatalog bool
	// usesRollups lets a query include pruned entries that have a rollup.
	usesRollups bool
	// rollupContracts is the filter.contracts of its queries.
	rollupContracts *timeline
}

// Open lists the history that sources hold. Earlier sources are preferred, and
// later ones continue them: list archives before a cluster.
func Open(ctx context.Context, sources ...Source) (*Log, error) {
	l := &Log{sources: sources, control: newControlHistory()}
	// The control log is read again after the shards, so that it names all that they refer to.
	for isCurrent := false; !isCurrent; {
		segments, err := listSegments(ctx, sources, protocol.ControlGroup)
		if err != nil {
			return nil, err
		}
		if err := l.control.extend(ctx, segments); err != nil {
			return nil, err
		}
		isCurrent = true
		for _, shard := range l.control.catalog.Shards[len(l.shards):] {
			segments := []Segment{}
			if len(shard.Pending) == 0 {
				if segments, err = listSegments(ctx, l.sources, shard.ID.Group()); err != nil {
					return nil, err
				}
			}
			l.shards, isCurrent = append(l.shards, segments), false
		}
	}
	return l, nil
}

// CountUncommitted returns the count of shard entries that were left out because the disks
// do not know them to be committed. After a crash, some of them may have been acknowledged.
func (l *Log) CountUncommitted() (count uint64) {
	for _, segments := range l.shards {
		if len(segments) > 0 {
			count += segments[len(segments)-1].UncommittedCount
		}
	}
	return count
}

// Query selects records. The zero value selects all.
type Query struct {
	// From and To are a half-open range; a zero value is no bound.
	From, To      time.Time
	Tenant, Model string
	// RequestID and After, the cursor of the last record that the caller has, apply to Export.
	RequestID, After string
	// Interval is the length of a Report's rows, in whole seconds; the default is one window.
	Interval time.Duration
	// ByKey divides the rows of a Usage by API key.
	ByKey bool
}

// The bounds of an open range. Arithmetic near them does not overflow.
const (
	minTime protocol.Time = math.MinInt64 / 2
	maxTime protocol.Time = math.MaxInt64 / 2
)

// filter is a Query with resolved names. A zero ID or empty requestID selects all.
type filter struct {
	from, to  protocol.Time
	tenant    protocol.TenantID
	models    []protocol.ModelID // nil selects all
	requestID string
	after     cursor
	// contracts, if set, makes rollups count the contracts too, and makes models select pools instead of adapters.
	contracts *timeline
}

func (q Query) getBounds() (from, to protocol.Time) {
	from, to = minTime, maxTime
	if !q.From.IsZero() {
		from = protocol.Time(q.From.UnixMicro())
	}
	if !q.To.IsZero() {
		to = protocol.Time(q.To.UnixMicro())
	}
	return from, to
}

func (l *Log) resolveQuery(query Query) (filter, error) {
	result := filter{requestID: query.RequestID, contracts: l.rollupContracts}
	result.from, result.to = query.getBounds()
	if result.from > result.to {
		return result, fmt.Errorf("--from %s is after --to %s", formatTime(result.from), formatTime(result.to))
	}
	var err error
	if result.after, err = parseCursor(query.After); err != nil {
		return result, err
	}
	if err := l.checkControlGaps(&result); err != nil {
		return result, err
	}
	if query.Tenant != "" {
		tenant := l.control.findTenant(query.Tenant)
		if tenant == nil {
			return result, fmt.Errorf("tenant %q does not exist", query.Tenant)
		}
		result.tenant = tenant.ID
	}
	if query.Model != "" {
		for _, id := range l.control.catalog.ListBilledModelIDs() {
			if l.control.getModelName(id) == query.Model {
				result.models = append(result.models, id)
			}
		}
		if result.models == nil {
			return result, fmt.Errorf("model %q does not exist as a pool or an adapter", query.Model)
		}
	}
	return result, nil
}

func (f *filter) matches(tenant protocol.TenantID, model protocol.ModelID) bool {
	return (f.tenant == 0 || f.tenant == tenant) && (f.models == nil || slices.Contains(f.models, model))
}

func (f *filter) containsWindow(window protocol.Window) bool {
	return window.Start() >= f.from && window.Start() < f.to
}

// selectShards returns the shards that can hold records of tenant, or all for tenant 0.
func (l *Log) selectShards(tenant protocol.TenantID) ([]protocol.ShardID, error) {
	if len(l.shards) == 0 && mayContinue(l.control.segments) {
		return nil, errors.New("this copy of the control log has no shard yet: " +
			"pass --cluster, or the --data-dir of a guard that is not recovering")
	}
	var selected []protocol.ShardID
	latest := l.control.catalog
	for index, segments := range l.shards {
		shard := protocol.ShardID(index)
		if tenant != 0 && !latest.HasOwner(latest.GetTenant(tenant), shard, catalog.OwnerExpired) {
			continue
		}
		if segments == nil {
			return nil, fmt.Errorf(
				"no directory holds %s: add the --data-dir of a guard that hosts it",
				protocol.GetGroupName(shard.Group()),
			)
		}
		selected = append(selected, shard)
	}
	return selected, nil
}

// readStartTime returns the time of the first entry of segments, or maxTime if they have none.
func readStartTime(ctx context.Context, segments []Segment) (protocol.Time, error) {
	for _, segment := range segments {
		entries, err := segment.ReadFirst(ctx)
		if err != nil {
			return 0, err
		}
		if len(entries) > 0 {
			header, err := new(record.Decoder).Begin(entries[0].Data)
			return header.Time, err
		}
	}
	return maxTime, nil
}

// seekTime returns the position of the first segment that can hold an entry at or after start.
func seekTime(ctx context.Context, segments []Segment, start protocol.Time) (position int, err error) {
	position = sort.Search(len(segments), func(index int) bool {
		if err != nil || start <= minTime {
			return true
		}
		var first protocol.Time
		first, err = readStartTime(ctx, segments[index:])
		return first >= start
	})
	return max(position-1, 0), err
}

// checkNotPruned fails if a shard's entries at or after start may have been pruned or lost.
func (l *Log) checkNotPruned(ctx context.Context, shard protocol.ShardID, start protocol.Time) error {
	segments := l.shards[shard]
	if len(segments) == 0 || segments[0].FirstIndex <= 1 {
		return nil
	}
	first, err := readStartTime(ctx, segments)
	if err != nil || first < start {
		return err
	}
	hint := ""
	if first < maxTime {
		hint = ", or a --from of " + formatTime((first.Add(protocol.MaxAttemptLead).Window() + 1).Start()) + " or later"
	}
	return fmt.Errorf(
		"%s was lost or pruned before index %d: pass its --archive%s",
		protocol.GetGroupName(shard.Group()),
		segments[0].FirstIndex,
		hint,
	)
}

func formatTime(instant protocol.Time) string { return instant.UTC().Format(time.RFC3339Nano) }
