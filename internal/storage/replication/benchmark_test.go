package replication_test

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/base/cputime"
	"github.com/floorguard/floorguard/internal/storage/replication"
	"github.com/floorguard/floorguard/internal/tools/quantile"
)

// The benchmarks run three replicas in one process, on one disk, with an in-memory network.

func discardLogs(config *replication.Config) { config.Logger = slog.New(slog.DiscardHandler) }

func reportPercentiles(b *testing.B, durations []time.Duration, percentiles ...float64) {
	slices.Sort(durations)
	for _, percentile := range percentiles {
		duration := quantile.Get(durations, percentile/100)
		b.ReportMetric(duration.Seconds()*1000, fmt.Sprintf("p%g-ms", percentile))
	}
}

// generateEntry returns data of which half is random, so that it compresses as records with IDs do.
func generateEntry(size int) []byte {
	data := make([]byte, size)
	for offset := 0; offset+16 <= size; offset += 16 {
		binary.LittleEndian.PutUint64(data[offset:], rand.Uint64())
	}
	return data
}

// BenchmarkCommit measures Propose to Apply on the leader, sealing and snapshots included.
func BenchmarkCommit(b *testing.B) {
	for _, shape := range []struct{ entryBytes, inflightCount int }{{128, 1}, {8 << 10, 2}, {128 << 10, 4}} {
		b.Run(fmt.Sprintf("bytes=%d/inflight=%d", shape.entryBytes, shape.inflightCount), func(b *testing.B) {
			applied := make(chan struct{}, shape.inflightCount)
			c := startCluster(b, threeVoters, nil, func(config *replication.Config, machine *listMachine) {
				discardLogs(config)
				config.WatermarkFile = config.Directory + ".watermark"
				config.MinSilence, config.DiskStallTimeout = 5*time.Second, time.Minute
				machine.onApply = func([]byte) {
					if machine.getTenure() != 0 {
						applied <- struct{}{}
					}
				}
			})
			var entries [][]byte
			for range 4 << 20 / shape.entryBytes {
				entries = append(entries, generateEntry(shape.entryBytes))
			}
			leader := c.waitForLeader()
			tenure, startCPU := leader.machine.getTenure(), cputime.Get()
			var startTimes []time.Time
			var latencies []time.Duration
			b.SetBytes(int64(shape.entryBytes))
			tenureCheck := time.Tick(time.Second)
			for b.Loop() {
				for len(startTimes)-len(latencies) < shape.inflightCount {
					startTimes = append(startTimes, time.Now())
					leader.Propose(tenure, entries[len(startTimes)%len(entries)])
				}
				for waiting := true; waiting; {
					select {
					case <-applied:
						waiting = false
					case <-tenureCheck:
						require.Equal(b, tenure, leader.machine.getTenure(), "the leader changed, which voids the run")
					}
				}
				latencies = append(latencies, time.Since(startTimes[len(latencies)]))
			}
			b.ReportMetric(float64((cputime.Get()-startCPU).Microseconds())/float64(b.N), "cpu-µs/op")
			reportPercentiles(b, latencies, 50, 99, 99.9, 100)
		})
	}
}

// BenchmarkFailover measures the longest gap between commits around one fault of the leader, in a
// new group each time, with a proposal every millisecond. Run it with -benchtime 20x.
func BenchmarkFailover(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(leaderFaults)) {
		b.Run(name, func(b *testing.B) {
			var stalls []time.Duration
			for b.Loop() {
				stalls = append(stalls, measureFailover(b, leaderFaults[name]))
			}
			reportPercentiles(b, stalls, 0, 50, 100)
		})
	}
}

func measureFailover(b *testing.B, inject func(*cluster, *replica) func()) time.Duration {
	start := time.Now()
	var appliedAt, longestStall atomic.Int64
	c := startCluster(b, threeVoters, nil, func(config *replication.Config, machine *listMachine) {
		discardLogs(config)
		machine.onApply = func([]byte) {
			if machine.getTenure() != 0 {
				now := int64(time.Since(start))
				longestStall.Store(max(longestStall.Load(), now-appliedAt.Swap(now)))
			}
		}
	})
	defer func() { c.stopReplicas(c.listRunning()...) }()
	proposeFor := func(duration time.Duration) {
		for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Millisecond) {
			for _, r := range c.listRunning() {
				r.Propose(r.machine.getTenure(), []byte("value"))
			}
		}
	}
	proposeFor(250*time.Millisecond + rand.N(10*time.Millisecond))
	leader := c.waitForLeader()
	longestStall.Store(0)
	repair := inject(c, leader)
	defer repair()
	proposeFor(400 * time.Millisecond)
	return max(time.Duration(longestStall.Load()), time.Since(start)-time.Duration(appliedAt.Load()))
}

// BenchmarkIdle measures the CPU time of three replicas without proposals.
func BenchmarkIdle(b *testing.B) {
	c := startCluster(b, threeVoters, nil, func(config *replication.Config, _ *listMachine) { discardLogs(config) })
	c.waitForLeader()
	startCPU := cputime.Get()
	for b.Loop() {
		time.Sleep(100 * time.Millisecond)
	}
	b.ReportMetric(100*(cputime.Get()-startCPU).Seconds()/b.Elapsed().Seconds(), "%core")
}

// BenchmarkRestart measures Open to Lead of a single voter with a short and a long log.
func BenchmarkRestart(b *testing.B) {
	for _, logBytes := range []int{60 << 20, 1084 << 20} {
		b.Run(fmt.Sprintf("log=%dMiB", logBytes>>20), func(b *testing.B) {
			applied := make(chan struct{}, 1)
			c := startCluster(b, []uint64{1}, nil, func(config *replication.Config, machine *listMachine) {
				discardLogs(config)
				machine.onApply = func([]byte) {
					if machine.getTenure() != 0 {
						applied <- struct{}{}
					}
				}
			})
			leader, entry := c.waitForLeader(), generateEntry(128<<10)
			for range logBytes / len(entry) {
				leader.Propose(leader.machine.getTenure(), entry)
				<-applied
			}
			require.NoError(b, leader.SealSegment(b.Context()))
			for b.Loop() {
				c.stopReplicas(c.listRunning()...)
				c.startReplica(1)
				c.waitForLeader()
			}
		})
	}
}
