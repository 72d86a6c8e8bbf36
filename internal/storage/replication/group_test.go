package replication_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/replication"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

var threeVoters = []uint64{1, 2, 3}

func TestGroupReplicatesAndRestartsFromSnapshot(t *testing.T) {
	for _, membership := range []wal.Membership{
		{Voters: []uint64{1}}, {Voters: threeVoters}, {Voters: []uint64{1, 2, 3, 4, 5}, NonVoters: []uint64{6}},
	} {
		t.Run(fmt.Sprint(membership), func(t *testing.T) {
			c := startCluster(t, membership.Voters, membership.NonVoters, useSmallSegments)
			c.commitValues(80)
			c.waitForConvergence()
			for _, r := range c.listRunning() {
				c.waitUntil("a snapshot exists", func() bool { return len(c.listFiles(r.id, "snapshots/*.snap")) > 0 })
			}
			c.stopReplicas(c.listRunning()...)
			for _, id := range membership.ListMembers() {
				require.False(t, c.startReplica(id).GetStatus().Recovering)
			}
			c.commitValues(5)
			c.waitForConvergence()
			for _, r := range c.listRunning() {
				r.machine.update(func() { assert.Less(t, r.machine.applyCount, len(c.expected)) })
				c.waitForHistory(r)
			}
		})
	}
}

func TestLeaderFaultsLeadToFailover(t *testing.T) {
	for name, inject := range leaderFaults {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, threeVoters, nil, nil)
			c.commitValues(3)
			leader := c.waitForLeader()
			repair := inject(c, leader)
			leader.Propose(leader.machine.getTenure(), []byte("first")) // A disk fault shows only under writes.
			successor := c.waitForLeader(leader)
			c.expected = successor.machine.getValues()
			require.GreaterOrEqual(t, len(c.expected), 4)
			c.commitValues(3, leader)
			repair()
			c.waitForConvergence()
		})
	}
}

// leaderFaults maps a name to a function that injects the fault and returns its repair.
var leaderFaults = map[string]func(*cluster, *replica) func(){
	"kill": func(c *cluster, leader *replica) func() {
		c.stopReplicas(leader)
		return func() { c.startReplica(leader.id) }
	},
	"partition": func(c *cluster, leader *replica) func() {
		c.setPartition(func(from, to uint64) bool { return from == leader.id || to == leader.id })
		return func() { c.setPartition(nil) }
	},
	"cannot send": func(c *cluster, leader *replica) func() {
		c.setPartition(func(from, _ uint64) bool { return from == leader.id })
		return func() { c.setPartition(nil) }
	},
	"cannot receive": func(c *cluster, leader *replica) func() {
		c.setPartition(func(_, to uint64) bool { return to == leader.id })
		return func() { c.setPartition(nil) }
	},
	"disk stall": func(_ *cluster, leader *replica) func() {
		leader.faults.SetStall(true)
		return func() { leader.faults.SetStall(false) }
	},
	"disk full": func(_ *cluster, leader *replica) func() {
		leader.faults.SetFull(true)
		return func() { leader.faults.SetFull(false) }
	},
}

func TestFullDisksStopCommitsUntilSpaceIsFreed(t *testing.T) {
	c := startCluster(t, threeVoters, nil, useSmallSegments)
	c.commitValues(3)
	leader := c.waitForLeader()
	for _, r := range c.listRunning(leader) {
		r.faults.SetFull(true)
		assert.Zero(t, r.GetStatus().DiskFreeBytes)
	}
	leader.Propose(leader.machine.getTenure(), []byte(fmt.Sprintf("value %d", len(c.expected))))
	committedCount := len(c.expected) // The condition's last call can outlast Never.
	require.Never(
		t,
		func() bool { return len(leader.machine.getValues()) > committedCount },
		300*time.Millisecond,
		10*time.Millisecond,
	)
	for _, r := range c.listRunning(leader) {
		r.faults.SetFull(false)
		assert.Positive(t, r.GetStatus().DiskFreeBytes)
	}
	tenure := leader.machine.getTenure()
	c.waitUntil("the proposal is committed or its tenure has ended", func() bool {
		return len(leader.machine.getValues()) > len(c.expected) || c.waitForLeader().machine.getTenure() != tenure
	})
	c.expected = c.waitForLeader().machine.getValues()
	c.commitValues(30)
	c.waitForConvergence()
}

func TestOversizeProposalEndsTheTenure(t *testing.T) {
	c := startCluster(t, []uint64{1}, nil, nil)
	leader := c.waitForLeader()
	tenure := leader.machine.getTenure()
	leader.Propose(tenure, make([]byte, replication.MaxEntryBytes+1))
	leader.Propose(tenure, []byte("after a gap"))
	c.waitUntil("a new tenure begins", func() bool { return leader.machine.getTenure() > tenure })
	largest := make([]byte, replication.MaxEntryBytes)
	leader.Propose(leader.machine.getTenure(), largest)
	c.expected = append(c.expected, string(largest))
	c.waitForConvergence()
}

