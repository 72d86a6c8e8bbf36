// Package gateway serves the tenant API. It authenticates and validates requests,
// drives the lifecycle state machine with real sockets and time, and renders the
// answers. docs/tenant-api.md describes the API.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/gateway/allowance"
	"github.com/floorguard/floorguard/internal/gateway/httpserver"
	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/guardcache"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
)

const (
	maxBodyBytes = allowance.MaxBodyBytes
	// maxUnreadOutputBytes limits what one tenant's clients have not yet read; it holds the largest response.
	maxUnreadOutputBytes = 2 * transport.MaxFrameBytes
	// heapBallastBytes of untouched memory space out garbage collections. More of it
	// costs more in page faults and cache misses than it saves.
	heapBallastBytes = 16 << 20
	// One tenant's large bodies beyond its floors are paced to about a third of the processor, counting at most
	// maxThrottleCores.
	tenantBytesPerCoreSecond = 64 << 20
	maxThrottleCores         = 4
	// reservedDescriptors are kept for guards, listeners and the operations server.
	reservedDescriptors = 256
	// workerDescriptorDivisor sets the fraction of the other descriptors for worker connections.
	workerDescriptorDivisor = 4
	maxPredialedWorkers     = 4096
	maxDescriptors          = 1 << 18
	finalCountsTimeout      = 500 * time.Millisecond
	// deregistrationTimeout outlasts an election of the control leader.
	deregistrationTimeout = 1500 * time.Millisecond
	pollInterval          = 10 * time.Millisecond
	// finalOutcomesTimeout bounds the wait after DrainTimeout for the outcomes and responses that may be billed.
	finalOutcomesTimeout = 5 * time.Second
)

// Config configures a gateway. Start from NewDefaultConfig.
type Config struct {
	// Name identifies the gateway in status.
	Name string
	// Address is that of the tenant API.
	Address *net.TCPAddr
	// RequestedCell, unless nil, replaces the cell that the control group would choose.
	RequestedCell *protocol.ShardID
	// Guards are guard addresses; the others are found in the catalog.
	Guards []string
	// DiscoveredGuards is transport.NewEpochError.DiscoveredGuards of the previous run, and those of GuardCache.
	DiscoveredGuards []string
	GuardCache       *guardcache.Cache // optional
	Credentials      *pki.Credentials
	Versions         *transport.VersionTracker // optional
	Logger           *slog.Logger
	Ops              *ops.Server
	// Unreported is EpochEndError.Unreported of the previous run, if any.
	Unreported UnreportedCounts

	// TLSCertificateFile and TLSKeyFile enable TLS for tenants. They reload without a restart.
	TLSCertificateFile, TLSKeyFile string
	// AllowPlaintext permits an Address off loopback without TLS. It is off because API keys would cross
	// the network unencrypted; set it behind a proxy that terminates TLS (journal/switches.md).
	AllowPlaintext       bool
	EnableFaultInjection bool

	DecisionTimeout time.Duration
	// ReadTimeout limits the time that a client may take to send a request.
	ReadTimeout time.Duration
	// DrainDelay is how long a stopping gateway keeps accepting while /readyz fails.
	DrainDelay time.Duration
	// DrainTimeout is how long a stopping gateway then waits for open requests; 0 is until they end.
	DrainTimeout  time.Duration
	Routing       lifecycle.Routing
	FlushInterval time.Duration
	// CoalesceInterval is the time between the event loop's rounds under load; 0 disables pacing.
	CoalesceInterval time.Duration

	// MaxRequestBytes limits a body, unless one of the tenant's contracts allows more.
	MaxRequestBytes int
	// InFloorBytes limits each contracted tenant's open requests that may be in-floor; 0 derives each
	// tenant's limit from its contracts and the machine's memory.
	InFloorBytes int64
	// BestEffortBytes limits all other open requests together; 0 derives it from the machine's memory.
	BestEffortBytes int64
	// MaxConnections limits tenant connections; 0 derives it from the descriptor limit.
	MaxConnections int
}

// NewDefaultConfig returns the default limits and timeouts.
func NewDefaultConfig() Config {
	return Config{DecisionTimeout: time.Second, ReadTimeout: 30 * time.Second,
		FlushInterval: time.Millisecond, CoalesceInterval: eventloop.DefaultMaxInterval,
		MaxRequestBytes: 8 << 20}
}

func (c *Config) getMinLaneBytes() int64 { return 2 * int64(c.MaxRequestBytes+requestOverheadBytes) }

