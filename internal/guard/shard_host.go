package guard

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/guard/stats"
	learnerclient "github.com/floorguard/floorguard/internal/learner/client"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/replication"
	"github.com/floorguard/floorguard/internal/storage/requestid/archive"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// shardHost is a shard's replication.StateMachine.
type shardHost struct {
	replica
	node            *Node
	id              protocol.ShardID
	logger          *slog.Logger
	archive         *archive.Archive
	learner         *learnerclient.Client
	inbox           inbox
	stageHistograms *prometheus.HistogramVec
	leadership      atomic.Pointer[shardLeadership]
	handover        routing.HandoverPolicy // owned by superviseReplicas
	// stepMutex is held by the running leadership, since the archive and the
	// learner each serve one caller.
	stepMutex sync.Mutex

	archiveDirectory string
	// stopScrub ends scrubArchive and waits for it.
	stopScrub func()

	// ledger, decoder and spare are owned by the apply goroutine.
	ledger  *ledger.Ledger
	decoder record.Decoder
	spare   shard.Spare

	statsMutex sync.Mutex
	stats      stats.Shard
}

func newShardHost(node *Node, id protocol.ShardID) (*shardHost, error) {
	config, name := &node.config, protocol.GetGroupName(id.Group())
	host := &shardHost{replica: newReplica(), node: node, id: id, logger: config.Logger.With("group", name)}
	host.inbox.ready, host.stageHistograms = make(chan struct{}, 1), newStageHistograms(name)
	host.archiveDirectory = filepath.Join(config.DataDirectory, name+"-ids")
	var err error
	if host.archive, err = openArchive(host.archiveDirectory, host.logger); err != nil {
		return nil, fmt.Errorf("opening the request ID archive of %s: %w", name, err)
	}
	host.learner = learnerclient.New(
		learnerclient.Config{Addresses: config.Learners, Credentials: config.Credentials, Shard: id,
			Logger: host.logger, Budget: config.LearnerBudget},
	)
	host.setLedger(ledger.New())
	ctx, cancel := context.WithCancel(node.ctx)
	var scrub sync.WaitGroup
	scrub.Go(func() { host.scrubArchive(ctx) })
	host.stopScrub = func() { cancel(); scrub.Wait() }
	return host, nil
}

func (h *shardHost) close() {
	h.stopScrub()
	// The archive closes first, because a full disk can block the replica in it.
	if err := h.archive.Close(); err != nil {
		h.logger.Error("closing the request ID archive failed", "error", err)
	}
	h.replica.close(h.logger)
	h.StepDown()
	h.stepMutex.Lock()
	defer h.stepMutex.Unlock()
	h.learner.Close()
}

func (h *shardHost) setLedger(next *ledger.Ledger) {
	h.statsMutex.Lock()
	defer h.statsMutex.Unlock()
	h.ledger, next.OnEvict = next, h.archive.Add
	h.stats.Accounts, h.stats.OpenTickets, h.stats.LearnerFallback = nil, next.OpenTicketCount(), next.LearnerFallback
}

func (h *shardHost) cloneStats() *stats.Shard {
	h.statsMutex.Lock()
	defer h.statsMutex.Unlock()
	return h.stats.Clone()
}

func (h *shardHost) Apply(index uint64, data []byte) {
	leadership := h.leadership.Load()
	header, err := h.decoder.Begin(data)
	if err == nil {
		h.statsMutex.Lock()
		if leadership != nil {
			// The entry is committed, and the working ledger has applied it. The mutex keeps status from lagging the replies.
			leadership.confirmEntry()
		}
		h.ledger.Begin(header)
		for records := h.decoder.NextBatch(); len(records) > 0; records = h.decoder.NextBatch() {
			h.ledger.Prefetch(records)
			for _, next := range records {
				if err := h.stats.Apply(h.ledger, next); err != nil && leadership != nil {
					// The working ledger accepted this record, so the two have diverged.
					panic(
						fmt.Sprintf("shard %d, entry %d: the committed ledger voided its own leader's %T: %v", h.id, index, next, err),
					)
				} else if err != nil {
					h.logger.Error("the ledger voided a committed record", "index", index, "error", err)
				}
			}
		}
		h.statsMutex.Unlock()
	}
	if written := h.archive.TakeWrittenTable(); written != nil {
		h.ledger.RecycleTable(written)
	}
	if err := h.decoder.Err(); err != nil {
		panic(fmt.Sprintf("shard %d, entry %d cannot be read by this release: %v", h.id, index, err))
	}
	if leadership != nil {
		leadership.committedPlanVersion.Store(h.ledger.PlansVersion)
	} else {
		h.ledger.PrepareClone()
		h.spare.Grow(len(h.ledger.GetTickets()))
	}
}

func (h *shardHost) Lead(epoch uint64) {
	h.leadership.Store(newShardLeadership(h, epoch))
	go h.leadership.Load().run()
}

func (h *shardHost) StepDown() {
	if leadership := h.leadership.Swap(nil); leadership != nil {
		leadership.stop()
	}
}

// Snapshot leaves out the evicted request IDs, so it waits until the archive has them.
func (h *shardHost) Snapshot() func(io.Writer) error {
	snapshot := h.ledger.Snapshot()
	return func(writer io.Writer) error {
		err := h.archive.Sync(snapshot.Generation)
		if err == nil {
			_, err = writer.Write(snapshot.Encode())
		}
		return err
	}
}

func (h *shardHost) Restore(reader io.Reader) error {
	data, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	restored, err := ledger.Restore(data)
	if err != nil {
		return err
	}
	if archived := h.archive.GetGeneration(); archived < restored.Generation {
		return fmt.Errorf(
			"%w: the request ID archive has generation %d, but the snapshot needs %d",
			replication.ErrBulkLost,
			archived,
			restored.Generation,
		)
	}
	h.setLedger(restored)
	return nil
}

func (h *shardHost) ExportBulk(writer io.Writer) error { return h.archive.Export(writer) }
func (h *shardHost) ImportBulk(reader io.Reader) error { return h.archive.Import(reader) }
