package backend

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// A measured prompt doubles from minPromptWords until it takes targetPrefillTime, or has maxPromptWords.
	minPromptWords    = 32
	maxPromptWords    = 8192
	targetPrefillTime = 300 * time.Millisecond
	// minPrefillTime is the least time of the longest prompt that can be told from jitter.
	minPrefillTime = 50 * time.Millisecond
	// maxClosedPromptCount bounds the start-up time on a server that reads them all.
	maxClosedPromptCount = 16
	// wordBytes is the longest word, with its space, that a gateway counts as one token.
	wordBytes = 6
)

// measureUncancellablePrefill returns protocol.Registration.PrefillTokenTime. It closes several long prompts. If the
// next prompt then waits for much of their summed time, and not just for one batch, the server reads them to their end.
func (b *Backend) measureUncancellablePrefill(
	ctx context.Context,
	p *profile,
	cancelDelay time.Duration,
) time.Duration {
	wordCount, prefillTime := b.measurePrefill(ctx, p)
	if prefillTime < minPrefillTime {
		return 0
	}
	promptCount := min(b.worker.Slots, maxClosedPromptCount)
	var requests sync.WaitGroup
	for range promptCount {
		requests.Go(func() {
			// The timeout is the close.
			_, _ = b.client.fetchReply(ctx, b.buildPromptProbe(p, wordCount, true), prefillTime/3)
		})
	}
	requests.Wait()
	duration, _, err := b.measurePrompt(ctx, p, wordCount)
	hasWaited := duration-prefillTime-cancelDelay > time.Duration(promptCount)*prefillTime/3
	if !hasWaited && !isOverloadStatus(getProbeStatus(err)) {
		return 0
	}
	return getPrefillTokenTime(wordCount, prefillTime)
}

// getPrefillTokenTime takes the results of measurePrefill. It returns 0 if prefillTime cannot be told from jitter.
func getPrefillTokenTime(wordCount int, prefillTime time.Duration) time.Duration {
	if prefillTime < minPrefillTime {
		return 0
	}
	return max(prefillTime/time.Duration(wordCount), time.Microsecond).Round(time.Microsecond)
}

// measurePrefill returns the size and the time of the longest prompt that it tried and the server accepted.
func (b *Backend) measurePrefill(ctx context.Context, p *profile) (wordCount int, prefillTime time.Duration) {
	for count := minPromptWords; count <= maxPromptWords && prefillTime < targetPrefillTime; count *= 2 {
		duration, tokenCount, err := b.measurePrompt(ctx, p, count)
		if err == nil && duration >= minPrefillTime {
			// The shorter of two times excludes a stall of the machine.
			var second time.Duration
			second, _, err = b.measurePrompt(ctx, p, count)
			duration = min(duration, second)
		}
		if err != nil {
			break
		}
		wordCount = count
		prefillTime = duration
		if p.contextTokens > 0 && 2*tokenCount > p.contextTokens {
			break // The server would truncate the next prompt.
		}
	}
	return wordCount, prefillTime
}

// measurePrompt returns the time that a prompt adds to a probe, and the server's count of its tokens.
func (b *Backend) measurePrompt(ctx context.Context, p *profile, wordCount int) (time.Duration, int64, error) {
	probe := b.buildPromptProbe(p, wordCount, false)
	start := time.Now()
	body, err := b.sendProbe(ctx, probe)
	if err != nil {
		return 0, 0, err
	}
	d, err := parseDocument(body)
	return time.Since(start) - p.probeTime, readCount(d.usage, "prompt_tokens"), err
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
