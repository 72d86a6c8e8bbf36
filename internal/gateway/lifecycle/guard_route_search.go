package lifecycle

import "time"

const (
	// maxRememberedEchoes bounds the echo requests whose replies still count.
	maxRememberedEchoes = 64
	// A session that has left a route tries a better one after a delay, which doubles within these
	// limits while routes fail.
	minReturnDelay = 2 * time.Second
	maxReturnDelay = 32 * time.Second
)

// routeSearch has a session's echo requests, and what their replies show. Its times are in uptime.
type routeSearch struct {
	sent         [maxRememberedEchoes]sentEcho // by sequence
	nextSequence uint64
	// startedAt is the last time that the session opened or became silent. Earlier echo requests are obsolete.
	startedAt time.Duration
	silence   silenceRounds

	// returnAt is the earliest time of the next echo request through a better route.
	returnAt, returnDelay time.Duration
}

type sentEcho struct {
	sequence uint64
	route    *Guard
	sentAt   time.Duration
}

// silenceRounds is the zero value unless the session is silent.
type silenceRounds struct {
	count    int
	lastAt   time.Duration
	pingedAt time.Duration // the Sent of the first round's Pings
	// routeAliveAt is the send time of the last echo that returned through the session's own route.
	routeAliveAt time.Duration
	// longestDelay is the longest time that an echo took to return.
	longestDelay time.Duration
	// alternative is a later echo that returned through another route, at alternativeAt.
	// Its route is nil if there is none.
	alternative   sentEcho
	alternativeAt time.Duration
}

func (s *routeSearch) isSilent() bool { return s.silence.count > 0 }

func (s *routeSearch) endSilence() { s.silence = silenceRounds{} }

func (s *routeSearch) restart(uptime time.Duration) {
	s.endSilence()
	s.startedAt = uptime
}

// addEcho returns the sequence of a new echo request.
func (s *routeSearch) addEcho(route *Guard, uptime time.Duration) uint64 {
	s.nextSequence++
	s.sent[s.nextSequence%maxRememberedEchoes] = sentEcho{s.nextSequence, route, uptime}
	return s.nextSequence
}

func (s *routeSearch) findEcho(sequence uint64) (echo sentEcho, isCurrent bool) {
	echo = s.sent[sequence%maxRememberedEchoes]
	return echo, echo.route != nil && echo.sequence == sequence && echo.sentAt >= s.startedAt
}

// recordReply takes an echo that has returned during a silence of the route current.
func (r *silenceRounds) recordReply(echo sentEcho, current *Guard, uptime time.Duration) {
	r.longestDelay = max(r.longestDelay, uptime-echo.sentAt)
	switch {
	case echo.sentAt <= r.routeAliveAt:
	case echo.route == current:
		r.routeAliveAt = echo.sentAt
		if r.alternative.sentAt <= echo.sentAt {
			r.alternative = sentEcho{}
		}
	case r.alternative.route == nil:
		r.alternative = echo
		r.alternativeAt = uptime
	}
}

// delayReturn takes the failure of the session's route.
func (s *routeSearch) delayReturn(uptime time.Duration) {
	if uptime > s.returnAt+maxReturnDelay {
		s.returnDelay = 0
	}
	s.returnDelay = min(max(2*s.returnDelay, minReturnDelay), maxReturnDelay)
	s.returnAt = uptime + s.returnDelay
}
