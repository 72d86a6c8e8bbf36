package backend

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const (
	// cancelNever is the CancelDelay of a server that runs a closed request to its end.
	cancelNever = -time.Second
	// The requests of a measurement outlast it, yet end soon on a server that cannot cancel them.
	loadStreamTokens = 512
	loadUnaryTokens  = 256
	// trialCount is the count of streams that are closed, unless one takes longer than slowCancelDelay.
	trialCount      = 3
	slowCancelDelay = 250 * time.Millisecond
	trialTimeout    = 15 * time.Second
	// cancelDelayMargin covers the jitter of timers and sockets.
	cancelDelayMargin = 10 * time.Millisecond
)

// updateCancelDelay measures the cancel delay if the worker has no job, and declares it to the guards.
// The caller has reserved one slot. After a failed measurement the declared delay remains.
func (b *Backend) updateCancelDelay(ctx context.Context, p *profile) {
	var isIdle bool
	b.driver.Update(func(protocol.Time, *core.Host) { isIdle = b.worker.GetUsedSlots() == 1 })
	if !b.config.MeasureCancelDelay || !isIdle || p.endpoint == protocol.EndpointEmbeddings {
		return
	}
	l := &load{backend: b, profile: p, started: make(chan *loadRequest)}
	if b.checkHalfClose(ctx, p) {
		l.halfCloseTimeout = b.config.StallTimeout
	}
	delay, err := l.measureCancelDelay(ctx)
	if err != nil {
		b.logger.Warn("cannot measure the cancel delay: set --cancel-delay", "error", err)
		return
	}
	// The server may still run the closed requests.
	sleep(ctx, delay)
	var prefillTokenTime time.Duration
	if delay != cancelNever && !p.isKnownToCancelPrompts() {
		prefillTokenTime = b.measureUncancellablePrefill(ctx, p, delay)
	}
	b.driver.Update(func(_ protocol.Time, host *core.Host) {
		b.stopsOnHalfClose = l.halfCloseTimeout > 0
		// A stall inflates the mean, and a probe takes at least the time of a token.
		b.worker.MeasuredTokenTime = min(time.Duration(l.tokenTime.Load()), p.probeTime)
		host.SetCancelDelay(b.worker, delay)
		host.SetPrefillTokenTime(b.worker, prefillTokenTime)
	})
}

// measureCancelDelay fills every slot, replaces requests one at a time, and returns the longest
// extra wait of a replacement for its first token. A preempting job would wait as long.
func (l *load) measureCancelDelay(ctx context.Context) (time.Duration, error) {
	b := l.backend
	if l.halfCloseTimeout == 0 && !l.profile.isLlamaCpp && b.ignoresUnaryClose(ctx, l.profile) {
		return cancelNever, ctx.Err()
	}
	ctx, cancel := context.WithCancel(ctx)
	slotCount := int(b.worker.Slots)
	l.ended = ctx.Done()
	defer l.requests.Wait()
	defer cancel()

	start := time.Now()
	l.startRequest(ctx, true)
	if !l.waitForToken(ctx, trialTimeout) {
		return 0, fmt.Errorf("a stream gave no token within %s", trialTimeout)
	}
	l.firstTokenTime = time.Since(start)
	for range slotCount - 1 {
		l.startRequest(ctx, true)
	}
	for len(l.running) < slotCount {
		if !l.waitForToken(ctx, b.config.StallTimeout+4*l.firstTokenTime) {
			b.logger.Warn("the backend runs fewer requests at once than --slots", "running", len(l.running))
			break
		}
	}
	b.driver.Update(func(protocol.Time, *core.Host) { b.serverSlots = len(l.running) })

	if l.running[len(l.running)-1].hasEnded.Load() {
		return 0, fmt.Errorf("a stream of %d tokens ended at once", loadStreamTokens)
	}
	var longest time.Duration
	for trial := 0; trial < trialCount && longest < slowCancelDelay; trial++ {
		delay := l.replaceRequest(ctx, l.popRequest())
		if delay == cancelNever {
			return cancelNever, ctx.Err()
		}
		longest = max(longest, delay)
	}
	if !l.profile.isLlamaCpp {
		// A server notices a closed stream at its next write, and a closed unary request only if it polls.
		l.popRequest().close()
		sleep(ctx, longest+cancelDelayMargin)
		unary := l.startRequest(ctx, false)
		sleep(ctx, l.firstTokenTime+cancelDelayMargin)
		delay := l.replaceRequest(ctx, unary)
		if delay == cancelNever {
			return cancelNever, ctx.Err()
		}
		longest = max(longest, delay)
	}
	return (longest + cancelDelayMargin).Round(time.Millisecond), ctx.Err()
}

