package replication_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/replication"
	"github.com/floorguard/floorguard/internal/storage/wal"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

const testTimeout = 60 * time.Second

// listMachine is a state machine that stores every applied entry.
type listMachine struct {
	mutex         sync.Mutex
	values        []string
	tenure        uint64
	restoreCount  int
	importedBulk  string
	applyCount    int
	onApply       func(data []byte) // replaces storing, for benchmarks
	onImportBulk  func()
	restoreFailed error
}

func (m *listMachine) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
}

func (m *listMachine) Apply(_ uint64, data []byte) error {
	if m.onApply != nil {
		m.onApply(data)
		return nil
	}
	m.update(func() { m.values, m.applyCount = append(m.values, string(data)), m.applyCount+1 })
	return nil
}

func (m *listMachine) Lead(tenure uint64) { m.update(func() { m.tenure = tenure }) }

func (m *listMachine) StepDown() { m.update(func() { m.tenure = 0 }) }

func (m *listMachine) Snapshot() func(io.Writer) error {
	values := m.getValues()
	return func(writer io.Writer) error { return json.NewEncoder(writer).Encode(values) }
}

func (m *listMachine) Restore(reader io.Reader) error {
	var values []string
	err := errors.Join(json.NewDecoder(reader).Decode(&values), m.restoreFailed)
	m.update(func() { m.values, m.restoreCount = values, m.restoreCount+1 })
	return err
}

func (m *listMachine) ExportBulk(writer io.Writer) error {
	_, err := io.WriteString(writer, "bulk data")
	return err
}

func (m *listMachine) ImportBulk(reader io.Reader) error {
	if m.onImportBulk != nil {
		m.onImportBulk()
	}
	data, err := io.ReadAll(reader)
	m.update(func() { m.importedBulk = string(data) })
	return err
}

func (m *listMachine) getValues() (values []string) {
	m.update(func() { values = slices.Clone(m.values) })
	return values
}

func (m *listMachine) getTenure() (tenure uint64) {
	m.update(func() { tenure = m.tenure })
	return tenure
}

type packet struct {
	from uint64
	data []byte
}

// replica is one run of a member, and its Network.
type replica struct {
	*replication.Group
	id      uint64
	cluster *cluster
	machine *listMachine
	faults  *wal.Faults
	inbox   chan packet
}

func (r *replica) Send(to uint64, message []byte) {
	if peer := r.cluster.getReachable(r.id, to); peer != nil {
		select {
		case peer.inbox <- packet{from: r.id, data: bytes.Clone(message)}:
		default:
		}
	}
}

func (r *replica) OpenStream(_ context.Context, to uint64) (net.Conn, error) {
	peer := r.cluster.getReachable(r.id, to)
	if peer == nil {
		return nil, fmt.Errorf("member %d is unreachable", to)
	}
	client, server := net.Pipe()
	go peer.ServeStream(r.id, server)
	return client, nil
}

// cluster runs replicas in this process, on real files and an in-memory network.
type cluster struct {
	t         testing.TB
	root      string
	configure func(*replication.Config, *listMachine)
	expected  []string // the acknowledged values

	mutex    sync.RWMutex
	replicas map[uint64]*replica
	isCut    func(from, to uint64) bool
}

// useSmallSegments makes a few dozen entries seal segments and take snapshots.
func useSmallSegments(config *replication.Config, _ *listMachine) {
	config.SegmentBytes, config.SnapshotBytes = 4<<10, 8<<10
}

func startCluster(
	t testing.TB,
	voters, nonVoters []uint64,
	configure func(*replication.Config, *listMachine),
) *cluster {
	c := &cluster{
		t:         t,
		root:      t.TempDir(),
		configure: configure,
		replicas:  map[uint64]*replica{},
		expected:  []string{"first"},
	}
	t.Cleanup(func() { c.stopReplicas(c.listRunning()...) })
	for _, id := range slices.Concat(voters, nonVoters) {
		config := replication.BootstrapConfig{
			Group:      7,
			Self:       id,
			Voters:     voters,
			NonVoters:  nonVoters,
			FirstEntry: []byte("first"),
		}
		require.NoError(t, replication.Bootstrap(c.getDirectory(id), config))
		c.startReplica(id)
	}
	return c
}

func (c *cluster) getDirectory(id uint64) string { return filepath.Join(c.root, fmt.Sprint(id)) }

