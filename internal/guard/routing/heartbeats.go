package routing

import (
	"slices"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A guard sends the control leader one summary of its workers' heartbeats, and answers them when the leader has
// confirmed it. An answer therefore still shows a worker that a leader in office has renewed its lease.

const (
	// SummaryInterval is the least time between two calls of Server.SendSummaries.
	SummaryInterval = 20 * time.Millisecond
	// maxSummaryBytes of heartbeats end a summary, which bounds the time for which the leader handles one.
	maxSummaryBytes = 256 << 10
	// maxAnswerDelay is the age at which a summary is dropped. Its workers have sent later heartbeats by then.
	maxAnswerDelay = 2 * time.Second
)

type openSummary struct {
	processes []protocol.Heartbeats
	byteCount int
}

// heartbeatQueue holds the heartbeats that have no answer yet.
type heartbeatQueue struct {
	mutex sync.Mutex // protects the fields below
	// Registrations wait for a commit, and may be refused for a long time, so they have summaries of their own.
	renewals, registrations []openSummary
	sent                    []sentSummary // in order of Sequence
	lastSequence            uint64
	// hasNewAnswer is set by each answer, and answeredAt is when isLeaderAnswering last found it set.
	hasNewAnswer, wasCatalogStale bool
	answeredAt                    time.Duration
	// idleSince is the wall time of the last answer if no later heartbeat was waiting then, and otherwise 0.
	idleSince protocol.Time
}

type sentSummary struct {
	*protocol.HeartbeatSummary
	sentAt time.Duration // monotonic
}

// addHeartbeats retains heartbeats, and reports whether they are the first since takeSummaries.
func (q *heartbeatQueue) addHeartbeats(heartbeats *protocol.Heartbeats, byteCount int) (isFirst bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isFirst = len(q.renewals)+len(q.registrations) == 0
	list := &q.renewals
	if slices.ContainsFunc(heartbeats.Workers, func(heartbeat protocol.Heartbeat) bool { return heartbeat.Register }) {
		list = &q.registrations
	}
	if len(*list) == 0 || (*list)[len(*list)-1].byteCount+byteCount > maxSummaryBytes {
		*list = append(*list, openSummary{})
	}
	last := &(*list)[len(*list)-1]
	last.processes, last.byteCount = append(last.processes, *heartbeats), last.byteCount+byteCount
	return isFirst
}

// takeSummaries numbers the summaries by the wall clock, so that a restarted guard takes no answer to an old one.
func (q *heartbeatQueue) takeSummaries(now time.Duration, wall protocol.Time) (summaries []*protocol.HeartbeatSummary) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.sent = slices.DeleteFunc(q.sent, func(sent sentSummary) bool { return now-sent.sentAt > maxAnswerDelay })
	for _, open := range slices.Concat(q.renewals, q.registrations) {
		q.lastSequence = max(q.lastSequence+1, uint64(max(wall, 0)))
		summary := &protocol.HeartbeatSummary{Sequence: q.lastSequence, Processes: open.processes}
		summaries, q.sent = append(summaries, summary), append(q.sent, sentSummary{summary, now})
	}
	q.renewals, q.registrations = nil, nil
	return summaries
}

// takeAnsweredSummary returns nil if the summary has been dropped.
func (q *heartbeatQueue) takeAnsweredSummary(sequence uint64, wall protocol.Time) *protocol.HeartbeatSummary {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.IndexFunc(q.sent, func(sent sentSummary) bool { return sent.Sequence == sequence })
	if index < 0 {
		return nil
	}
	summary := q.sent[index].HeartbeatSummary
	q.sent, q.hasNewAnswer = slices.Delete(q.sent, index, index+1), true
	q.idleSince = 0
	if index == len(q.sent) && len(q.renewals)+len(q.registrations) == 0 {
		q.idleSince = wall
	}
	return summary
}

// isLastAnswerOld overrides isLeaderAnswering, which a guard with few workers evaluates too rarely.
func (q *heartbeatQueue) isLastAnswerOld(wall protocol.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.idleSince != 0 && wall.Sub(q.idleSince) >= maxAnswerGap
}

// isLeaderAnswering reports whether the control leader has answered within maxAnswerGap. A catalog that is current
// again counts as an answer, since the first summary after an election has none yet.
func (q *heartbeatQueue) isLeaderAnswering(now time.Duration, wall protocol.Time, isCatalogCurrent bool) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.hasNewAnswer || isCatalogCurrent && q.wasCatalogStale {
		q.answeredAt = now
	}
	if isCatalogCurrent && q.wasCatalogStale && q.idleSince != 0 {
		q.idleSince = wall
	}
	q.hasNewAnswer, q.wasCatalogStale = false, !isCatalogCurrent
	return q.answeredAt != 0 && now-q.answeredAt < maxAnswerGap
}

func (s *Server[C]) handleHeartbeats(payload []byte) error {
	return HandleMessage(payload, func(heartbeats *protocol.Heartbeats) {
		byteCount := len(payload) - len(heartbeats.Padding)
		heartbeats.Padding = nil
		if s.heartbeats.addHeartbeats(heartbeats, byteCount) {
			s.process.ScheduleSummaries()
		}
	})
}

// SendSummaries sends the waiting heartbeats to the control leader, at the monotonic time now.
func (s *Server[C]) SendSummaries(now time.Duration) {
	clusterTime, wall := s.process.ReadClocks()
	isAnswering := s.heartbeats.isLeaderAnswering(now, wall, isCatalogCurrent(clusterTime, s.Catalog.Get().Time))
	s.stall.setStatus(s.isControlStalled(clusterTime), isAnswering)
	for _, summary := range s.heartbeats.takeSummaries(now, wall) {
		if !s.process.DeliverSummary(s.Self, summary) {
			s.relayToLeader(protocol.ControlGroup, protocol.FrameHeartbeatSummary, summary)
		}
	}
	s.process.FlushRelays()
}

// RouteSummaryAnswer routes the control leader's answer to a summary of the guard via.
func (s *Server[C]) RouteSummaryAnswer(via protocol.MemberID, answer *protocol.SummaryAnswer) {
	if via == s.Self {
		s.answerHeartbeats(answer)
	} else {
		s.process.RelayFrame(via, protocol.FrameSummaryAnswer, answer)
	}
}

func (s *Server[C]) answerHeartbeats(answer *protocol.SummaryAnswer) {
	_, wall := s.process.ReadClocks()
	summary := s.heartbeats.takeAnsweredSummary(answer.Sequence, wall)
	if summary == nil {
		return
	}
	answer.Common.CacheSecret = s.getCacheSecret().Secret
	answer.Common.HasGateway = s.hasGateway() || slices.ContainsFunc(s.process.ListPeers(), s.hasPeerGateway)
	s.process.SendLeases(answer.ListLeases(summary))
}

func (s *Server[C]) hasPeerGateway(peer protocol.MemberID) bool {
	status := s.process.GetLinkStatus(peer)
	return status.HasGateway && !status.IsSilent
}

// hasGateway reports whether any gateway has a connection to this process.
func (s *Server[C]) hasGateway() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.ContainsFunc(s.leaderWatchers, func(watcher *Connection[C]) bool {
		return watcher.peer.Role == pki.RoleGateway
	})
}