// load is the requests of one measurement.
type load struct {
	backend  *Backend
	profile  *profile
	requests sync.WaitGroup
	// halfCloseTimeout is that of each message.
	halfCloseTimeout time.Duration
	// started receives each stream at its first token, or at its end if it has none.
	started chan *loadRequest
	running []*loadRequest
	// ended is closed after the measurement.
	ended <-chan struct{}
	// firstTokenTime is the latency of the first stream, on an idle server.
	firstTokenTime time.Duration
	// tokenTime is a stream's mean time between tokens, as a time.Duration.
	tokenTime atomic.Int64
}

type loadRequest struct {
	// close returns once the exchange has ended.
	close     func()
	maxTokens int
	hasEnded  atomic.Bool
}

func (l *load) startRequest(ctx context.Context, isStream bool) *loadRequest {
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	request := &loadRequest{maxTokens: loadUnaryTokens, close: func() {
		cancel()
		<-ended
	}}
	if isStream {
		request.maxTokens = loadStreamTokens
	}
	probe := l.backend.buildProbe(l.profile, request.maxTokens, probeFields{"stream": isStream})
	probe.halfCloseTimeout = l.halfCloseTimeout
	reportStart := sync.OnceFunc(func() {
		if !isStream {
			return
		}
		// The event loop calls this, and must not wait for the measurement.
		l.requests.Go(func() {
			select {
			case l.started <- request:
			case <-l.ended:
			}
		})
	})
	l.requests.Go(func() {
		defer close(ended)
		defer cancel()
		// A server that refuses requests while it is full is measured like one that queues them.
		for l.sendRequest(ctx, probe, reportStart) && sleep(ctx, cancelDelayMargin) {
			continue
		}
		if ctx.Err() == nil {
			request.hasEnded.Store(true)
			reportStart()
		}
	})
	return request
}

// sendRequest returns at the end of the response, and reports whether the server refused the request as overloaded.
func (l *load) sendRequest(ctx context.Context, probe message, reportStart func()) (isRefused bool) {
	handleBody := func([]byte) error { return nil }
	if probe.isStream {
		handleBody = l.newScanner(reportStart).scanInput
	}
	// A request that fails has ended, which is all that the measurement needs to know.
	status, _ := l.backend.client.exchangeMessage(ctx, probe, handleBody)
	return isOverloadStatus(status)
}

func (l *load) newScanner(reportStart func()) *eventScanner {
	var firstToken time.Time
	var tokenCount int64
	return &eventScanner{maxEventBytes: maxReplyBytes, handler: eventFunc(func(data []byte) error {
		d, err := parseDocument(data)
		_, estimate, _ := readChoice(d.choices.Get("0"))
		switch {
		case estimate == 0:
		case firstToken.IsZero():
			firstToken = time.Now()
			reportStart()
		default:
			tokenCount += estimate
			l.tokenTime.Store(int64(time.Since(firstToken)) / tokenCount)
		}
		return err
	})}
}

// waitForToken waits until one more stream runs, and reports whether one does.
func (l *load) waitForToken(ctx context.Context, timeout time.Duration) bool {
	select {
	case request := <-l.started:
		l.running = append(l.running, request)
		return true
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return false
}

func (l *load) popRequest() *loadRequest {
	request := l.running[len(l.running)-1]
	l.running = l.running[:len(l.running)-1]
	return request
}

// replaceRequest closes a request, starts a stream, and returns how long that waited for the slot.
func (l *load) replaceRequest(ctx context.Context, closed *loadRequest) time.Duration {
	start := time.Now()
	closed.close()
	l.startRequest(ctx, true)
	if !l.waitForToken(ctx, trialTimeout) {
		return cancelNever
	}
	delay := max(time.Since(start)-l.firstTokenTime, 0)
	fullDuration := time.Duration(l.tokenTime.Load()) * time.Duration(closed.maxTokens)
	if delay > max(slowCancelDelay, fullDuration/2) {
		// The slot came from the end of a request, and not from the cancellation.
		return cancelNever
	}
	return delay
}
