package control_test

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// cluster is a control group with workers of 100 requests/s, or 5,000 tokens/s, each.
type cluster struct {
	t        *testing.T
	catalog  *catalog.Catalog
	leader   *control.Leader
	now      protocol.Time
	alive    []bool
	zones    []string // by worker, or nil
	interval time.Duration
	// stoppingCount is the count of the first workers that request to stop.
	stoppingCount int
	// plantFault, if set, changes each change before it is committed.
	plantFault    func(*catalog.Catalog, *catalog.Change)
	lastViolation error
}

func newCluster(t *testing.T, shardCount, workerCount int) *cluster {
	genesis := &catalog.Change{Version: 1}
	for id := range shardCount {
		genesis.Shards = append(genesis.Shards, catalog.Shard{ID: protocol.ShardID(id)})
	}
	c := &cluster{t: t, catalog: new(catalog.Catalog).Apply(genesis), now: 1_799_364_000e6, interval: control.StepInterval}
	for range workerCount {
		c.alive = append(c.alive, true)
	}
	c.elect()
	c.run(time.Second)
	return c
}

func (c *cluster) elect() { c.leader = control.NewLeader(c.catalog) }

func (c *cluster) step(command control.Command) error {
	c.now = c.now.Add(c.interval)
	for index, alive := range c.alive {
		if name := "w" + strconv.Itoa(index); alive {
			heartbeat := protocol.Heartbeat{Incarnation: protocol.Incarnation(index + 1), Register: true,
				Registration: protocol.Registration{Name: name, Model: "sim", Address: name, Slots: 8, CapacityRPS: 100,
					CapacityTokens: 5000}}
			if c.zones != nil {
				heartbeat.Registration.Zone = c.zones[index]
			}
			c.leader.HandleHeartbeats(&protocol.Heartbeats{Workers: []protocol.Heartbeat{heartbeat},
				RequestsStop: index < c.stoppingCount})
		}
	}
	change, commandErr := c.leader.Step(c.now, c.interval, 0, command)
	if c.plantFault != nil {
		c.plantFault(c.catalog, change)
	}
	applied, err := control.ApplyEntry(c.catalog, c.catalog.EncodeChange(change))
	require.NoError(c.t, err)
	if applied.Violation != nil {
		require.NotNil(c.t, c.plantFault, applied.Violation)
		c.lastViolation = applied.Violation
	}
	c.catalog, err = c.catalog.ApplyEncoded(applied.Change) // as a gateway does
	require.NoError(c.t, err)
	require.Equal(c.t, applied.Catalog.Plans, c.catalog.Plans)
	c.leader.SetCatalog(c.catalog)
	return commandErr
}

func (c *cluster) run(duration time.Duration) {
	for range duration / c.interval {
		require.NoError(c.t, c.step(nil))
	}
}

func buildFloorChange(floors ...uint32) control.Command {
	var specs []control.TenantSpec
	for index, floor := range floors {
		specs = append(specs, control.TenantSpec{Name: "t" + strconv.Itoa(index),
			Contracts: []control.ContractSpec{{Model: "sim", FloorRPS: floor, Deadline: time.Second}}})
	}
	return control.ApplyTenants(specs, true)
}

func (c *cluster) setFloors(floors ...uint32) error {
	for {
		if err := c.step(buildFloorChange(floors...)); !errors.Is(err, control.ErrDeferred) {
			return err
		}
	}
}

func (c *cluster) getReservations() (reservations []uint32) {
	for _, contract := range c.catalog.Plans.FindPlan(c.now.Window()).Contracts {
		reservations = append(reservations, contract.ReservedRPS)
	}
	return reservations
}

func TestShortfallIsProRataAndEndsWithCapacity(t *testing.T) {
	c := newCluster(t, 1, 4)
	require.ErrorContains(t, c.setFloors(300, 101), "above its live capacity")
	require.NoError(t, c.setFloors(250, 149, 1))
	c.run(2 * time.Second)
	require.Equal(t, []uint32{250, 149, 1}, c.getReservations(), "capacity equal to the floors covers them")
	require.Zero(t, c.catalog.Models[0].GetShortfallRPS())
	c.alive[0] = false
	c.run(1800 * time.Millisecond)
	require.Equal(t, []uint32{187, 112, 1}, c.getReservations())
	require.EqualValues(t, 100, c.catalog.Models[0].GetShortfallRPS())
	c.alive[0] = true
	c.run(control.StepInterval)
	require.Equal(t, []uint32{250, 149, 1}, c.getReservations())
}

func TestDeadWorkerExpiresAcrossElections(t *testing.T) {
	c := newCluster(t, 1, 2)
	c.alive[0] = false
	for range 10 {
		c.elect()
		c.run(200 * time.Millisecond)
	}
	require.EqualValues(t, 1, c.catalog.Models[0].LiveWorkers)
	require.False(t, c.catalog.IsWorkerLost(1), "its tickets fail only after further silence")
	c.run(2 * time.Second)
	require.True(t, c.catalog.IsWorkerLost(1))
}