func (c *Config) validate() error {
	switch {
	case len(c.Guards) == 0:
		return errors.New("--guards is required: expected at least one HOST:PORT")
	case (c.TLSCertificateFile == "") != (c.TLSKeyFile == ""):
		return errors.New("--tls-cert and --tls-key must be given together")
	case c.TLSCertificateFile == "" && !c.AllowPlaintext && !c.Address.IP.IsLoopback():
		return fmt.Errorf(
			"--listen %s is not a loopback address and would carry API keys in plaintext: "+
				"give --tls-cert and --tls-key, or --allow-plaintext",
			c.Address,
		)
	case c.DecisionTimeout <= 0 || c.DecisionTimeout > protocol.MaxAttemptAge:
		return fmt.Errorf(
			"invalid --decision-timeout %s: expected more than 0 and at most %s",
			c.DecisionTimeout,
			protocol.MaxAttemptAge,
		)
	case c.ReadTimeout <= 0:
		return fmt.Errorf("invalid --read-timeout %s: expected more than 0", c.ReadTimeout)
	case c.FlushInterval < 0 || c.FlushInterval > protocol.SessionHeartbeatInterval/10:
		return fmt.Errorf(
			"invalid --flush-interval %s: expected 0 to %s",
			c.FlushInterval,
			protocol.SessionHeartbeatInterval/10,
		)
	case c.CoalesceInterval < 0 || c.CoalesceInterval > eventloop.MaxInterval:
		return fmt.Errorf("invalid --coalesce-interval %s: expected 0 to %s", c.CoalesceInterval, eventloop.MaxInterval)
	case c.MaxRequestBytes <= 0 || c.MaxRequestBytes > maxBodyBytes:
		return fmt.Errorf("invalid --max-request-bytes %d: expected 1 to %d", c.MaxRequestBytes, maxBodyBytes)
	case min(cmp.Or(c.InFloorBytes, math.MaxInt64), cmp.Or(c.BestEffortBytes, math.MaxInt64)) < c.getMinLaneBytes():
		return fmt.Errorf(
			"--in-floor-bytes and --best-effort-bytes must each be at least %d, for two requests of --max-request-bytes",
			c.getMinLaneBytes(),
		)
	case c.MaxConnections < 0:
		return fmt.Errorf("invalid --max-connections %d: expected 0 or more", c.MaxConnections)
	}
	for _, guard := range c.Guards {
		if _, _, err := net.SplitHostPort(guard); err != nil {
			return fmt.Errorf("invalid --guards: %w", err)
		}
	}
	return nil
}

// gateway is one running gateway.
type gateway struct {
	// acceptor runs server.Serve on listener.
	acceptor    sync.WaitGroup
	listener    net.Listener
	config      Config
	memory      memoryBudget
	start       time.Time
	endpoint    transport.Endpoint
	server      httpserver.Server
	metrics     *metrics
	stores      sharedStores
	usageRanges usageRanges
	loop        *eventloop.Loop
	// flushing is the output that the current round writes.
	flushing flushList
	// nextKeepaliveCheck, under the mutex, is when sendKeepalives next looks for idle streams.
	nextKeepaliveCheck time.Duration
	// peers ends the connections to guards and workers, which outlive the graceful shutdown.
	peers      context.Context
	goroutines sync.WaitGroup

	view                atomic.Pointer[view]
	inFloorBytes        atomic.Int64
	bestEffortBytes     atomic.Int64
	requestCount        atomic.Int64 // of both lanes
	inFloorRequestCount atomic.Int64
	reservedQueries     atomic.Int64
	wasReady            atomic.Bool
	// wallOffset is an injected fault. The wall clock only feeds a metric.
	wallOffset atomic.Int64

	mutex   sync.Mutex // protects the fields below, and every exchange after Submit
	machine *lifecycle.Machine
	dirty   flushList
	writes  writeQueue
	scratch responseScratch
	startup startupProgress
	// unwritten has the responses whose workers wait for an Ack.
	unwritten unwrittenList
}

