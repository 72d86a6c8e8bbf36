package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// closeTimeout bounds how long Close waits for the last writes to a stalled or full disk.
const closeTimeout = 500 * time.Millisecond

// timeAlignment gives the groups of a process the same multiples of an idle heartbeat interval.
const timeAlignment = 100 * time.Millisecond

// ErrClosed is returned by operations on a replica that has stopped.
var ErrClosed = errors.New("replica is closed")

// Group is one running replica. Its methods are safe for concurrent use.
//
// There is no Raft goroutine. Propose, Receive, the timer and the disk writer each run the protocol
// themselves under mutex, which saves a wake-up on every step of a commit.
type Group struct {
	config    Config
	logger    *slog.Logger
	store     *wal.Store
	startedAt time.Time

	ctx        context.Context // cancelled when the replica stops
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	closeOnce  func() error

	writes         queue[wal.Batch]
	events         queue[core.Event]
	leaderChanges  queue[leadership]
	sealer         sealer
	repairs        queue[struct{}]
	unappliedBytes atomic.Int64 // the cost of the queued events
	streamLimiter  *rate.Limiter
	importMutex    sync.Mutex // allows one incoming transfer at a time

	mutex           sync.Mutex // protects the fields below
	node            *core.Node
	stopped         bool
	timer           *time.Timer
	timerDeadline   time.Duration
	leadership      leadership // the last one passed to leaderChanges
	transferTargets map[MemberID]bool
	history         historyState
	// Since stalledAt, the leader has had entries after stalledCommit, its commit index. That is 0 otherwise.
	stalledCommit uint64
	stalledAt     time.Duration
	// The last incoming transfer, which may have ended.
	importTerm uint64
	importConn net.Conn
}

type leadership struct{ leader, term uint64 }

// Bootstrap creates a replica of a new group in directory. It fails if a log exists there.
func Bootstrap(directory string, config BootstrapConfig) error {
	batch, err := core.BuildBootstrapBatch(config.Voters, config.NonVoters, config.FirstEntry)
	if err != nil {
		return err
	}
	if !slices.Contains(config.Voters, config.Self) && !slices.Contains(config.NonVoters, config.Self) {
		return fmt.Errorf("member %d is not among voters %v or non-voters %v", config.Self, config.Voters, config.NonVoters)
	}
	options := wal.Options{Directory: directory, Group: config.Group, Member: config.Self, FileSystem: config.FileSystem}
	return wal.Create(context.Background(), options, batch)
}

// Open restores the newest snapshot and starts the replica, which applies the rest of its log in
// the background. With an empty directory it waits for the group's leader; it never forms a group.
func Open(config Config) (*Group, error) {
	if config.Self == 0 || config.Directory == "" || config.StateMachine == nil || config.Network == nil {
		return nil, errors.New("replication.Config requires Self, Directory, StateMachine and Network")
	}
	config.SegmentBytes = cmp.Or(config.SegmentBytes, core.DefaultSegmentBytes)
	config.SnapshotBytes = cmp.Or(config.SnapshotBytes, 64<<20)
	config.MaxUnappliedBytes = cmp.Or(config.MaxUnappliedBytes, 3*maxSnapshotDistance/2)
	config.MaxReplaySegments = cmp.Or(config.MaxReplaySegments, 256)
	config.ScrubInterval = cmp.Or(config.ScrubInterval, 6*time.Hour)
	g := &Group{
		config:          config,
		logger:          cmp.Or(config.Logger, slog.Default()),
		startedAt:       time.Now().Add(wait.GetAlignedDelay(timeAlignment) - timeAlignment),
		writes:          newQueue[wal.Batch](),
		events:          newQueue[core.Event](),
		leaderChanges:   newQueue[leadership](),
		repairs:         newQueue[struct{}](),
		sealer:          sealer{jobs: newQueue[sealJob](), pending: make(chan struct{}, maxPendingSegments)},
		transferTargets: map[MemberID]bool{},
		streamLimiter:   rate.NewLimiter(streamBytesPerSecond, streamBurstBytes),
	}
	store, contents, err := wal.Open(context.Background(), wal.Options{
		Directory:     config.Directory,
		Group:         config.Group,
		Member:        config.Self,
		WatermarkFile: config.WatermarkFile,
		Restored:      config.Restored,
		Moved:         config.Moved,
		MaxHotBytes:   config.SegmentBytes,
		FileSystem:    config.FileSystem,
		Faults:        config.Faults,
		Logger:        g.logger,
	})
	if err != nil {
		return nil, err
	}
	g.store = store
	if err := g.startNode(contents); errors.Is(err, ErrBulkLost) && core.HasOtherVoter(contents, config.Self) {
		g.logger.Error("snapshot is unusable", "error", err)
		if err := errors.Join(store.QuarantineSnapshot(contents.Snapshot.Index), store.Close()); err != nil {
			return nil, err
		}
		return Open(config)
	} else if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	if observer, isObserver := config.StateMachine.(ReplayObserver); isObserver {
		observer.BeginReplay()
	}
	g.ctx, g.cancel = context.WithCancelCause(context.Background())
	writerContext, cancelWriter := context.WithCancel(context.Background())
	context.AfterFunc(g.ctx, func() { time.AfterFunc(closeTimeout, cancelWriter) })
	g.closeOnce = sync.OnceValue(g.shutDown)

	g.mutex.Lock()
	defer g.unlock()
	g.timer = time.AfterFunc(0, g.handleTimer)
	g.goroutines.Go(func() { g.runWriter(writerContext) })
	g.goroutines.Go(func() { g.runSealer(contents.Snapshot.Checkpoint) })
	g.goroutines.Go(func() { g.runApplier(contents.Snapshot.Term) })
	for _, run := range []func(){g.runMaintenance, g.runRepair, g.runScrub, g.runLeaderNotifier} {
		g.goroutines.Go(run)
	}
	return g, nil
}

