package backend

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const (
	// maxLoadTime bounds the wait for a server that reports a load. It is Ollama's own limit.
	maxLoadTime = 5 * time.Minute
	// maxProbeInterval, or four health intervals if that is less, separates two probes. So the
	// failing requests of a tenant cost the others at most one token in that time.
	maxProbeInterval = time.Second
	// minSilentChecks keeps a pause of the agent itself from counting as constant counters.
	minSilentChecks = 4
)

// runProbes sends the probes that are due, one at a time. While
// probeError is set, it learns the server instead, because that may have restarted with other settings.
func (b *Backend) runProbes(ctx context.Context) {
	ticker := time.NewTicker(b.config.HealthInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-b.probeDue:
		}
		b.runDueProbe(ctx)
		b.repeatDueTimings(ctx)
	}
}

func (b *Backend) runDueProbe(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isStarted, mustLearn := b.beginProbe(cancel)
	switch {
	case !isStarted:
	case mustLearn:
		b.endProbe(b.learnServer(ctx), true)
	default:
		_, err := b.sendUnaryProbe(ctx, b.profile.Load())
		if err != nil && ctx.Err() == nil {
			// One failure may be that of a connection which the server had just closed.
			_, err = b.sendUnaryProbe(ctx, b.profile.Load())
		}
		b.endProbe(err, false)
	}
}

// wakeProbes makes runProbes check at once whether a probe is due.
func (b *Backend) wakeProbes() {
	select {
	case b.probeDue <- struct{}{}:
	default:
	}
}

// mayStartProbe is false on a full server, where a probe would wait for a job and so look like a hang.
func (b *Backend) mayStartProbe(now protocol.Time) bool {
	if b.hasProbeSlot || now < b.nextProbe {
		return false
	}
	return b.countUsedSlots() < b.serverSlots
}

// isEngineIdle reports whether the counters prove that the server generates nothing for the worker's jobs. It is
// then hung, or still prepares them, as it does a schema. Only a probe tells which, and that needs no slot.
func (b *Backend) isEngineIdle(now protocol.Time) bool {
	return b.profile.Load().progress.countsEveryToken() && b.silentCheckCount >= minSilentChecks &&
		b.getSilence(now) >= max(b.config.StallTimeout, b.config.ProbeTimeout/2)
}

// beginProbe takes the function that ends the probe.
func (b *Backend) beginProbe(cancel context.CancelFunc) (isStarted, mustLearn bool) {
	b.driver.Update(func(now protocol.Time, host *core.Host) {
		mustLearn = b.probeError != nil || b.isLearningDue
		isDue := b.isProbeRequested || mustLearn && b.checkError == nil
		isStarted = b.hasProbeSlot || isDue && b.mayStartProbe(now) && host.ReserveSlot(b.worker)
		if isStarted {
			b.hasProbeSlot = true
		} else if b.isProbeRequested && b.probeError == nil && now >= b.nextProbe && b.isEngineIdle(now) {
			isStarted, mustLearn = true, false
			b.cancelExtraProbe = cancel
		}
		if isStarted {
			b.isProbeRequested = false
			b.probeStart = now
		}
	})
	return isStarted, mustLearn
}

func (b *Backend) endProbe(err error, hasLearned bool) {
	b.driver.Update(func(now protocol.Time, host *core.Host) {
		switch {
		case err == nil && hasLearned:
			b.probeError, b.isLearningDue = nil, false
		case err == nil, b.cancelExtraProbe != nil && errors.Is(err, context.Canceled):
		case isOverloadStatus(getProbeStatus(err)) && b.isWorkingSince(b.probeStart):
			// A full server refuses the probe because of the jobs that it runs.
		default:
			b.probeError = err
		}
		b.probeStart = 0
		b.nextProbe = now.Add(min(maxProbeInterval, 4*b.config.HealthInterval))
		// Availability goes first, so that a failed server's slot does not go to a queued job.
		b.updateAvailability(now, host)
		b.cancelExtraProbe = nil
		if b.hasProbeSlot {
			b.hasProbeSlot = false
			host.ReleaseSlot(now, b.worker)
		}
	})
}

// isWorkingSince reports whether the server has made progress since start, or still runs a job from before.
func (b *Backend) isWorkingSince(start protocol.Time) bool {
	for c := range b.calls {
		if c.start < start {
			return true
		}
	}
	return b.lastProgress > start
}

