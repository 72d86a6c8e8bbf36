package backend

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const (
	// cancelNever is the CancelDelay of a server that runs a closed request to its end.
	cancelNever = -time.Second
	// The requests of a measurement outlast it, yet end soon on a server that cannot cancel them.
	loadStreamTokens = 512
	loadUnaryTokens  = 256
	trialTimeout     = 15 * time.Second
	// cancelDelayMargin covers the jitter of timers and sockets.
	cancelDelayMargin = 10 * time.Millisecond
	// maxRefills bounds the loads that are repeated because an output ended beside a fast trial.
	maxRefills = 3
)

// updateCancelDelay measures the cancel delay and the PrefillTokenTime if the worker has no job, and declares them to
// the guards. The caller has reserved one slot. After a failed measurement the declared delay remains.
func (b *Backend) updateCancelDelay(ctx context.Context, p *profile, probeLatency time.Duration) {
	var isIdle bool
	b.driver.Update(func(protocol.Time, *core.Host) { isIdle = b.worker.GetUsedSlots() == 1 })
	if !isIdle {
		return
	}
	isMeasured := b.config.MeasureCancelDelay && p.endpoint != protocol.EndpointEmbeddings
	if isMeasured && p.progress == progressOllama && b.isOllamaProxied(ctx) {
		b.logger.Warn("an HTTP proxy is in front of Ollama, so no request is cancelled or preempted: connect directly")
		b.driver.Update(func(_ protocol.Time, host *core.Host) { host.SetCancelDelay(b.worker, cancelNever) })
		isMeasured, b.referenceLatency = false, 0
	}
	if isMeasured {
		closeTime, stopsOnHalfClose := b.measureHalfClose(ctx, p)
		if err := b.declareCancelDelay(ctx, p, stopsOnHalfClose); err != nil {
			b.logger.Warn("cannot measure the cancel delay: set --cancel-delay", "error", err)
			isMeasured = false
		}
		b.referenceLatency = probeLatency + closeTime
	}
	var delay time.Duration
	b.driver.Update(func(protocol.Time, *core.Host) { delay = b.worker.CancelDelay })
	switch {
	case isMeasured && delay >= 0 && !p.isKnownToCancelPrompts():
		b.prompts = b.measureUncancellablePrefill(ctx, p, delay)
	case p.progress == progressOllama, p.usesLlamaCppServer():
		// The prompt of a unary request is known to delay all slots until its end, so none is closed to find that out.
		b.prompts = b.measurePrefill(ctx, p)
	case isMeasured:
		b.prompts = promptTiming{}
	default:
		return
	}
	b.driver.Update(b.declarePrefillTokenTime)
}

func (b *Backend) declareCancelDelay(ctx context.Context, p *profile, stopsOnHalfClose bool) error {
	m := &measurement{backend: b, profile: p}
	if stopsOnHalfClose {
		m.halfCloseTimeout = b.config.StallTimeout
	}
	delay, err := m.measureCancelDelay(ctx)
	if err != nil {
		return err
	}
	// The server may still run the closed requests.
	if !wait.Sleep(ctx, delay) {
		return ctx.Err()
	}
	b.driver.Update(func(_ protocol.Time, host *core.Host) {
		b.stopsOnHalfClose = stopsOnHalfClose
		host.SetCancelDelay(b.worker, delay)
	})
	return nil
}

// measurement is the state that outlasts a load.
type measurement struct {
	backend *Backend
	profile *profile
	// halfCloseTimeout is that of each message.
	halfCloseTimeout time.Duration
	start            time.Time
	// A server notices a closed stream at its next write, and a closed unary request only if it polls.
	streamTrials, unaryTrials trialSeries
	measuredTokenTime         time.Duration
	refillCount               int
}

