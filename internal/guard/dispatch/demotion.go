package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A job that was within its contract's slot share at its assignment has no Placement.DemoteAfter. It can be beyond the
// share later: the floor is lowered, or the tenant has moved and also has jobs on a former shard. The scheduler then
// demotes the newest of the contract's long-running jobs until the others fit the share, and promotes them
// again, oldest first, once they fit.

// restoredOutcomeTimeout is the time from a Restore in which the outcomes that the outage delayed should arrive.
const restoredOutcomeTimeout = time.Second

// mayExceedDeadline reports whether the job's size permits an execution time above its contract's deadline.
func (j *Job) mayExceedDeadline() bool { return j.bound == 0 || j.bound > j.flow.deadline }

// trackJob adds an assigned job to flow.trackedJobs. It counts as long-running once runSeconds have passed since start.
func (f *flow) trackJob(job *Job, start protocol.Time, runSeconds float64) {
	job.isTracked = true
	f.trackedJobs.push(&job.expiryNode, job, float64(start.Add(toDuration(runSeconds))))
}

func (f *flow) untrackJob(job *Job) {
	if job.isTracked {
		job.isTracked = false
		f.trackedJobs.remove(&job.expiryNode)
	}
}

// getLongRunningSeconds returns the age at which a job has missed both its current deadline and that of its admission.
func (j *Job) getLongRunningSeconds() float64 {
	p := j.flow.pool
	return max(j.flow.deadline, j.Features.Deadline.Seconds(), provisionalFactor*p.nominal) + 2*p.overhead
}

