package core

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A completion is billed, and only its own gateway can deliver that of a keyless job. So the completion is withheld
// until that gateway's next frame: the job frees its slots, also at the leader, but stays open. No peer has
// a final outcome, so a Stop can still fail the job, and a Dispatch can still complete it.

// withheldCompletion is the state of a job in phaseWithheld.
type withheldCompletion struct {
	body        []byte
	completedAt protocol.Time
}

// dependsOnItsGateway reports whether no client is known to have a key with which to retry the job.
func (j *Job) dependsOnItsGateway() bool { return j.isKeyless && !j.hasKeyedDuplicate }

// needsClientConfirmation reports whether the job's completion must be withheld.
func (j *Job) needsClientConfirmation() bool {
	return j.dependsOnItsGateway() && j.departureReason != protocol.StopCancelBilled
}

// mayHaveUnreadDisconnect reports whether target's gateway is still reading its input from a pause during the job.
func (j *Job) mayHaveUnreadDisconnect(target attachment) bool {
	return j.arrival < target.session.resumedAt
}

// acceptsClients reports whether the job has started, and a client can still get all its output or cancel it.
func (j *Job) acceptsClients() bool { return j.phase == phaseRunning || j.phase == phaseWithheld }

func (h *Host) withholdCompletion(now protocol.Time, job *Job, body []byte) {
	if len(body) <= protocol.OutputBlockBytes { // See Completion.Body.
		body = slices.Clone(body)
	}
	job.phase, job.withheld = phaseWithheld, &withheldCompletion{body: body, completedAt: now}
	job.Worker.withheld.pushBack(job)
	for _, target := range job.attachments {
		target.session.requestConfirmation(target.handle)
	}
	for _, session := range job.stopWaiters {
		h.sendStopReply(session, job.newStopReply(job.getOpenState()))
	}
}

// getOpenState returns the answer to a Stop for a started job that has no final outcome.
func (j *Job) getOpenState() (protocol.JobState, protocol.Outcome) {
	if j.withheld == nil {
		return protocol.JobRunning, protocol.Outcome{}
	}
	outcome := j.outcome
	outcome.Execution = j.withheld.completedAt.Sub(j.start)
	return protocol.JobWithheld, outcome
}

func (h *Host) setJobDeadline(job *Job, deadline protocol.Time) {
	job.deadline = deadline
	h.timers.Schedule(&job.timer, deadline)
}

// requestConfirmation does not use probeGateway, because that would make a StopOrphan fail other jobs earlier.
func (s *Session) requestConfirmation(handle uint64) {
	if len(s.unconfirmedHandles) == 0 {
		s.send(protocol.FramePing, emptyPayload{})
	}
	s.unconfirmedHandles = append(s.unconfirmedHandles, handle)
}

// confirmGateway publishes the completions that waited for a frame on session.
func (h *Host) confirmGateway(now protocol.Time, session *Session) {
	if session.resumedAt == 0 && len(session.deferredHandles) > 0 {
		session.unconfirmedHandles = append(session.unconfirmedHandles, session.deferredHandles...)
		session.deferredHandles = nil
	}
	for _, handle := range session.unconfirmedHandles {
		target := attachment{session, handle}
		job := h.attached[target]
		if job == nil || job.phase != phaseWithheld || job.departureReason != protocol.StopNone {
			continue
		}
		if job.mayHaveUnreadDisconnect(target) {
			session.deferredHandles = append(session.deferredHandles, handle)
		} else {
			h.publishCompletion(now, job)
		}
	}
	session.unconfirmedHandles = session.unconfirmedHandles[:0]
}

func (h *Host) publishCompletion(now protocol.Time, job *Job) {
	job.Worker.withheld.remove(job)
	h.finishJob(now, job, job.withheld.body)
	h.recycleJob(job)
}

// cancelWithheldJob leaves the outcome to Advance, because the callers of cancelJob still use the job.
func (h *Host) cancelWithheldJob(now protocol.Time, job *Job, cause protocol.Code) {
	job.Worker.withheld.remove(job)
	job.phase, job.outcome.Cause = phaseAwaitingAcks, cause
	if job.awaitsAcks() {
		now = now.Add(ackTimeout)
	}
	h.setJobDeadline(job, now)
}

// isHolderConfirmed reports whether a withheld job's ticket has a live holder, which may not reach this worker.
// The leader drops a dead one within protocol.SessionTimeout. A resuming one is not confirmed, unless its link has
// delayed protocol.FrameResumeEnd.
func (j *Job) isHolderConfirmed(now protocol.Time, stop *protocol.Stop) bool {
	return j.phase == phaseWithheld && stop.Reason == protocol.StopNone &&
		now.Sub(j.withheld.completedAt) > protocol.SessionTimeout &&
		!slices.ContainsFunc(j.attachments, func(target attachment) bool {
			return j.mayHaveUnreadDisconnect(target) && now.Sub(target.session.resumedAt) < 2*protocol.MaxResumePeriod
		})
}
