package core

import (
	"slices"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/resultcache"
)

// HandleDispatch starts an assignment, attaches to it, or replays its result. It does not retain dispatch.
func (h *Host) HandleDispatch(now protocol.Time, session *Session, dispatch *protocol.Dispatch) {
	h.applyAcks(now, session, dispatch.Acks)
	h.HandleDetach(session, dispatch.Handle)
	target, assignment := attachment{session, dispatch.Handle}, &dispatch.Assignment
	worker := h.byIncarnation[dispatch.Worker]
	if worker == nil {
		h.sendResult(target, protocol.Result{State: protocol.JobWrongWorker})
		return
	}
	prefetch.Value(worker)
	worker.Prefetch()
	check := worker.getStartCheck(dispatch.Shard)
	h.raiseWatermark(now, check, assignment.Watermark)
	if check.IsExpired(assignment.ID) {
		h.replayResult(now, target, dispatch, protocol.Result{State: protocol.JobExpired})
		return
	}
	entry, mayStart := check.Claim(assignment.ID)
	switch {
	case mayStart && isRunnable(dispatch) && !h.store.hasRoomForJob(dispatch):
		refused := h.newJob(now, worker, dispatch)
		h.attachJob(target, refused, dispatch)
		h.refuseJob(now, refused)
	case mayStart && isRunnable(dispatch) && h.acceptsJob(now, worker, dispatch):
		job := h.newJob(now, worker, dispatch)
		entry.Job = job
		h.attachJob(target, job, dispatch)
		job.uploadSource = target
		h.submitJob(now, job, dispatch.Body)
		job.uploadSource = attachment{}
		h.scheduleJobs(now, worker)
	case entry.Job != nil:
		job := entry.Job
		job.hasKeyedDuplicate = job.hasKeyedDuplicate || !dispatch.IsKeyless
		h.attachJob(target, job, dispatch)
		h.reportAwaitedCompletion(now, job)
	case entry.State == protocol.JobFinished:
		h.replayResult(
			now,
			target,
			dispatch,
			protocol.Result{State: protocol.JobFinished, Outcome: entry.Outcome, BodyExpired: true},
		)
	default:
		if mayStart {
			h.Counters.Rejected++
		}
		h.sendResult(target, protocol.Result{State: protocol.JobRejected, Outcome: protocol.Outcome{NeverStarted: true}})
	}
}

func (h *Host) acceptsJob(now protocol.Time, worker *Worker, dispatch *protocol.Dispatch) bool {
	if !worker.available || h.isClosed {
		return false
	}
	return !dispatch.Assignment.RejectEarly ||
		(len(worker.prompts.jobs) > 0 || !worker.detectSlowdown(now)) && worker.expectsSlots(now, dispatch) &&
			worker.expectsPromptInTime(now, dispatch)
}

func isRunnable(dispatch *protocol.Dispatch) bool {
	return dispatch.Assignment.Timeout > 0 && int(dispatch.Assignment.Priority) < priorityCount &&
		int(dispatch.Endpoint) < len(protocol.APIs)
}

func (h *Host) attachJob(target attachment, job *Job, dispatch *protocol.Dispatch) {
	job.attachments = slices.DeleteFunc(job.attachments, func(other attachment) bool {
		if other.session.isClosed() {
			delete(h.attached, other)
		}
		return other.session.isClosed()
	})
	job.attachments = append(job.attachments, target)
	job.resumeDeadline, job.isOrphan = 0, false
	h.attached[target] = job
	if !dispatch.IsAwaited {
		h.markUnawaited(target)
	}
	if job.acceptsClients() && job.stream != nil && job.stream.Stream {
		h.pushEvents(target, job.stream, 0, h.store.readBlock(job.stream, 0))
	} else if job.phase == phaseRunning {
		h.announceStart(target, job)
	}
}

// announceStart lets the gateway of a started job release a large body.
func (h *Host) announceStart(target attachment, job *Job) {
	if job.Size.BodyBytes >= protocol.LargeBodyBytes {
		h.sendChunk(target, protocol.Chunk{Kind: protocol.ChunkPushed})
	}
}

// findFinished returns the ticket's result if the assignment of dispatch produced it, or nil.
func (h *Host) findFinished(now protocol.Time, dispatch *protocol.Dispatch) *output {
	key := resultcache.Key{Shard: dispatch.Shard, Ticket: dispatch.Ticket}
	found := h.store.find(now, dispatch.Tenant, dispatch.Window, key)
	if found == nil || found.job != nil || found.storingJob != nil || found.Assignment != dispatch.Assignment.ID {
		return nil
	}
	return found
}

// replayResult sends the stored result of dispatch, or missing if there is none.
func (h *Host) replayResult(
	now protocol.Time,
	target attachment,
	dispatch *protocol.Dispatch,
	missing protocol.Result,
) {
	finished := h.findFinished(now, dispatch)
	if finished == nil {
		h.sendResult(target, missing)
		return
	}
	h.Counters.Replayed++
	result := protocol.Result{State: protocol.JobFinished, Outcome: finished.Outcome}
	if finished.Stream {
		h.pushEvents(target, finished, 0, h.store.readBlock(finished, 0))
	} else if finished.Outcome.Cause != protocol.CodeNone {
		result.Body = finished.Output
	}
	h.sendOutcome(target, result, finished)
}