// measureCancelDelay replaces requests one at a time, and returns the longest extra wait of a replacement for its
// first token. A preempting job would wait as long.
func (m *measurement) measureCancelDelay(ctx context.Context) (time.Duration, error) {
	b := m.backend
	// A stall before the half-close also lets a request run to its end, so a second one must confirm that.
	if m.halfCloseTimeout == 0 && !m.profile.isLlamaCpp && b.ignoresUnaryClose(ctx, m.profile) {
		if b.ignoresUnaryClose(ctx, m.profile) {
			return cancelNever, ctx.Err()
		}
	}
	m.start = time.Now()
	m.streamTrials.remainingCount = trialCount
	if !m.profile.isLlamaCpp {
		m.unaryTrials.remainingCount = 1
	}
	for m.getOpenSeries() != nil {
		if err := m.runLoad(ctx); err != nil {
			return 0, err
		}
	}
	if m.streamTrials.delay == cancelNever || m.unaryTrials.delay == cancelNever || m.hasShortOutputs(ctx) {
		return cancelNever, nil
	}
	return (max(m.streamTrials.delay, m.unaryTrials.delay) + cancelDelayMargin).Round(time.Millisecond), nil
}

// hasShortOutputs reports whether the model stops so early that a slow trial may have timed the end of its output.
func (m *measurement) hasShortOutputs(ctx context.Context) bool {
	if m.streamTrials.delay < minStallDelay || m.measuredTokenTime == 0 {
		return false
	}
	tokenCount := min(3*m.streamTrials.delay/m.measuredTokenTime/2+2, loadStreamTokens)
	// A failure shows no early end, and the next probe reports it.
	result, _ := m.backend.client.fetchReply(ctx, m.backend.buildProbe(m.profile, int(tokenCount), nil), trialTimeout)
	return gjson.GetBytes(result.body, "choices.0.finish_reason").Str == "stop"
}

// getOpenSeries returns the series of the next trial, or nil at the end of the measurement.
func (m *measurement) getOpenSeries() *trialSeries {
	switch {
	case !m.streamTrials.isComplete():
		return &m.streamTrials
	case m.streamTrials.delay != cancelNever && !m.unaryTrials.isComplete():
		return &m.unaryTrials
	}
	return nil
}

