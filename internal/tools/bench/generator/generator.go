// Package generator offers one process's share of a scenario's load and records every attempt.
//
// It is open-loop: a request is sent at its scheduled time however many are unanswered, and its
// latency counts from that time. One goroutine drives all connections through non-blocking sockets,
// at the cost of one write and one read a request over HTTP/1.1. It wakes once a tick rather than once a
// response, so a latency reads up to one tick too high.
package generator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/cputime"
	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/testing/eventqueue"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/bench/workload"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

const (
	// maxSendsPerPoll bounds a run of sends, so that a burst does not delay the reading of responses.
	maxSendsPerPoll = 128
	sweepInterval   = history.Second / 4
	maxLookupWait   = 5 * time.Second
)

// Config is the input of one generator.
type Config struct {
	Scenario *scenario.Scenario
	Run      *history.Run
	// Index is from 0 to Run.Generators-1.
	Index int
	// GatewayURLs and APIKeys are indexed like Run.Gateways and Run.Tenants.
	GatewayURLs, APIKeys []string
	// Steering is nil unless the scenario has client.steered.
	Steering *workload.Steering
	// AuthorityPEM is trusted for https URLs, besides the system's authorities.
	AuthorityPEM []byte
	// Directory receives the attempts file.
	Directory string
	// ReportProgress is called at the end of each second of the run. It must not block.
	ReportProgress func(Progress)
}

// Progress describes one second of one generator.
type Progress struct {
	// Second counts from the run's start.
	Second    int `json:"second"`
	Offered   int `json:"offered"`
	Completed int `json:"completed"`
	// Refused counts answers without a ticket; Failed counts failed tickets and broken connections.
	Refused int `json:"refused"`
	Failed  int `json:"failed"`
	// Open is the number of attempts that are in flight or scheduled at the end of the second.
	Open               int     `json:"open"`
	MaxLagMicroseconds uint32  `json:"max_lag_us"`
	CPUSeconds         float64 `json:"cpu_seconds"`
	// PlannedRate is the highest mean requests a second of the next two seconds.
	PlannedRate float64           `json:"planned_rate"`
	TokenGaps   history.TokenGaps `json:"token_gaps,omitempty"`
}

func (p *Progress) count(attempt *history.Attempt) {
	p.MaxLagMicroseconds = max(p.MaxLagMicroseconds, attempt.Lag)
	switch {
	case attempt.State == history.StateCompleted:
		p.Completed++
	case attempt.State == history.StateFailed || attempt.Failure != history.FailureNone:
		p.Failed++
	case attempt.Kind == history.KindSubmit && !attempt.Has(history.FlagTicket):
		p.Refused++
	}
}

type generator struct {
	config   Config
	schedule *workload.Schedule
	attempts *history.AttemptWriter
	poller   *poller
	pools    []*pool
	// connections is indexed by descriptor.
	connections   []*connection
	dirtySessions []*connection
	// isAtDescriptorLimit lasts until the next close. closeSurplus finds nothing before nextSurplusSearch.
	isAtDescriptorLimit bool
	nextSurplusSearch   int64
	// hasUnreadInput says that a read of this iteration filled its buffer.
	hasUnreadInput bool
	freeResponses  []*response
	timers         eventqueue.Queue[int64, timer]
	random         *rand.Rand
	progress       Progress
	// reportedCPU is the process's CPU time at the last progress report.
	reportedCPU time.Duration
	// created anchors the monotonic clock to the wall clock; tickTime is the start of the current iteration.
	created                 time.Time
	tickTime, drainDeadline int64
	tick                    int64

	// isBatching says that the workers have a prefix cache, and choose the length of an output.
	isBatching bool

	// quotedModels is indexed like Run.Tenants.
	quotedModels [][]byte
	output, body []byte
	lookupWait   string
	input        [64 << 10]byte
	plaintext    [maxRecordBytes]byte
	// fatalErr ends the run.
	fatalErr error
}

// Run offers the load from Run.Start on, and returns once every attempt has ended or the drain
// time has passed.
func Run(ctx context.Context, config Config) (err error) {
	client := config.Scenario.Client
	g := &generator{
		config: config, created: time.Now(), isBatching: config.Scenario.Cluster.Batching != "",
		random:        rand.New(rand.NewPCG(config.Scenario.Seed, uint64(config.Index)<<32|1<<31)),
		drainDeadline: config.Run.GetEnd() + client.Drain.Microseconds(),
		lookupWait:    fmt.Sprintf("%dms", min(maxLookupWait, client.Timeout/2).Milliseconds()),
	}
	g.quotedModels = make([][]byte, len(config.Run.Tenants))
	for index, tenant := range config.Run.Tenants {
		if g.quotedModels[index], err = json.Marshal(config.Run.GetModelName(tenant.Model)); err != nil {
			return err
		}
	}
	tlsConfig, err := newTLSConfig(&config)
	if err != nil {
		return err
	}
	for _, gatewayURL := range config.GatewayURLs {
		p, err := newPool(gatewayURL, tlsConfig, client.TLS) // client.tls excludes --cluster.
		if err != nil {
			return err
		}
		g.pools = append(g.pools, p)
	}
	if g.schedule, err = workload.NewSteeredSchedule(
		config.Scenario,
		config.Index,
		config.Run.Generators,
		len(g.pools),
		config.Steering,
	); err != nil {
		return err
	}
	g.tick = chooseTick(slices.Max(g.schedule.PhaseRates))
	if late := g.getTime() - config.Run.Start; late > 0 {
		return fmt.Errorf("the run's start time passed %s ago", time.Duration(late)*time.Microsecond)
	}
	eventloop.ReserveDescriptors()
	if g.poller, err = newPoller(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, g.poller.close()) }()
	if g.attempts, err = history.CreateAttempts(
		history.GetAttemptsPath(config.Directory, config.Index),
		config.Run.ID,
	); err != nil {
		return err
	}
	if err = g.openConnections(ctx); err == nil {
		err = g.runLoop(ctx)
	}
	g.closeExpired(math.MaxInt64)
	return errors.Join(err, g.attempts.Close(err == nil))
}

