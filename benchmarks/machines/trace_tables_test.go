package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/gateway"
	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

func TestTraceAddsUpDespiteADriftingClientClock(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	m := &machine{record: machineRecord{ClockProbes: [2]clockProbe{
		{At: start, Offset: 30 * time.Millisecond}, {At: start.Add(100 * time.Second), Offset: 50 * time.Millisecond},
	}}}
	sentAt := start.Add(50 * time.Second)
	sample := gateway.HopSample{Arrival: sentAt.Add(43 * time.Millisecond), Execution: 40 * time.Millisecond}
	sample.Hops[lifecycle.HopAdmissionTrip] = 10 * time.Millisecond
	attempt := history.Attempt{Scheduled: sentAt.UnixMicro() - 1000, Lag: 1000, Latency: 59_000}

	built := m.buildTrace(&history.Run{Start: start.UnixMicro(), Gateways: []string{"gateway-1"}}, &attempt, &sample)

	require.Equal(t, 3*time.Millisecond, built.Hops[hopToGateway])
	require.Equal(t, 5*time.Millisecond, built.Hops[hopToClient])
	require.Equal(t, 19*time.Millisecond, built.getAddedLatency())
}

func TestReportBlamesOnlyStealOnTheSlowHopDuringTheRequest(t *testing.T) {
	const duration = 10 * time.Second
	buildRecord := func(host string, stolenAt time.Duration) machineRecord {
		record := machineRecord{Host: host, Roles: host, Usages: make([]usage, duration/usageInterval)}
		for index := range record.Usages {
			record.Usages[index] = usage{idleSeconds: 1, elapsedSeconds: usageInterval.Seconds()}
		}
		record.Usages[stolenAt/usageInterval][stealSeconds] = 1
		return record
	}
	s := measurement{
		Phases: []measuredPhase{{Name: "peak", End: duration, RequestRate: 40}},
		Machines: []machineRecord{
			buildRecord("client", 2*time.Second),
			buildRecord("worker", time.Second),
			buildRecord("gateway", 0),
		},
		HostsByNode: map[string]string{"gateway-1": "gateway", "worker-1": "worker"},
		FaultTimes:  []time.Duration{8 * time.Second},
	}
	for index := range 400 {
		next := trace{
			Scheduled:  time.Duration(index) * duration / 400,
			ClientHost: "client",
			Gateway:    "gateway-1",
			Worker:     "worker-1",
		}
		switch next.Scheduled {
		case time.Second, 2 * time.Second, 2025 * time.Millisecond, 8500 * time.Millisecond:
			next.Hops[firstGatewayHop+int(lifecycle.HopWorkerTrip)] = 100 * time.Millisecond
		}
		s.Machines[0].Traces = append(s.Machines[0].Traces, next)
	}
	directory := t.TempDir()
	require.NoError(t, writeGob(filepath.Join(directory, measurementFileName), s))

	require.NoError(t, writeReports(directory))

	report, err := os.ReadFile(filepath.Join(directory, "hops.txt"))
	require.NoError(t, err)
	for _, row := range []string{`worker_trip +0\.0 +0\.0 +100\.0 `, `none of these +2 `, `steal on the worker +1 `, `a fault +1 `} {
		require.Regexp(t, row, string(report))
	}
}
