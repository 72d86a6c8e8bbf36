// Package guard is the guard process. It connects the deterministic control and
// shard logic to replication, the network, the clock, the request ID archive and
// the learner, and relays messages to whichever process leads a group.
package guard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/replication"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// handoverTimeout bounds a leadership transfer.
const handoverTimeout = 2 * time.Second

// Config configures a guard process.
type Config struct {
	Name          string
	DataDirectory string
	// WatermarkDirectory reveals a rollback of DataDirectory without a peer. The default is in the user's state directory.
	WatermarkDirectory string
	// Restored declares that DataDirectory may be an old copy, so the replicas catch up before they vote.
	// It is off because it makes every restart a recovery; set it once after a restore (journal/switches.md).
	Restored bool
	// Moved declares that DataDirectory, if it is a copy, was made after the guard's last run. It is off because
	// an old copy would revive revoked keys; set it once after a move of all guards (journal/copies-and-watermarks.md).
	Moved         bool
	ListenAddress string
	// Peers are guard addresses to ask for the member list when the disk has none.
	Peers    []string
	Learners []string
	// CoalesceInterval paces the reads from gateways while cores are scarce, and so the steps; 0 disables pacing.
	// Whatever its size, a step costs a sync on every replica and a packet to each gateway in it
	// (journal/guard-throughput.md).
	CoalesceInterval time.Duration
	// MinDiskFreeBytes is the free space below which best-effort traffic is shed.
	MinDiskFreeBytes uint64
	// GenerationSize is the count of closed tickets that a shard keeps in memory.
	GenerationSize int
	// SegmentBytes is the log size at which a segment is sealed, or 0 for the default.
	SegmentBytes int64
	Credentials  *pki.Credentials
	Versions     *transport.VersionTracker // optional
	Logger       *slog.Logger
}

// Node is a running guard process.
type Node struct {
	config      Config
	self        protocol.MemberID
	endpoint    *transport.Endpoint // its incarnation is the member ID
	time        *clusterTime
	router      *router
	peers       *peerSet
	cacheSecret *cacheSecretKeeper
	workers     *workerLinks
	control     *controlHost
	shards      atomic.Pointer[map[protocol.ShardID]*shardHost] // replaced, never changed
	faults      wal.Faults
	speed       speedMonitor
	// superviseNow makes superviseReplicas run before its next tick.
	superviseNow chan struct{}
	// currentGroups are the groups whose replica this process has created or opened, so that Config.Restored
	// no longer applies. failingGroups have had an I/O error in the last check. superviseReplicas owns both.
	currentGroups map[uint32]bool
	failingGroups map[uint32]bool
	// scannedEpoch is the last epoch in which setAsideLostShards has completed. superviseReplicas owns it.
	scannedEpoch protocol.ClusterEpoch
	// adopted is closed once the data directory has its cluster ID.
	adopted chan struct{}
	// gatewayLoop reads the gateways' connections.
	gatewayLoop *eventloop.Loop
	// voidedDecisions counts the decisions that a working ledger refused.
	voidedDecisions atomic.Uint64
	schedulerFaults atomic.Uint64
	// correctedChanges counts the control changes whose reservations this replica corrected.
	correctedChanges atomic.Uint64
	contractCounters contractCounters
	// lastRepeatedRevocation is the time of the last change in which a restore report revoked something.
	lastRepeatedRevocation atomic.Pointer[time.Time]

	// ctx outlasts the handover at shutdown. Its cause is the error that stopped the process.
	ctx        context.Context
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup
}

// Run runs a guard until ctx ends, then hands over its leaderships. serve, called
// once the node is open, runs what depends on it until its own context ends.
func Run(ctx context.Context, config Config, serve func(context.Context, *Node) error) error {
	identity, err := loadIdentity(ctx, &config)
	if err != nil {
		return err
	}
	if config.WatermarkDirectory, err = prepareWatermarkDirectory(&config, identity.Genesis); err != nil {
		return err
	}
	err = runNode(ctx, config, identity, serve)
	if superseded := new(supersededError); errors.As(err, &superseded) {
		return setAsideReplica(&config, identity, superseded)
	}
	return err
}

