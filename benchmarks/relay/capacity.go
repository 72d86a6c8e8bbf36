package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/floorguard/floorguard/benchmarks/internal/measure"
)

// The streams of the capacity workload have a uniform count of tokens, and a log-uniform size of the prompt.
const (
	minCapacityTokens, maxCapacityTokens           = 200, 1000
	minCapacityPromptBytes, maxCapacityPromptBytes = 4 << 10, 200 << 10
	// rampTime is the time over which the first streams start.
	rampTime = 5 * time.Second
	// streamsPerConnection applies to HTTP/2. It is the lowest default limit among the systems.
	streamsPerConnection = 100
)

// capacityLoad is an open loop that keeps about workload.connectionCount streams open.
type capacityLoad struct {
	system *system
	prompt string

	mutex sync.Mutex // protects the fields below
	// The first token counts from the scheduled send, and lags are those of the sends.
	firstTokens, gaps, lags  measure.Histogram
	tokenCount, failureCount int
	firstFailure             error
}

// runCapacityLoad describes the cost and the latencies of the streams after the ramp and the warm-up.
func runCapacityLoad(ctx context.Context, o *options, w *workload, s *system) (string, error) {
	l := &capacityLoad{system: s, prompt: strings.Repeat("word ", maxCapacityPromptBytes/len("word ")+1)}
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var client *http.Client
	for index := range w.connectionCount {
		if client == nil || o.client == clientHTTP2 && index%(streamsPerConnection*9/10) == 0 {
			client = newClient(o, s, w.connectionCount)
			defer client.CloseIdleConnections()
		}
		start, sender := time.Now().Add(rand.N(rampTime)), client
		requests.Go(func() { l.scheduleStreams(ctx, sender, start, &requests) })
	}
	time.Sleep(rampTime + o.warmUp)
	l.mutex.Lock()
	l.firstTokens, l.gaps, l.lags = measure.Histogram{}, measure.Histogram{}, measure.Histogram{}
	l.tokenCount, l.failureCount, l.firstFailure = 0, 0, nil
	l.mutex.Unlock()
	frontBefore, backBefore, beforeErr := s.readCPUTimes()
	time.Sleep(o.duration)
	front, back, afterErr := s.readCPUTimes()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	getP99 := func(histogram *measure.Histogram) int64 { return histogram.GetQuantile(0.99).Milliseconds() }
	result := fmt.Sprintf("%5d streams, %6.0f tokens/s, cores %.2f + %.2f, p99 ms: first token %d, gap %d, send lag %d",
		w.connectionCount, float64(l.tokenCount)/o.duration.Seconds(), (front-frontBefore).Seconds()/o.duration.Seconds(),
		(back-backBefore).Seconds()/o.duration.Seconds(), getP99(&l.firstTokens), getP99(&l.gaps), getP99(&l.lags))
	if l.failureCount > 0 {
		result += fmt.Sprintf("; %d FAILED, first: %.100v", l.failureCount, l.firstFailure)
	}
	return result, errors.Join(beforeErr, afterErr)
}

// scheduleStreams starts each stream when its predecessor would end without any delay. The first is partly over.
func (l *capacityLoad) scheduleStreams(ctx context.Context, client *http.Client, next time.Time, all *sync.WaitGroup) {
	for share := rand.Float64(); ; share = 1 {
		select {
		case <-time.After(time.Until(next)):
		case <-ctx.Done():
			return
		}
		scheduled := next
		tokenCount := 1 + int(share*float64(minCapacityTokens+rand.N(maxCapacityTokens-minCapacityTokens)))
		all.Go(func() {
			if err := l.runStream(ctx, client, scheduled, tokenCount); err != nil && ctx.Err() == nil {
				l.mutex.Lock()
				defer l.mutex.Unlock()
				if l.failureCount++; l.failureCount == 1 {
					l.firstFailure = err
				}
			}
		})
		next = next.Add(time.Duration(tokenCount) * tokenInterval)
	}
}

func (l *capacityLoad) runStream(ctx context.Context, client *http.Client, scheduled time.Time, tokenCount int) error {
	lag := time.Since(scheduled)
	promptBytes := minCapacityPromptBytes * math.Pow(maxCapacityPromptBytes/minCapacityPromptBytes, rand.Float64())
	body := formatChat(tokenCount, true, l.prompt[:int(promptBytes)])
	response, err := l.system.sendPost(ctx, client, "/v1/chat/completions", body, "")
	if err != nil {
		return err
	}
	defer func() { _ = response.Close() }()
	var previous time.Time
	return readStream(response, make([]byte, 4<<10), tokenCount, func(sentTimes []time.Time) {
		now := time.Now()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.tokenCount += len(sentTimes); previous.IsZero() {
			l.firstTokens.Add(now.Sub(scheduled))
			l.lags.Add(lag)
		} else {
			l.gaps.Add(now.Sub(previous))
		}
		previous = now
	})
}

// readStream passes the times at which the backend wrote the tokens of each read to handleTokens.
func readStream(stream io.Reader, buffer []byte, expectedCount int, handleTokens func(sentTimes []time.Time)) error {
	var tokenCount, pendingBytes int
	var sentTimes []time.Time
	for {
		count, err := stream.Read(buffer[pendingBytes:])
		var rest []byte
		if sentTimes, rest = parseTokenTimes(sentTimes[:0], buffer[:pendingBytes+count]); len(sentTimes) > 0 {
			tokenCount += len(sentTimes)
			handleTokens(sentTimes)
		}
		pendingBytes = copy(buffer, rest)
		if err == io.EOF && tokenCount == expectedCount {
			return nil
		} else if err != nil {
			return fmt.Errorf("a stream ended after %d of %d tokens: %w", tokenCount, expectedCount, err)
		}
	}
}