func TestGuardOutageExpiresNoWorker(t *testing.T) {
	c := newCluster(t, 1, 2)
	c.alive, c.interval = []bool{false, false}, 10*time.Minute
	c.elect()
	require.NoError(t, c.step(nil))
	c.interval = control.StepInterval
	c.run(700 * time.Millisecond)
	require.EqualValues(t, 2, c.catalog.Models[0].LiveWorkers)
}

func TestPruneRevokesKeysAndPlainApplyKeepsTenants(t *testing.T) {
	c := newCluster(t, 1, 4)
	require.NoError(t, c.setFloors(10, 20))
	require.NoError(t, c.step(control.CreateKeys([]catalog.Key{{Tenant: 2, Hash: catalog.HashSecret([]byte("secret"))}})))
	require.NoError(t, c.step(control.ApplyTenants([]control.TenantSpec{{Name: "t0"}}, false)))
	require.Len(t, c.catalog.Plans.GetLatest().Contracts, 2)
	require.NotNil(t, c.catalog.Authenticate([]byte("secret")))
	require.NoError(t, c.setFloors(10))
	require.Len(t, c.catalog.Plans.GetLatest().Contracts, 1)
	require.Nil(t, c.catalog.Authenticate([]byte("secret")))
}

// TestIncreaseNeverOvercommitsLaggingShards lets shards adopt catalogs late. A
// reservation may rise only if, with what the other shards still use, capacity covers it.
func TestIncreaseNeverOvercommitsLaggingShards(t *testing.T) { runLaggingShards(t, 60, nil) }

func runLaggingShards(t *testing.T, seedCount uint64, plantFault func(*catalog.Catalog, *catalog.Change)) {
	for seed := range seedCount {
		random, c := rand.New(rand.NewPCG(seed, 0)), newCluster(t, 3, 6)
		c.plantFault = plantFault
		adopted := []*catalog.Catalog{c.catalog, c.catalog, c.catalog}
		sumShard := func(view *catalog.Catalog, shard int, window protocol.Window) (sum uint64) {
			for _, contract := range view.Plans.FindPlan(window).Contracts {
				if int(view.GetTenant(contract.Tenant).Shard) == shard {
					sum += uint64(contract.ReservedRPS)
				}
			}
			return sum
		}
		var command control.Command
		for range 300 {
			before := c.catalog
			switch random.IntN(20) {
			case 0:
				c.alive[random.IntN(len(c.alive))] = random.IntN(3) > 0
			case 1:
				c.elect()
			}
			if first := 1 + random.Uint32N(400); random.IntN(15) == 0 {
				command = buildFloorChange(first, 500-first, 1+random.Uint32N(100))
			}
			if command == nil {
				c.run(c.interval)
			} else if !errors.Is(c.step(command), control.ErrDeferred) { // It is refused beyond capacity.
				command = nil
			}
			for window := c.now.Window(); window <= c.now.Window()+2; window++ {
				increased, usable := false, uint64(0)
				for shard, view := range adopted {
					sum := sumShard(c.catalog, shard, window)
					increased = increased || sum > sumShard(before, shard, window)
					if max(c.now, window.Start()) <= view.GetLeaseEnd(protocol.ShardID(shard)) {
						sum = max(sum, sumShard(view, shard, window))
					}
					usable += sum
				}
				capacity := c.catalog.Models[0].LiveCapacityRPS
				require.LessOrEqual(t, c.catalog.Models[0].ReservedRPS, capacity, "seed %d", seed)
				require.True(t, !increased || usable <= capacity, "seed %d: %d usable of %d", seed, usable, capacity)
			}
			if shard := random.IntN(12); shard < len(adopted) {
				adopted[shard] = c.catalog
				c.leader.HandleShardReport(
					protocol.ShardReport{Shard: protocol.ShardID(shard), PlansVersion: c.catalog.PlansVersion},
				)
			}
		}
	}
}

func TestDelayedHeartbeatProlongsNoLease(t *testing.T) {
	for _, delay := range []time.Duration{900 * time.Millisecond, 1500 * time.Millisecond, 2500 * time.Millisecond} {
		c := newCluster(t, 1, 2)
		last := &protocol.Heartbeats{SentAt: c.catalog.Elapsed, Workers: []protocol.Heartbeat{{Incarnation: 1}}}
		c.alive[0] = false
		c.run(delay)
		c.leader.HandleHeartbeats(last)
		c.run(300 * time.Millisecond)
		c.elect()
		c.run(max(1700*time.Millisecond-delay, 0))
		require.EqualValues(t, 1, c.catalog.GetModel(1).LiveWorkers, "delay %v", delay)
	}
}