func (g *Group) startNode(contents wal.Contents) error {
	if index := contents.Snapshot.Index; index > 0 {
		if _, err := g.store.ReadSnapshot(index, g.config.StateMachine.Restore); err != nil {
			return fmt.Errorf("restore snapshot: %w", err)
		}
	}
	g.node = core.New(g.getTime(), core.Config{
		Self: g.config.Self, Incarnation: rand.Uint64() | 1, Host: (*host)(g), Logger: g.logger, Tuning: g.config.Tuning,
		GetWallTime: time.Now, ListRecordedVoters: g.config.ListRecordedVoters, ListHosts: g.config.ListHosts,
	}, contents)
	g.node.LacksHistory = true // until runRepair has checked
	return g.checkRecoverable()
}

// checkRecoverable fails if the replica waits for other voters, and no record names one.
func (g *Group) checkRecoverable() error {
	if status := g.node.GetStatus(); g.node.IsUnrecoverable() {
		return fmt.Errorf("log in %s is %s and the group has no other voter to recover from; it ends at index %d: %s",
			g.config.Directory, status.Recovery, status.Commit, core.DescribeRemedy(status.Recovery))
	}
	return nil
}

func (g *Group) getTime() time.Duration { return time.Since(g.startedAt) }

// lock acquires mutex and reports true, unless the replica has stopped.
func (g *Group) lock() bool {
	g.mutex.Lock()
	if g.stopped {
		g.mutex.Unlock()
		return false
	}
	return true
}

// unlock publishes what the last step changed and releases mutex. The timer is reset only for an
// earlier deadline: a follower's deadline moves later with every message.
func (g *Group) unlock() {
	if deadline := g.node.GetDeadline(); deadline < g.timerDeadline {
		g.timerDeadline = deadline
		g.timer.Reset(deadline - g.getTime())
	}
	status := g.node.GetStatus()
	if status.Leader != g.config.Self || status.LastIndex == status.Commit {
		g.stalledCommit = 0
	} else if g.stalledCommit != status.Commit {
		g.stalledCommit, g.stalledAt = status.Commit, g.getTime()
	}
	if status.Leader != g.leadership.leader || (status.Leader != 0 && status.Term != g.leadership.term) {
		g.leadership = leadership{leader: status.Leader, term: status.Term}
		g.leaderChanges.push(g.leadership)
	}
	g.mutex.Unlock()
}

// stepNode calls step with the current time, unless the replica has stopped.
func (g *Group) stepNode(step func(now time.Duration)) {
	if g.lock() {
		defer g.unlock()
		step(g.getTime())
	}
}

// SetBulkUnreadable says whether the disk fails reads of the state machine's bulk data. The replica is then incomplete.
func (g *Group) SetBulkUnreadable(isUnreadable bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.node.IsBulkUnreadable = isUnreadable
}

// SetIdle says whether no request waits for the group. Its leader then sends fewer heartbeats.
func (g *Group) SetIdle(isIdle bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.node.IsIdle = isIdle
}

