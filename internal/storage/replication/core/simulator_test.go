package core_test

import (
	"bytes"
	"fmt"
	"hash"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/replication/core"
	"github.com/floorguard/floorguard/internal/storage/wal"
	"github.com/floorguard/floorguard/internal/testing/eventqueue"
)

// simulator runs Nodes on a virtual clock, network and disks, and checks safety at every event.
type simulator struct {
	t        testing.TB
	random   *rand.Rand
	tuning   core.Tuning
	now      time.Duration
	tasks    eventqueue.Queue[time.Duration, func()]
	machines []*machine
	trace    hash.Hash64 // of every message sent
	hosts    []uint64    // for core.Config.ListHosts; nil means unknown

	networkDelay, diskDelay time.Duration
	lossRate                float64 // also the rate of duplicated and of very late messages
	sendBytesPerSecond      int     // of one machine to all its peers; zero is unlimited
	proposalPadding         int
	omitsProposals          bool
	isCut                   func(from, to uint64) bool
	isRelayed               func(from, to uint64) bool

	committed map[uint64]wal.Entry
	lastIndex uint64
	leaders   map[uint64]uint64 // by term, the incarnation that led it
	// longestStall is the longest time between two application entries that a leader applied.
	appliedAt, longestStall time.Duration
}

type disk struct {
	log      wal.Log
	state    wal.State
	snapshot wal.SnapshotInfo
}

func (d *disk) applyBatch(batch wal.Batch) {
	d.log.ApplyBatch(batch)
	d.state = batch.State
}

func (d disk) clone() disk {
	d.log.Entries = slices.Clone(d.log.Entries)
	return d
}

// machine is the core.Host of one member.
type machine struct {
	*simulator
	id                        uint64
	disk                      disk
	pausedUntil, stalledUntil time.Duration
	applyDelay                time.Duration
	sendingUntil              time.Duration // when the last message will have left
	process
}

// process is the part of a machine that a crash loses.
type process struct {
	node          *core.Node
	incarnation   uint64
	timerAt       time.Duration
	unwritten     []wal.Batch
	writing       bool
	events        []core.Event
	applied       uint64
	tenure        uint64
	proposals     []string
	proposalCount int
}

func newSimulator(t testing.TB, seed uint64, voterCount, nonVoterCount int, tuning core.Tuning) *simulator {
	s := &simulator{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), tuning: tuning, trace: fnv.New64a(),
		networkDelay: 100 * time.Microsecond, diskDelay: 400 * time.Microsecond,
		committed: map[uint64]wal.Entry{}, leaders: map[uint64]uint64{},
	}
	var ids []uint64
	for range voterCount + nonVoterCount {
		ids = append(ids, s.addMachine().id)
	}
	batch, err := core.BuildBootstrapBatch(ids[:voterCount], ids[voterCount:], nil)
	require.NoError(t, err)
	for _, m := range s.machines {
		m.disk.applyBatch(batch)
		m.start()
	}
	s.proposePeriodically()
	return s
}

func (s *simulator) addMachine() *machine {
	m := &machine{simulator: s, id: uint64(len(s.machines) + 1), disk: disk{state: wal.State{Recovery: wal.CauseEmpty}}}
	s.machines = append(s.machines, m)
	return m
}

func (s *simulator) schedule(delay time.Duration, run func()) {
	s.tasks.Push(s.now+delay, run)
}

func (s *simulator) runFor(duration time.Duration) {
	end := s.now + duration
	for s.tasks.IsDue(end) {
		var run func()
		s.now, run = s.tasks.Pop()
		run()
	}
	s.now = end
}

