package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// controlChange is one entry of the control log.
type controlChange struct {
	index uint64
	*catalog.Change
	// isCheckpoint is set if Change is the whole catalog after a gap.
	isCheckpoint bool
}

// controlHistory is the control log without its lease renewals and Worker.Predecessors.
type controlHistory struct {
	segments []Segment
	catalog  *catalog.Catalog // after all segments
	changes  []controlChange
	timeline *timeline
	// keepsOnlyTimeline discards the changes other than restores, and all of the catalog but its plans and restore.
	keepsOnlyTimeline bool
	workerNames       map[protocol.WorkerID]string // lost workers included
	// registrationTimes has the time of the first change with each ID of workerNames.
	registrationTimes map[protocol.WorkerID]protocol.Time
	// firstTime and lastTime are the lowest non-zero and the highest time of its entries.
	firstTime, lastTime protocol.Time
	gaps                []*controlGap
}

func newControlHistory() *controlHistory {
	return &controlHistory{
		catalog:           &catalog.Catalog{},
		timeline:          newTimeline(),
		workerNames:       map[protocol.WorkerID]string{},
		registrationTimes: map[protocol.WorkerID]protocol.Time{},
	}
}

func (h *controlHistory) getLastIndex() uint64 {
	if len(h.segments) == 0 {
		return 0
	}
	return h.segments[len(h.segments)-1].LastIndex
}

// extend applies the entries of segments that are not yet applied.
func (h *controlHistory) extend(ctx context.Context, segments []Segment) error {
	applied := h.getLastIndex()
	unread := slices.DeleteFunc(slices.Clone(segments), func(segment Segment) bool { return segment.LastIndex <= applied })
	followsGap, previousIndex := h.getOpenGap() != nil, applied
	for index, segment := range unread {
		if followsGap = followsGap || segment.FirstIndex > previousIndex+1; followsGap {
			unread[index].Summaries = nil // A digest lacks the checkpoint that follows a gap.
		}
		previousIndex = segment.LastIndex
	}
	parallelism := getParallelism()
	if h.keepsOnlyTimeline {
		parallelism = 0 // A guard has other work.
	}
	readChanges := func(segment Segment) ([]controlChange, error) {
		entries, err := readDigest(ctx, segment)
		if err != nil {
			return nil, err
		}
		return decodeChanges(entries, applied)
	}
	position, nextIndex := 0, applied+1
	for changes, err := range mapOrdered(ctx, iterateSlice(unread), parallelism, readChanges) {
		if err != nil {
			return fmt.Errorf("control: %w", err)
		}
		if first := unread[position].FirstIndex; first > nextIndex {
			h.beginGap(wal.Gap{FirstIndex: nextIndex, LastIndex: first - 1})
		}
		position, nextIndex = position+1, unread[position].LastIndex+1
		for _, change := range changes {
			if gap := h.getOpenGap(); gap == nil {
				h.addChange(change)
			} else if err := h.addChangeInGap(gap, change); err != nil {
				return fmt.Errorf("control: %w", err)
			}
		}
	}
	if len(segments) == 0 || h.catalog.Version == 0 && len(h.changes) == 0 && len(h.gaps) > 0 {
		return errors.New("the start of the control log is missing or lost: pass its --archive")
	}
	if len(h.changes) > 0 && h.changes[0].Time == 0 { // The first entry is equal on all replicas, so it has no time.
		h.changes[0].Time = h.firstTime
	}
	if len(unread) > 0 || h.segments == nil { // The segment of an empty log has MayContinue too.
		h.segments = segments
	}
	return nil
}