func (g *Group) handleTimer() {
	var err error
	g.stepNode(func(now time.Duration) {
		g.node.Tick(now)
		g.timerDeadline = 1<<63 - 1
		err = g.checkRecoverable()
	})
	if err != nil {
		g.stop(err)
	}
}

func (g *Group) runLeaderNotifier() {
	var changes []leadership
	for g.leaderChanges.receive(g.ctx, &changes) {
		if last := changes[len(changes)-1]; g.config.OnLeaderChange != nil {
			g.config.OnLeaderChange(last.leader, last.term)
		}
	}
}

// Propose appends a copy of data, of at most MaxEntryBytes, if tenure is current. It does not wait.
func (g *Group) Propose(tenure uint64, data []byte) {
	g.stepNode(func(now time.Duration) { g.node.Propose(now, tenure, data) })
}

// Receive processes a message that a peer passed to Network.Send. It does not retain message.
func (g *Group) Receive(from MemberID, message []byte) {
	g.receiveMessage((*core.Node).Receive, from, message)
}

// ReceiveRelayed is Receive for a message that came through a third process. See core.Node.ReceiveRelayed.
func (g *Group) ReceiveRelayed(from MemberID, message []byte) {
	g.receiveMessage((*core.Node).ReceiveRelayed, from, message)
}

func (g *Group) receiveMessage(
	receive func(*core.Node, time.Duration, MemberID, []byte) error,
	from MemberID,
	message []byte,
) {
	var err error
	g.stepNode(func(now time.Duration) {
		g.node.IsBacklogged = g.unappliedBytes.Load() > g.config.MaxUnappliedBytes
		err = receive(g.node, now, from, message)
	})
	if err != nil {
		g.logger.Warn("replication message ignored", "from", from, "error", err)
	}
}

// ReportDisconnect reports a broken connection, which makes a follower suspect its leader at once.
func (g *Group) ReportDisconnect(peer MemberID) {
	g.stepNode(func(now time.Duration) { g.node.ReportDisconnect(now, peer) })
}

// GetStatus returns the current status. It makes a system call, so it is not for a request path.
func (g *Group) GetStatus() Status {
	freeBytes := g.store.GetFreeBytes()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	node := g.node.GetStatus()
	status := Status{
		Leader: node.Leader, Term: node.Term, Commit: node.Commit, Applied: node.Applied,
		Recovering: node.Recovery != wal.CauseNone, Replicas: g.node.ListReplicas(g.getTime()), DiskFreeBytes: freeBytes,
		IsSuperseded: node.IsSuperseded, LeaderSilence: g.getTime() - node.LeaderContactAt,
		LostHistory: g.history.lost,
	}
	if g.stalledCommit != 0 {
		status.CommitStall = g.getTime() - g.stalledAt
	}
	if g.stopped {
		status.Leader, status.Err = 0, context.Cause(g.ctx)
	}
	return status
}

// GetSealedIndex returns the index of the last committed entry that ends a segment.
func (g *Group) GetSealedIndex() uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.node.GetStatus().SealedIndex
}

// Done is closed when the replica stops. Status.Err then gives the reason.
func (g *Group) Done() <-chan struct{} { return g.ctx.Done() }

func (g *Group) stop(cause error) {
	if g.lock() {
		defer g.mutex.Unlock()
		g.node.Flush(g.getTime())
		g.stopped = true
		g.timer.Stop()
		g.cancel(cause)
	}
}

func (g *Group) shutDown() error {
	g.stop(ErrClosed)
	g.goroutines.Wait()
	return g.store.Close()
}

// Close stops the replica and waits for its goroutines, so a StateMachine method must not call it.
// For a shutdown without an election, call TransferLeadership first.
func (g *Group) Close() error { return g.closeOnce() }

// host implements core.Host. Its methods run under Group.mutex.
type host Group

func (h *host) Send(to MemberID, message []byte) { h.config.Network.Send(to, message) }
func (h *host) Write(batch wal.Batch)            { h.writes.push(batch) }

func (h *host) Deliver(event core.Event) {
	if event.Kind == core.EventRestore {
		h.history.restoredIndex, h.node.LacksHistory = event.Entry.Index, true
	}
	h.unappliedBytes.Add(wal.GetEntryCost(event.Entry.Data))
	h.events.push(event)
}

func (h *host) SendSnapshot(to MemberID, term uint64) {
	if !h.transferTargets[to] {
		h.transferTargets[to] = true
		h.goroutines.Go(func() { (*Group)(h).runTransfer(to, term) })
	}
}