// Run serves until ctx ends, then finishes the open requests.
func Run(ctx context.Context, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	hostName, err := os.Hostname()
	if err != nil {
		return fmt.Errorf("read the host name: %w", err)
	}
	peers, closePeers := context.WithCancel(context.Background())
	defer closePeers()
	g, err := newGateway(peers, config, formatEndpoint(hostName, *config.Address, config.Address.Port))
	if err != nil {
		return err
	}
	defer g.goroutines.Wait()
	defer closePeers()
	defer runtime.KeepAlive(make([]byte, heapBallastBytes))
	touchHeap(heapBallastBytes + heapBallastBytes/2)
	config.Ops.SetWeight(g.getWeight)
	config.Ops.HandleProfile("GET /debug/hops", g.serveHopSamples)
	if config.EnableFaultInjection {
		config.Ops.HandleFault(g.setFault)
	}
	g.goroutines.Go(func() { g.loop.Run(peers, g.finishRound) })
	go g.sweepStores() // A hung mount can block it.
	g.waitForStartup(ctx)
	if errors.As(context.Cause(ctx), new(*codec.TooOldError)) {
		g.stop()
		return context.Cause(ctx)
	}
	if g.listener, err = g.openListener(peers); err != nil {
		g.stop()
		return fmt.Errorf("--listen: %w", err)
	}
	g.machine.HandleListen(g.lock(), formatEndpoint(hostName, *config.Address, g.listener.Addr().(*net.TCPAddr).Port))
	g.unlock()
	g.acceptor.Go(func() { g.server.Serve(g.listener) })
	config.Ops.SetReadiness(g.checkReadiness)
	config.Logger.Info(
		"gateway listening",
		"address",
		g.listener.Addr().String(),
		"tls",
		g.server.TLS != nil,
		"max_connections",
		g.server.MaxConnections,
	)

	select {
	case <-ctx.Done():
		g.drain()
	case <-g.endpoint.Lineage.GetEpochEnd():
	}
	if g.endpoint.Lineage.HasEpochEnded() {
		err = g.leaveEpoch(ctx)
	} else {
		g.stop()
	}
	return err
}

// formatEndpoint returns the protocol.GatewayRegistration.Endpoint of address with its port replaced.
func formatEndpoint(hostName string, address net.TCPAddr, port int) string {
	address.Port = port
	return hostName + " " + address.String()
}

func (g *gateway) openListener(ctx context.Context) (net.Listener, error) {
	var config net.ListenConfig
	// Multipath TCP adds CPU time to every handshake, and TCP_INFO then describes only one subflow.
	config.SetMultipathTCP(false)
	listener, err := config.Listen(ctx, "tcp", g.config.Address.String())
	if err != nil {
		return nil, err
	}
	return g.loop.AdoptListener(listener)
}

// stopAccepting returns once every accepted connection is counted.
func (g *gateway) stopAccepting() {
	g.server.Drain()
	g.server.CloseListener(g.listener)
	g.acceptor.Wait()
}

func newGateway(peers context.Context, config Config, endpoint string) (*gateway, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return nil, fmt.Errorf("read the descriptor limit: %w", err)
	}
	descriptors := max(int(min(limit.Cur, maxDescriptors))-reservedDescriptors, reservedDescriptors)
	workerLinks := descriptors / workerDescriptorDivisor
	if config.MaxConnections == 0 || config.MaxConnections > descriptors-workerLinks {
		config.MaxConnections = descriptors - workerLinks
	}
	availableBytes, err := configureMemory()
	if err != nil {
		return nil, err
	}
	memory := divideMemory(availableBytes, &config)
	// The start is in the past so that every monotonic reading is positive.
	g := &gateway{
		config: config,
		memory: memory,
		start:  time.Now().Add(-time.Second),
		peers:  peers,
		endpoint: transport.Endpoint{
			Credentials: config.Credentials,
			Incarnation: (transport.NewIncarnation() >> 1).WithNameTag(config.Name), // The lowest bit is not random.
			Logger:      config.Logger,
			Lineage:     transport.NewFollowerTracker(),
			Versions:    config.Versions,
		},
	}
	hostName, _, _ := strings.Cut(endpoint, " ")
	cores := min(runtime.GOMAXPROCS(0), maxThrottleCores)
	g.server = httpserver.Server{
		Handler:               g,
		Logger:                config.Logger,
		MaxConnections:        config.MaxConnections,
		ReadTimeout:           config.ReadTimeout,
		StaleAge:              config.DecisionTimeout,
		MaxAccountOutputBytes: maxUnreadOutputBytes,
		MaxOutputBytes:        memory.outputBytes,
		AccountBytesPerSecond: cores * tenantBytesPerCoreSecond,
	}
	if config.TLSCertificateFile != "" {
		certificate, err := loadCertificate(config.TLSCertificateFile, config.TLSKeyFile, config.Logger)
		if err != nil {
			return nil, err
		}
		go certificate.watchFiles(peers) // A hung mount can block it.
		g.server.TLS = &tls.Config{
			GetCertificate: certificate.getCurrent,
			MinVersion:     tls.VersionTLS12,
		}
	}
	if g.loop, err = eventloop.NewAdaptive(config.CoalesceInterval); err != nil {
		return nil, err
	}
	g.endpoint.Loop, g.server.Loop = g.loop, g.loop
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.machine = lifecycle.New(
		lifecycle.Config{
			Incarnation:         g.endpoint.Incarnation,
			Guards:              config.Guards,
			DiscoveredGuards:    config.DiscoveredGuards,
			DecisionTimeout:     config.DecisionTimeout,
			Routing:             config.Routing,
			RequestedCell:       config.RequestedCell,
			FlushInterval:       config.FlushInterval,
			MaxWorkerLinks:      workerLinks,
			MaxPredialedWorkers: maxPredialedWorkers,
			Name:                config.Name,
			Endpoint:            endpoint,
			Host:                uint32(xxh3.HashString(hostName)),
			MeasureContention:   new(contentionMeter).measureContention,
			Memory:              memory.tenantLimits,
			Unreported:          config.Unreported.Windows,
		},
		g,
	)
	if first := config.Unreported.FirstUncountedTime; !first.IsZero() {
		now := g.readMonotonic()
		g.machine.RecordUncounted(min(first.Sub(g.start), now))
		g.machine.RecordUncounted(now)
	}
	g.view.Store(&view{catalog: g.machine.GetCatalog()})
	g.metrics = registerMetrics(g)
	return g, nil
}

