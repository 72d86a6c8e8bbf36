package worker

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

// longRequest takes minutes on the default simulator.
const longRequest = `{"max_tokens":60000}`

func TestHostedWorkersServeDispatchesAndStops(t *testing.T) {
	t.Parallel()
	guards, logFile := startFakeGuards(t, 1), filepath.Join(t.TempDir(), "executions.jsonl")
	process := guards.startWorker(func(config *Config) {
		config.Count = 3
		config.ExecutionLog = logFile
	})
	hosted := guards.waitForWorker("w-3", protocol.WorkerHealthy)
	require.True(t, process.isReady())
	gateway := guards.dialWorker(pki.RoleGateway, hosted.Registration.Address)
	guard := guards.dialWorker(pki.RoleGuard, hosted.Registration.Address)

	gateway.Send(protocol.FrameDispatch, workertest.NewDispatch(hosted.Incarnation, 1, `{"user":"u1"}`))
	require.Contains(t, string(readResult(t, gateway).Body), `"chat.completion"`)
	startJob(t, gateway, workertest.NewDispatch(hosted.Incarnation, 2, longRequest))
	gateway.Close()
	guard.Send(
		protocol.FrameStop,
		&protocol.Stop{Incarnation: hosted.Incarnation, Ticket: 2, Assignment: 2, Reason: protocol.StopCancel},
	)
	var reply protocol.StopReply
	readFrame(t, guard, protocol.FrameStopReply, &reply)
	require.Equal(t, protocol.JobRunning, reply.State, "a job outlives its gateway")
	readFrame(t, guard, protocol.FrameStopReply, &reply)
	require.Equal(t, protocol.CodeCancelled, reply.Outcome.Cause)

	metrics := process.callOps(http.MethodGet, "/metrics", "").Body.String()
	require.Contains(t, metrics, "floorguard_worker_slots 6\n")
	require.Contains(t, metrics, `floorguard_worker_jobs_finished_total{outcome="cancelled"} 1`)
	process.terminate()
	process.running.Wait()
	records, err := os.ReadFile(logFile)
	require.NoError(t, err)
	require.Equal(t, 4, strings.Count(string(records), `"worker":"w-3"`))
	require.Contains(t, string(records), `"user":"u1","ticket":"0-1"`)
}

func TestUnexpectedFramesCloseTheConnection(t *testing.T) {
	t.Parallel()
	guards := startFakeGuards(t, 1)
	guards.startWorker(func(*Config) {})
	hosted := guards.waitForWorker("w", protocol.WorkerHealthy)
	for _, test := range []struct {
		role    pki.Role
		frame   protocol.Frame
		message codec.Codable
	}{
		{pki.RoleGuard, protocol.FrameDispatch, workertest.NewDispatch(hosted.Incarnation, 1, `{}`)},
		{pki.RoleGuard, protocol.FrameLeases, &protocol.Leases{}},
		{pki.RoleGateway, protocol.FrameStop, &protocol.Stop{}},
		{pki.RoleGateway, protocol.FrameDispatch, transport.Raw("short")},
	} {
		conn := guards.dialWorker(test.role, hosted.Registration.Address)
		conn.Send(test.frame, test.message)
		_, _, err := conn.Read()
		require.Error(t, err)
		require.NotErrorIs(t, err, net.ErrClosed, "the worker closed it, not the test's timeout")
	}
}

func TestHeartbeatsMoveToAnAnsweringGuard(t *testing.T) {
	t.Parallel()
	guards := startFakeGuards(t, 3)
	guards.startWorker(func(config *Config) { config.Guards = append([]string{"127.0.0.1:99999"}, config.Guards...) })
	before := guards.waitForWorker("w", protocol.WorkerHealthy)
	for _, answering := range []int{0, 2, 1} {
		guards.updateState(func() {
			guards.silent = map[int]bool{0: true, 1: true, 2: true}
			delete(guards.silent, answering)
		})
		guards.waitUntil("heartbeats only to the guard that answers, and no second connection to any", func() bool {
			counts, indexes := guards.connectionCount, guards.heartbeatIndexes
			return counts[answering] == 1 && max(counts[0], counts[1], counts[2]) == 1 &&
				slices.Equal(indexes[max(len(indexes)-4, 0):], slices.Repeat([]int{answering}, 4))
		})
	}
	require.Equal(t, before, guards.waitForWorker("w", protocol.WorkerHealthy))
}

func TestLostRegistrationFailsJobsAndRegistersAgain(t *testing.T) {
	t.Parallel()
	guards := startFakeGuards(t, 1)
	guards.startWorker(func(*Config) {})
	before := guards.waitForWorker("w", protocol.WorkerHealthy)
	gateway := guards.dialWorker(pki.RoleGateway, before.Registration.Address)
	startJob(t, gateway, workertest.NewDispatch(before.Incarnation, 1, longRequest))
	guards.updateState(func() { clear(guards.workers) })
	require.Equal(t, protocol.CodeWorkerLost, readResult(t, gateway).Outcome.Cause)
	after := guards.waitForWorker("w", protocol.WorkerHealthy)
	gateway.Send(protocol.FrameDispatch, workertest.NewDispatch(after.Incarnation, 2, `{}`))
	require.True(t, readResult(t, gateway).Outcome.Billed)
}

