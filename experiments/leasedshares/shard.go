package main

const (
	// leasedPercent of a floor is leased ahead of its window; the rest serves requests without a token.
	leasedPercent = 90
	// recallTimeout is how many milliseconds a request waits for recalled tokens.
	recallTimeout = 20
)

// design says who counts a floor.
type design string

const (
	// designCentral is the product's: no token is leased.
	designCentral design = "central count"
	// designLeased leases tokens to gateways. A silent holder keeps them until the window ends.
	designLeased design = "leased shares"
	// designFenced also takes a silent holder's tokens back, which needs every spend counted in the log.
	designFenced design = "leased, fenced"
)

type windowKey struct{ tenant, window int }

// floorState is one contract's window. free + the sum of leased + assured is the floor.
type floorState struct {
	free, offered, assured int
	leased, demand         [gatewayCount]int // by gateway; leased omits the spends that have arrived
	leasedSum              int
	waiting                []message
	recalledAt             int // 0 before the recall
}

// shard logs every request ID and decision before its reply, in all designs: P5 and P6 require that.
type shard struct {
	design     design
	floors     []int
	states     map[windowKey]*floorState
	recalling  []*floorState
	requestIDs map[int]bool
	// send delivers a message after the commit of the current step.
	send func(message)
}

func (s *shard) getState(key windowKey) *floorState {
	if s.states[key] == nil {
		s.states[key] = &floorState{free: s.floors[key.tenant]}
	}
	return s.states[key]
}

// leaseWindow divides most of each floor in proportion to the previous window's demand.
func (s *shard) leaseWindow(window int) {
	for tenant, floor := range s.floors {
		previous := s.getState(windowKey{tenant, window - 1})
		next := s.getState(windowKey{tenant, window})
		for gateway, demand := range previous.demand {
			if count := floor * leasedPercent / 100 * demand / max(previous.offered, 1); count > 0 {
				next.free -= count
				next.leased[gateway] = count
				next.leasedSum += count
				s.send(message{kind: kindGrant, gateway: gateway, windowKey: windowKey{tenant, window}, tokenCount: count})
			}
		}
	}
}

// reclaimTokens frees up to count of a gateway's tokens; after a fence it has none.
func (f *floorState) reclaimTokens(gateway, count int) {
	count = min(count, f.leased[gateway])
	f.free += count
	f.leased[gateway] -= count
	f.leasedSum -= count
}

func (s *shard) handleMessage(now int, m message) {
	if m.tenant >= len(s.floors) { // best-effort
		s.reply(m)
		return
	}
	state := s.getState(m.windowKey)
	state.reclaimTokens(m.gateway, m.tokenCount)
	switch {
	case m.kind == kindReturn:
	case s.requestIDs[m.requestID]: // A duplicate uses no floor, so its token stays free.
		s.reply(m)
	default:
		s.requestIDs[m.requestID] = true
		state.offered++
		state.demand[m.gateway]++
		if m.tokenCount > 0 && state.free > 0 {
			s.admit(state, m)
		} else {
			state.waiting = append(state.waiting, m)
		}
	}
	s.serveWaiting(now, state)
}

func (s *shard) admit(state *floorState, m message) {
	state.free = state.free - 1
	state.assured = state.assured + 1
	m.isAssured = true
	s.reply(m)
}

func (s *shard) reply(m message) {
	m.kind = kindDecision
	s.send(m)
}

// serveWaiting decides the requests without a token. It demotes one only when no leased token can return.
func (s *shard) serveWaiting(now int, state *floorState) {
	isRecallOver := state.recalledAt != 0 && now-state.recalledAt >= recallTimeout
	for gateway := 0; isRecallOver && s.design == designFenced && state.leasedSum > 0; gateway++ {
		state.reclaimTokens(gateway, state.leased[gateway])
	}
	for ; len(state.waiting) > 0 &&
		(state.free > 0 || state.leasedSum == 0 || isRecallOver); state.waiting = state.waiting[1:] {
		if state.free > 0 {
			s.admit(state, state.waiting[0])
		} else {
			s.reply(state.waiting[0])
		}
	}
	if len(state.waiting) > 0 && state.recalledAt == 0 {
		state.recalledAt, s.recalling = now, append(s.recalling, state)
		for gateway, count := range state.leased {
			if count > 0 {
				s.send(message{kind: kindRecall, gateway: gateway, windowKey: state.waiting[0].windowKey})
			}
		}
	}
}

func (s *shard) tick(now int) {
	for ; len(s.recalling) > 0 && now-s.recalling[0].recalledAt >= recallTimeout; s.recalling = s.recalling[1:] {
		s.serveWaiting(now, s.recalling[0])
	}
	if s.design != designCentral && now%1000 == 950 {
		s.leaseWindow(now/1000 + 1)
	}
}
