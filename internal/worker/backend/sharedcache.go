package backend

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// If llama.cpp's slots share one KV cache, it fails every running request once that is full. The agent then counts
// each call's tokens. A prompt waits until it fits, and preemptible calls yield before the cache is full.

const (
	// cacheHeadroomTokens allows for the tokens that a sequence generates until a preemption takes effect.
	cacheHeadroomTokens = 64
	// maxTemplateTokens allows for the text that a chat template adds to a request.
	maxTemplateTokens = 256
	cachePollInterval = 2 * time.Millisecond
)

// detectSharedCache returns the tokens of a cache that only this worker's slots share, and otherwise 0. No endpoint
// reports that. But by default such a server, and no other, clears its idle slots when it starts a request.
func (b *Backend) detectSharedCache(ctx context.Context, p *profile, properties gjson.Result) int64 {
	if !p.isLlamaCpp || b.worker.Slots < 2 || properties.Get("total_slots").Int() > int64(b.worker.Slots) {
		return 0
	}
	contextTokens := properties.Get("default_generation_settings.n_ctx").Int()
	// countCachedTokens returns -1 if the count is unknown.
	countCachedTokens := func(slotID int) int64 {
		probe := b.buildProbe(p, 1, probeFields{"id_slot": slotID, "cache_prompt": true})
		result, _ := b.client.fetchReply(ctx, probe, b.config.ProbeTimeout)
		if count := gjson.GetBytes(result.body, "timings.cache_n"); count.Exists() {
			return count.Int()
		}
		return -1
	}
	if contextTokens <= 0 || countCachedTokens(0) < 0 {
		return 0
	}
	const roundCount = 2
	for range roundCount {
		if countCachedTokens(0) <= 0 || countCachedTokens(1) < 0 || countCachedTokens(0) != 0 {
			return 0
		}
	}
	b.logger.Info("the backend's slots share one KV cache", "tokens", contextTokens)
	return contextTokens
}

func (c *call) needsSharedCache() bool {
	return c.request.profile.sharedCacheTokens > 0 && c.job.Endpoint != protocol.EndpointEmbeddings
}

// waitForCache blocks until the call's prompts fit the shared cache, and counts them from then on.
// It asks the server for their size only if an upper bound does not fit.
func (b *Backend) waitForCache(c *call) error {
	isReserved := false
	if body := c.request.body; !c.request.needsPromptLengthCheck(c.job) {
		// Only a space can be more than one token for a byte.
		maxPromptTokens := int64(len(body) + 2*bytes.Count(body, []byte{' '}) + maxTemplateTokens)
		b.driver.Update(func(now protocol.Time, host *core.Host) {
			c.cachedPromptTokens = maxPromptTokens
			isReserved = b.reserveCache(now, host, c)
			c.usesCache = isReserved
		})
	}
	if isReserved {
		return nil
	}
	promptTokens, err := b.checkPromptLengths(c)
	if err != nil {
		return err
	}
	for ; ; time.Sleep(cachePollInterval) {
		b.driver.Update(func(now protocol.Time, host *core.Host) {
			if c.isCancelled || c.closedAt != 0 {
				c.waitsForCache, err = false, net.ErrClosed
				return
			}
			c.setPromptCount(promptTokens)
			isReserved = b.reserveCache(now, host, c)
			c.usesCache, c.waitsForCache = isReserved, !isReserved
		})
		if isReserved || err != nil {
			return err
		}
	}
}

// reserveCache reports whether c may be sent. A conforming call preempts others if it fits without them.
func (b *Backend) reserveCache(now protocol.Time, host *core.Host, c *call) bool {
	c.cachedSince, c.firstStep = now, b.decodeStep
	capacity, required := c.request.profile.sharedCacheTokens, b.countCacheTokens(now, c)
	var used, conforming int64
	for other := range b.calls {
		if other.waitsForCache && other.isConforming() && !c.isConforming() {
			return false
		}
		if other.usesCache {
			tokenCount := b.countCacheTokens(now, other)
			used += tokenCount
			if other.isConforming() {
				conforming += tokenCount
			}
		}
	}
	available := max(capacity-required, 0) // A call alone always runs.
	if used > available && b.requestPromptCounts() && c.isPromptCounted && c.isConforming() && conforming <= available {
		b.preemptCacheUsers(now, host, available, 0)
	}
	return used <= available
}