// runLoad fills an idle server and runs trials. If more are needed, it leaves the server idle.
func (m *measurement) runLoad(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	l := &load{measurement: m, started: make(chan *loadRequest), ended: ctx.Done(), loadStart: time.Now()}
	defer l.requests.Wait()
	defer cancel()

	l.schedulingDelays.reset(time.Now(), minSchedulingDelay)
	l.requests.Go(func() {
		for wait.Sleep(ctx, time.Millisecond) {
			l.schedulingDelays.endInterval()
		}
	})
	if err := l.fillSlots(ctx); err != nil {
		return err
	}
	l.runTrials(ctx)
	m.measuredTokenTime = l.getTokenTime()
	return ctx.Err()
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
		wait.Sleep(ctx, cancelDelayMargin)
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

// runTrials returns at the end of the measurement, or when a discarded trial cannot be repeated on a full server.
func (l *load) runTrials(ctx context.Context) {
	var discarded *trial
	for series := l.getOpenSeries(); series != nil && ctx.Err() == nil; series = l.getOpenSeries() {
		var result trial
		if discarded == nil || l.isServerFull() {
			result = l.runTrial(ctx, series == &l.streamTrials)
		}
		// The end of a stream may be reported after the first token in its slot.
		mayRefill := series == &l.streamTrials && l.refillCount < maxRefills && time.Since(l.loadStart) >= minStallDelay
		if (result.isSlow || mayRefill) && wait.Sleep(ctx, cancelDelayMargin) && l.hasEarlyEnd.Load() {
			if !result.isSlow { // The replacement may have got that output's slot.
				l.refillCount++
				l.waitForRequests(ctx, trialTimeout)
				return
			}
			result.isIgnored = true // It may have waited for that end.
		}
		if discarded != nil && wait.Sleep(ctx, cancelDelayMargin) && !l.isServerFull() {
			// A closed request that still runs ends before its replacement.
			if !l.waitForRequests(ctx, l.backend.config.LoadTimeout) {
				series.countTrial(*discarded)
				l.streamTrials.remainingCount, l.unaryTrials.remainingCount = 0, 0
			}
			return
		}
		if !series.recordTrial(result, time.Since(l.start)) {
			discarded = &result
		}
	}
}

// isServerFull reports whether no stream has ended. A replacement could otherwise take that stream's slot.
func (l *load) isServerFull() bool {
	return l.countOpenStreams() >= l.concurrency
}

func (l *load) runTrial(ctx context.Context, isStream bool) trial {
	request := l.popRequest()
	if !isStream {
		request.close()
		wait.Sleep(ctx, l.streamTrials.delay+cancelDelayMargin)
		request = l.startRequest(ctx, false)
		// A request that a stall keeps from starting before its close would look like a fast cancellation.
		longestStall := max(l.streamTrials.longestStall, l.unaryTrials.longestStall)
		stallTime := min(longestStall, slowCancelDelay, l.getTokenTime()*loadUnaryTokens/4)
		wait.Sleep(ctx, l.firstTokenTime+cancelDelayMargin+stallTime)
	}
	return l.replaceRequest(ctx, request)
}

// getTokenTime bounds the mean, which a stall inflates, by the time of a probe.
func (l *load) getTokenTime() time.Duration { return min(l.tokenTime.getMean(), l.profile.probeTime) }

// load is the requests that fill the server once, and their replacements.
type load struct {
	*measurement
	requests sync.WaitGroup
	// started receives each stream at its first token, or at its end if it has none.
	started chan *loadRequest
	running []*loadRequest
	// ended is closed after the measurement.
	ended     <-chan struct{}
	loadStart time.Time
	// firstTokenTime is the latency of the first stream, on an idle server.
	firstTokenTime time.Duration
	tokenTime      tokenTimer
	// hasEarlyEnd says that a stream has ended before its token limit.
	hasEarlyEnd atomic.Bool
	// concurrency is the count of streams that ran at once.
	concurrency int
	// requestEnds has a channel for each request, which is closed at the end of its exchange.
	requestEnds []chan struct{}
	// silences has the intervals between the tokens of a trial, and schedulingDelays those of a timer during the load.
	silences, schedulingDelays stallTimer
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
		for l.sendRequest(ctx, probe, reportStart) && wait.Sleep(ctx, cancelDelayMargin) {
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
	head, _ := l.backend.client.exchangeMessage(ctx, probe, handleBody)
	return isOverloadStatus(head.Status)
}

func (l *load) newScanner(reportStart func()) *eventScanner {
	var firstToken time.Time
	var tokenCount int64
	return &eventScanner{maxEventBytes: maxReplyBytes, handler: eventFunc(func(data []byte) error {
		d, err := parseDocument(data)
		estimate, finishReason := d.readFirstChoice()
		if finishReason == "stop" {
			l.hasEarlyEnd.Store(true)
		}
		if estimate > 0 {
			l.silences.endInterval()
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

// replaceRequest closes a request, starts a stream, and measures how long that waits for the slot.
func (l *load) replaceRequest(ctx context.Context, closed *loadRequest) trial {
	tokenTime := cmp.Or(l.getTokenTime(), l.profile.probeTime)
	start := time.Now()
	l.silences.reset(start, max(cancelDelayMargin, stallIntervalFactor*tokenTime))
	closed.close()
	l.startRequest(ctx, true)
	hasToken := l.waitForToken(ctx, trialTimeout)
	delay := max(time.Since(start)-l.firstTokenTime, 0)
	fullDuration := l.tokenTime.getMean() * time.Duration(closed.maxTokens)
	silence, _ := l.silences.endInterval()
	schedulingDelay, loadTime := l.schedulingDelays.endInterval()
	// Without a second stream, every slow trial is silent.
	isSilent := l.concurrency > 1 && silence >= delay/2
	isSaturated := schedulingDelay >= loadTime/saturationDivisor
	return trial{
		delay: delay,
		// After that long, the slot came from the end of a request.
		isIgnored:    !hasToken || delay > max(slowCancelDelay, fullDuration/2),
		isSlow:       delay >= min(max(minStallDelay, stallTokenCount*tokenTime), slowCancelDelay),
		isStalled:    delay >= minStallDelay && (isSilent || isSaturated),
		isSilent:     isSilent,
		mayHideStall: delay < maxThreadStall || l.concurrency == 1,
	}
}
