// Package virtualcluster runs the product's worker state machine and simulator in virtual time, for tests and
// experiments on scheduling. The network and the log are delays. The caller supplies the load and the decisions.
package virtualcluster

import (
	"math/rand/v2"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/executionlog"
	"github.com/floorguard/floorguard/internal/worker/simulator"
	"github.com/floorguard/floorguard/internal/worker/timerheap"
)

const (
	// Model is the only model.
	Model protocol.ModelID = 1
	// StartTime is the time at which a cluster starts.
	StartTime protocol.Time = 1_800_000_000e6
	// NetworkDelay is one hop.
	NetworkDelay = 200 * time.Microsecond
	// TickInterval is how often a shard leader calls its scheduler's Tick.
	TickInterval = 5 * time.Millisecond
)

// Config describes a Cluster.
type Config struct {
	Seed uint64
	// CommitDelay is the longest commit.
	CommitDelay time.Duration
	Workers     []catalog.Worker
	Simulator   simulator.Config
	Recorder    executionlog.Recorder
	// HandleResult receives each worker's result when it reaches the guard.
	HandleResult func(handle uint64, state protocol.JobState, outcome *protocol.Outcome)
}

// Cluster is the clock, the log's delay and the workers. It is not safe for concurrent use.
type Cluster struct {
	Now       protocol.Time
	Random    *rand.Rand
	Simulator *simulator.Simulator

	config     Config
	events     timerheap.Heap[event]
	host       *core.Host
	session    *core.Session
	lastCommit protocol.Time
}

type event struct {
	timer timerheap.Timer[event]
	run   func()
}

// New returns a cluster at StartTime. The IDs of config.Workers must count from 1.
func New(config Config) *Cluster {
	c := &Cluster{Now: StartTime, Random: rand.New(rand.NewPCG(config.Seed, 0)), config: config}
	limits := core.NewDefaultLimits()
	limits.ResultCacheBytes = 0
	limits.ResultRetention = 0 // No gateway acknowledges results, so retained ones would fill MaxUnfetchedBytes.
	var incarnation protocol.Incarnation
	c.host = core.NewHost(limits, func() protocol.Incarnation {
		incarnation++
		return incarnation
	})
	c.session = core.NewSession(resultSender{c})
	config.Simulator.Seed = config.Seed
	c.Simulator = simulator.New(config.Simulator, c.host, config.Recorder)
	for _, worker := range config.Workers {
		c.Simulator.AddWorker(worker.Registration)
	}
	return c
}

// Schedule calls run after delay.
func (c *Cluster) Schedule(delay time.Duration, run func()) {
	added := &event{run: run}
	added.timer.Owner = added
	c.events.Schedule(&added.timer, c.Now.Add(delay))
}

// RunTicks calls tick now, and then every TickInterval.
func (c *Cluster) RunTicks(tick func()) {
	tick()
	c.Schedule(TickInterval, func() { c.RunTicks(tick) })
}

// Step advances Now to the next deadline, and runs the workers and at most one scheduled function.
func (c *Cluster) Step() {
	c.Now = max(c.Now, min(c.events.GetNextDeadline(), c.host.GetNextDeadline(), c.Simulator.GetNextDeadline()))
	c.Simulator.Advance(c.Now)
	c.host.Advance(c.Now)
	due := c.events.PopExpired(c.Now)
	if due != nil {
		due.run()
	}
}

// DrawCommitDelay returns the time until a record proposed now is known to its gateway. Records commit in order.
func (c *Cluster) DrawCommitDelay() time.Duration {
	delay := time.Duration(float64(c.config.CommitDelay) * (0.7 + 0.3*c.Random.Float64()))
	c.lastCommit = max(c.lastCommit, c.Now.Add(delay))
	return c.lastCommit.Sub(c.Now) + NetworkDelay
}

// Dispatch delivers message to a worker at once. It sets message.Worker.
func (c *Cluster) Dispatch(id protocol.WorkerID, message *protocol.Dispatch) {
	message.Worker = c.host.GetWorkers()[id-1].Incarnation
	c.host.HandleDispatch(c.Now, c.session, message)
}

// Stop delivers message to a worker at once. It sets message.Incarnation.
func (c *Cluster) Stop(id protocol.WorkerID, message *protocol.Stop) {
	message.Incarnation = c.host.GetWorkers()[id-1].Incarnation
	c.host.HandleStop(c.Now, c.session, message)
}

// resultSender carries the workers' results over two hops to Config.HandleResult.
type resultSender struct{ cluster *Cluster }

// Send implements core.Sender.
func (s resultSender) Send(_ protocol.Frame, message codec.Codable) {
	if sent, isResult := message.(*protocol.Result); isResult {
		result := *sent
		s.cluster.Schedule(2*NetworkDelay, func() {
			s.cluster.config.HandleResult(result.Handle, result.State, &result.Outcome)
		})
	}
}

// Tenant is a tenant of BuildCatalog. With a FloorRPS it has a contract; a Burst of 0 is the default.
type Tenant struct {
	Name                    string
	Shard                   protocol.ShardID
	Weight, FloorRPS, Burst uint32
	Deadline                time.Duration
}

// BuildCatalog returns a catalog of one model, whose workers and tenants have IDs that count from 1.
func BuildCatalog(model string, shardCount int, workers []protocol.Registration, tenants []Tenant) *catalog.Catalog {
	change := &catalog.Change{
		Version:      1,
		Settings:     []catalog.Settings{catalog.DefaultSettings},
		PlansVersion: 1,
		Plans:        catalog.Plans{{}},
		Models:       []catalog.Model{{ID: Model, Name: model}},
		LastWorkerID: protocol.WorkerID(len(workers)),
	}
	for shard := range shardCount {
		change.Shards = append(change.Shards, catalog.Shard{ID: protocol.ShardID(shard)})
	}
	for index, registration := range workers {
		registration.Model = model
		worker := catalog.Worker{ID: protocol.WorkerID(index + 1), ModelID: Model, Registration: registration}
		change.Workers = append(change.Workers, worker)
		change.Models[0].LiveWorkers++
		change.Models[0].LiveSlots += uint64(registration.Slots)
		change.Models[0].LiveCapacityRPS += uint64(registration.CapacityRPS)
	}
	for index, tenant := range tenants {
		id := protocol.TenantID(index + 1)
		entry := catalog.Tenant{ID: id, Name: tenant.Name, Shard: tenant.Shard, Weight: max(tenant.Weight, 1)}
		change.Tenants = append(change.Tenants, entry)
		if tenant.FloorRPS > 0 {
			change.Plans[0].Contracts = append(change.Plans[0].Contracts, tenant.buildContract(id))
		}
	}
	return new(catalog.Catalog).Apply(change)
}

func (t *Tenant) buildContract(id protocol.TenantID) catalog.Contract {
	contract := catalog.Contract{
		Tenant:          id,
		Model:           Model,
		FloorRPS:        t.FloorRPS,
		ReservedRPS:     t.FloorRPS,
		MaxRequestBytes: 1 << 20,
		Deadline:        t.Deadline,
		Burst:           t.Burst,
	}
	if t.Burst == 0 {
		contract.Burst = catalog.GetDefaultBurst(t.FloorRPS)
	}
	return contract
}