// setPromptCount takes the server's count, or 0 if it gave none.
func (c *call) setPromptCount(tokenCount int64) {
	c.cachedPromptTokens, c.isPromptCounted = cmp.Or(tokenCount, int64(c.job.Size.GetMinPromptTokens())), true
}

// requestPromptCounts starts to replace the upper bounds of the running calls, and reports whether none is left.
func (b *Backend) requestPromptCounts() (isComplete bool) {
	isComplete = true
	for c := range b.calls {
		if !c.usesCache || c.isPromptCounted {
			continue
		}
		isComplete = false
		if c.isCountRequested {
			continue
		}
		c.isCountRequested = true
		query := c.copyForParsing()
		query.job.SlotCount = c.job.SlotCount
		b.requests.Go(func() {
			defer time.AfterFunc(b.config.ProbeTimeout, func() { b.client.Close(&query.exchange, nil) }).Stop()
			tokenCount, _ := b.checkPromptLengths(query)
			b.driver.Update(func(protocol.Time, *core.Host) {
				if !c.isCompleted {
					c.setPromptCount(tokenCount)
				}
			})
		})
	}
	return isComplete
}

func (c *call) isConforming() bool { return c.job.Assignment.Priority == protocol.PriorityConforming }

// countCacheTokens returns the tokens that the call holds in the cache, with its headroom.
func (b *Backend) countCacheTokens(now protocol.Time, c *call) int64 {
	sequenceCount := int64(c.job.Size.GetSequences())
	outputTokens := c.generatedTokens / sequenceCount
	if !c.request.isStream {
		outputTokens = b.decodeStep - c.firstStep
		if tokenTime := b.worker.MeasuredTokenTime; tokenTime > 0 {
			outputTokens = max(outputTokens, int64(now.Sub(c.cachedSince)/tokenTime))
		}
	}
	outputTokens += cacheHeadroomTokens
	if limit := int64(c.job.Size.MaxTokens); limit != 0 {
		outputTokens = min(outputTokens, limit/sequenceCount)
	}
	return c.cachedPromptTokens + outputTokens*min(sequenceCount, int64(c.job.SlotCount))
}

// recordCacheGrowth takes the count of the tokens that a stream has generated so far.
func (b *Backend) recordCacheGrowth(now protocol.Time, host *core.Host, c *call, tokenCount int64) {
	if c.generatedTokens == 0 {
		c.firstStep = b.decodeStep
	}
	c.generatedTokens = tokenCount
	b.decodeStep = max(b.decodeStep, c.firstStep+tokenCount/int64(c.job.Size.GetSequences()))
	b.preemptCacheUsers(now, host, c.request.profile.sharedCacheTokens, 1)
}

// preemptCacheUsers preempts calls, the lowest priority and then the largest first, until the others hold at most
// maxTokens, or only minCallCount remain.
func (b *Backend) preemptCacheUsers(now protocol.Time, host *core.Host, maxTokens int64, minCallCount int) {
	var used int64
	var users []*call
	for c := range b.calls {
		if c.usesCache && !c.isCancelled {
			used += b.countCacheTokens(now, c)
			users = append(users, c)
		}
	}
	if used <= maxTokens || len(users) <= minCallCount || !b.requestPromptCounts() {
		return
	}
	slices.SortFunc(users, func(x, y *call) int {
		return cmp.Or(cmp.Compare(y.job.Assignment.Priority, x.job.Assignment.Priority),
			cmp.Compare(b.countCacheTokens(now, y), b.countCacheTokens(now, x)))
	})
	for ; used > maxTokens && len(users) > minCallCount && !users[0].isConforming(); users = users[1:] {
		used -= b.countCacheTokens(now, users[0])
		host.PreemptJob(now, users[0].job)
	}
}
