package simulation

import (
	"fmt"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// origin is the true time at which every run starts.
const origin = protocol.Time(1_800_000_000 * 1e6)

type event struct {
	// process, unless nil, must be alive for the event to run, and delays it while paused.
	process *process
	run     func()
}

func (s *simulation) pushEvent(at time.Duration, owner *process, run func()) {
	s.events.Push(max(at, s.now), event{process: owner, run: run})
}

// scheduleExternal runs a function after delay, outside any process.
func (s *simulation) scheduleExternal(delay time.Duration, run func()) {
	s.pushEvent(s.now+delay, nil, run)
}

func (s *simulation) runFor(duration time.Duration) {
	end := s.now + duration
	for s.events.IsDue(end) {
		var next event
		s.now, next = s.events.Pop()
		switch owner := next.process; {
		case owner != nil && owner.dead:
		case owner != nil && s.now < owner.getResumeTime():
			s.pushEvent(owner.getResumeTime(), owner, next.run)
		default:
			s.eventCount++
			next.run()
		}
	}
	s.now = end
}

// waitUntil runs until getUnmetCondition returns "", and reports a violation if that takes longer than timeout.
func (s *simulation) waitUntil(timeout time.Duration, getUnmetCondition func() string) {
	deadline := s.now + timeout
	for unmetCondition := getUnmetCondition(); unmetCondition != ""; unmetCondition = getUnmetCondition() {
		if s.now > deadline {
			s.history.fail(Liveness, "after %v without faults: %s", timeout, unmetCondition)
		}
		s.runFor(50 * time.Millisecond)
	}
}

func (s *simulation) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(s.random.Int64N(int64(maximum-minimum)+1))
}

func (s *simulation) drawPercent(percent int) bool { return s.random.IntN(100) < percent }

func (s *simulation) drawIncarnation() protocol.Incarnation {
	return protocol.Incarnation(s.random.Uint64() | 1)
}

func (s *simulation) logf(format string, arguments ...any) {
	if s.Log != nil {
		fmt.Fprintf(s.Log, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

type role uint8

const (
	roleGuard role = iota
	roleGateway
	roleWorker
)

// machine is what survives a process: the address, the wall clock and the active faults.
type machine struct {
	*simulation
	role  role
	index int // among the machines of its role
	name  string
	// boot starts the role in a new process.
	boot    func(*process)
	current *process // nil while down

	poweredOff              bool
	wallOffset              time.Duration
	stalledUntil, hungUntil time.Duration // of the disk and the executor
	schedulerFaultUntil     time.Duration // until then, one call of a scheduler panics
	delayedUntil            time.Duration // until then, its packets take up to extraDelay longer
	extraDelay              time.Duration
	traffic                 Traffic
	processor               *processor // nil if its work takes no time
}

// process is one run of a machine's role.
type process struct {
	*machine
	startedAt, pausedUntil time.Duration
	incarnation            protocol.Incarnation
	dead                   bool
	sockets                []*socket
	accept                 func(*socket)
	// onExit, if set, is called when the process has died.
	onExit func()
}

func (m *machine) start() {
	if m.current == nil {
		m.logf("%s starts", m.name)
		m.poweredOff, m.current = false, &process{
			machine:     m,
			startedAt:   m.now - time.Millisecond,
			incarnation: m.drawIncarnation(),
		}
		m.boot(m.current)
	}
}

// stop kills the process. Without power, its peers get no reset and its unsent packets are lost.
func (m *machine) stop(losePower bool) {
	m.poweredOff = m.poweredOff || losePower
	p := m.current
	if p == nil {
		return
	}
	m.logf("%s stops, power loss: %v", m.name, losePower)
	p.dead, m.current = true, nil
	for _, socket := range p.sockets {
		if losePower {
			socket.closed, socket.unsent = true, nil
		}
		socket.Close()
	}
	if p.onExit != nil {
		p.onExit()
	}
}

func (m *machine) readWallClock() protocol.Time {
	return origin.Add(m.now + m.commonWallOffset + m.wallOffset)
}

func (p *process) readMonotonic() time.Duration { return p.now - p.startedAt }

func (p *process) schedule(delay time.Duration, run func()) { p.pushEvent(p.now+delay, p, run) }

func (p *process) repeat(interval time.Duration, run func()) {
	var tick func()
	tick = func() {
		run()
		p.schedule(interval, tick)
	}
	p.schedule(p.drawDuration(0, interval), tick)
}

// timer calls a function once, at the latest time that was set.
type timer struct {
	process *process
	at      time.Duration // 0 while stopped
	fire    func()
}

func (p *process) newTimer(run func()) *timer {
	t := &timer{process: p}
	t.fire = func() {
		if t.at != 0 && p.now >= t.at {
			t.at = 0
			run()
		}
	}
	return t
}

func (t *timer) reset(delay time.Duration) {
	t.at = t.process.now + max(delay, time.Microsecond)
	t.process.pushEvent(t.at, t.process, t.fire)
}

// shorten is reset, unless the timer would fire earlier as it is.
func (t *timer) shorten(delay time.Duration) {
	if t.at == 0 || t.process.now+delay < t.at-time.Microsecond {
		t.reset(delay)
	}
}

func (t *timer) stop() { t.at = 0 }