func (g *gateway) readMonotonic() time.Duration { return time.Since(g.start) }

func (g *gateway) getClusterTime() protocol.Time { return g.machine.GetClusterTime(g.readMonotonic()) }

// checkReadiness requires the registration, every shard's leader and the workers' links at first, and later only
// CanServe.
func (g *gateway) checkReadiness() error {
	g.mutex.Lock()
	canServe, hasStarted := g.machine.Guards.CanServe(), g.machine.Guards.HasStarted()
	isRegistered := g.machine.GetCatalog().Gateways.Find(g.endpoint.Incarnation) != nil
	hasPredialed := g.machine.Workers.HasPredialed()
	g.mutex.Unlock()
	switch {
	case !lifecycle.IsCatalogFresh(g.view.Load().catalog, g.getClusterTime()):
		return errors.New("no guard supplies a fresh catalog")
	case !isRegistered && !g.wasReady.Load():
		return errors.New("the control group has not yet registered this gateway")
	case !canServe || !hasStarted && !g.wasReady.Load():
		return errors.New("a shard has no leader that answers")
	case !hasPredialed && !g.wasReady.Load():
		return errors.New("the gateway is still connecting to the workers")
	}
	g.wasReady.Store(true)
	return nil
}

func (g *gateway) getWeight() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.machine.Guards.GetWeight()
}

// drain waits for the open requests, until DrainTimeout or the end of the epoch, after which none can complete.
func (g *gateway) drain() {
	g.config.Ops.SetReadiness(func() error { return errors.New("gateway is shutting down") })
	g.machine.RecordDrain(g.lock())
	g.unlock()
	g.config.Logger.Info("gateway draining", "timeout", g.config.DrainTimeout.String())
	g.server.DisableKeepAlive()
	select {
	case <-time.After(g.config.DrainDelay):
	case <-g.endpoint.Lineage.GetEpochEnd():
	}
	g.stopAccepting()
	if !g.waitUntil(
		cmp.Or(g.config.DrainTimeout, math.MaxInt64),
		func() bool {
			return g.endpoint.Lineage.HasEpochEnded() ||
				g.machine.GetStatistics().OpenRequests == 0 && g.server.GetConnectionCount() == 0
		},
	) {
		g.config.Logger.Warn("drain timeout expired; open requests are answered guard_unavailable")
	}
}

// stop answers the requests that are still open with guard_unavailable, but for the completions of keyless ones.
func (g *gateway) stop() {
	g.machine.RefuseRequests(g.lock())
	g.unlock()
	g.waitUntil(finalOutcomesTimeout, func() bool {
		return g.machine.GetStatistics().OpenRequests == 0 && !g.unwritten.hasPendingWrite()
	})
	now := g.lock()
	g.unwritten.nextScan = now
	g.acknowledgeWrites(now)
	g.machine.FailRequests(now)
	g.unlock()
	g.waitUntil(finalCountsTimeout, func() bool { return g.server.GetConnectionCount() == 0 })
	g.mutex.Lock()
	g.unwritten = unwrittenList{} // The responses that the close truncates stay unsettled.
	g.mutex.Unlock()
	g.server.Close()
	g.machine.Stop(g.lock()) // The final counts must follow the last refusal that a client can get.
	g.unlock()
	if !g.waitUntil(deregistrationTimeout, func() bool {
		return g.machine.GetCatalog().Version == 0 || g.machine.IsStopped() && g.machine.IsRegistered()
	}) {
		g.config.Logger.Warn("the guards did not confirm the shutdown; if status lists this gateway as silent, retire it",
			"command", "floorguard gateway retire "+g.config.Name)
	}
}

// waitUntil polls condition under the mutex and reports whether it held within timeout.
func (g *gateway) waitUntil(timeout time.Duration, condition func() bool) bool {
	for start := time.Now(); ; time.Sleep(pollInterval) {
		g.mutex.Lock()
		satisfied := condition()
		g.mutex.Unlock()
		if satisfied || time.Since(start) > timeout {
			return satisfied
		}
	}
}