// chooseTick returns the resolution of the schedule, in microseconds, for a peak of rate requests a second.
// Each doubling saves a tenth of the CPU time.
func chooseTick(rate float64) int64 {
	switch {
	case rate >= 20_000:
		return 2000
	case rate >= 5000:
		return 1000
	}
	return 500
}

func (g *generator) getTime() int64 {
	return g.created.UnixMicro() + time.Since(g.created).Microseconds()
}

// openConnections waits until shortly before the start, and fills the pools.
func (g *generator) openConnections(ctx context.Context) error {
	if !wait.Sleep(ctx, time.Until(time.UnixMicro(g.config.Run.Start-2*history.Second))) {
		return ctx.Err()
	}
	g.tickTime = g.getTime()
	for range g.config.Scenario.Client.Connections {
		for _, p := range g.pools {
			if len(p.sessions) > 0 {
				continue
			}
			if c, _ := g.connect(p); c != nil && c.session == nil {
				g.releaseConnection(c)
				g.writeRequest(c) // the ClientHello, with TLS
			}
		}
	}
	g.reportedCPU = cputime.Get()
	return nil
}

// alignToTick rounds a time up to this generator's ticks, which are staggered against the others'.
func (g *generator) alignToTick(at int64) int64 {
	offset := int64(g.config.Index) * g.tick / int64(g.config.Run.Generators)
	return (at-offset+g.tick-1)/g.tick*g.tick + offset
}

func (g *generator) runLoop(ctx context.Context) error {
	start, handleEvent := g.config.Run.Start, g.handleEvent
	next, more := g.schedule.Next()
	var nextSweep int64
	for more || g.progress.Open > 0 || g.tickTime < g.config.Run.GetEnd() {
		g.tickTime = g.getTime()
		g.hasUnreadInput = false
		busy, err := g.poller.poll(handleEvent)
		if err = cmp.Or(err, g.fatalErr); err != nil {
			return fmt.Errorf("poll connections: %w", err)
		}
		sendCount := 0
		for ; more && sendCount < maxSendsPerPoll && g.alignToTick(start+next.Offset) <= g.tickTime; sendCount++ {
			g.startRequest(next, g.alignToTick(start+next.Offset))
			next, more = g.schedule.Next()
			// A generator that lags must still give its last tickets the whole drain time.
			g.drainDeadline = max(g.drainDeadline, g.tickTime+g.config.Scenario.Client.Drain.Microseconds())
		}
		busy = g.runDueTimers() || busy || sendCount == maxSendsPerPoll || g.hasUnreadInput
		g.flushSessions()
		if g.tickTime >= start+int64(g.progress.Second+1)*history.Second {
			g.reportProgress()
		}
		if g.tickTime >= nextSweep {
			nextSweep = g.tickTime + sweepInterval
			g.closeExpired(g.tickTime)
			if ctx.Err() != nil || g.tickTime >= g.drainDeadline && !more {
				return ctx.Err()
			}
		}
		if pause := g.alignToTick(g.tickTime+1) - g.getTime(); pause > 0 && !busy {
			g.poller.sleep(time.Duration(pause) * time.Microsecond)
		}
	}
	return nil
}

// timer sends an exchange, or closes its connection if disconnect is set.
type timer struct {
	exchange   *exchange
	disconnect bool
}

// runDueTimers runs due timers, and reports whether more may be due.
func (g *generator) runDueTimers() bool {
	now := g.getTime()
	for range maxSendsPerPoll {
		if !g.timers.IsDue(now) {
			return false
		}
		switch _, due := g.timers.Pop(); {
		case !due.disconnect:
			g.send(due.exchange)
		case due.exchange.stream != nil:
			g.cancelStream(due.exchange.connection, due.exchange.stream, history.FailureDisconnect)
		case due.exchange.connection != nil:
			g.closeConnection(due.exchange.connection, history.FailureDisconnect)
		}
	}
	return true
}

func (g *generator) reportProgress() {
	cpu := cputime.Get()
	g.progress.CPUSeconds, g.reportedCPU = (cpu - g.reportedCPU).Seconds(), cpu
	for _, at := range [...]int64{g.tickTime, g.tickTime + history.Second} {
		if at < g.config.Run.GetEnd() {
			g.progress.PlannedRate = max(g.progress.PlannedRate, g.schedule.PhaseRates[g.config.Run.FindPhase(at)])
		}
	}
	g.config.ReportProgress(g.progress)
	g.progress = Progress{Second: g.progress.Second + 1, Open: g.progress.Open}
}