func (h *controlHistory) addChange(change controlChange) {
	change.Checkpoint = catalog.CheckpointPart{}
	h.firstTime, h.lastTime = cmp.Or(h.firstTime, change.Time), max(h.lastTime, change.Time)
	h.timeline.lastTime = h.lastTime
	h.timeline.addTenants(change.Time.Window(), change.Tenants)
	if h.keepsOnlyTimeline {
		change.Change = &catalog.Change{Version: change.Version, Time: change.Time, Restore: change.Restore,
			PlansVersion: change.PlansVersion, Plans: change.Plans, PlanEdits: change.PlanEdits,
			FutureContracts: change.FutureContracts, FutureEdits: change.FutureEdits,
			ReplacesFutureContracts: change.ReplacesFutureContracts}
	}
	previous := h.catalog
	if change.isCheckpoint {
		h.catalog = new(catalog.Catalog)
	}
	if h.catalog = h.catalog.Apply(change.Change); change.PlansVersion != 0 {
		h.timeline.addMissedBoundaries(change.Time.Window(), previous)
		h.timeline.addPlans(change.Time.Window(), previous.Plans, h.catalog.Plans)
	}
	if !h.keepsOnlyTimeline || change.Restore.Epoch != 0 {
		h.changes = append(h.changes, change)
	}
	for _, worker := range change.Workers {
		h.workerNames[worker.ID] = worker.Name
		if _, found := h.registrationTimes[worker.ID]; !found {
			h.registrationTimes[worker.ID] = change.Time
		}
	}
}

// decodeChanges returns the changes above index applied that modify an entity or have a part of a checkpoint, and the
// last one.
func decodeChanges(entries []wal.Entry, applied uint64) ([]controlChange, error) {
	var changes []controlChange
	change := new(catalog.Change)
	for position, entry := range entries {
		if entry.Index <= applied {
			continue
		}
		if err := codec.Decode(entry.Data, change); err != nil {
			return nil, fmt.Errorf("entry %d: %w", entry.Index, err)
		}
		for index := range change.Workers {
			change.Workers[index].Predecessors = nil // Only gateways need them, and each registration repeats the list.
		}
		if position == len(entries)-1 || change.Checkpoint.TotalBytes > 0 || modifiesEntity(change) {
			changes, change = append(changes, controlChange{index: entry.Index, Change: change}), new(catalog.Change)
		}
	}
	return changes, nil
}

// hasLossBetween reports whether a restore may have lost entries with a time from first to last.
func (h *controlHistory) hasLossBetween(first, last protocol.Time) bool {
	var restores []catalog.Restore // the last state of each
	for _, change := range h.changes {
		next := change.Restore
		if next.Epoch == 0 {
			continue
		}
		var previous catalog.Restore
		if len(restores) > 0 {
			previous = restores[len(restores)-1]
		}
		if next.Epoch == previous.Epoch {
			next.ResumedAt = previous.ResumedAt
		} else {
			next.ResumedAt = change.Time // A shard's epoch can have the ResumedAt of the control group's earlier one.
		}
		if next.Epoch == previous.Epoch || previous.Loss == catalog.LossUnacknowledged { // next includes previous.
			restores = restores[:len(restores)-1]
		}
		restores = append(restores, next)
	}
	return slices.ContainsFunc(restores, func(restore catalog.Restore) bool {
		return restore.Loss != catalog.NoLossKnown && first < restore.ResumedAt && last > restore.LostAfter
	})
}

func modifiesEntity(change *catalog.Change) bool {
	return change.PlansVersion != 0 || change.Restore.Epoch != 0 || change.GatewayRegistryStart != 0 ||
		len(change.Settings)+len(change.Members)+len(change.Shards)+len(change.Tenants)+
			len(change.Models)+len(change.Keys)+len(change.Workers)+len(change.RemovedWorkers)+
			len(change.Gateways)+len(change.ListedModels) > 0
}

// getTenantName returns a name that no other tenant has. A deleted tenant whose name was reused is "NAME#ID".
func (h *controlHistory) getTenantName(id protocol.TenantID) string {
	tenant := h.catalog.GetTenant(id)
	if tenant == nil {
		return formatUnknownName(uint32(id))
	}
	name := tenant.Name
	for tenant.Deleted {
		if owner := h.catalog.FindTenant(name); owner == nil || owner == tenant {
			break
		}
		name += formatUnknownName(uint32(id))
	}
	return name
}

// findTenant is the inverse of getTenantName. It returns nil for an unknown name.
func (h *controlHistory) findTenant(name string) *catalog.Tenant {
	for tenant := range h.catalog.Tenants.All() {
		if h.getTenantName(tenant.ID) == name {
			return tenant
		}
	}
	return nil
}

func (h *controlHistory) getModelName(id protocol.ModelID) string {
	if name := h.catalog.GetModelName(id); name != "" {
		return name
	}
	return formatUnknownName(uint32(id))
}

// formatUnknownName stands for an ID that the control log does not have, such as one that a learner invented.
func formatUnknownName(id uint32) string { return fmt.Sprintf("#%d", id) }
