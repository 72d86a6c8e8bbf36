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
	// A shorter trial from minStallDelay, which can already stop a pool's lending, is slow if it takes stallTokenCount
	// tokens' time.
	minStallDelay   = 50 * time.Millisecond
	stallTokenCount = 8
	// maxMeasurementCount bounds the repetitions of a measurement that stalls have disturbed.
	maxMeasurementCount = 4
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
	var halfCloseTimeout time.Duration
	if b.checkHalfClose(ctx, p) {
		halfCloseTimeout = b.config.StallTimeout
	}
	var l *load
	var delay time.Duration
	var err error
	for attempt := 1; l == nil || l.mustRepeat; attempt++ {
		l = &load{backend: b, profile: p, halfCloseTimeout: halfCloseTimeout, started: make(chan *loadRequest)}
		delay, err = l.measureCancelDelay(ctx, attempt)
	}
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
		b.worker.MeasuredTokenTime = min(l.tokenTime.getMean(), p.probeTime)
		host.SetCancelDelay(b.worker, delay)
		host.SetPrefillTokenTime(b.worker, prefillTokenTime)
	})
}

// measureCancelDelay sets mustRepeat if its result may be that of a stall. attempt counts from 1.
func (l *load) measureCancelDelay(ctx context.Context, attempt int) (time.Duration, error) {
	b := l.backend
	// A stall before the half-close also lets a request run to its end, so a second one must confirm that.
	if l.halfCloseTimeout == 0 && !l.profile.isLlamaCpp && b.ignoresUnaryClose(ctx, l.profile) {
		if b.ignoresUnaryClose(ctx, l.profile) {
			return cancelNever, ctx.Err()
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	l.ended = ctx.Done()
	defer l.requests.Wait()
	defer cancel()

	if err := l.fillSlots(ctx); err != nil {
		return 0, err
	}
	delay := l.runTrials(ctx)
	maxAttempts := maxMeasurementCount
	if l.concurrency == 1 {
		maxAttempts = 2 // Without a second stream, every slow trial is silent.
	}
	// The next measurement needs an idle server. A closed request that still runs ends before its replacement.
	l.mustRepeat = l.hasSilentTrial && attempt < maxAttempts && l.waitForRequests(ctx, b.config.LoadTimeout)
	return delay, ctx.Err()
}

// fillSlots starts a stream for each slot, and sets serverSlots.
func (l *load) fillSlots(ctx context.Context) error {
	b := l.backend
	slotCount := int(b.worker.Slots)
	start := time.Now()
	l.startRequest(ctx, true)
	if !l.waitForToken(ctx, trialTimeout) {
		return fmt.Errorf("a stream gave no token within %s", trialTimeout)
	}
	l.firstTokenTime = time.Since(start)
	for range slotCount - 1 {
		l.startRequest(ctx, true)
	}
	for len(l.running) < slotCount && l.waitForToken(ctx, b.config.StallTimeout+4*l.firstTokenTime) {
		continue
	}
	l.concurrency = len(l.running)
	if time.Since(start) > slowCancelDelay+4*l.firstTokenTime || l.profile.progress == progressOllama {
		// A stream may have got the slot of one that ended, and that end may be reported after its first token.
		sleep(ctx, cancelDelayMargin)
		l.concurrency = max(l.countOpenStreams(), 1)
	}
	if l.concurrency < slotCount {
		b.logger.Warn("the backend runs fewer requests at once than --slots", "running", l.concurrency)
	}
	b.driver.Update(func(protocol.Time, *core.Host) { b.serverSlots = l.concurrency })

	if l.running[len(l.running)-1].hasEnded.Load() {
		return fmt.Errorf("a stream of %d tokens ended at once", loadStreamTokens)
	}
	return nil
}

func (l *load) countOpenStreams() (count int) {
	for _, request := range l.running {
		if !request.hasEnded.Load() {
			count++
		}
	}
	return count
}

// runTrials replaces requests one at a time, and returns the longest extra wait of a replacement for its
// first token. A preempting job would wait as long.
func (l *load) runTrials(ctx context.Context) time.Duration {
	var longest time.Duration
	for trial := 0; trial < trialCount && longest < slowCancelDelay; trial++ {
		delay := l.replaceRequest(ctx, l.popRequest())
		if delay == cancelNever {
			return cancelNever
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
			return cancelNever
		}
		longest = max(longest, delay)
	}
	return (longest + cancelDelayMargin).Round(time.Millisecond)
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
	tokenTime      tokenTimer
	// concurrency is the count of streams that ran at once.
	concurrency int
	// requestEnds has a channel for each request, which is closed at the end of its exchange.
	requestEnds []chan struct{}
	silence     silenceTimer
	// hasSilentTrial says that no stream had a token for half of a slow trial, as in a stall of the agent or the server.
	hasSilentTrial bool
	mustRepeat     bool
}

// tokenTimer keeps the mean time between tokens of the stream with the most tokens. A new stream's first
// tokens can arrive in one read, so its mean can be near 0.
type tokenTimer struct {
	mutex      sync.Mutex
	tokenCount int64
	mean       time.Duration
}

func (t *tokenTimer) recordStream(tokenCount int64, elapsed time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if tokenCount >= t.tokenCount {
		t.tokenCount, t.mean = tokenCount, elapsed/time.Duration(tokenCount)
	}
}

func (t *tokenTimer) getMean() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.mean
}

// silenceTimer measures the longest interval without a token.
type silenceTimer struct {
	mutex     sync.Mutex
	lastToken time.Time
	longest   time.Duration
}

func (s *silenceTimer) reset(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastToken, s.longest = now, 0
}

// endInterval ends the current interval, and returns the longest since reset.
func (s *silenceTimer) endInterval() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.lastToken, s.longest = now, max(s.longest, now.Sub(s.lastToken))
	return s.longest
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
	l.requestEnds = append(l.requestEnds, ended)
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
		if estimate > 0 {
			l.silence.endInterval()
		}
		switch {
		case estimate == 0:
		case firstToken.IsZero():
			firstToken = time.Now()
			reportStart()
		default:
			tokenCount += estimate
			l.tokenTime.recordStream(tokenCount, time.Since(firstToken))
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

// waitForRequests reports whether every request ends within timeout.
func (l *load) waitForRequests(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, ended := range l.requestEnds {
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

func (l *load) popRequest() *loadRequest {
	request := l.running[len(l.running)-1]
	l.running = l.running[:len(l.running)-1]
	return request
}

// replaceRequest closes a request, starts a stream, and returns how long that waited for the slot.
func (l *load) replaceRequest(ctx context.Context, closed *loadRequest) time.Duration {
	slowDelay := min(max(minStallDelay, stallTokenCount*l.tokenTime.getMean()), slowCancelDelay)
	start := time.Now()
	l.silence.reset(start)
	closed.close()
	l.startRequest(ctx, true)
	hasToken := l.waitForToken(ctx, trialTimeout)
	delay := max(time.Since(start)-l.firstTokenTime, 0)
	if delay >= slowDelay && l.silence.endInterval() >= delay/2 {
		l.hasSilentTrial = true
	}
	if !hasToken {
		return cancelNever
	}
	fullDuration := l.tokenTime.getMean() * time.Duration(closed.maxTokens)
	if delay > max(slowCancelDelay, fullDuration/2) {
		// The slot came from the end of a request, and not from the cancellation.
		return cancelNever
	}
	return delay
}
