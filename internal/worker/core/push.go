package core

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/timerheap"
)

// A stream's events are pushed at once up to its first token, and then at most once in each of its gateway's
// protocol.LinkOptions.StreamGap. They wait in the stream's output, which has them anyway.

const (
	// maxUnpushedBytes of events wait at most. A gateway's write of that many costs more than its system call.
	maxUnpushedBytes = 4 << 10
	// streamsPerPhase consecutive streams of a session are pushed at the same times, so that they share a packet.
	// More would reach the gateway as a burst.
	streamsPerPhase = 64
	// LongStreamTokens make a stream long. A busy worker may then take its events from the executor in batches, whose
	// delay of its end is small beside its duration.
	LongStreamTokens = 32
	// phaseMultiplier is 2^32 over the golden ratio. Its multiples spread evenly over the phases.
	phaseMultiplier = 0x9E3779B9
)

// streamPush is the state of a job's pushes.
type streamPush struct {
	// timer is scheduled in Host.pushTimers while the stream is longer than pushedBytes.
	timer       timerheap.Timer[Job]
	pushedBytes int
	pushedAt    protocol.Time
	// phase is the offset of the pushes within each gap, in units of 2^-32.
	phase uint32
}

// takePhase returns the streamPush.phase of a new stream. handle makes the phases of one gateway's links differ.
func (s *Session) takePhase(handle uint64) uint32 {
	if s.streamCount%streamsPerPhase == 0 {
		s.phase = uint32(handle) * phaseMultiplier
	}
	s.streamCount++
	return s.phase
}

// getNextPush returns the first time of the stream's phase after its last push. So a token that follows its
// predecessor by a whole gap never waits. It returns 0 without a gap.
func (j *Job) getNextPush() protocol.Time {
	var gap time.Duration
	for index, target := range j.attachments {
		if index == 0 || target.session.Options.StreamGap < gap {
			gap = target.session.Options.StreamGap
		}
	}
	period := protocol.Time(0).Add(gap)
	if period <= 0 {
		return 0
	}
	return j.push.pushedAt + period - (j.push.pushedAt+period*protocol.Time(j.push.phase)>>32)%period
}

// queueEvents follows the addition of events to the job's stream. mayWait says that its first token has been pushed.
func (h *Host) queueEvents(now protocol.Time, job *Job, events []byte, mayWait bool) {
	push, length := &job.push, job.stream.GetLength()
	if push.pushedBytes == 0 && len(job.attachments) > 0 {
		push.phase = job.attachments[0].session.takePhase(job.attachments[0].handle)
	}
	if mayWait && length-push.pushedBytes <= maxUnpushedBytes {
		if push.timer.IsScheduled() {
			return
		} else if next := job.getNextPush(); next != 0 { // If it has passed, the events of one round still share a push.
			push.timer.Owner = job
			h.pushTimers.Schedule(&push.timer, next)
			return
		}
	}
	if push.timer.IsScheduled() && length-push.pushedBytes <= maxPushBytes {
		h.pushUpTo(now, job, length)
		return
	}
	h.pushUpTo(now, job, length-len(events))
	h.pushToAll(now, job, events)
}

// pushWaitingEvents must precede the end of the job's phaseRunning, and any question about what its clients have got.
func (h *Host) pushWaitingEvents(now protocol.Time, job *Job) {
	if job.push.timer.IsScheduled() {
		h.pushUpTo(now, job, job.stream.GetLength())
	}
}

func (h *Host) pushUpTo(now protocol.Time, job *Job, end int) {
	if h.pushTimers.Cancel(&job.push.timer); job.push.pushedBytes < end {
		h.pushToAll(now, job, job.stream.ReadRange(job.push.pushedBytes, end, &h.store.readBuffer))
	}
}

// pushToAll takes the stream's range at streamPush.pushedBytes.
func (h *Host) pushToAll(now protocol.Time, job *Job, events []byte) {
	for _, target := range job.attachments {
		h.pushEvents(target, job.stream, uint64(job.push.pushedBytes), events)
	}
	job.push.pushedBytes += len(events)
	job.push.pushedAt = now
	job.stream.CompressEvents()
}

func (h *Host) pushDueEvents(now protocol.Time) {
	for job := h.pushTimers.PopExpired(now); job != nil; job = h.pushTimers.PopExpired(now) {
		h.pushUpTo(now, job, job.stream.GetLength())
	}
}
