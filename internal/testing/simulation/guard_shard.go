package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/requestid"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

const learnerBudget = 2 * time.Millisecond

// generation is one eviction of request IDs.
type generation struct {
	table        *requestid.Table
	pruneThrough protocol.Window
}

// shardHost is a shard's stateMachine. Its request ID archive forgets each ID as early as it may.
type shardHost struct {
	*guard
	replica     *replica
	id          protocol.ShardID
	ledger      *ledger.Ledger
	decoder     record.Decoder
	generations []generation
	archive     requestid.Table
	requests    []*shard.Request
	stopReplies []*protocol.StopReply
	leadership  *shardLeadership
	handover    routing.HandoverPolicy
}

func (g *guard) openShard(id protocol.ShardID) {
	host := &shardHost{guard: g, id: id, ledger: ledger.New()}
	host.ledger.OnEvict, g.shards[id] = host.archiveGeneration, host
	host.replica = g.openReplica(id.Group(), host)
}

func (h *shardHost) archiveGeneration(_ uint64, table *requestid.Table, pruneThrough protocol.Window) {
	h.generations = append(h.generations, generation{table, pruneThrough})
	for _, entry := range table.CopyEntries() {
		h.archive.Put(&entry)
	}
}

func (h *shardHost) lookUpArchived(batch *shard.Batch) {
	batch.ArchiveGeneration = uint64(len(h.generations))
	for index, key := range batch.Keys {
		if entry := h.archive.Get(
			key,
		); entry != nil &&
			max(entry.Window, entry.EmbeddedWindow) > h.generations[len(h.generations)-1].pruneThrough {
			batch.Archived[index] = *entry
		}
	}
}

func (h *shardHost) apply(data []byte) {
	header, err := h.decoder.Begin(data)
	mustSucceed(err)
	h.ledger.Begin(header)
	for next := h.decoder.Next(); next != nil; next = h.decoder.Next() {
		mustSucceed(h.ledger.Apply(next))
	}
	if h.leadership != nil {
		h.leadership.confirmEntry()
	}
}

func (h *shardHost) capture() snapshot {
	return snapshot{data: codec.Append(nil, h.ledger.Snapshot()), generations: slices.Clip(h.generations)}
}

func (h *shardHost) restore(from snapshot) {
	restored, err := ledger.Restore(from.data)
	mustSucceed(err)
	h.ledger = restored
	restored.OnEvict = h.archiveGeneration
	h.generations = nil
	h.archive = requestid.Table{}
	for _, archived := range from.generations {
		h.archiveGeneration(0, archived.table, archived.pruneThrough)
	}
}

func (h *shardHost) lead(epoch uint64) {
	config := shard.Config{
		Shard:          h.id,
		Seed:           h.random.Uint64(),
		GenerationSize: h.GenerationSize,
		SectionItems:   int(h.Seed % 4),
	}
	l := &shardLeadership{shardHost: h, epoch: epoch, leader: shard.NewLeader(config, h.ledger.Clone()), lastStep: h.now}
	l.pipeline.SendOutput = h.RouteOutput
	h.leadership, l.timer = l, h.newTimer(l.startStep)
	l.timer.reset(0)
}

func (h *shardHost) stepDown() { h.leadership = nil }

func (h *shardHost) wakeLeadership() {
	if h.leadership != nil {
		h.leadership.timer.shorten(0)
	}
}

// shardLeadership drives a shard.Leader for one epoch.
type shardLeadership struct {
	*shardHost
	epoch                           uint64
	leader                          *shard.Leader
	batch                           shard.Batch
	timer                           *timer
	isStepping                      bool
	lastStep, lastReport, notBefore time.Duration
	pipeline                        shard.Pipeline
}

// startStep takes the input and reads the archive. Entries may commit while the learner is asked.
func (l *shardLeadership) startStep() {
	if l.leadership != l || l.isStepping || l.pipeline.IsFull() {
		return
	}
	if l.now < l.notBefore {
		l.timer.reset(l.notBefore - l.now)
		return
	} else if len(l.requests) > 0 {
		l.notBefore = l.now + shard.MinStepInterval
	}
	batch, stopReplies := &l.batch, l.stopReplies
	batch.Requests = l.requests
	l.requests = nil
	l.stopReplies = nil
	batch.Now = l.readClusterTime()
	batch.Prepare(l.Catalog.Get())
	l.lookUpArchived(batch)
	if len(batch.Features) == 0 {
		l.finishStep(stopReplies)
		return
	}
	l.isStepping = true
	l.drawProposals()
	l.schedule(l.drawDuration(0, learnerBudget), func() { l.finishStep(stopReplies) })
}

// drawProposals is the learner. It changes its behavior every second.
func (l *shardLeadership) drawProposals() {
	behavior, position := (l.Seed+uint64(l.now/time.Second))%4, 0
	for _, request := range l.batch.Requests {
		for index := range request.Attempts {
			proposal := &l.batch.Proposals[position]
			switch position++; {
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

func (l *shardLeadership) finishStep(stopReplies []*protocol.StopReply) {
	now, current := l.readClusterTime(), l.Catalog.Get()
	if l.Bug == KeepExpiredReservationLease {
		renewed := *current
		renewed.Time, current = now, &renewed
	}
	l.leader.Begin(now, l.now-l.lastStep, current)
	l.isStepping, l.lastStep = false, l.now
	for _, reply := range stopReplies {
		l.leader.HandleStopReply(reply)
	}
	l.leader.HandleBatch(&l.batch)
	output := l.leader.End().Encode()
	for _, err := range output.Voided {
		l.history.fail(P1, "the working ledger of shard %d voided a decision: %v", l.id, err)
	}
	l.pipeline.AddOutput(output)
	for _, entry := range output.Entries {
		l.replica.propose(l.epoch, entry)
	}
	if scheduler := l.leader.GetScheduler(); scheduler != nil && l.leadership == l &&
		l.now-l.lastReport >= shard.ReportInterval {
		l.lastReport = l.now
		scheduler.TakeFeed(now)
		l.RouteShardReport(
			&protocol.ShardReport{Shard: l.id, PlansVersion: l.ledger.PlansVersion, Demand: scheduler.GetDemand()},
		)
	}
	l.scheduleStep()
}

func (l *shardLeadership) scheduleStep() {
	switch {
	case len(l.requests)+len(l.stopReplies) > 0:
		l.timer.shorten(0)
	case l.leader.IsIdle():
		l.timer.shorten(l.lastStep + shard.IdleTickInterval - l.now)
	default:
		l.timer.shorten(l.lastStep + shard.TickInterval - l.now)
	}
}

func (l *shardLeadership) confirmEntry() {
	if l.pipeline.ConfirmEntry() {
		l.scheduleStep()
	}
}