func (b *Backend) learnServer(ctx context.Context) error {
	p, err := b.learnProfile(ctx)
	if err != nil {
		return err
	}
	p, probeLatency, err := b.sampleProbeTime(ctx, p)
	if err != nil {
		return err
	}
	adapters := b.fetchAdapterLimit(ctx, p)
	b.profile.Store(p)
	if p.progress == progressOllama {
		// That is its default. It has no counters, so a probe that waits behind a unary job would look like a hang.
		b.driver.Update(func(protocol.Time, *core.Host) { b.serverSlots = 1 })
	}
	b.updateCancelDelay(ctx, p, probeLatency)
	b.learnedAt, b.timingInterval = time.Now(), firstTimingInterval
	var cancelDelay string
	var prefillTokenTime time.Duration
	var stopsOnHalfClose bool
	b.driver.Update(func(_ protocol.Time, host *core.Host) {
		b.declareUnaryTokenTime(host, p)
		b.worker.SharesSteps = !p.isLlamaCpp && !p.isOllama()
		b.worker.Adapters = adapters
		cancelDelay = b.worker.CancelDelay.String()
		prefillTokenTime = b.worker.PrefillTokenTime
		stopsOnHalfClose = b.stopsOnHalfClose
	})
	if cancelDelay[0] == '-' {
		cancelDelay = "never"
	}
	b.logger.Info("learned the backend",
		"probe_path", p.endpoint.GetAPI().Path, "probe_time", p.probeTime.String(),
		"limit_field", p.getLimitField(p.endpoint), "accepts_priority", p.acceptsPriority,
		"accepts_cache_salt", p.acceptsCacheSalt, "max_adapters", adapters.MaxCount,
		"counts_each_event", p.hasEventUsage || p.isLlamaCpp, "shows_progress", p.progress != progressNone,
		"cancels_unary", !p.isLlamaCpp, "cancel_delay", cancelDelay,
		"stops_on_half_close", stopsOnHalfClose, "uncancellable_prompt_token_time", prefillTokenTime.String())
	return ctx.Err()
}

// sendUnaryProbe asks for one token, and requires a valid response.
func (b *Backend) sendUnaryProbe(ctx context.Context, p *profile) (document, error) {
	body, err := b.sendProbe(ctx, b.buildProbe(p, 1, nil))
	if err != nil {
		return document{}, err
	}
	d, err := parseDocument(body)
	return d, cmp.Or(err, p.checkResponseModel(&d))
}

// sendProbe returns the body of a response with status 200. It keeps its request open for minutes,
// because closing it would abort a load. A server that recovers may never answer that request,
// so after HangTimeout a second one is repeated beside it, while no job runs.
func (b *Backend) sendProbe(ctx context.Context, probe message) ([]byte, error) {
	type answer struct {
		reply
		err error
	}
	answers := make(chan answer, 2)
	start := time.Now()
	ctx, cancel := context.WithCancel(ctx)
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()
	requests.Go(func() {
		result, err := b.client.fetchReply(ctx, probe, max(maxLoadTime, b.config.LoadTimeout))
		answers <- answer{result, err}
	})
	requests.Go(func() {
		for delay := b.config.HangTimeout; wait.Sleep(ctx, delay); delay = b.config.HealthInterval {
			if b.hasCalls() {
				continue
			}
			result, err := b.client.fetchReply(ctx, probe, b.config.ProbeTimeout)
			if !errors.Is(err, context.DeadlineExceeded) && !isOverloadStatus(result.status) {
				answers <- answer{result, err}
				return
			}
		}
	})
	first := <-answers
	if first.err != nil {
		return nil, first.err
	}
	if first.status != http.StatusOK {
		return nil, &failedProbe{probe.path, first.reply}
	}
	b.driver.Update(func(now protocol.Time, _ *core.Host) {
		b.recordStall(now)
		b.lastProgress, b.lastOutput = now, now
		b.lastServedStart = max(b.lastServedStart, now.Add(-time.Since(start)))
	})
	return first.body, nil
}

func (b *Backend) hasCalls() (hasCalls bool) {
	b.driver.Update(func(protocol.Time, *core.Host) { hasCalls = len(b.calls) > 0 })
	return hasCalls
}