func runNode(ctx context.Context, config Config, identity *identity, serve func(context.Context, *Node) error) error {
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return err
	}
	n := &Node{
		config:        config,
		self:          identity.Self,
		time:          newClusterTime(),
		superviseNow:  make(chan struct{}, 1),
		currentGroups: map[uint32]bool{},
		failingGroups: map[uint32]bool{},
		adopted:       make(chan struct{}),
		endpoint: &transport.Endpoint{
			Credentials: config.Credentials,
			Incarnation: protocol.Incarnation(identity.Self),
			Logger:      config.Logger,
			Lineage:     transport.NewGuardTracker(identity.Genesis),
			Versions:    config.Versions,
		},
	}
	n.endpoint.GetVersions().Set(0) // Only the catalog raises it, since a peer may have a history that a restore replaces.
	if identity.ClusterID != "" {
		n.startServing()
	}
	if n.gatewayLoop, err = eventloop.NewAdaptive(config.CoalesceInterval); err != nil {
		return errors.Join(err, listener.Close())
	}
	n.ctx, n.stop = context.WithCancelCause(context.WithoutCancel(ctx))
	n.router = newRouter(n)
	n.cacheSecret = openCacheSecret(&config, &n.router.CacheSecret)
	n.peers = newPeerSet(n, identity)
	n.workers = newWorkerLinks(n)
	n.control = newControlHost(n)
	n.shards.Store(&map[protocol.ShardID]*shardHost{})
	defer n.close()

	n.peers.connect()
	n.goroutines.Go(func() { n.gatewayLoop.Run(n.ctx, n.finishRound) })
	n.goroutines.Go(func() {
		n.endpoint.Serve(n.ctx, listener, transport.Server{
			Roles:        []pki.Role{pki.RoleGuard, pki.RoleGateway, pki.RoleWorker},
			HandleConn:   n.router.serveConn,
			HandleStream: n.serveStream,
			Loops:        map[pki.Role]*eventloop.Loop{pki.RoleGateway: n.gatewayLoop},
		})
	})
	if err := n.openGroup(protocol.ControlGroup, n.control, &n.control.replica); err != nil {
		return err
	}
	n.goroutines.Go(n.peers.run)
	n.goroutines.Go(n.peers.followMembers)
	n.goroutines.Go(n.superviseReplicas)
	n.goroutines.Go(n.measureSpeed)
	n.goroutines.Go(n.measureSteal)
	n.goroutines.Go(n.measureCapacity)
	n.goroutines.Go(n.sampleContracts)
	n.goroutines.Go(n.reportTraffic)
	n.goroutines.Go(n.maintainLagLock)
	n.goroutines.Go(n.followEpochs)
	n.goroutines.Go(func() {
		select {
		case <-n.adopted:
			n.stop(serve(n.ctx, n))
		case <-n.ctx.Done():
		}
	})
	select {
	case <-ctx.Done():
		n.handOverAll()
		return nil
	case <-n.ctx.Done():
		return context.Cause(n.ctx)
	}
}

// startServing admits gateways, workers and operators, who must not see the data of another cluster.
func (n *Node) startServing() {
	n.endpoint.Lineage.Adopt()
	close(n.adopted)
}

// adoptIfConfirmed gives a directory without a cluster ID that of the certificate. It requires a fresh catalog,
// which shows that a majority of the guards with this cluster's certificates have the directory's genesis.
func (n *Node) adoptIfConfirmed(identity *identity) {
	if identity.ClusterID != "" || !n.IsCatalogFresh() {
		return
	}
	if err := identity.adoptClusterID(&n.config); err != nil {
		n.config.Logger.Warn("saving the cluster ID failed; the next start adopts it again", "error", err)
	}
	n.startServing()
}

func (n *Node) close() {
	n.stop(nil)
	n.goroutines.Wait()
	for _, host := range *n.shards.Load() {
		host.close()
	}
	n.control.close(n.config.Logger)
	n.control.StepDown()
}

// replica is a replication group that may still be opening.
type replica struct {
	group  atomic.Pointer[replication.Group]
	opened chan struct{}
}

func newReplica() replica { return replica{opened: make(chan struct{})} }

// waitForGroup returns the group once it is open, or nil if ctx ends first.
func (r *replica) waitForGroup(ctx context.Context) *replication.Group {
	select {
	case <-r.opened:
		return r.group.Load()
	case <-ctx.Done():
		return nil
	}
}

func (r *replica) close(logger *slog.Logger) {
	if group := r.group.Load(); group != nil {
		if err := group.Close(); err != nil {
			logger.Error("closing a replica failed", "error", err)
		}
	}
}