func TestHangFaultAffectsOnlyTheNamedWorker(t *testing.T) {
	t.Parallel()
	guards := startFakeGuards(t, 1)
	process := guards.startWorker(func(config *Config) {
		config.Count = 2
		config.Simulator.StallTimeout = 100 * time.Millisecond
	})
	hung := guards.waitForWorker("w-1", protocol.WorkerHealthy)
	other := guards.waitForWorker("w-2", protocol.WorkerHealthy)
	require.Equal(t, http.StatusBadRequest, process.callOps(http.MethodPut, "/fault", "freeze").Code)
	require.Equal(t, http.StatusOK, process.callOps(http.MethodPut, "/fault?worker=w-1", "hang").Code)
	gateway := guards.dialWorker(pki.RoleGateway, hung.Registration.Address)
	gateway.Send(protocol.FrameDispatch, workertest.NewDispatch(hung.Incarnation, 1, `{}`))
	require.Equal(t, protocol.CodeWorkerError, readResult(t, gateway).Outcome.Cause)
	gateway.Send(protocol.FrameDispatch, workertest.NewDispatch(other.Incarnation, 2, `{}`))
	require.True(t, readResult(t, gateway).Outcome.Billed)
	guards.waitForWorker("w-1", protocol.WorkerUnhealthy)
	require.False(t, process.isReady())
	require.Equal(t, http.StatusOK, process.callOps(http.MethodPut, "/fault", "none").Code)
	guards.waitForWorker("w-1", protocol.WorkerHealthy)
}

func TestShutdownFinishesOpenJobs(t *testing.T) {
	t.Parallel()
	guards, release := startFakeGuards(t, 1), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost && request.Header.Get("Floorguard-Probe") == "" {
			<-release
		}
		_, _ = writer.Write([]byte(`{"choices":[{"finish_reason":"stop"}]}`))
	}))
	t.Cleanup(server.Close)
	process := guards.startWorker(func(config *Config) { config.Backend.URL = server.URL })
	hosted := guards.waitForWorker("w", protocol.WorkerHealthy)
	gateway := guards.dialWorker(pki.RoleGateway, hosted.Registration.Address)
	startJob(t, gateway, workertest.NewDispatch(hosted.Incarnation, 1, `{}`))
	process.terminate()
	guards.waitForWorker("w", protocol.WorkerStopping)
	require.False(t, process.isReady())
	time.Sleep(2 * shutdownIdleTime)
	startJob(t, gateway, workertest.NewDispatch(hosted.Incarnation, 2, `{}`))
	close(release)
	require.True(t, readResult(t, gateway).Outcome.Billed)
	require.True(t, readResult(t, gateway).Outcome.Billed)
}

func TestShutdownTimeoutFailsOpenJobs(t *testing.T) {
	t.Parallel()
	guards := startFakeGuards(t, 1)
	process := guards.startWorker(func(config *Config) { config.ShutdownTimeout = 50 * time.Millisecond })
	hosted := guards.waitForWorker("w", protocol.WorkerHealthy)
	gateway := guards.dialWorker(pki.RoleGateway, hosted.Registration.Address)
	startJob(t, gateway, workertest.NewDispatch(hosted.Incarnation, 1, longRequest))
	process.terminate()
	require.Equal(t, protocol.CodeWorkerLost, readResult(t, gateway).Outcome.Cause)
}

func TestInvalidConfigNamesTheFlag(t *testing.T) {
	for flag, configure := range map[string]func(*Config){
		"--model":            func(config *Config) { config.Model = "" },
		"--slots":            func(config *Config) { config.Slots = 0 },
		"--capacity-rps":     func(config *Config) { config.CapacityRPS = protocol.MaxWorkerCapacityRPS + 1 },
		"--count":            func(config *Config) { config.Count = -1 },
		"--guards":           func(config *Config) { config.Guards = []string{"no-port"} },
		"--advertise":        func(config *Config) { config.Address = "0.0.0.0:7100" },
		"--backend":          func(config *Config) { config.Backend.URL = "localhost:8000" },
		"--max-output-bytes": func(config *Config) { config.Limits.MaxOutputBytes = 0 },
		"--service-time-ms":  func(config *Config) { config.Simulator.ServiceTime = -time.Second },
		"--execution-log":    func(config *Config) { config.ExecutionLog = t.TempDir() },
	} {
		config := newTestConfig([]string{"127.0.0.1:99999"}, nil)
		configure(&config)
		require.ErrorContains(t, Run(t.Context(), config), flag)
	}
}
