package backend

import (
	"context"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// The times that a worker declares limit what is lent on it. Other work on its machine only lengthens a sample, so
// each time is the least of its samples. They are taken again, in one slot, whenever the profile's age has doubled.
// The cancel delay needs every slot, so it is measured again only if they show that the server has become faster.

const (
	// A time has up to maxSampleCount samples at once, but none begins after maxSamplingTime.
	maxSampleCount  = 16
	maxSamplingTime = 500 * time.Millisecond
	// firstTimingInterval is the profile's age at the first repetition.
	firstTimingInterval = 4 * time.Second
	// A declared time is replaced by one of less than minTimingChange times its value, because that costs a commit.
	minTimingChange = 0.8
	// speedupFactor is the decrease of referenceLatency that shows the cancel delay to be out of date.
	speedupFactor = 2
)

// timings is the state of the repetitions. Only runProbes uses it.
type timings struct {
	learnedAt      time.Time
	timingInterval time.Duration
	prompts        promptTiming
	// referenceLatency is the mean time of a probe plus that of a half-close, just before the cancel delay was measured.
	// It is 0 without a measurement.
	referenceLatency time.Duration
}

// sampleTime returns the least and the mean of some results of measure. It ends early if a job waits for a slot.
func (b *Backend) sampleTime(count int, measure func() error) (least, mean time.Duration, err error) {
	var total, sampleCount time.Duration
	for ; sampleCount == 0 || int(sampleCount) < count && total < maxSamplingTime && !b.hasQueuedJobs(); sampleCount++ {
		start := time.Now()
		if err := measure(); err != nil {
			return 0, 0, err
		}
		duration := time.Since(start)
		if total += duration; sampleCount == 0 || duration < least {
			least = duration
		}
	}
	return least, total / sampleCount, nil
}

func (b *Backend) hasQueuedJobs() (hasJobs bool) {
	b.driver.Update(func(protocol.Time, *core.Host) { hasJobs = b.worker.GetQueueLength() > 0 })
	return hasJobs
}

// sampleProbeTime returns a copy of p with the least probeTime so far, and the mean time of the new probes.
func (b *Backend) sampleProbeTime(ctx context.Context, p *profile) (*profile, time.Duration, error) {
	least, mean, err := b.sampleTime(maxSampleCount, func() error {
		_, err := b.sendUnaryProbe(ctx, p)
		return err
	})
	updated := *p
	if err == nil {
		updated.probeTime = min(p.probeTime, max(least, time.Millisecond))
	}
	return &updated, mean, err
}

// declareUnaryTokenTime is for llama.cpp, which continues a closed unary request. A probe's prompt is a batch like
// that of a step with full slots.
func (b *Backend) declareUnaryTokenTime(host *core.Host, p *profile) {
	var tokenTime time.Duration
	if p.isLlamaCpp {
		tokenTime = max(p.probeTime, time.Microsecond)
	}
	host.SetUnaryTokenTime(b.worker, tokenTime)
}

func (b *Backend) declarePrefillTokenTime(_ protocol.Time, host *core.Host) {
	host.SetPrefillTokenTime(b.worker, b.prompts.getTokenTime())
}

// beginTimings reserves a slot if a repetition is due, and a declared time can limit lending. It waits for an idle
// worker during one more timingInterval, and then for two free slots.
func (b *Backend) beginTimings() (isStarted, isCancelSlow bool) {
	age := time.Since(b.learnedAt)
	if b.timingInterval == 0 || age < b.timingInterval {
		return false, false
	}
	b.driver.Update(func(_ protocol.Time, host *core.Host) {
		w := b.worker
		// If nothing shows that the server cancels at all, a job could wait for the whole measurement.
		isCancelSlow = b.referenceLatency != 0 && (w.CancelDelay >= minStallDelay || w.CancelDelay < 0 && b.stopsOnHalfClose)
		hasRoom := w.GetUsedSlots() == 0 || age >= 2*b.timingInterval && b.countUsedSlots()+2 <= b.serverSlots
		isStarted = (isCancelSlow || w.UnaryTokenTime != 0 || w.PrefillTokenTime != 0) &&
			b.problem == nil && hasRoom && w.GetQueueLength() == 0 && host.ReserveSlot(w)
	})
	return isStarted, isCancelSlow
}

// repeatDueTimings ignores errors: a failing server is the matter of the probes.
func (b *Backend) repeatDueTimings(ctx context.Context) {
	isStarted, isCancelSlow := b.beginTimings()
	if !isStarted {
		return
	}
	defer b.driver.Update(func(now protocol.Time, host *core.Host) { host.ReleaseSlot(now, b.worker) })
	b.timingInterval = 2 * time.Since(b.learnedAt)
	ctx, stop := b.cancelWhen(ctx, func() bool { return b.isProbeRequested || b.probeError != nil })
	defer stop()

	previous := b.profile.Load()
	p, latency, err := b.sampleProbeTime(ctx, previous)
	if err != nil {
		return
	}
	if isMuchShorter(p.probeTime, previous.probeTime) {
		b.profile.Store(p)
		b.driver.Update(func(_ protocol.Time, host *core.Host) { b.declareUnaryTokenTime(host, p) })
	}
	if t := &b.prompts; t.wordCount != 0 && !b.hasQueuedJobs() {
		sample, _, err := b.samplePrompt(ctx, p, t.referenceWords, referenceSampleCount)
		if err == nil && isMuchShorter(sample, t.referenceTime) {
			t.duration, t.referenceTime = time.Duration(float64(t.duration)*float64(sample)/float64(t.referenceTime)), sample
			b.driver.Update(b.declarePrefillTokenTime)
		}
	}
	if isCancelSlow && !b.hasQueuedJobs() {
		b.repeatCancelDelay(ctx, p, latency)
	}
}

func isMuchShorter(sample, declared time.Duration) bool {
	return float64(sample) < minTimingChange*float64(declared)
}

// repeatCancelDelay measures on an idle worker, whose jobs meanwhile wait for the slots. The first one ends it.
func (b *Backend) repeatCancelDelay(ctx context.Context, p *profile, probeLatency time.Duration) {
	var stopsOnHalfClose bool
	b.driver.Update(func(protocol.Time, *core.Host) { stopsOnHalfClose = b.stopsOnHalfClose })
	var closeTime time.Duration
	if stopsOnHalfClose {
		closeTime, stopsOnHalfClose = b.measureHalfClose(ctx, p)
	}
	if speedupFactor*(probeLatency+closeTime) > b.referenceLatency {
		return
	}
	var isIdle bool
	b.driver.Update(func(_ protocol.Time, host *core.Host) {
		isIdle = b.worker.GetUsedSlots() == 1 && b.worker.GetQueueLength() == 0
		for isIdle && host.ReserveSlot(b.worker) {
			continue
		}
	})
	if !isIdle {
		return
	}
	loadContext, stop := b.cancelWhen(ctx, func() bool { return b.worker.GetQueueLength() > 0 })
	err := b.declareCancelDelay(loadContext, p, stopsOnHalfClose)
	stop()
	if err == nil {
		b.referenceLatency = probeLatency + closeTime
	} else {
		_, _ = b.sendUnaryProbe(ctx, p) // Its end shows that the closed requests have left their slots.
	}
	b.driver.Update(func(now protocol.Time, host *core.Host) {
		for range b.worker.Slots - 1 {
			host.ReleaseSlot(now, b.worker)
		}
	})
}

// cancelWhen returns a context that ends once condition, which runs under the driver, is true.
func (b *Backend) cancelWhen(ctx context.Context, condition func() bool) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	poller.Go(func() {
		defer cancel()
		for isMet := false; !isMet && wait.Sleep(ctx, time.Millisecond); {
			b.driver.Update(func(protocol.Time, *core.Host) { isMet = condition() })
		}
	})
	return ctx, func() {
		cancel()
		poller.Wait()
	}
}