// HandleDetach stops the replies to the session's Dispatch with that handle. The job continues.
func (h *Host) HandleDetach(session *Session, handle uint64) {
	target := attachment{session, handle}
	if job := h.attached[target]; job != nil {
		delete(h.attached, target)
		job.attachments = slices.DeleteFunc(job.attachments, func(other attachment) bool { return other == target })
	}
}

// HandleDeparture notes that the client of the session's Dispatch with that handle has left.
func (h *Host) HandleDeparture(session *Session, handle uint64) {
	target := attachment{session, handle}
	if job := h.attached[target]; job != nil {
		h.markUnawaited(target)
		job.departures = append(job.departures, target)
	}
}

// HandleStop fences an assignment that has not started, and applies stop.Reason to one that has.
func (h *Host) HandleStop(now protocol.Time, session *Session, stop *protocol.Stop) {
	reply := protocol.StopReply{
		Shard:       stop.Shard,
		Incarnation: stop.Incarnation,
		Ticket:      stop.Ticket,
		Assignment:  stop.Assignment,
		State:       protocol.JobWrongWorker,
	}
	if worker := h.byIncarnation[stop.Incarnation]; worker != nil {
		check := worker.getStartCheck(stop.Shard)
		reply.State, reply.Outcome = h.stopAssignment(now, session, check, stop)
		if reply.State == protocol.JobFinished {
			entry, _ := check.Claim(stop.Assignment)
			reply.FirstTokenAge = getFirstTokenAge(now, entry)
		}
	}
	h.sendStopReply(session, reply)
}

func (h *Host) stopAssignment(
	now protocol.Time,
	session *Session,
	check *startCheck,
	stop *protocol.Stop,
) (protocol.JobState, protocol.Outcome) {
	if check.IsExpired(stop.Assignment) { // The log already has the end of an assignment below the watermark.
		return protocol.JobExpired, protocol.Outcome{}
	}
	if stop.Reason == protocol.StopProbe && !check.HasEntry(stop.Assignment) {
		return protocol.JobRunning, protocol.Outcome{}
	}
	entry, _ := check.Claim(stop.Assignment)
	if entry.Job != nil && stop.TimeLeft > 0 {
		h.applyTimeLeft(now, entry.Job, stop.TimeLeft)
	}
	switch job := entry.Job; {
	case job == nil:
	case stop.Reason == protocol.StopProbe:
		job.addStopWaiter(session)
		return job.getOpenState()
	case job.phase == phaseQueued:
		worker := job.Worker
		h.rejectJob(now, job)
		h.scheduleJobs(now, worker) // The free slots may have been kept for that job.
	case stop.Reason == protocol.StopTimeout:
		h.abortJob(now, job, protocol.CodeTimeout)
	default:
		job.isOrphan = stop.Reason == protocol.StopOrphan
		if stop.Reason == protocol.StopNone {
			job.heldAt = now
			if h.reportAwaitedCompletion(now, job) {
				break
			}
		}
		h.stopStartedJob(now, job, job.resolveStopReason(now, stop))
		job.addStopWaiter(session)
		return job.getOpenState()
	}
	if entry.State == protocol.JobRejected {
		return protocol.JobRejected, protocol.Outcome{NeverStarted: true}
	}
	return entry.State, entry.Outcome
}

func (j *Job) addStopWaiter(session *Session) {
	if !slices.Contains(j.stopWaiters, session) {
		j.stopWaiters = append(slices.DeleteFunc(j.stopWaiters, (*Session).isClosed), session)
	}
}

func (h *Host) stopStartedJob(now protocol.Time, job *Job, reason protocol.StopReason) {
	switch {
	case !job.acceptsClients() || reason == protocol.StopNone:
	case reason == protocol.StopGatewayLost:
		h.cancelJob(now, job, protocol.CodeGatewayLost)
	default:
		h.cancelForClient(now, job, reason)
	}
}

// resolveStopReason replaces StopOrphan, and applies stop.IsConditional.
// A gateway that is cut off only from the guards still serves its client.
func (j *Job) resolveStopReason(now protocol.Time, stop *protocol.Stop) protocol.StopReason {
	switch {
	case stop.IsConditional && j.waitsForClient(now):
		return protocol.StopNone
	case stop.Reason != protocol.StopOrphan:
		return stop.Reason
	case j.dependsOnItsGateway() && !j.hasResponsiveGateway(now):
		return protocol.StopGatewayLost
	default:
		return protocol.StopNone
	}
}

func (j *Job) hasResponsiveGateway(now protocol.Time) bool {
	return slices.ContainsFunc(j.attachments, func(target attachment) bool { return target.session.isGatewayAlive(now) })
}

// waitsForClient reports whether a client may still need the job.
// The gateway of a closed session has resumeTimeout from the first call to attach again, and a silent one to answer.
func (j *Job) waitsForClient(now protocol.Time) bool {
	hasClosedSession, hasResponsiveSession := false, false
	for _, target := range j.attachments {
		switch {
		case slices.Contains(j.departures, target):
		case target.session.isClosed():
			hasClosedSession = true
		case target.session.probeGateway(now) < resumeTimeout:
			hasResponsiveSession = true
		}
	}
	if hasResponsiveSession {
		return true
	}
	if hasClosedSession && j.resumeDeadline == 0 {
		j.resumeDeadline = now.Add(resumeTimeout)
	}
	return now < j.resumeDeadline
}
