package worker

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/pki/pkitest"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
)

const testTimeout = 30 * time.Second

// fakeGuards is a set of guard listeners that share one table of leases.
type fakeGuards struct {
	t         testing.TB
	authority *pkitest.Authority
	addresses []string
	lineage   *transport.LineageTracker

	mutex   sync.Mutex
	workers map[protocol.Incarnation]protocol.Heartbeat
	// By guard index: whether it withholds its answers, and its open connections.
	silent          map[int]bool
	connectionCount map[int]int
	// heartbeatIndexes has the guard index of each Heartbeats frame.
	heartbeatIndexes []int
	// isDrained is Lease.IsDrained of every worker, and answerCount counts the Leases frames.
	isDrained      bool
	answerCount    int
	hasGateway     bool   // Leases.HasGateway
	hasSilentShard bool   // Leases.SilentShards has shard 0
	resultStore    string // Leases.ResultStore
}

func newEndpoint(authority *pkitest.Authority, role pki.Role) *transport.Endpoint {
	return &transport.Endpoint{
		Credentials: authority.Issue(role, "peer"),
		Incarnation: transport.NewIncarnation(),
		Logger:      slog.New(slog.DiscardHandler),
	}
}

func startFakeGuards(t testing.TB, count int) *fakeGuards {
	g := &fakeGuards{t: t, authority: pkitest.NewAuthority(t), workers: map[protocol.Incarnation]protocol.Heartbeat{},
		silent: map[int]bool{}, connectionCount: map[int]int{}}
	g.lineage = transport.NewGuardTracker(1)
	g.lineage.Adopt()
	ctx, cancel := context.WithCancel(context.Background())
	var servers sync.WaitGroup
	t.Cleanup(func() { cancel(); servers.Wait() })
	for index := range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		g.addresses = append(g.addresses, listener.Addr().String())
		endpoint := newEndpoint(g.authority, pki.RoleGuard)
		endpoint.Lineage = g.lineage
		servers.Go(func() {
			endpoint.Serve(
				ctx,
				listener,
				transport.Server{
					Roles:      []pki.Role{pki.RoleWorker},
					HandleConn: func(conn *transport.Conn) { g.serveConn(index, conn) },
				},
			)
		})
	}
	return g
}

func (g *fakeGuards) updateState(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	change()
}

func (g *fakeGuards) serveConn(index int, conn *transport.Conn) {
	g.updateState(func() { g.connectionCount[index]++ })
	defer g.updateState(func() { g.connectionCount[index]-- })
	for {
		var heartbeats protocol.Heartbeats
		if frame, payload, err := conn.Read(); frame == protocol.FramePing {
			conn.Send(protocol.FramePong, &protocol.Pong{})
			continue
		} else if err != nil || codec.Decode(payload, &heartbeats) != nil {
			return
		}
		g.updateState(func() {
			if g.heartbeatIndexes = append(g.heartbeatIndexes, index); g.silent[index] {
				return
			}
			leases := protocol.Leases{Process: heartbeats.Process, HasGateway: g.hasGateway, ResultStore: g.resultStore}
			if g.hasSilentShard {
				leases.SilentShards = []protocol.ShardID{0}
			}
			for _, heartbeat := range heartbeats.Workers {
				lease := protocol.Lease{Incarnation: heartbeat.Incarnation, State: protocol.LeaseUnknown, Health: heartbeat.Health}
				if known, found := g.workers[heartbeat.Incarnation]; found || heartbeat.Register {
					if found {
						heartbeat.Registration = known.Registration
					}
					g.workers[heartbeat.Incarnation], lease.State = heartbeat, protocol.LeaseGranted
				}
				lease.IsDrained = g.isDrained
				leases.Workers = append(leases.Workers, lease)
			}
			g.answerCount++
			conn.Send(protocol.FrameLeases, &leases)
		})
	}
}

func (g *fakeGuards) waitUntil(description string, condition func() bool) {
	g.t.Helper()
	require.Eventually(g.t, func() (holds bool) {
		g.updateState(func() { holds = condition() })
		return holds
	}, testTimeout, time.Millisecond, description)
}

// waitForWorker returns the named worker's heartbeat once it has that health and knows that it is registered.
func (g *fakeGuards) waitForWorker(name string, health protocol.WorkerHealth) (found protocol.Heartbeat) {
	g.t.Helper()
	g.waitUntil("heartbeat of "+name, func() bool {
		for _, found = range g.workers {
			if found.Registration.Name == name && found.Health == health && !found.Register {
				return true
			}
		}
		return false
	})
	return found
}

// removeWorkers forgets the workers of a process that has ended. It requires a single guard.
func (g *fakeGuards) removeWorkers() {
	g.waitUntil("closed connections", func() bool { return g.connectionCount[0] == 0 })
	g.updateState(func() { clear(g.workers) })
}

func (g *fakeGuards) dialWorker(role pki.Role, address string) *transport.Conn {
	conn, err := newEndpoint(g.authority, role).Dial(g.t.Context(), address, pki.RoleWorker)
	require.NoError(g.t, err)
	timer := time.AfterFunc(testTimeout, conn.Close)
	g.t.Cleanup(func() { timer.Stop(); conn.Close() })
	return conn
}

func newTestConfig(guards []string, credentials *pki.Credentials) Config {
	config := NewDefaultConfig()
	config.Registration = protocol.Registration{Name: "w", Model: "sim", Slots: 2, CapacityRPS: 10}
	config.Guards = guards
	config.Credentials = credentials
	config.Logger = slog.New(slog.DiscardHandler)
	config.Ops, config.EnableFaultInjection = ops.New(), true
	return config
}

type runningWorker struct {
	config Config
	// terminate has the effect of SIGTERM.
	terminate context.CancelFunc
	running   sync.WaitGroup
}

func (g *fakeGuards) startWorker(configure func(*Config)) *runningWorker {
	w := &runningWorker{config: newTestConfig(g.addresses, g.authority.Issue(pki.RoleWorker, "w"))}
	w.config.DataDirectory = g.t.TempDir()
	configure(&w.config)
	var ctx context.Context
	ctx, w.terminate = context.WithCancel(context.Background())
	w.running.Go(func() {
		if err := Run(ctx, w.config); err != nil {
			g.t.Error(err)
		}
	})
	g.t.Cleanup(func() { w.terminate(); w.running.Wait() })
	return w
}

func (w *runningWorker) callOps(method, path, body string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	w.config.Ops.Mux.ServeHTTP(recorder, httptest.NewRequest(method, path, strings.NewReader(body)))
	return recorder
}

func (w *runningWorker) isReady() bool {
	return w.callOps(http.MethodGet, "/readyz", "").Code == http.StatusOK
}

func readFrame(t *testing.T, conn *transport.Conn, expected protocol.Frame, message codec.Codable) {
	t.Helper()
	frame, payload, err := conn.Read()
	require.NoError(t, err)
	require.Equal(t, expected, frame)
	require.NoError(t, codec.Decode(bytes.Clone(payload), message))
}

func readResult(t *testing.T, conn *transport.Conn) (result protocol.Result) {
	t.Helper()
	readFrame(t, conn, protocol.FrameResult, &result)
	return result
}

// startJob returns once the worker has handled dispatch, which must not end at once.
func startJob(t *testing.T, conn *transport.Conn, dispatch *protocol.Dispatch) {
	t.Helper()
	conn.Enqueue(protocol.FrameDispatch, dispatch)
	conn.Send(protocol.FramePing, &protocol.Ping{})
	readFrame(t, conn, protocol.FramePong, transport.Raw(nil))
}