func TestRepeatedSendTimeProlongsNoLeaseAcrossAnElection(t *testing.T) {
	for roundOffset := range 3 {
		c := newCluster(t, 1, 2)
		c.run(time.Duration(roundOffset) * control.StepInterval)
		c.alive[0] = false
		last := &protocol.Heartbeats{SentAt: c.catalog.Elapsed, Workers: []protocol.Heartbeat{{Incarnation: 1}}}
		for range 2 {
			c.leader.HandleHeartbeats(last)
			c.run(300 * time.Millisecond)
		}
		c.elect()
		c.run(1100 * time.Millisecond)
		require.EqualValues(t, 1, c.catalog.GetModel(1).LiveWorkers, "round offset %d", roundOffset)
	}
}

func TestWorkersGetTimeToReconnectAfterAnOutage(t *testing.T) {
	c := newCluster(t, 1, 2)
	c.alive[0] = false
	c.run(time.Second)
	c.now = c.now.Add(10 * time.Second)
	for range 3 {
		c.elect()
		c.run(500 * time.Millisecond)
	}
	require.EqualValues(t, 2, c.catalog.GetModel(1).LiveWorkers)
	c.run(500 * time.Millisecond)
	require.EqualValues(t, 1, c.catalog.GetModel(1).LiveWorkers)
}

func TestWorkerThatReceivesNoAnswersExpires(t *testing.T) {
	for electionStep := range 20 {
		c := newCluster(t, 1, 2)
		c.alive[0] = false
		host := core.NewHost(core.NewDefaultLimits(), func() protocol.Incarnation { return 1 })
		host.ObserveLeaseClock(c.now, c.catalog.Elapsed)
		for step := range 20 {
			if step == electionStep {
				c.elect()
			}
			c.leader.HandleHeartbeats(
				&protocol.Heartbeats{SentAt: host.EstimateLeaseClock(c.now), Workers: []protocol.Heartbeat{{Incarnation: 1}}},
			)
			c.run(control.StepInterval)
		}
		require.EqualValues(t, 1, c.catalog.GetModel(1).LiveWorkers, "election at step %d", electionStep)
	}
}

func TestElectionShortensNoLease(t *testing.T) {
	for stepCount := range 3 {
		c := newCluster(t, 1, 1)
		c.run(time.Duration(stepCount) * control.StepInterval)
		c.alive[0] = false
		c.elect()
		c.run(1300 * time.Millisecond)
		require.EqualValues(t, 1, c.catalog.GetModel(1).LiveWorkers, "election after %d steps", stepCount)
	}
}

func TestLeaderWithAnOverdueCommitAnswersNoHeartbeat(t *testing.T) {
	c := newCluster(t, 1, 1)
	sequencer := control.NewSequencer(c.catalog, 0)
	summary := &protocol.HeartbeatSummary{
		Processes: []protocol.Heartbeats{{Workers: []protocol.Heartbeat{{Incarnation: 1}}}},
	}
	change, err := sequencer.BeginStep(0, c.now, 0, nil)
	require.NoError(t, err)
	sequencer.FinishStep(c.catalog.Apply(change))
	require.NotNil(t, sequencer.AnswerSummary(control.StepInterval, 0, summary))
	require.Nil(t, sequencer.AnswerSummary(2*control.StepInterval, 0, summary))
}

func TestLeaderListensBeforeItExpiresAWorkerAfterAShortOutage(t *testing.T) {
	c := newCluster(t, 1, 2)
	c.alive[0] = false
	c.run(1200 * time.Millisecond)
	c.elect()
	c.interval = 800 * time.Millisecond
	require.NoError(t, c.step(nil))
	c.interval = control.StepInterval
	c.run(300 * time.Millisecond)
	require.EqualValues(t, 2, c.catalog.GetModel(1).LiveWorkers)
	c.run(control.StepInterval)
	require.EqualValues(t, 1, c.catalog.GetModel(1).LiveWorkers)
}

func TestSlowCommitsKeepNoDeadWorker(t *testing.T) {
	c := newCluster(t, 1, 2)
	c.alive[0], c.interval = false, 600*time.Millisecond
	c.run(6 * time.Second)
	require.EqualValues(t, 1, c.catalog.GetModel(1).LiveWorkers)
}

func TestStepsAreShorterWhileClusterTimeCatchesUp(t *testing.T) {
	c := newCluster(t, 1, 0)
	for correction, expected := range map[time.Duration]time.Duration{5 * time.Millisecond: control.StepInterval, 10 * time.Millisecond: 40 * time.Millisecond} {
		sequencer := control.NewSequencer(c.catalog, 0)
		_, err := sequencer.BeginStep(control.StepInterval, c.now.Add(control.StepInterval+correction), 0, nil)
		require.NoError(t, err)
		require.Equal(t, expected, sequencer.GetNextStepTime()-control.StepInterval, "correction %v", correction)
	}
}
