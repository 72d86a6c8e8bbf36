package backend

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// progressSource is where a server shows that it works, without a request for tokens.
type progressSource uint8

const (
	progressNone progressSource = iota
	// progressSlots is llama.cpp's /slots.
	progressSlots
	// progressVLLM and progressSGLang are /metrics.
	progressVLLM
	progressSGLang
	// progressOllama is /api/ps, which shows only that the model is loading.
	progressOllama
)

// progressMetrics are the prefixes of the series that only a running engine changes.
// The use of the cache grows during a long prefill, before any token is counted.
var progressMetrics = []string{
	"vllm:generation_tokens_total", "vllm:prompt_tokens_total", "vllm:kv_cache_usage_perc", "vllm:gpu_cache_usage_perc",
	"sglang:generation_tokens_total", "sglang:realtime_tokens_total", "sglang:num_used_tokens",
}

// countsEveryToken reports whether constant counters prove that the server generates nothing.
// Some versions of SGLang count a request's tokens only at its end.
func (s progressSource) countsEveryToken() bool { return s == progressSlots || s == progressVLLM }

// showsPrefill reports whether the server shows progress after each batch of a prompt.
func (s progressSource) showsPrefill() bool { return s != progressNone && s != progressOllama }

// hasIndependentHealth reports whether the server is known to answer health checks during a prefill.
func (s progressSource) hasIndependentHealth() bool { return s != progressNone && s != progressSGLang }

// fetchStatus returns the body of a status page, or "" if there is none.
func (b *Backend) fetchStatus(ctx context.Context, path string) string {
	// llama.cpp answers /slots only between two batches, which may take long.
	result, err := b.client.fetchReply(ctx, message{path: path}, b.getMaxBatchTime())
	if err != nil || result.status != http.StatusOK {
		return ""
	}
	return string(result.body)
}

func (b *Backend) learnProgressSource(ctx context.Context, p *profile) {
	if b.readCounters(ctx, progressSlots) != "" {
		p.progress = progressSlots
	} else if metrics := b.readCounters(ctx, progressVLLM); strings.Contains(metrics, "vllm:generation_tokens_total") {
		p.progress = progressVLLM
	} else if metrics != "" {
		p.progress = progressSGLang
	} else if models := b.fetchOllamaModels(ctx); models.IsArray() {
		b.ollamaAliases.Clear()
		p.progress = progressOllama
		p.contextTokens = b.findOllamaModel(ctx, models).Get("context_length").Int()
	}
}

// readCounters returns a text that changes while the server generates tokens, or "".
func (b *Backend) readCounters(ctx context.Context, source progressSource) string {
	var counters strings.Builder
	switch source {
	case progressSlots:
		if slots := b.fetchStatus(ctx, "/slots"); gjson.Get(slots, "0.is_processing").Exists() {
			return slots
		}
	case progressVLLM, progressSGLang:
		for line := range strings.Lines(b.fetchStatus(ctx, "/metrics")) {
			if slices.ContainsFunc(progressMetrics, func(name string) bool { return strings.HasPrefix(line, name) }) {
				counters.WriteString(line)
			}
		}
	case progressNone, progressOllama:
	}
	return counters.String()
}

// pingOllamaRunner extends the health check of a silent Ollama to the process that runs the model. For a request
// without input, Ollama waits for that process's own health check, and uses no slot. Only the wait matters.
func (b *Backend) pingOllamaRunner(ctx context.Context) {
	if b.profile.Load().progress != progressOllama {
		return
	}
	var isDue bool
	b.driver.Update(func(now protocol.Time, _ *core.Host) {
		isDue = b.probeStart == 0 && b.getSilence(now) >= b.config.StallTimeout
	})
	if isDue {
		body, _ := encodeJSON(probeFields{"model": b.getServerModel()}) // A string always encodes.
		_, _ = b.client.fetchReply(ctx, message{path: "/api/embed", header: probeHeader, body: body}, checkTimeout)
	}
}

// isLlamaCppReloading reports a load after --sleep-idle-seconds. That holds the lock of the server's queue, which
// /props needs and /health does not. A hung engine blocks neither, and a stopped process both.
// A deadlock can hold the same lock, so the server must have been asleep since its last output.
func (b *Backend) isLlamaCppReloading(ctx context.Context) bool {
	var hasSlept bool
	b.driver.Update(func(protocol.Time, *core.Host) { hasSlept = b.asleepAt > b.lastOutput })
	if !hasSlept {
		return false
	}
	_, err := b.client.fetchReply(ctx, message{path: "/props"}, b.config.StallTimeout/2)
	if !errors.Is(err, context.DeadlineExceeded) {
		return false
	}
	result, err := b.client.fetchReply(ctx, message{path: "/health"}, b.config.StallTimeout)
	return err == nil && result.status == http.StatusOK
}

// checkLlamaCppSleep sets asleepAt. /props does not wake the server.
func (b *Backend) checkLlamaCppSleep(ctx context.Context) {
	result, _ := b.client.fetchReply(ctx, message{path: "/props"}, b.config.StallTimeout/2)
	if gjson.GetBytes(result.body, "is_sleeping").Bool() {
		b.driver.Update(func(now protocol.Time, _ *core.Host) { b.asleepAt = now })
	}
}

// runProgressChecks reads the server's own signs of progress, once its silence has lasted for half of StallTimeout.
func (b *Backend) runProgressChecks(ctx context.Context) {
	var previous string
	var loadStart time.Time
	var absentAt protocol.Time
	for wait.Sleep(ctx, min(b.config.HealthInterval, b.config.StallTimeout/4)) {
		b.checkServerQueue(ctx)
		var isSilent, isWaiting, isLoaded bool
		var checkedAt protocol.Time
		b.driver.Update(func(now protocol.Time, _ *core.Host) {
			isWaiting = len(b.calls) > 0 || b.probeStart != 0
			isLoaded = b.lastOutput > max(b.busySince, absentAt)
			checkedAt = now
			isSilent = isWaiting && now.Sub(max(b.lastProgress, b.busySince)) >= b.config.StallTimeout/2
		})
		source := b.profile.Load().progress
		if !isWaiting {
			loadStart = time.Time{}
			if source == progressSlots {
				b.checkLlamaCppSleep(ctx)
			}
		}
		if !isSilent {
			previous = ""
			continue
		}
		var counters string
		isAbsent := source == progressSlots && b.isLlamaCppReloading(ctx)
		if !isAbsent { // /slots waits for the load.
			counters = b.readCounters(ctx, source)
		}
		hasProgress := previous != "" && counters != "" && counters != previous
		// llama.cpp's /slots is constant during a prompt, too.
		isIdle := counters != "" && counters == previous && source.countsEveryToken() &&
			!gjson.Get(counters, "#(is_processing==true)").Exists()
		previous = counters
		var hasMovingExpiry bool
		if source == progressOllama {
			isAbsent, hasMovingExpiry = b.readOllamaModelState(ctx)
		}
		if isAbsent {
			absentAt = checkedAt
		}
		if isLoading := isAbsent || hasMovingExpiry && !isLoaded; !isLoading {
			loadStart = time.Time{}
		} else if loadStart.IsZero() {
			loadStart = time.Now()
		}
		b.driver.Update(func(now protocol.Time, _ *core.Host) {
			switch {
			case hasProgress:
				b.lastProgress, b.lastJobProgress = now, now
			case !loadStart.IsZero() && time.Since(loadStart) < maxLoadTime:
				b.lastProgress = now
			case isIdle:
				b.engineIdleAt = checkedAt
			}
		})
	}
}
