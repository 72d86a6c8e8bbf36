package core

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

// driver is how a component has the outputs of its calls to the library performed. Both methods can
// reach every component, and so can change any state, such as by ending a leadership.
type driver interface {
	processReady()
	restartRaft()
}

// replica is the state that all components of a Node share.
type replica struct {
	config Config
	now    time.Duration
	driver driver
	raft   *raft.RawNode

	// The library's state after the last Ready.
	role       raft.StateType
	leader     uint64
	term, vote uint64
	commit     uint64

	log        raftLog
	disk       diskState
	recovery   recoveryState
	detector   detector
	peers      []*peer // sorted by ID
	leaderView []Replica
	deficitState
	// deadline is the next heartbeat of a leader, the next status of a waiting replica, and the
	// failure timeout or next campaign of any other.
	deadline time.Duration
	// idleUntil is when the heartbeat before an idle leader's next one would have been sent.
	idleUntil time.Duration
}

// peer is what a replica knows of another.
type peer struct {
	wal.PeerRecord
	receivedAt  time.Duration // the last direct message of any kind
	relayedAt   time.Duration // the last relayed one
	respondedAt time.Duration // the last response to this replica as leader, or its idleUntil then
	recovery    wal.RecoveryCause
	deficit     Deficit // from its last message
	// isApplyLagging is the peer's last statement that it could not lead at once.
	isApplyLagging bool
	matchLag       lagMeter // behind this leader's commit index
	window         appendWindow
	peerRecovery
}

func (r *replica) getPeer(id uint64) *peer {
	position, found := slices.BinarySearchFunc(r.peers, id, func(p *peer, id uint64) int { return cmp.Compare(p.ID, id) })
	if !found {
		r.peers = slices.Insert(
			r.peers,
			position,
			&peer{PeerRecord: wal.PeerRecord{ID: id}, receivedAt: -never, relayedAt: -never, respondedAt: -never},
		)
	}
	return r.peers[position]
}

func (r *replica) isLeader() bool { return r.role == raft.StateLeader }

func (r *replica) isLive(p *peer) bool { return r.now-p.receivedAt <= r.config.MaxSilence }

// isReachable is isLive, but also counts relayed messages.
func (r *replica) isReachable(p *peer) bool {
	return r.isLive(p) || r.now-p.relayedAt <= r.config.MaxSilence
}

// isApplyLagging reports whether a leadership would have to wait for the state machine.
func (r *replica) isApplyLagging() bool { return r.log.applyLag.getLag(r.now) > r.config.MinSilence }

func (r *replica) getFailureTimeout() time.Duration {
	return r.detector.getTimeout(r.now, &r.config.Tuning)
}

// step passes a message to the library. Its errors all mean that the message was ignored, as for
// a response from a removed member.
func (r *replica) step(m *pb.Message) { _ = r.raft.Step(m) }

func (r *replica) getMatch(id uint64) (match uint64) {
	r.raft.WithProgress(func(member uint64, _ raft.ProgressType, progress tracker.Progress) {
		if member == id {
			match = progress.Match
		}
	})
	return match
}

func (r *replica) applyMembershipEntry(entry wal.Entry) {
	var changes []*pb.ConfChangeV2
	if entry.Kind == wal.KindBootstrap {
		state := &pb.ConfState{}
		assertNoError(proto.Unmarshal(entry.Data, state))
		for _, id := range state.GetVoters() {
			changes = append(changes, buildChange(ChangePromote, id))
		}
		for _, id := range state.GetLearners() {
			changes = append(changes, buildChange(ChangeAddNonVoter, id))
		}
	} else {
		changes = append(changes, &pb.ConfChangeV2{})
		assertNoError(proto.Unmarshal(entry.Data, changes[0]))
	}
	for _, change := range changes {
		r.log.membership = convertFromConfState(r.raft.ApplyConfChange(change))
	}
	r.log.membershipEntry = entryID{term: entry.Term, index: entry.Index}
}

func (r *replica) listReplicas() []Replica {
	if !r.isLeader() && len(r.leaderView) > 0 {
		replicas := slices.Clone(r.leaderView)
		// The leader's view of this replica may predate a restart or an installed snapshot.
		if position := slices.IndexFunc(
			replicas,
			func(view Replica) bool { return view.ID == r.config.Self },
		); position >= 0 {
			replicas[position].Deficit = cmp.Or(replicas[position].Deficit, r.measureLocalDeficit())
		}
		return replicas
	}
	var replicas []Replica
	for _, id := range r.log.membership.ListMembers() {
		replica := Replica{ID: id, State: StateNonVoter, Voter: slices.Contains(r.log.membership.Voters, id)}
		recovery, live := r.recovery.cause, true
		if id == r.config.Self {
			replica.Deficit = r.measureLocalDeficit()
		} else {
			p := r.getPeer(id)
			replica.Deficit = p.deficit
			recovery, live = p.recovery, r.isLive(p) || id == r.leader
		}
		switch {
		case !live:
			replica.State = StateDown
		case recovery != wal.CauseNone:
			replica.State = StateRecovering
		case replica.Voter:
			replica.State = StateVoter
		}
		if r.isLeader() {
			replica.Match = r.getMatch(id)
		}
		if r.measureLogDeficit(replica) {
			replica.Deficit = DeficitLog
		}
		replicas = append(replicas, replica)
	}
	return replicas
}
