package guard

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/guard/shardhost"
	learnerclient "github.com/floorguard/floorguard/internal/learner/client"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid/archive"
)

// minOverlapCores leave a core for the scheduler beside a leader's other stages and its I/O.
const minOverlapCores = 6

// shardHost is a shard's replication.StateMachine.
type shardHost struct {
	replica
	node            *Node
	id              protocol.ShardID
	logger          *slog.Logger
	archive         *archive.Archive
	learner         *learnerclient.Client
	state           *shardhost.State
	inbox           *shardhost.Inbox
	stageHistograms *prometheus.HistogramVec
	leadership      atomic.Pointer[shardLeadership]
	handover        routing.HandoverPolicy // owned by superviseReplicas
	// stepMutex is held by the running leadership, since the archive and the
	// learner each serve one caller.
	stepMutex sync.Mutex
	watchdog  shard.Watchdog
	// stateMutex serializes the apply goroutine and takeoverTimer, which it also protects.
	stateMutex    sync.Mutex
	takeoverTimer *time.Timer
	openedAt      time.Duration // monotonic
	hasStartTime  bool          // protected by stateMutex

	archiveDirectory string
	// nextArchiveHandover is the earliest monotonic time of a handover for a blocked archive.
	nextArchiveHandover time.Duration // owned by superviseReplicas
	// failedRecheckCount counts the consecutive failures to read an unreadable archive.
	failedRecheckCount atomic.Int32
	redirectRequests   chan *protocol.RedirectRequest
	// stopScrub ends scrubArchive and recheckArchive, and waits for them. It also ends serveRedirects.
	stopScrub func()
}

func newShardHost(node *Node, id protocol.ShardID) (*shardHost, error) {
	config, name := &node.config, protocol.GetGroupName(id.Group())
	host := &shardHost{replica: newReplica(), node: node, id: id, logger: config.Logger.With("group", name)}
	host.inbox = shardhost.NewInbox(shardhost.DefaultInboxLimits)
	host.stageHistograms = shardhost.NewStageHistograms(name)
	host.archiveDirectory = filepath.Join(config.DataDirectory, name+requestIDSuffix)
	var err error
	if host.archive, err = openArchive(host.archiveDirectory, host.logger); err != nil {
		return nil, fmt.Errorf("opening the request ID archive of %s: %w", name, err)
	}
	host.learner = learnerclient.New(
		learnerclient.Config{Addresses: config.Learners, Credentials: config.Credentials, Shard: id,
			Logger: host.logger},
	)
	stateConfig := shardhost.Config{
		NewLeaderConfig: func() shard.Config {
			result := shard.Config{Seed: rand.Uint64(), GenerationSize: config.GenerationSize, Watchdog: &host.watchdog}
			if runtime.GOMAXPROCS(0) >= minOverlapCores {
				result.OverlapItems = shard.DefaultOverlapItems
			}
			return result
		},
		GetCatalog:     node.GetCatalog,
		StandbyTickets: shardhost.DefaultStandbyTickets,
		StandbyDelay:   shardhost.DefaultStandbyDelay,
	}
	host.state = shardhost.NewState(id, stateConfig, host.archive, host.logger)
	host.openedAt = node.time.getMonotonic()
	ctx, cancel := context.WithCancel(node.ctx)
	var scrub sync.WaitGroup
	scrub.Go(func() { host.scrubArchive(ctx) })
	scrub.Go(func() { host.recheckArchive(ctx) })
	host.redirectRequests = make(chan *protocol.RedirectRequest, maxQueuedRedirectRequests)
	// It may wait for an Apply that is blocked until the archive closes, so stopScrub must not wait for it.
	go host.serveRedirects(ctx)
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

func (h *shardHost) Apply(index uint64, data []byte) error {
	h.stateMutex.Lock()
	defer h.stateMutex.Unlock()
	h.updateStartTimeLocked()
	if leadership := h.leadership.Load(); leadership != nil {
		return h.state.Apply(index, data, leadership.Leadership)
	}
	defer h.restartTakeoverTimerLocked()
	return h.state.Apply(index, data, nil)
}

// updateStartTimeLocked sets the state's start time to the cluster time of openedAt. Until the clock is
// synchronized, every entry counts as one from before that time.
func (h *shardHost) updateStartTimeLocked() {
	if !h.hasStartTime {
		startTime := h.node.time.clock.Now(h.openedAt)
		h.hasStartTime = startTime != 0
		h.state.SetStartTime(cmp.Or(startTime, math.MaxInt64))
	}
}

func (h *shardHost) Lead(tenure uint64) {
	h.stateMutex.Lock()
	defer h.stateMutex.Unlock()
	h.leadership.Store(newShardLeadership(h, tenure))
	go h.leadership.Load().run()
}

func (h *shardHost) StepDown() {
	leadership := h.leadership.Swap(nil)
	if leadership != nil {
		leadership.stop()
	}
}

// Snapshot leaves out the evicted request IDs, so it waits until the archive has them. It fails if the archive
// cannot write, which would otherwise stop the sealing of segments too.
func (h *shardHost) Snapshot() func(io.Writer) error {
	h.stateMutex.Lock()
	defer h.stateMutex.Unlock()
	snapshot := h.state.GetLedger().Snapshot()
	return func(writer io.Writer) error {
		err := h.archive.TrySync(snapshot.Generation)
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
	h.stateMutex.Lock()
	defer h.stateMutex.Unlock()
	return h.state.Restore(data)
}

// BeginReplay implements replication.ReplayObserver. The archive may be ahead of a log that was cut, restored or
// copied, so it takes every generation after the snapshot from the log again.
func (h *shardHost) BeginReplay() { h.archive.Rewind(h.state.GetLedger().Generation) }

func (h *shardHost) ExportBulk(writer io.Writer) error { return h.archive.Export(writer) }
func (h *shardHost) ImportBulk(reader io.Reader) error { return h.archive.Import(reader) }
