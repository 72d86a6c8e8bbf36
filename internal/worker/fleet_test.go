package worker

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

// fleetVariable makes the test binary run as a worker process: "NAME COUNT GOMAXPROCS GUARD CREDENTIALS".
const fleetVariable = "WORKER_BENCHMARK_PROCESS"

func TestMain(m *testing.M) {
	if value := os.Getenv(fleetVariable); value != "" {
		if err := runFleetProcess(value); err != nil {
			panic(err)
		}
		return
	}
	m.Run()
}

func runFleetProcess(value string) (err error) {
	config := newTestConfig(make([]string, 1), nil)
	var maxProcs int
	var directory string
	if _, err = fmt.Sscanf(
		value,
		"%s %d %d %s %q",
		&config.Name,
		&config.Count,
		&maxProcs,
		&config.Guards[0],
		&directory,
	); err != nil {
		return err
	}
	runtime.GOMAXPROCS(maxProcs)
	if config.Credentials, err = pki.Load(directory); err != nil {
		return err
	}
	config.Slots = 16
	return Run(context.Background(), config)
}

// BenchmarkFleet offers 180,000 requests/s to 2,000 simulated workers in separate
// processes, and reports their CPU time. Run it with -benchtime 900000x.
func BenchmarkFleet(b *testing.B) {
	for _, shape := range [][3]int{{40, 64, 4}, {40, 64, 1}, {16, 64, 1}, {8, 64, 1}, {4, 64, 2}, {4, 8, 1}} {
		b.Run(fmt.Sprintf("processes=%d/gateways=%d/gomaxprocs=%d", shape[0], shape[1], shape[2]), func(b *testing.B) {
			runFleet(b, shape[0], shape[1], shape[2])
		})
	}
}

func runFleet(b *testing.B, processCount, gatewayCount, maxProcs int) {
	const workerCount, requestsPerSecond, openAssignments = 2000, 180_000, 100_000
	guards := startFakeGuards(b, 1)
	directory := guards.authority.IssueDirectory(pki.RoleWorker, "w")
	var processes []procfs.Proc
	for index := range processCount {
		command := exec.Command(os.Args[0])
		command.Env = []string{
			fmt.Sprintf(
				"%s=w%d %d %d %s %q",
				fleetVariable,
				index,
				workerCount/processCount,
				maxProcs,
				guards.addresses[0],
				directory,
			),
		}
		require.NoError(b, command.Start())
		b.Cleanup(func() { _ = command.Process.Signal(syscall.SIGKILL); _ = command.Wait() })
		process, err := procfs.NewProc(command.Process.Pid)
		require.NoError(b, err)
		processes = append(processes, process)
	}
	sumCPUSeconds := func() (seconds float64) {
		for _, process := range processes {
			stat, err := process.Stat()
			require.NoError(b, err)
			seconds += stat.CPUTime()
		}
		return seconds
	}
	var workers []protocol.Heartbeat
	guards.waitUntil("registrations", func() bool {
		workers = slices.Collect(maps.Values(guards.workers))
		return len(workers) == workerCount
	})

	var completed, answered atomic.Int64
	endpoint := newEndpoint(guards.authority, pki.RoleGateway)
	conns := make([]map[string]*transport.Conn, gatewayCount)
	for gateway := range conns {
		conns[gateway] = map[string]*transport.Conn{}
		for _, hosted := range workers {
			if address := hosted.Registration.Address; conns[gateway][address] == nil {
				conn, err := endpoint.Dial(b.Context(), address, pki.RoleWorker)
				require.NoError(b, err)
				b.Cleanup(conn.Close)
				conns[gateway][address] = conn
				go countResults(conn, &completed, &answered)
			}
		}
	}

	// Each sender serves its share of the gateways, and writes once a millisecond.
	const senderCount = 8
	cpuBefore, start := sumCPUSeconds(), time.Now()
	b.ResetTimer()
	var senders sync.WaitGroup
	for sender := range senderCount {
		senders.Go(func() {
			random := rand.New(rand.NewPCG(uint64(sender), 0))
			dispatch := workertest.NewDispatch(
				0,
				0,
				`{"model":"sim","messages":[{"role":"user","content":"`+strings.Repeat("x", 256)+`"}]}`,
			)
			dispatch.Shard = protocol.ShardID(sender)
			unflushed := map[*transport.Conn]bool{}
			for id := sender + 1; id <= b.N; time.Sleep(time.Millisecond) {
				for due := min(int(time.Since(start).Seconds()*requestsPerSecond), b.N); id <= due; id += senderCount {
					hosted := &workers[random.IntN(workerCount)]
					conn := conns[sender+senderCount*random.IntN(gatewayCount/senderCount)][hosted.Registration.Address]
					dispatch.Handle = uint64(id)
					dispatch.Ticket = protocol.DecisionID(id)
					dispatch.Worker = hosted.Incarnation
					dispatch.Assignment.ID, dispatch.Assignment.Watermark = protocol.AssignmentID(
						id,
					), protocol.AssignmentID(
						max(id-openAssignments, 1),
					)
					conn.Enqueue(protocol.FrameDispatch, dispatch)
					unflushed[conn] = true
				}
				for conn := range unflushed {
					conn.Flush()
				}
				clear(unflushed)
			}
		})
	}
	senders.Wait()
	guards.waitUntil("results", func() bool { return answered.Load() == int64(b.N) })
	b.StopTimer()
	b.ReportMetric((sumCPUSeconds()-cpuBefore)*1e6/float64(b.N), "worker-cpu-µs/op")
	b.ReportMetric(float64(completed.Load())/b.Elapsed().Seconds(), "completed/s")
	b.ReportMetric(float64(int64(b.N)-completed.Load()), "failed")
}

func countResults(conn *transport.Conn, completed, answered *atomic.Int64) {
	var result protocol.Result
	for {
		if _, payload, err := conn.Read(); err != nil || codec.Decode(payload, &result) != nil {
			return
		}
		if result.Outcome.Billed {
			completed.Add(1)
		}
		answered.Add(1)
	}
}
