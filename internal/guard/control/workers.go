package control

import (
	"cmp"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// Renewals are logged as the exceptions only: each change lists the workers that have begun to miss
// their heartbeats, and its RenewedAt covers all others. Silence is measured on the log's lease
// clock, so it accumulates across any number of elections.
const (
	// renewalInterval is how long a heartbeat keeps a worker's silence out of the log.
	renewalInterval = 300 * time.Millisecond
	// firstRenewalDelay is how long after the last renewal a new leader logs the workers whose
	// heartbeats it has not received.
	firstRenewalDelay = 300 * time.Millisecond
	silentAfter       = 500 * time.Millisecond
	expiredAfter      = 1300 * time.Millisecond
	lostAfter         = 3200 * time.Millisecond
	// After a gap of outageGap in the log, workers may have to reconnect, so none expires for outageGrace.
	outageGap, outageGrace = time.Second, 1800 * time.Millisecond
	// A gap of shortOutageGap is longer than an election. A new leader then waits for one round of heartbeats.
	shortOutageGap = 500 * time.Millisecond
	// maxHeartbeatAge is the delay past which a heartbeat is ignored.
	maxHeartbeatAge = time.Second
	// maxRetiredWorkers bounds the catalog of a fleet whose names change.
	maxRetiredWorkers = 4096

	maxWorkerBytesPerChange = 192 << 10
	maxPendingRegistrations = 65536
)

// workerTracker holds the heartbeats that the leader has received.
type workerTracker struct {
	byIncarnation map[protocol.Incarnation]*catalog.Worker // not lost
	byName        map[string]*catalog.Worker               // the latest registration
	renewals      map[protocol.WorkerID]renewal            // since this leadership began
	hasListened   bool                                     // firstRenewalDelay has passed
	pending       []pendingRegistration
	graceUntil    time.Duration // in Elapsed
	isPending     map[protocol.Incarnation]bool
}

// renewal describes a worker's latest heartbeat. Its times are in Elapsed.
type renewal struct {
	health             protocol.WorkerHealth
	problems           WorkerProblems
	sentAt, receivedAt time.Duration
	// isReceived and isAdvanced are set until the next step by a heartbeat, and by one that continues a
	// series with a later send time. renewedUntil is renewalInterval after the last step with isAdvanced.
	isReceived, isAdvanced bool
	renewedUntil           time.Duration
	// These are the worker's latest measurements, if updatesCancelDelay is set.
	cancelDelay, prefillTokenTime, unaryTokenTime time.Duration
	updatesCancelDelay                            bool
	// isWithdrawn is the decision of reviewStoreProblems.
	isWithdrawn bool
	// storeFailsSince is the time of the first heartbeat of the series with a problems.Store.
	storeFailsSince time.Duration
}

// getHealth returns the health to commit for worker. A granted stop outlasts the heartbeats that still request it.
func (r *renewal) getHealth(worker *catalog.Worker) protocol.WorkerHealth {
	if r.problems.AwaitsStop && worker.Health == protocol.WorkerStopping {
		return protocol.WorkerStopping
	} else if r.isWithdrawn && r.health == protocol.WorkerHealthy {
		return protocol.WorkerUnhealthy
	}
	return r.health
}

// WorkerProblems has the protocol.Heartbeat.Problem and the protocol.Heartbeats.StoreProblem of a worker.
type WorkerProblems struct {
	Backend, Store string
	// AwaitsStop is protocol.Heartbeats.RequestsStop.
	AwaitsStop bool `json:",omitzero"`
}

type pendingRegistration struct {
	protocol.Heartbeat
	sentAt time.Duration
}

func newWorkerTracker() workerTracker {
	return workerTracker{
		byIncarnation: map[protocol.Incarnation]*catalog.Worker{}, byName: map[string]*catalog.Worker{},
		renewals: map[protocol.WorkerID]renewal{}, isPending: map[protocol.Incarnation]bool{},
	}
}

func (t *workerTracker) updateIndex(previous, current *catalog.Catalog) {
	for before, after := range current.Workers.Changes(previous.Workers) {
		if before != nil && t.byName[before.Name] == before {
			delete(t.byName, before.Name)
		}
		if before != nil && t.byIncarnation[before.Incarnation] == before {
			delete(t.byIncarnation, before.Incarnation)
		}
		if after == nil {
			continue
		}
		if latest := t.byName[after.Name]; latest == nil || latest.ID < after.ID {
			t.byName[after.Name] = after
		}
		if after.Liveness != catalog.Lost {
			t.byIncarnation[after.Incarnation] = after
		}
	}
}

func (t *workerTracker) isNameInUse(registration *protocol.Registration) bool {
	owner := t.byName[registration.Name]
	return owner != nil && owner.Liveness < catalog.Expired && owner.Address != registration.Address
}

// HandleSummary notes the renewals and returns the answer. The caller sends it
// after the next change commits, which shows that this leader was not deposed.
func (l *Leader) HandleSummary(summary *protocol.HeartbeatSummary) *protocol.SummaryAnswer {
	answer := &protocol.SummaryAnswer{Sequence: summary.Sequence, Common: protocol.Leases{
		Elapsed:            l.catalog.Elapsed,
		AreKeysSuspended:   l.catalog.Restore.Suspension.CoversAPIKeys(),
		OldestResultWindow: l.catalog.GetOldestResultWindow(),
		PendingResultStore: l.catalog.GetPendingResultStore(),
		WorkerCount:        l.countStoreVoters(),
		RequestsStoreProbe: l.store.requestsProbe,
	}}
	if store := l.catalog.GetActiveResultStore(); store != catalog.LocalResultStore {
		answer.Common.ResultStore = store
	}
	for _, shard := range l.catalog.Shards {
		if report, found := l.reports[shard.ID]; !found || l.catalog.Elapsed-report.receivedAt > reportTimeout {
			answer.Common.SilentShards = append(answer.Common.SilentShards, shard.ID)
		}
	}
	var index uint32
	for position := range summary.Processes {
		process := &summary.Processes[position]
		l.recordPreparedStore(process.PreparedStore)
		for position := range process.Workers {
			lease := l.handleHeartbeat(&process.Workers[position], process)
			if lease != protocol.NewPlainLease(lease.Incarnation) {
				answer.Exceptions = append(answer.Exceptions, protocol.LeaseException{Index: index, Lease: lease})
			}
			index++
		}
	}
	return answer
}

// ListWorkerProblems returns the problems in each worker's latest heartbeat, if it had any.
func (l *Leader) ListWorkerProblems() map[protocol.WorkerID]WorkerProblems {
	problems := map[protocol.WorkerID]WorkerProblems{}
	for id, latest := range l.workers.renewals {
		if latest.problems != (WorkerProblems{}) {
			problems[id] = latest.problems
		}
	}
	return problems
}

func (l *Leader) handleHeartbeat(heartbeat *protocol.Heartbeat, process *protocol.Heartbeats) protocol.Lease {
	tracker, sentAt := &l.workers, cmp.Or(process.SentAt, l.catalog.Elapsed)
	lease := protocol.Lease{Incarnation: heartbeat.Incarnation, State: protocol.LeasePending}
	switch worker := tracker.byIncarnation[heartbeat.Incarnation]; {
	case l.catalog.Elapsed-sentAt > maxHeartbeatAge:
		l.urgent = true // A live sender needs the answer to correct its estimate of the lease clock.
	case worker != nil:
		latest := tracker.renewals[worker.ID]
		// A delayed heartbeat after a silence may be the last one, so only its send time counts.
		isTimely := l.catalog.Elapsed-sentAt <= renewalInterval || l.catalog.Elapsed-latest.receivedAt <= 2*renewalInterval
		latest.isAdvanced = latest.isAdvanced || isTimely && sentAt > latest.sentAt
		latest.health, latest.problems.AwaitsStop = heartbeat.Health, process.RequestsStop
		latest.problems.Backend = heartbeat.Problem[:min(len(heartbeat.Problem), protocol.MaxProblemBytes)]
		if latest.problems.Store == "" {
			latest.storeFailsSince = l.catalog.Elapsed
		}
		latest.problems.Store = process.StoreProblem[:min(len(process.StoreProblem), protocol.MaxProblemBytes)]
		latest.cancelDelay, latest.updatesCancelDelay = heartbeat.Registration.CancelDelay, heartbeat.UpdatesCancelDelay
		latest.prefillTokenTime = heartbeat.Registration.PrefillTokenTime
		latest.unaryTokenTime = heartbeat.Registration.UnaryTokenTime
		latest.sentAt = max(sentAt, latest.sentAt)
		latest.receivedAt = l.catalog.Elapsed
		latest.isReceived = true
		tracker.renewals[worker.ID] = latest
		lease.Health, lease.IsDrained = worker.Health, worker.Drained
		if worker.Health == latest.getHealth(worker) && worker.Liveness == catalog.Live {
			lease.State = protocol.LeaseGranted
		} else {
			l.urgent = true
		}
	case !heartbeat.Register:
		lease.State = protocol.LeaseUnknown
	case !isValidRegistration(&heartbeat.Registration):
		lease.State = protocol.LeaseInvalid
	case tracker.isNameInUse(&heartbeat.Registration):
		lease.State = protocol.LeaseNameInUse
	case !tracker.isPending[heartbeat.Incarnation] && len(tracker.pending) < maxPendingRegistrations:
		tracker.pending = append(tracker.pending, pendingRegistration{*heartbeat, sentAt})
		tracker.isPending[heartbeat.Incarnation] = true
		l.urgent = true
	}
	return lease
}

func isValidRegistration(registration *protocol.Registration) bool {
	for _, text := range []string{registration.Name, registration.Model, registration.Address} {
		if text == "" || len(text) > protocol.MaxNameBytes || !utf8.ValidString(text) {
			return false
		}
	}
	if len(registration.Zone) > protocol.MaxNameBytes || !utf8.ValidString(registration.Zone) {
		return false
	}
	return registration.Slots > 0 && registration.Slots <= protocol.MaxWorkerSlots &&
		registration.CapacityRPS > 0 && registration.CapacityRPS <= protocol.MaxWorkerCapacityRPS
}

// workerUpdates adds workers to a change, up to a size that fits one log entry.
type workerUpdates struct {
	change *catalog.Change
	bytes  int
}

func (u *workerUpdates) isFull() bool { return u.bytes > maxWorkerBytesPerChange }

func (u *workerUpdates) put(worker catalog.Worker) {
	u.change.Workers = append(u.change.Workers, worker)
	u.bytes += 40 + len(worker.Name) + len(worker.Model) + len(worker.Address) + len(worker.Zone) +
		12*len(worker.Predecessors)
}

// putRenewed logs a change of silence alone in its short form.
func (u *workerUpdates) putRenewed(previous *catalog.Worker, next catalog.Worker) {
	if next.Health != previous.Health || next.Registration != previous.Registration ||
		max(next.Liveness, previous.Liveness) > catalog.Silent {
		u.put(next)
		return
	}
	count := len(u.change.Silences)
	u.change.Silences = catalog.AppendSilence(u.change.Silences, &next)
	u.bytes += 12 * (len(u.change.Silences) - count)
}

func (l *Leader) updateWorkers(change *catalog.Change) {
	switch gap := change.Time.Sub(change.Clocks.ShiftTime(l.catalog.Time, change.Time)); {
	case l.catalog.Workers.Len() == 0:
	case gap > outageGap:
		l.workers.graceUntil = l.catalog.Elapsed + outageGrace
	case gap > shortOutageGap && l.catalog.Elapsed == l.leadingSince:
		l.workers.graceUntil = max(l.workers.graceUntil, change.Elapsed+renewalInterval)
	}
	if len(change.Workers) > 0 { // A command changed a worker; the next step sees the result.
		l.urgent = true
		return
	}
	updates := workerUpdates{change: change}
	l.workers.hasListened = l.workers.hasListened || change.Elapsed-change.RenewedAt >= firstRenewalDelay
	for worker := range l.catalog.Workers.All() {
		if updates.isFull() {
			break
		}
		if next := l.renewWorker(*worker, change); isChangedByRenewal(worker, &next) {
			updates.putRenewed(worker, next)
		}
	}
	l.removeRetiredWorkers(change)
	if l.workers.hasListened && !updates.isFull() {
		change.RenewedAt = change.Elapsed
	}
	l.registerWorkers(&updates)
	slices.Sort(change.RemovedWorkers)
	change.RemovedWorkers = slices.Compact(change.RemovedWorkers)
	for _, id := range change.RemovedWorkers {
		delete(l.workers.renewals, id)
	}
	l.urgent = l.urgent || updates.isFull()
}

// removeRetiredWorkers also removes the one with the longest silence while there are more than maxRetiredWorkers.
func (l *Leader) removeRetiredWorkers(change *catalog.Change) {
	var oldest *catalog.Worker
	keptCount := 0
	for worker := range l.catalog.Workers.All() {
		switch {
		case !worker.IsRetired(change.Elapsed):
		case l.catalog.HasExpiredRequestIDs(worker):
			change.RemovedWorkers = append(change.RemovedWorkers, worker.ID)
		default:
			keptCount++
			if oldest == nil || worker.MissedSince < oldest.MissedSince {
				oldest = worker
			}
		}
	}
	if keptCount > maxRetiredWorkers {
		change.RemovedWorkers = append(change.RemovedWorkers, oldest.ID)
	}
}

// isChangedByRenewal compares the fields that renewWorker sets.
func isChangedByRenewal(previous, next *catalog.Worker) bool {
	return next.Health != previous.Health || next.Liveness != previous.Liveness ||
		next.MissedSince != previous.MissedSince || next.Registration != previous.Registration
}

func (l *Leader) renewWorker(worker catalog.Worker, change *catalog.Change) catalog.Worker {
	if worker.Liveness == catalog.Lost {
		return worker
	}
	latest, isKnown := l.workers.renewals[worker.ID]
	if latest.isReceived {
		if latest.isAdvanced {
			latest.renewedUntil = change.Elapsed + renewalInterval
		}
		latest.isReceived, latest.isAdvanced = false, false
		l.workers.renewals[worker.ID] = latest
		worker.Health, worker.Liveness = latest.getHealth(&worker), catalog.Live
		if latest.updatesCancelDelay {
			worker.CancelDelay = latest.cancelDelay
			worker.PrefillTokenTime = latest.prefillTokenTime
			worker.UnaryTokenTime = latest.unaryTokenTime
		}
	}
	// The grace period is logged as a later start of the silence, so that it survives elections.
	graceStart := l.workers.graceUntil - expiredAfter
	switch {
	case change.Elapsed < latest.renewedUntil:
		worker.MissedSince = 0
		return worker
	case isKnown:
		worker.MissedSince = max(worker.MissedSince, latest.sentAt+protocol.HeartbeatInterval)
	case worker.MissedSince != 0:
	case l.workers.hasListened || change.Elapsed < graceStart:
		worker.MissedSince = max(change.RenewedAt, time.Microsecond)
	default:
		return worker
	}
	if worker.Liveness < catalog.Expired {
		worker.MissedSince = max(worker.MissedSince, graceStart)
	}
	switch silence := change.Elapsed - worker.MissedSince; {
	case worker.Liveness == catalog.Expired && change.Elapsed < l.workers.graceUntil:
	case silence > lostAfter:
		worker.Liveness = catalog.Lost
	case silence > expiredAfter:
		worker.Liveness = catalog.Expired
	case silence > silentAfter:
		worker.Liveness = catalog.Silent
	}
	return worker
}

func (l *Leader) registerWorkers(updates *workerUpdates) {
	tracker, change := &l.workers, updates.change
	registeredNames := map[string]bool{}
	for ; len(tracker.pending) > 0 && !updates.isFull(); tracker.pending = tracker.pending[1:] {
		heartbeat := &tracker.pending[0]
		delete(tracker.isPending, heartbeat.Incarnation)
		registration := heartbeat.Registration
		if tracker.byIncarnation[heartbeat.Incarnation] != nil || registeredNames[registration.Name] ||
			tracker.isNameInUse(&registration) {
			continue
		}
		if l.catalog.FindModel(registration.Model) == nil && (l.mustDelayNewIDs() ||
			checkIDLead(l.catalog, l.getEarliestResumeTime(change), getNextModelID(l.catalog, change)) != nil) {
			continue // The shard may have bills with the next model ID. The worker's next heartbeat registers again.
		}
		model := ensureModel(l.catalog, change, registration.Model)
		registeredNames[registration.Name] = true
		change.LastWorkerID++
		worker := catalog.Worker{ID: change.LastWorkerID, Incarnation: heartbeat.Incarnation, Registration: registration,
			ModelID: model, Health: heartbeat.Health}
		if previous := tracker.byName[registration.Name]; previous != nil {
			worker.Succeed(previous, change.Elapsed, l.catalog.Settings.RequestIDRetention)
			change.RemovedWorkers = append(change.RemovedWorkers, previous.ID)
		}
		tracker.renewals[worker.ID] = renewal{
			health:       heartbeat.Health,
			sentAt:       heartbeat.sentAt,
			renewedUntil: change.Elapsed + renewalInterval,
		}
		updates.put(worker)
	}
}

// ensureModel returns the ID of the named model, adding it to change if it is
// new.
func ensureModel(current *catalog.Catalog, change *catalog.Change, name string) protocol.ModelID {
	if model := current.FindModel(name); model != nil {
		return model.ID
	}
	if index := slices.IndexFunc(change.Models, func(model catalog.Model) bool { return model.Name == name }); index >= 0 {
		return change.Models[index].ID
	}
	id := getNextModelID(current, change)
	change.Models = append(change.Models, catalog.Model{ID: id, Name: name})
	return id
}

func getNextModelID(current *catalog.Catalog, change *catalog.Change) protocol.ModelID {
	var lastID protocol.ModelID
	for _, model := range slices.Concat(current.Models, change.Models) {
		lastID = max(lastID, model.ID)
	}
	for _, listed := range [][]catalog.ListedModel{current.ListedModels, change.ListedModels} {
		for index := range listed {
			lastID = max(lastID, listed[index].ID)
		}
	}
	return getNextID(current, lastID)
}
