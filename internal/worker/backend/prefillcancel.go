package backend

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// A measured prompt doubles from minPromptWords until it takes targetPrefillTime, or has maxPromptWords.
	// A shorter one would miss the time of attention, which is quadratic.
	minPromptWords    = 8
	maxPromptWords    = 8192
	targetPrefillTime = 300 * time.Millisecond
	// minPrefillTime is the least time of the longest prompt that can be told from jitter.
	minPrefillTime = 50 * time.Millisecond
	// The first prompt that takes referencePrefillTime is short enough to be repeated beside jobs.
	referencePrefillTime = 25 * time.Millisecond
	referenceSampleCount = 4
	// maxClosedPromptCount bounds the start-up time on a server that reads them all.
	maxClosedPromptCount = 16
	// wordBytes is the longest word, with its space, that a gateway counts as one token.
	wordBytes = 6
)

// promptTiming is the time of a server's prompts. The zero value says that they delay no other job.
type promptTiming struct {
	// duration is the time that the longest prompt, of wordCount, adds to a probe.
	wordCount int
	duration  time.Duration
	// referenceTime is the least latency of a prompt of referenceWords. duration shrinks with it.
	referenceWords int
	referenceTime  time.Duration
}

// getTokenTime returns protocol.Registration.PrefillTokenTime.
func (t promptTiming) getTokenTime() time.Duration {
	if t.wordCount == 0 {
		return 0
	}
	return max(t.duration/time.Duration(t.wordCount), time.Microsecond).Round(time.Microsecond)
}

// measureUncancellablePrefill closes several long prompts. If the next prompt then waits for much of their summed time,
// and not just for one batch, the server reads them to their end.
func (b *Backend) measureUncancellablePrefill(ctx context.Context, p *profile, cancelDelay time.Duration) promptTiming {
	timing := b.measurePrefill(ctx, p)
	if timing.wordCount == 0 {
		return timing
	}
	promptCount := min(b.worker.Slots, maxClosedPromptCount)
	var requests sync.WaitGroup
	for range promptCount {
		requests.Go(func() {
			// The timeout is the close.
			_, _ = b.client.fetchReply(ctx, b.buildPromptProbe(p, timing.wordCount, true), timing.duration/3)
		})
	}
	requests.Wait()
	latency, _, err := b.samplePrompt(ctx, p, timing.wordCount, 1)
	hasWaited := latency-p.probeTime-timing.duration-cancelDelay > time.Duration(promptCount)*timing.duration/3
	if !hasWaited && !isOverloadStatus(getProbeStatus(err)) {
		return promptTiming{}
	}
	return timing
}

// measurePrefill times ever longer prompts while the server accepts them.
func (b *Backend) measurePrefill(ctx context.Context, p *profile) promptTiming {
	var t promptTiming
	// On a slow server, a prompt must also be long beside that of a probe.
	for count := minPromptWords; count <= maxPromptWords && t.duration < max(targetPrefillTime, p.probeTime); count *= 2 {
		latency, tokenCount, err := b.samplePrompt(ctx, p, count, 1)
		if err == nil && latency-p.probeTime >= referencePrefillTime {
			// The shorter of two times excludes a stall of the machine.
			var second time.Duration
			second, _, err = b.samplePrompt(ctx, p, count, 1)
			latency = min(latency, second)
		}
		if err != nil {
			break
		}
		t.wordCount, t.duration = count, latency-p.probeTime
		if t.referenceWords == 0 && t.duration >= referencePrefillTime {
			t.referenceWords, t.referenceTime = count, latency
		}
		if p.contextTokens > 0 && 2*tokenCount > p.contextTokens {
			break // The server would truncate the next prompt.
		}
	}
	if t.duration < minPrefillTime {
		return promptTiming{}
	}
	// A referenceTime from a worse moment than duration's would later shrink that too far.
	if latency, _, err := b.samplePrompt(ctx, p, t.referenceWords, referenceSampleCount); err == nil {
		t.referenceTime = min(t.referenceTime, latency)
	}
	return t
}

// samplePrompt returns the least latency of up to sampleCount prompts, and the server's count of the tokens of one.
func (b *Backend) samplePrompt(
	ctx context.Context,
	p *profile,
	wordCount, sampleCount int,
) (latency time.Duration, tokenCount int64, err error) {
	latency, _, err = b.sampleTime(sampleCount, func() error {
		body, err := b.sendProbe(ctx, b.buildPromptProbe(p, wordCount, false))
		if err != nil {
			return err
		}
		d, err := parseDocument(body)
		tokenCount = readCount(d.usage, "prompt_tokens")
		return err
	})
	return latency, tokenCount, err
}

// buildPromptProbe asks for one token after random words. No cache has them, and they have more tokens than real ones.
func (b *Backend) buildPromptProbe(p *profile, wordCount int, isStream bool) message {
	prompt := make([]byte, wordCount*wordBytes)
	for index := range prompt {
		prompt[index] = 'a' + rand.N[byte]('z'-'a'+1)
		if index%wordBytes == wordBytes-1 {
			prompt[index] = ' '
		}
	}
	fields := probeFields{"stream": isStream}
	fields.setPrompt(p.endpoint, string(prompt))
	return b.buildProbe(p, 1, fields)
}
