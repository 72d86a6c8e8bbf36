// Package control is the control leader's deterministic logic. It turns
// heartbeats, shard reports, administrative commands and the passing of time
// into catalog changes. One change is in flight at a time, so the committed
// catalog is its whole working state.
package control

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// StepInterval is the longest time between changes, each of which renews the reservation lease.
	StepInterval = 100 * time.Millisecond
	// maxElapsedStep caps the lease clock's advance in one change, so that an
	// outage or a pause of the guard expires no worker.
	maxElapsedStep = 200 * time.Millisecond
	// maxCommandBytes keeps a change, with its worker updates and plans, within one log entry.
	maxCommandBytes = 600 << 10
)

// Command is an administrative change. It validates itself against current and
// adds to change, whose Time is set. After an error, change is discarded.
type Command func(current *catalog.Catalog, change *catalog.Change) error

// Leader is the volatile state of one control leadership.
type Leader struct {
	// ClockStep is the step of cluster time that the next change makes. The caller sets it before each Step.
	ClockStep time.Duration
	// ClockCorrection is the gradual correction that the time of the next Step includes. The caller sets it likewise.
	ClockCorrection time.Duration
	// WallTime is the median of the guards' wall clocks before the step. If it is 0, cluster time replaces it.
	WallTime protocol.Time
	// RunUnlocked runs the parts of a Step that use only the catalog and the change, and that grow with the contracts.
	// A caller that replaces it may pass the leader heartbeats and reports meanwhile.
	RunUnlocked func(work func())

	catalog      *catalog.Catalog
	leadingSince time.Duration // in Elapsed
	epochSince   time.Duration // in Elapsed; the later of leadingSince and the start of the epoch
	workers      workerTracker
	reports      map[protocol.ShardID]shardReport
	created      []protocol.ShardReport
	gateways     []protocol.GatewayRegistration // for the next step
	urgent       bool
	// traffic has each shard's last report. It never expires, so that an outage does not shrink the fleet.
	traffic       map[protocol.ShardID][]protocol.Traffic
	hasNewTraffic bool
	stops         stopReview
	store         storeReview
	// hasNewWorkers is set while the workers' cells may be unbalanced.
	hasNewWorkers bool
	// nextUncheckedKey is the first key that may be of a deleted tenant without being revoked, or 0.
	nextUncheckedKey protocol.KeyID
}

type shardReport struct {
	protocol.ShardReport
	receivedAt time.Duration // in Elapsed
}

// NewLeader starts a leadership on the committed catalog.
func NewLeader(current *catalog.Catalog) *Leader {
	leader := &Leader{catalog: new(catalog.Catalog), leadingSince: current.Elapsed, workers: newWorkerTracker(),
		reports: map[protocol.ShardID]shardReport{}, traffic: map[protocol.ShardID][]protocol.Traffic{}, urgent: true,
		RunUnlocked: func(work func()) { work() }}
	leader.SetCatalog(current)
	return leader
}

// SetCatalog takes the catalog that the last Step's change produced, once committed.
func (l *Leader) SetCatalog(current *catalog.Catalog) {
	l.workers.updateIndex(l.catalog, current)
	l.findDeletedTenants(current)
	l.hasNewWorkers = l.hasNewWorkers || !l.catalog.Workers.IsSame(current.Workers)
	if current.Restore.Epoch != l.catalog.Restore.Epoch {
		l.epochSince = current.Elapsed
	}
	l.catalog = current
}

// GetCatalog returns the catalog that the next Step follows.
func (l *Leader) GetCatalog() *catalog.Catalog { return l.catalog }

// IsStepUrgent reports whether something should not wait for StepInterval.
func (l *Leader) IsStepUrgent() bool { return l.urgent }

// HandleShardReport takes a shard's acknowledgement and demand, and retains the report.
func (l *Leader) HandleShardReport(report protocol.ShardReport) {
	if report.Epoch != l.catalog.Restore.Epoch { // Its plan versions, or its shard, may be of a lost history.
		return
	}
	if report.IsTraffic {
		l.traffic[report.Shard], l.hasNewTraffic = report.Traffic, true
		return
	}
	if report.CreatedBy != 0 {
		l.created, l.urgent = append(l.created, report), true
		return
	}
	previous := l.reports[report.Shard]
	if report.PlansVersion >= previous.PlansVersion || report.Epoch != previous.Epoch {
		l.reports[report.Shard] = shardReport{report, l.catalog.Elapsed}
		l.urgent = l.urgent || len(l.catalog.PendingDecreases) > 0 && report.PlansVersion > previous.PlansVersion ||
			l.exceedsAllotment(&report) && !l.exceedsAllotment(&previous.ShardReport)
	}
}

// Step returns the next change. sinceLastChange is the monotonic time since the
// previous change, of any leader. If command (which may be nil) fails, the change
// is returned without it, together with its error or ErrDeferred.
func (l *Leader) Step(
	now protocol.Time,
	sinceLastChange time.Duration,
	actor protocol.KeyID,
	command Command,
) (*catalog.Change, error) {
	current := l.catalog
	base := catalog.Change{
		ClusterVersion: current.ClusterVersion,

		Version:   current.Version + 1,
		Time:      max(now, current.Time).Add(l.ClockStep),
		RenewedAt: current.RenewedAt,
		Elapsed: (current.Elapsed + min(sinceLastChange, maxElapsedStep)).Truncate(
			time.Microsecond,
		),
		LastWorkerID: current.LastWorkerID,
	}
	current.RecordClocks(&base, l.WallTime, sinceLastChange, l.ClockStep, l.ClockCorrection)
	change := base
	var leaseLimits []catalog.PendingDecrease
	var err error
	if command != nil {
		change.Actor = actor
		if l.RunUnlocked(func() { err = command(current, &change) }); err == nil {
			err = l.checkShardReports(&change)
		}
		if err == nil {
			l.RunUnlocked(func() { leaseLimits, err = schedulePlan(current, &change) })
		}
		if err == nil {
			l.RunUnlocked(func() { err = checkCommandSize(current, &change) })
		}
		if err != nil {
			change = base
		}
	}
	l.revokeKeysOfDeletedTenants(&change)
	l.urgent = false
	l.reserveTenantIDs(&change)
	l.reserveModelIDs(&change)
	l.confirmTenantIDs(&change)
	l.confirmCreatedShards(&change)
	l.updateWorkers(&change)
	l.grantStops(&change)
	l.updateResultStore(&change)
	l.updateTraffic(&change)
	l.updateGateways(&change)
	addBoundaryPlans(current, &change)
	l.updateOwnerships(&change)
	l.updateReservations(&change, leaseLimits)
	l.updateAllotments(&change)
	l.updateWorkerCells(&change)
	return &change, err
}

func (l *Leader) confirmCreatedShards(change *catalog.Change) {
	for _, shard := range l.catalog.Apply(&catalog.Change{Shards: change.Shards}).Shards {
		pending := slices.DeleteFunc(slices.Clone(shard.Pending), func(member protocol.MemberID) bool {
			return slices.ContainsFunc(l.created, func(report protocol.ShardReport) bool {
				return report.Shard == shard.ID && report.CreatedBy == member
			})
		})
		if len(pending) < len(shard.Pending) {
			shard.Pending = pending
			change.Shards = append(change.Shards, shard)
		}
	}
	l.created = nil
}