func TestTransferLeadership(t *testing.T) {
	var reported atomic.Uint64
	c := startCluster(t, threeVoters, []uint64{4}, func(config *replication.Config, _ *listMachine) {
		config.MinSilence = 5 * time.Second // No election but the requested ones.
		if config.Self == 4 {
			config.OnLeaderChange = func(leader, _ uint64) { reported.Store(leader) }
		}
	})
	c.commitValues(2)
	c.waitForConvergence()
	leader := c.waitForLeader()
	target := c.listRunning(leader)[0]
	require.ErrorIs(t, target.TransferLeadership(t.Context(), 0), replication.ErrNotLeader)
	require.ErrorContains(t, leader.TransferLeadership(t.Context(), 4), "no live, caught-up voter")
	require.NoError(t, leader.TransferLeadership(t.Context(), target.id))
	c.waitUntil("the non-voter reports the new leader", func() bool { return reported.Load() == target.id })
	c.commitValues(2)
	c.waitForConvergence()
}

func TestMembershipChanges(t *testing.T) {
	c := startCluster(t, threeVoters, nil, useSmallSegments)
	c.commitValues(80)

	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	err := c.callLeader(func(leader *replica) error { return leader.AddMember(ctx, 4, true) })
	require.ErrorIs(t, err, context.DeadlineExceeded, "a replica that is not running must not become a voter")

	added := c.startReplica(4)
	require.NoError(t, c.callLeader(func(leader *replica) error { return leader.AddMember(t.Context(), 4, true) }))
	c.waitForConvergence()
	c.waitForHistory(added)

	removed := c.waitForLeader()
	c.waitUntil("the leader is removed", func() bool {
		return c.callLeader(func(leader *replica) error { return leader.RemoveMember(t.Context(), removed.id) }) == nil
	})
	c.stopReplicas(removed)
	c.commitValues(3)

	leader := c.waitForLeader()
	others := c.listRunning(leader)
	c.stopReplicas(others[0])
	c.waitUntil("every replica reports the stopped voter", func() bool {
		return slices.ContainsFunc(others[1].GetStatus().Replicas, func(replica replication.Replica) bool {
			return replica.ID == others[0].id && replica.State == replication.StateDown
		})
	})
	err = c.callLeader(func(leader *replica) error { return leader.RemoveMember(t.Context(), others[1].id) })
	require.ErrorContains(t, err, "fewer than a quorum")
	assert.Len(t, c.waitForLeader().GetStatus().Replicas, 3)
}

func TestFlushAndSealSegmentAreVisibleToReaders(t *testing.T) {
	c := startCluster(t, []uint64{1}, nil, nil)
	c.commitValues(3)
	leader := c.waitForLeader()
	require.NoError(t, leader.Flush(t.Context()))
	report, err := wal.Verify(t.Context(), c.getDirectory(1))
	require.NoError(t, err)
	assert.EqualValues(t, 4, report.EntryCount)
	require.NoError(t, leader.SealSegment(t.Context()))
	assert.Len(t, c.listFiles(1, "sealed/*.seg"), 1)
}

func TestReadIndexNeedsAMajority(t *testing.T) {
	c := startCluster(t, threeVoters, nil, nil)
	c.commitValues(3)
	commit := c.waitForLeader().GetStatus().Commit
	var index uint64
	require.NoError(t, c.callLeader(func(leader *replica) (err error) {
		index, err = leader.ReadIndex(t.Context())
		return err
	}))
	assert.Greater(t, index, commit)

	leader := c.waitForLeader()
	c.setPartition(func(from, to uint64) bool { return from == leader.id || to == leader.id })
	_, err := leader.ReadIndex(t.Context())
	require.ErrorIs(t, err, replication.ErrNotLeader)
}

func TestSegmentIsSealedByAge(t *testing.T) {
	c := startCluster(
		t,
		threeVoters,
		nil,
		func(config *replication.Config, _ *listMachine) { config.SegmentAge = 50 * time.Millisecond },
	)
	c.commitValues(1)
	c.waitUntil("a segment is sealed", func() bool { return len(c.listFiles(3, "sealed/*.seg")) > 0 })
}

func TestInvalidSetupIsRefused(t *testing.T) {
	c := startCluster(t, []uint64{1}, nil, useSmallSegments)
	c.commitValues(60)
	c.waitUntil("a snapshot exists", func() bool { return len(c.listFiles(1, "snapshots/*.snap")) > 0 })
	c.stopReplicas(c.listRunning()...)
	bootstrap := func(self uint64, voters ...uint64) error {
		return replication.Bootstrap(c.getDirectory(self), replication.BootstrapConfig{Self: self, Voters: voters})
	}
	require.ErrorContains(t, bootstrap(1, 1), "already contains a log")
	require.ErrorContains(t, bootstrap(2, 1), "not among voters")
	require.ErrorContains(t, bootstrap(2, 2, 2), "must be distinct")
	require.ErrorContains(t, bootstrap(2, 0, 2), "reserved")

	_, err := c.openReplica(1, func(config *replication.Config) { config.Self = 2 })
	require.ErrorContains(t, err, "belongs to member 1")
	failure := errors.New("unknown snapshot version")
	_, err = c.openReplica(
		1,
		func(config *replication.Config) { config.StateMachine = &listMachine{restoreFailed: failure} },
	)
	require.ErrorIs(t, err, failure)
}