// listLongRunningJobs returns the tracked jobs whose time has passed. A job on an avoided worker is omitted,
// because the tenant may not be the cause of its age.
func (f *flow) listLongRunningJobs(now protocol.Time) (jobs []*Job) {
	if len(f.trackedJobs) == 0 || f.trackedJobs[0].key > float64(now) {
		return nil
	}
	p := f.pool
	for _, entry := range f.trackedJobs {
		job, clock := entry.node.owner, now
		if job.assignedAt == 0 && now.Sub(p.restoredAt) < restoredOutcomeTimeout {
			// A restored job may have ended during the outage, so the time without a leader does not count yet.
			clock = min(now, p.latestRestoredArrival.Add(now.Sub(p.restoredAt)))
		}
		if entry.key <= float64(clock) && job.worker.position >= 0 && job.worker.state == stateNormal {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// countLongRunningSlots updates each flow.longRunningSlots and worker.longRunningSlots.
func (p *pool) countLongRunningSlots(now protocol.Time) {
	p.hasUncountedRestoredJobs = false
	for _, f := range p.flows {
		f.longRunningSlots = [priorityCount]int32{}
		for _, job := range f.listLongRunningJobs(now) {
			f.longRunningSlots[job.priority] += job.slotCount
			if !job.isLongRunning && job.priority == protocol.PriorityConforming {
				job.isLongRunning = true
				job.worker.longRunningSlots += job.slotCount
			}
		}
	}
}

// demoteLongRunningExcess demotes the long-running jobs beyond each slot share, newest first.
func (a *assignedJobs) demoteLongRunningExcess(now protocol.Time, p *pool) {
	for _, f := range p.flows {
		if !f.hasLongRunningExcess() {
			continue
		}
		jobs := f.listLongRunningJobs(now)
		slices.SortStableFunc(jobs, func(a, b *Job) int { return cmp.Compare(b.Arrival, a.Arrival) })
		for _, job := range jobs {
			if job.priority == protocol.PriorityConforming && job.worker.canPreempt(job) && f.hasLongRunningExcess() {
				a.demoteRunningJob(now, job)
			}
		}
	}
}

// hasLongRunningExcess reports whether the last slot of the long-running conforming jobs lies beyond the share.
func (f *flow) hasLongRunningExcess() bool {
	return float64(f.longRunningSlots[protocol.PriorityConforming]+f.otherShardSlots-1) >= f.getSustainedSlots()
}

// demoteRunningJob counts a tracked job like a provisional one past its Placement.DemoteAfter.
func (a *assignedJobs) demoteRunningJob(now protocol.Time, job *Job) {
	f := job.flow
	f.untrackJob(job)
	f.longRunningSlots[protocol.PriorityConforming] -= job.slotCount
	job.isProvisional = true
	f.provisionalCount += job.slotCount
	job.demote(now)
	job.isPromotable = true
	f.promotableJobs.push(&job.expiryNode, job, float64(job.Arrival))
	a.demotedJobs = append(a.demotedJobs, job)
}

func (f *flow) removePromotableJob(job *Job) {
	if job.isPromotable {
		job.isPromotable = false
		f.promotableJobs.remove(&job.expiryNode)
	}
}

// promoteJobsWithinShare undoes demoteRunningJob for the jobs that fit their share again. Its limit is below
// getSustainedSlots, so that a change of the measurements does not demote them again.
func (a *assignedJobs) promoteJobsWithinShare(now protocol.Time, p *pool) {
	if a.inventory.planIndex < len(a.inventory.catalog.Plans)-1 {
		return // A share includes a scheduled floor, whose slots another contract may use until then.
	}
	for _, f := range p.contracts {
		for job := f.promotableJobs.getMin(); job != nil; job = f.promotableJobs.getMin() {
			if float64(f.countNonProvisionalSlots()+job.slotCount-1) >= shareTolerance*f.share {
				break
			}
			f.removePromotableJob(job)
			p.countJob(now, job, -1)
			job.priority, job.isProvisional = protocol.PriorityConforming, false
			p.countJob(now, job, 1)
			f.demotedCount -= job.slotCount
			f.provisionalCount -= job.slotCount
			f.longRunningSlots[protocol.PriorityConforming] += job.slotCount
			f.trackJob(job, job.Arrival, 0)
			a.promotedJobs = append(a.promotedJobs, job)
		}
	}
}

// TakePromotedJobs returns the jobs of earlier calls of TakeDemotedJobs that Tick has made conforming again.
// The caller calls it directly after Tick.
func (s *Scheduler) TakePromotedJobs() []*Job {
	jobs := s.assigned.promotedJobs
	s.assigned.promotedJobs = nil
	return slices.DeleteFunc(jobs, func(job *Job) bool { return !job.isTracked })
}

// TakeDemotedJobs returns the jobs that Tick has demoted although they have no Placement.DemoteAfter.
// The caller calls it directly after Tick, and sends their workers a Stop with IsDemoted.
func (s *Scheduler) TakeDemotedJobs() []*Job {
	jobs := s.assigned.demotedJobs
	s.assigned.demotedJobs = nil
	// A standby's list spans many calls of Tick, so a job may have been promoted, finished or reused since.
	return slices.DeleteFunc(jobs, func(job *Job) bool { return !job.isPromotable })
}

// listHeldSlots returns the slots of the long-running conforming jobs of the tenants that have moved to another shard.
func (v *inventory) listHeldSlots(p *pool) (held []protocol.HeldSlots) {
	for _, f := range p.flows {
		if f.longRunningSlots[protocol.PriorityConforming] == 0 {
			continue
		}
		if tenant := v.catalog.GetTenant(f.tenant); tenant != nil && tenant.Shard != v.shard {
			held = append(held, protocol.HeldSlots{
				Tenant: tenant.ID, Shard: v.shard, SlotCount: uint32(f.longRunningSlots[protocol.PriorityConforming]),
			})
		}
	}
	slices.SortFunc(held, func(a, b protocol.HeldSlots) int { return cmp.Compare(a.Tenant, b.Tenant) })
	return held
}

// updateOtherShardSlots follows catalog.HeldSlots. A former shard counts only the shards with a lower ID,
// so that two of them never demote jobs for the same excess.
func (v *inventory) updateOtherShardSlots() {
	for _, entry := range v.catalog.HeldSlots {
		for _, f := range v.getPool(entry.Model).flows {
			f.otherShardSlots = 0
		}
		for _, held := range entry.Tenants {
			tenant := v.catalog.GetTenant(held.Tenant)
			if tenant != nil && held.Shard != v.shard && (tenant.Shard == v.shard || held.Shard < v.shard) {
				v.getFlow(&protocol.Features{Tenant: held.Tenant, Model: entry.Model}).otherShardSlots += int32(held.SlotCount)
			}
		}
	}
}