func (s *simulator) runUntil(description string, condition func() bool) {
	s.t.Helper()
	for deadline := s.now + time.Minute; !condition(); s.runFor(5 * time.Millisecond) {
		if s.now > deadline {
			for _, m := range s.machines {
				if m.node != nil {
					s.t.Logf("member %d: %+v %+v", m.id, m.node.GetStatus(), m.node.ListReplicas(s.now))
				}
			}
			s.t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// drawDuration returns a duration between zero and limit.
func (s *simulator) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *simulator) proposePeriodically() {
	for _, m := range s.machines {
		if m.tenure != 0 && s.now >= m.pausedUntil && !s.omitsProposals {
			m.proposalCount++
			value := fmt.Sprintf("%d/%d", m.tenure, m.proposalCount) + strings.Repeat(" ", s.proposalPadding)
			m.proposals = append(m.proposals, value)
			m.node.Propose(s.now, m.tenure, []byte(value))
			m.finishStep()
		}
	}
	s.schedule(time.Millisecond+s.drawDuration(2*time.Millisecond), s.proposePeriodically)
}

func (s *simulator) getLeader() (leader *machine) {
	for _, m := range s.machines {
		if m.tenure != 0 && (leader == nil || m.tenure > leader.tenure) {
			leader = m
		}
	}
	return leader
}

func (s *simulator) waitForLeader() *machine {
	s.runUntil("a replica leads", func() bool { return s.getLeader() != nil })
	return s.getLeader()
}

func (m *machine) start() {
	contents, superseded, err := wal.MergeContents(m.disk.snapshot, m.disk.clone().log, m.disk.state)
	require.NoError(m.t, err)
	if superseded {
		m.disk.applyBatch(wal.Batch{ResetIndex: contents.Snapshot.Index, State: contents.State})
	}
	m.process = process{incarnation: m.random.Uint64() | 1, applied: contents.Snapshot.Index}
	config := core.Config{Self: m.id, Incarnation: m.incarnation, Host: m, Tuning: m.tuning,
		GetWallTime: func() time.Time { return time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).Add(m.now) }}
	config.ListHosts = func() ([]uint64, bool) { return m.hosts, m.hosts != nil }
	m.node = core.New(m.now, config, contents)
	m.finishStep()
}

// crash keeps a random prefix of the writes that were not yet durable.
func (m *machine) crash() {
	for _, batch := range m.unwritten[:m.random.IntN(len(m.unwritten)+1)] {
		m.disk.applyBatch(batch)
	}
	m.process, m.pausedUntil = process{}, 0
}

// scheduleStep runs step in the current process after delay, or after a pause has ended.
func (m *machine) scheduleStep(delay time.Duration, step func()) {
	incarnation := m.incarnation
	m.schedule(delay, func() {
		switch {
		case m.node == nil || m.incarnation != incarnation:
		case m.now < m.pausedUntil:
			m.scheduleStep(m.pausedUntil-m.now, step)
		default:
			step()
			m.finishStep()
		}
	})
}

func (m *machine) finishStep() {
	if status := m.node.GetStatus(); status.Leader == m.id {
		if previous, exists := m.leaders[status.Term]; exists && previous != m.incarnation {
			m.t.Fatalf("term %d has a second leader, member %d", status.Term, m.id)
		}
		m.leaders[status.Term] = m.incarnation
	}
	if deadline := max(m.node.GetDeadline(), m.now+time.Microsecond); m.timerAt == 0 || deadline < m.timerAt {
		m.timerAt = deadline
		m.scheduleStep(deadline-m.now, func() {
			if m.timerAt == deadline {
				m.timerAt = 0
				m.node.Tick(m.now)
			}
		})
	}
}

func (m *machine) Send(to uint64, message []byte) {
	_, _ = fmt.Fprint(m.trace, m.now, to, len(message))
	if to > uint64(len(m.machines)) || (m.isCut != nil && m.isCut(m.id, to)) || m.random.Float64() < m.lossRate {
		return
	}
	message, receiver := bytes.Clone(message), m.machines[to-1]
	m.sendingUntil = max(m.sendingUntil, m.now)
	if m.sendBytesPerSecond > 0 {
		m.sendingUntil += time.Duration(len(message)) * time.Second / time.Duration(m.sendBytesPerSecond)
	}
	receive := (*core.Node).Receive
	if m.isRelayed != nil && m.isRelayed(m.id, to) {
		receive = (*core.Node).ReceiveRelayed
	}
	transmit := func(delay time.Duration) {
		// A late message can reach a later process than the one it was sent to.
		m.schedule(m.sendingUntil-m.now+delay, func() {
			receiver.scheduleStep(0, func() { require.NoError(m.t, receive(receiver.node, m.now, m.id, message)) })
		})
	}
	if m.lossRate == 0 {
		transmit(m.networkDelay)
		return
	}
	transmit(m.networkDelay + m.drawDuration(m.networkDelay))
	if m.random.Float64() < m.lossRate {
		transmit(m.drawDuration(time.Second))
	}
}

func (m *machine) Write(batch wal.Batch) {
	m.unwritten = append(m.unwritten, batch)
	m.startWrite()
}

func (m *machine) startWrite() {
	count := len(m.unwritten)
	if m.writing || count == 0 {
		return
	}
	m.writing = true
	m.scheduleStep(max(m.stalledUntil-m.now, 0)+m.diskDelay+m.drawDuration(m.diskDelay/2), func() {
		for _, batch := range m.unwritten[:count] {
			m.disk.applyBatch(batch)
		}
		m.unwritten, m.writing = m.unwritten[count:], false
		m.startWrite()
		m.node.CompleteWrite(m.now, m.disk.state.Sequence)
	})
}

func (m *machine) Deliver(event core.Event) {
	m.events = append(m.events, event)
	if len(m.events) > 1 {
		return
	}
	m.scheduleStep(50*time.Microsecond+m.applyDelay, func() {
		for _, event := range m.events {
			m.applyEvent(event)
		}
		m.events = nil
		m.node.ReportApplied(m.now, m.applied)
	})
}

func (m *machine) applyEvent(event core.Event) {
	switch entry := event.Entry; event.Kind {
	case core.EventLead:
		require.Zero(m.t, m.tenure, "Lead within a tenure")
		require.Equal(m.t, m.applied, event.Tenure, "Lead before all earlier entries are applied")
		m.tenure, m.proposals = event.Tenure, nil
	case core.EventStepDown:
		require.NotZero(m.t, m.tenure, "StepDown outside a tenure")
		m.tenure = 0
	case core.EventRestore:
		require.Zero(m.t, m.tenure, "Restore within a tenure")
		require.Equal(m.t, m.committed[entry.Index].Term, entry.Term)
		require.Greater(m.t, entry.Index, m.applied)
		m.applied = entry.Index
	case core.EventCommit:
		previous, exists := m.committed[entry.Index]
		if entry.Index != m.applied+1 ||
			(exists && (previous.Term != entry.Term || !bytes.Equal(previous.Data, entry.Data))) {
			m.t.Fatalf("member %d applies %+v after index %d, but another applied %+v", m.id, entry, m.applied, previous)
		}
		m.committed[entry.Index], m.applied, m.lastIndex = entry, entry.Index, max(m.lastIndex, entry.Index)
		if entry.Kind == wal.KindApplication && m.tenure != 0 {
			if len(m.proposals) == 0 || m.proposals[0] != string(entry.Data) {
				m.t.Fatalf("leader %d applies %q, expected the first of %q", m.id, entry.Data, m.proposals)
			}
			m.proposals = m.proposals[1:]
			m.longestStall, m.appliedAt = max(m.longestStall, m.now-m.appliedAt), m.now
		}
		if entry.Kind == wal.KindSeal {
			m.scheduleStep(m.drawDuration(10*time.Millisecond), func() {
				m.saveSnapshot(
					wal.SnapshotInfo{Checkpoint: wal.Checkpoint{Index: entry.Index}, Term: entry.Term, Membership: event.Membership},
				)
				m.node.ReportLocalSnapshot(m.now, entry.Index)
			})
		}
	}
}

func (m *machine) saveSnapshot(info wal.SnapshotInfo) {
	if info.Index > m.disk.snapshot.Index {
		m.disk.snapshot = info
	}
}

func (m *machine) SendSnapshot(to, term uint64) {
	info := m.disk.snapshot
	receiver := m.machines[to-1]
	delay := m.networkDelay + m.drawDuration(20*time.Millisecond)
	installed := false
	if m.isCut == nil || !m.isCut(m.id, to) {
		receiver.scheduleStep(delay, func() {
			installed = true
			if m.random.IntN(2) == 0 {
				receiver.saveSnapshot(info)
				receiver.node.InstallSnapshot(m.now, m.id, term, info)
				return
			}
			var entries []wal.Entry
			for index := range info.Index {
				entries = append(entries, m.committed[index+1])
			}
			installed = receiver.node.InstallEntries(m.now, m.id, term, entries) == len(entries)
		})
	}
	m.scheduleStep(delay+m.networkDelay, func() { m.node.ReportSnapshot(m.now, to, installed) })
}