func (n *Node) openGroup(number uint32, machine replication.StateMachine, into *replica) error {
	name, creationEpoch := protocol.GetGroupName(number), n.GetCatalog().GetCreationEpoch(number)
	config := replication.Config{
		Group:        number,
		Self:         n.self,
		Directory:    filepath.Join(n.config.DataDirectory, name),
		StateMachine: machine,
		Network:      groupNetwork{n.peers, number, creationEpoch},
		Peers:        func() []protocol.MemberID { return n.listReplicas(number) },
		Restored:     n.config.Restored && !n.currentGroups[number],
		Moved:        n.config.Moved,
		Logger:       n.config.Logger.With("group", name),
		Faults:       &n.faults,
		OnLeaderChange: func(leader protocol.MemberID, term uint64) {
			n.router.RecordLeaders(protocol.Leader{Group: number, Term: term, Member: leader, CreationEpoch: creationEpoch})
		},
	}
	config.ListRecordedVoters = func() ([]protocol.MemberID, bool) { return n.listRecordedVoters(number) }
	if number != protocol.ControlGroup {
		config.ListHosts = config.ListRecordedVoters
		config.PrunedFiles = audit.PrunedFiles(config.Directory)
		config.PeersServePrunedFiles = func() bool { return n.GetCatalog().ClusterVersion >= 1 }
	}
	config.Tuning = routing.GetTuning(number, n.config.SegmentBytes)
	config.SnapshotBytes = 2 * n.config.SegmentBytes
	config.WatermarkFile = filepath.Join(n.config.WatermarkDirectory, name+".watermark")
	group, err := replication.Open(config)
	if err != nil {
		return fmt.Errorf("opening the replica of %s: %w", name, err)
	}
	n.currentGroups[number] = true
	into.group.Store(group)
	close(into.opened)
	return nil
}

// listReplicas returns the members that host a group.
func (n *Node) listReplicas(group uint32) []protocol.MemberID {
	if group != protocol.ControlGroup {
		if shard := n.GetCatalog().GetShard(protocol.ShardID(group - 1)); shard != nil {
			return shard.Replicas
		}
	}
	return n.peers.listIDs()
}

// listGroups returns the groups that this process should host.
func (n *Node) listGroups() []uint32 {
	groups := []uint32{protocol.ControlGroup}
	for _, shard := range n.GetCatalog().Shards {
		if n.shouldHost(&shard) {
			groups = append(groups, shard.ID.Group())
		}
	}
	return groups
}

func (n *Node) getShard(id protocol.ShardID) *shardHost { return (*n.shards.Load())[id] }

// serveStream serves a restore's Calls, or passes a peer's stream to the group whose number plus 1 is its label.
func (n *Node) serveStream(peer pki.Identity, label uint32, stream net.Conn) {
	if label == transport.LabelRestoreReport {
		n.serveRestoreReport(peer, stream)
		return
	}
	if peer.Role == pki.RoleGuard && label == transport.LabelTokenRecovery {
		n.serveTokenRecovery(peer, stream)
		return
	}
	if peer.Role == pki.RoleGuard && label == transport.LabelForwardedTokenRecovery {
		n.serveForwardedTokenRecovery(peer, stream)
		return
	}
	if peer.Role == pki.RoleGuard && label == transport.LabelShardResumption {
		n.serveShardResumption(peer, stream)
		return
	}
	if peer.Role == pki.RoleGuard && label == transport.LabelShardPlans {
		n.serveShardPlans(peer, stream)
		return
	}
	if peer.Role == pki.RoleGuard && label == transport.LabelIntroduction {
		n.serveIntroduction(peer, stream)
		return
	}
	if peer.Role == pki.RoleGuard && label == transport.LabelRelayedStream {
		n.serveRelayedStream(peer, stream)
		return
	}
	group, from := n.GetGroup(label-1), n.peers.findID(peer.Name)
	if peer.Role == pki.RoleGuard && group != nil && from != 0 {
		group.ServeStream(from, stream)
	}
}

func (n *Node) handOverAll() {
	var transfers sync.WaitGroup
	for _, number := range n.listGroups() {
		transfers.Go(func() { n.handOver(number, 0, "shutdown") })
	}
	transfers.Wait()
}

// handOver transfers a group's leadership, if this process has it, to a member or (0) the best one.
func (n *Node) handOver(number uint32, to protocol.MemberID, reason string) {
	group := n.GetGroup(number)
	if group == nil || group.GetStatus().Leader != n.self || len(group.GetStatus().Replicas) < 2 {
		return
	}
	ctx, cancel := context.WithTimeout(n.ctx, handoverTimeout)
	defer cancel()
	err := group.TransferLeadership(ctx, to)
	n.config.Logger.Info("leadership handover", "group", protocol.GetGroupName(number), "reason", reason, "error", err)
}

// SetFault injects a fault for tests: none, disk-stall, disk-full or clock-offset=DURATION.
func (n *Node) SetFault(fault string) error {
	var offset time.Duration
	if value, found := strings.CutPrefix(fault, "clock-offset="); found {
		var err error
		if offset, err = time.ParseDuration(value); err != nil {
			return err
		}
	} else if fault != "none" && fault != "disk-stall" && fault != "disk-full" {
		return errors.New("unknown fault: expected none, disk-stall, disk-full or clock-offset=DURATION")
	}
	n.time.wallOffset.Store(int64(offset))
	n.faults.SetStall(fault == "disk-stall")
	n.faults.SetFull(fault == "disk-full")
	return nil
}
