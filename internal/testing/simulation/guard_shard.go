package simulation

import (
	"cmp"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/guard/shardhost"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const learnerBudget = 2 * time.Millisecond

// shardHost is a shard's stateMachine.
type shardHost struct {
	*guard
	replica              *replica
	id                   protocol.ShardID
	state                *shardhost.State
	archive              archive
	inbox                *shardhost.Inbox
	leadership           *shardLeadership
	handover             routing.HandoverPolicy
	hasSchedulerPanicked bool // by injection, and not yet reported
}

func (g *guard) openShard(id protocol.ShardID) {
	host := &shardHost{guard: g, id: id, inbox: shardhost.NewInbox(g.InboxLimits)}
	config := shardhost.Config{NewLeaderConfig: host.newLeaderConfig, GetCatalog: g.Catalog.Get}
	// Followers keep a standby always, at times or never.
	config.StandbyTickets = []int{0, 8, shardhost.DefaultStandbyTickets}[g.Seed%3]
	host.state = shardhost.NewState(id, config, &host.archive, slog.New(slog.DiscardHandler))
	g.shards[id] = host
	host.replica = g.openReplica(id.Group(), host)
}

// takeoverPeriod is the count of entries after which a follower prepares to lead, as if its leader were silent.
const takeoverPeriod = 257

func (h *shardHost) apply(index uint64, data []byte) {
	if h.leadership == nil {
		mustSucceed(h.state.Apply(index, data, nil))
		if index%takeoverPeriod == 0 && h.Seed%2 == 0 {
			h.state.PrepareTakeover(h.readClusterTime())
		}
		return
	}
	mustSucceed(h.state.Apply(index, data, h.leadership.Leadership))
	h.wakeLeadership()
}

func (h *shardHost) capture() snapshot {
	return snapshot{data: h.state.GetLedger().Snapshot().Encode(), generations: slices.Clip(h.archive.generations)}
}

func (h *shardHost) restore(from snapshot) {
	h.archive = archive{}
	for _, archived := range from.generations {
		h.archive.Add(0, archived.table, archived.pruneThrough)
	}
	mustSucceed(h.state.Restore(from.data))
}

func (h *shardHost) newLeaderConfig() shard.Config {
	config := shard.Config{Seed: h.random.Uint64(), GenerationSize: h.GenerationSize}
	config.OverlapItems = cmp.Or(h.OverlapItems, shard.DefaultOverlapItems)
	config.NewScheduler = func() shard.Scheduler {
		return faultyScheduler{dispatch.New(dispatch.Config{Shard: h.id, Seed: config.Seed}), h}
	}
	return config
}

func (h *shardHost) lead(tenure uint64) {
	l := &shardLeadership{shardHost: h, tenure: tenure}
	if h.Seed%4 == 0 {
		h.state.PrepareTakeover(h.readClusterTime())
	}
	l.Leadership = h.state.NewLeadership(h.readMonotonic(), &h.Router)
	l.timer = h.newTimer(l.startStep)
	h.leadership = l
	h.wakeLeadership()
}

func (h *shardHost) stepDown() { h.leadership = nil }

// wakeLeadership schedules the next step for when it is due.
func (h *shardHost) wakeLeadership() {
	switch l := h.leadership; {
	case l == nil || l.isStepping || l.IsPipelineFull():
	case len(h.inbox.Ready) > 0:
		l.timer.shorten(l.notBefore - h.now)
	default:
		l.timer.shorten(max(l.nextTick, l.notBefore) - h.now)
	}
}

// shardLeadership runs the stages of a shardhost.Leadership in virtual time.
type shardLeadership struct {
	*shardhost.Leadership
	*shardHost
	tenure              uint64
	step                shardhost.Step
	timer               *timer
	isStepping          bool
	notBefore, nextTick time.Duration
}

// startStep takes the input and reads the archive. Entries may commit while the learner is asked.
func (l *shardLeadership) startStep() {
	if l.leadership != l {
		return
	}
	if len(l.inbox.Ready) > 0 {
		<-l.inbox.Ready
	}
	l.inbox.TakeInput(&l.step)
	if len(l.inbox.Ready) > 0 {
		l.result.PartialSteps++
	}
	batch := &l.step.Batch
	if len(batch.Requests) > 0 {
		l.notBefore = l.now + shard.MinStepInterval
	}
	batch.Now = l.readClusterTime()
	batch.Prepare(l.Catalog.Get())
	l.archive.lookUp(batch)
	l.LastStepTime = l.spendOnStep(batch)
	l.SetProcessShare(l.getBusyShare())
	if len(batch.Features) == 0 {
		l.finishStep()
		return
	}
	l.isStepping = true
	l.drawProposals()
	l.schedule(l.drawDuration(0, learnerBudget), l.finishStep)
}

// drawProposals is the learner. It changes its behavior every second.
func (l *shardLeadership) drawProposals() {
	behavior, position := (l.Seed+uint64(l.now/time.Second))%4, 0
	for _, request := range l.step.Batch.Requests {
		for index := range request.Attempts {
			sent := &request.Attempts[index]
			if sent.Model == 0 || l.Catalog.Get().Ownerships.IsFormerOwner(sent.Tenant, l.id) {
				continue
			}
			proposal := &l.step.Batch.Proposals[position]
			position++
			switch {
			case !l.AdversarialLearner || behavior == 0:
			case behavior == 1:
				*proposal = protocol.Proposal{Present: true}
			case behavior == 2:
				*proposal = protocol.Proposal{
					Present: true,
					Admit:   true,
					Class:   protocol.Assured,
					Workers: [...]protocol.WorkerID{1, 1, 1},
				}
			default:
				*proposal = protocol.Proposal{Present: true, Admit: l.drawPercent(70), Class: protocol.Class(l.random.IntN(2)),
					Median: l.drawDuration(-time.Second, time.Second), P99: l.drawDuration(0, time.Hour)}
				for rank := range proposal.Workers {
					proposal.Workers[rank] = protocol.WorkerID(l.random.IntN(2 * l.WorkerCount))
				}
			}
			if l.Bug == TrustLabel && proposal.Present && proposal.Class == protocol.BestEffort {
				request.Attempts[index].Size.BodyBytes = math.MaxUint32 // No contract covers it now.
			}
		}
	}
}

func (l *shardLeadership) finishStep() {
	now, current := l.readClusterTime(), l.Catalog.Get()
	if l.Bug == KeepExpiredReservationLease {
		renewed := *current
		renewed.Time, current = now, &renewed
	}
	l.isStepping = false
	l.nextTick = l.now + l.GetTickInterval(&l.step)
	l.Decide(&l.step, l.readMonotonic(), now, current)
	voided, schedulerFault := l.Propose(&l.step, func(entry []byte) { l.replica.propose(l.tenure, entry) })
	if schedulerFault != nil && l.hasSchedulerPanicked {
		l.logf("the scheduler of shard %d panicked on %s", l.id, l.name)
		l.hasSchedulerPanicked = false
		l.result.SchedulerPanics++
	} else if schedulerFault != nil {
		l.history.fail(P1, "the scheduler of shard %d failed: %v", l.id, schedulerFault)
	}
	for _, err := range voided {
		l.history.fail(P1, "the working ledger of shard %d voided a decision: %v", l.id, err)
	}
	l.wakeLeadership()
}
