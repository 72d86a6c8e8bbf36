package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/benchmarks/internal/measure"
)

const (
	tokenInterval = 20 * time.Millisecond
	unaryDelay    = 100 * time.Millisecond
	// streamTokens makes a stream last 5 s. A token's cost includes its share of the request's.
	streamTokens = 250
	unaryTokens  = 16
	// sourceCode has an escape sequence in every 15 bytes.
	sourceCode = `// readConfig returns the settings in path, or the defaults if that file does not exist.\n` +
		`func readConfig(path string) (Config, error) {\n\tdata, err := os.ReadFile(path)\n\tif err != nil {\n` +
		`\t\treturn Config{}, fmt.Errorf(\"read the configuration: %w\", err)\n\t}\n\treturn parse(data)\n}\n\n`
)

// workload is a closed loop of equal requests, unless isCapacity.
type workload struct {
	name string
	// isCapacity selects runCapacityLoad, for each of --streams. It measures the front hop, so a proxy has no second.
	isCapacity      bool
	connectionCount int
	isStream        bool
	// isBatched writes the tokens of all streams together, as one engine's forward pass does.
	// Otherwise each stream has its own phase.
	isBatched bool
	// promptBytes is the size of the prompt. embeddingsBytes, unless 0, is that of a response of embeddings.
	promptBytes, embeddingsBytes int
	// promptUnit, unless empty, replaces "word " as the JSON text that the prompt repeats.
	promptUnit string
	// proxyProcessCount is set if one process for each hop cannot carry the load. It is the least count that can.
	proxyProcessCount int
}

var workloads = []workload{
	{name: "unary", connectionCount: 1000, promptBytes: 225},
	{name: "unary-light", connectionCount: 16, promptBytes: 225},
	{name: "stream", connectionCount: 2000, proxyProcessCount: 2, isStream: true, promptBytes: 225},
	{name: "stream-light", connectionCount: 32, isStream: true, isBatched: true, promptBytes: 225},
	{name: "large-request", connectionCount: 8, promptBytes: 1_000_000},
	{name: "large-code", connectionCount: 8, promptBytes: 1_000_000, promptUnit: sourceCode},
	{name: "large-response", connectionCount: 2, embeddingsBytes: 10_000_000},
	{name: "capacity", isCapacity: true},
}

func (w *workload) countInputs() int { return w.embeddingsBytes/len(embedding) + 1 }

func (w *workload) buildRequest() (path, body string) {
	unit := cmp.Or(w.promptUnit, "word ")
	prompt := strings.Repeat(unit, w.promptBytes/len(unit))
	if w.embeddingsBytes > 0 {
		return "/v1/embeddings", fmt.Sprintf(`{"model":%q,"input":[%s"word"]}`,
			model, strings.Repeat(`"word",`, w.countInputs()-1))
	}
	tokenCount := unaryTokens
	if w.isStream {
		tokenCount = streamTokens
	}
	return "/v1/chat/completions", formatChat(tokenCount, w.isStream, prompt)
}

// formatChat takes the JSON text of a prompt.
func formatChat(tokenCount int, isStream bool, prompt string) string {
	return fmt.Sprintf(`{"model":%q,"max_tokens":%d,"stream":%t,"messages":[{"role":"user","content":"`,
		model, tokenCount, isStream) + prompt + `"}]}`
}

// load is the clients of one measurement.
type load struct {
	workload *workload
	system   *system
	client   *http.Client
	// unitCount counts the tokens of streams, or else the responses.
	unitCount atomic.Int64

	mutex sync.Mutex
	// latencies are those of unary responses, or the ages of tokens when they are read.
	latencies measure.Histogram
}

// runLoad describes the cost of one token or request. Any failed or incomplete response is an error.
func runLoad(ctx context.Context, o *options, w *workload, s *system) (string, error) {
	l := &load{
		workload: w,
		system:   s,
		client:   newClient(o, s, w.connectionCount),
	}
	defer l.client.CloseIdleConnections()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	clients, ctx := errgroup.WithContext(ctx)
	path, body := w.buildRequest()
	for range w.connectionCount {
		clients.Go(func() (err error) {
			time.Sleep(rand.N(o.warmUp/2 + 1))
			for buffer := make([]byte, 32<<10); err == nil; {
				err = l.sendRequest(ctx, path, body, buffer)
			}
			return err
		})
	}
	time.Sleep(o.warmUp)
	before, beforeErr := l.takeSample()
	time.Sleep(o.duration)
	after, afterErr := l.takeSample()
	if ctx.Err() != nil {
		return "", clients.Wait()
	}
	cancel()
	_ = clients.Wait() // It reports the cancellation.
	if beforeErr != nil || afterErr != nil {
		return "", fmt.Errorf("read the CPU time: %v, %v", beforeErr, afterErr)
	}
	count := float64(after.unitCount - before.unitCount)
	front := float64((after.frontCPU - before.frontCPU).Microseconds()) / count
	back := float64((after.backCPU - before.backCPU).Microseconds()) / count
	return fmt.Sprintf(
		"%6.0f/s, %.1f µs = %.1f + %.1f, latency p50 %s p99 %s",
		count/o.duration.Seconds(),
		front+back,
		front,
		back,
		after.latencies.GetQuantile(0.5),
		after.latencies.GetQuantile(0.99),
	), nil
}

type sample struct {
	unitCount         int64
	frontCPU, backCPU time.Duration
	// latencies are those since the previous sample.
	latencies measure.Histogram
}

func (l *load) takeSample() (s sample, err error) {
	l.mutex.Lock()
	s.latencies = l.latencies
	l.latencies = measure.Histogram{}
	l.mutex.Unlock()
	s.unitCount = l.unitCount.Load()
	s.frontCPU, s.backCPU, err = l.system.readCPUTimes()
	return s, err
}

func (l *load) countUnits(startTimes []time.Time) {
	l.unitCount.Add(int64(len(startTimes)))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, start := range startTimes {
		l.latencies.Add(time.Since(start))
	}
}

func (l *load) sendRequest(ctx context.Context, path, body string, buffer []byte) error {
	start := time.Now()
	response, err := l.system.sendPost(ctx, l.client, path, body, uuid.NewString())
	if err != nil {
		return err
	}
	defer func() { _ = response.Close() }()
	if l.workload.isStream {
		return readStream(response, buffer, streamTokens, l.countUnits)
	}
	byteCount, err := io.Copy(io.Discard, response)
	if err == nil && byteCount < int64(l.workload.embeddingsBytes) {
		err = fmt.Errorf("the response has %d bytes, expected %d", byteCount, l.workload.embeddingsBytes)
	}
	l.countUnits([]time.Time{start})
	return err
}