func (c *cluster) openReplica(id uint64, options ...func(*replication.Config)) (*replica, error) {
	r := &replica{id: id, cluster: c, machine: &listMachine{}, faults: &wal.Faults{}, inbox: make(chan packet, 4096)}
	config := replication.Config{
		Group: 7, Self: id, Directory: c.getDirectory(id), StateMachine: r.machine, Network: r, Faults: r.faults,
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("member", id),
	}
	if c.configure != nil {
		c.configure(&config, r.machine)
	}
	for _, option := range options {
		option(&config)
	}
	var err error
	if r.Group, err = replication.Open(config); err != nil {
		return nil, err
	}
	go func() {
		for {
			select {
			case p := <-r.inbox:
				r.Receive(p.from, p.data)
			case <-r.Done():
				return
			}
		}
	}()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.replicas[id] = r
	return r, nil
}

func (c *cluster) startReplica(id uint64, options ...func(*replication.Config)) *replica {
	r, err := c.openReplica(id, options...)
	require.NoError(c.t, err)
	return r
}

func (c *cluster) stopReplicas(replicas ...*replica) {
	for _, r := range replicas {
		c.mutex.Lock()
		delete(c.replicas, r.id)
		c.mutex.Unlock()
		for _, peer := range c.listRunning() {
			peer.ReportDisconnect(r.id)
		}
		require.NoError(c.t, r.Close())
	}
}

func (c *cluster) getReachable(from, to uint64) *replica {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.replicas[from] == nil || (c.isCut != nil && c.isCut(from, to)) {
		return nil
	}
	return c.replicas[to]
}

func (c *cluster) setPartition(isCut func(from, to uint64) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isCut = isCut
}

func (c *cluster) listRunning(excluded ...*replica) (replicas []*replica) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, r := range c.replicas {
		if !slices.Contains(excluded, r) {
			replicas = append(replicas, r)
		}
	}
	slices.SortFunc(replicas, func(a, b *replica) int { return int(a.id) - int(b.id) })
	return replicas
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	testsupport.WaitUntil(c.t, testTimeout, time.Millisecond, description, condition)
}

// waitForLeader returns the replica with the newest tenure.
func (c *cluster) waitForLeader(excluded ...*replica) (leader *replica) {
	c.t.Helper()
	c.waitUntil("a replica leads", func() bool {
		var newest uint64
		for _, r := range c.listRunning(excluded...) {
			if tenure := r.machine.getTenure(); tenure > newest {
				leader, newest = r, tenure
			}
		}
		return newest != 0
	})
	return leader
}

// callLeader repeats call while it fails because the leader changed.
func (c *cluster) callLeader(call func(leader *replica) error) (err error) {
	c.waitUntil("the leader is stable", func() bool {
		err = call(c.waitForLeader())
		return !errors.Is(err, replication.ErrNotLeader)
	})
	return err
}

// commitValues commits count new values, each exactly once, whatever elections intervene.
func (c *cluster) commitValues(count int, excluded ...*replica) {
	c.t.Helper()
	for range count {
		value := fmt.Sprintf("value %d", len(c.expected))
		var proposedTenure uint64
		c.waitUntil(value+" is committed", func() (committed bool) {
			leader := c.waitForLeader(excluded...)
			var tenure uint64
			leader.machine.update(func() {
				tenure = leader.machine.tenure
				committed = slices.Contains(leader.machine.values, value)
			})
			if !committed && tenure > proposedTenure {
				proposedTenure = tenure
				leader.Propose(tenure, []byte(value))
			}
			return committed
		})
		c.expected = append(c.expected, value)
	}
}

func (c *cluster) waitForConvergence() {
	c.t.Helper()
	for _, r := range c.listRunning() {
		c.waitUntil(fmt.Sprintf("member %d has caught up", r.id), func() bool {
			return !r.GetStatus().Recovering && len(r.machine.getValues()) >= len(c.expected)
		})
		require.Equal(c.t, c.expected, r.machine.getValues())
	}
}

// waitForHistory waits until the files of r hold a verified history of all acknowledged values.
func (c *cluster) waitForHistory(r *replica, archives ...string) {
	c.t.Helper()
	directories := append(archives, c.getDirectory(r.id))
	var values []string
	c.waitUntil(fmt.Sprintf("member %d has the whole history", r.id), func() bool {
		_, verifyError := wal.Verify(c.t.Context(), directories...)
		reader, err := wal.OpenReader(directories...)
		if verifyError != nil || err != nil {
			return false
		}
		values = nil
		for _, segment := range reader.Segments {
			entries, err := segment.Read()
			require.NoError(c.t, err)
			for _, entry := range entries {
				values = append(values, string(entry.Data))
			}
		}
		return len(values) >= len(c.expected)
	})
	require.Equal(c.t, c.expected, values)
}

func (c *cluster) listFiles(id uint64, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.getDirectory(id), pattern))
	require.NoError(c.t, err)
	return paths
}

func (c *cluster) wipeDirectory(id uint64) { require.NoError(c.t, os.RemoveAll(c.getDirectory(id))) }
