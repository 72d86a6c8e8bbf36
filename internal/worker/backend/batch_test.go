package backend

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const batchRequest = `{"model":"m","input":["one","two words","three","four","the fifth input"]}`

func TestLlamaServerGivesTheSameEmbeddingsInParts(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t, "--embeddings", "--pooling", "mean")
	f := startFixture(t, config, 2, time.Second)
	request := message{path: protocol.EndpointEmbeddings.GetAPI().Path, body: []byte(batchRequest)}
	expected, err := f.backend.client.fetchReply(t.Context(), request, time.Minute)
	require.NoError(t, err)
	actual, _ := f.waitForResult(f.submitRequest(protocol.EndpointEmbeddings, batchRequest))
	const stableFields = "[@keys,model,object,usage,data.#.index,data.#.object]"
	require.JSONEq(t, gjson.GetBytes(expected.body, stableFields).Raw, gjson.GetBytes(actual.Body, stableFields).Raw)
	for index, input := range gjson.Get(batchRequest, "input").Array() {
		// The server's embedding of an input depends on which others run beside it.
		request.body = []byte(`{"input":` + input.Raw + `}`)
		single, err := f.backend.client.fetchReply(t.Context(), request, time.Minute)
		require.NoError(t, err)
		row := gjson.GetBytes(single.body, "data.0.embedding")
		actualRow := gjson.GetBytes(actual.Body, fmt.Sprintf("data.%d.embedding", index))
		require.InDeltaSlice(t, row.Value(), actualRow.Value(), 0.01)
	}
	require.EqualValues(t, gjson.GetBytes(expected.body, "usage.prompt_tokens").Int(), actual.Outcome.PromptTokens)
	require.False(t, actual.Outcome.Estimated)
}

func TestCancelledBatchKeepsItsSlotsAndStopsAfterOnePart(t *testing.T) {
	for _, progressPath := range []string{"/slots", "/api/ps"} {
		server := &engine{release: make(chan struct{})}
		var inputCount atomic.Int64
		config := startMock(t, func(writer http.ResponseWriter, request *http.Request) {
			inputCount.Add(gjson.Get(readBody(request), "input.#").Int())
			server.waitForRelease(request)
			writeFlushed(writer, `{"data":[{"index":0,"embedding":[1]}]}`)
		}, map[string]http.HandlerFunc{progressPath: server.serveProgress})
		f := startFixture(t, config, 2, 0)
		id := f.submitRequest(protocol.EndpointEmbeddings, batchRequest)
		f.waitUntil("the first part", func() bool { return inputCount.Load() > 0 })
		f.cancelRequest(id)
		f.requireHealthyFor(50 * time.Millisecond)
		require.Zero(t, server.closedCount.Load(), "a close would not stop the server")
		close(server.release)
		result, _ := f.waitForResult(id)
		require.Equal(t, protocol.CodeCancelled, result.Outcome.Cause)
		require.EqualValues(t, 1, inputCount.Load())
	}
}

func TestBatchWithAFailedPartIsNotBilled(t *testing.T) {
	config := startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(readBody(request), "fifth") {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		writeFlushed(writer, `{"data":[{"index":0,"embedding":[1]}],"usage":{"prompt_tokens":2}}`)
	}, map[string]http.HandlerFunc{"/slots": new(engine).serveProgress})
	f := startFixture(t, config, 2, 0)
	result, _ := f.waitForResult(f.submitRequest(protocol.EndpointEmbeddings, batchRequest))
	require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause)
	require.False(t, result.Outcome.Billed || result.Outcome.NeverStarted)
}

func TestBatchStaysWithinTheSlotsOfAnyServer(t *testing.T) {
	partSizes := make(chan int, 5)
	var started atomic.Pointer[fixture]
	config := startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		var rows []string
		for index := range gjson.Get(readBody(request), "input").Array() {
			rows = append(rows, fmt.Sprintf(`{"index":%d,"embedding":[1]}`, index))
		}
		f := started.Load()
		f.Update(func(protocol.Time, *core.Host) { assert.Equal(t, len(rows), f.backend.worker.GetUsedSlots()) })
		partSizes <- len(rows)
		writeFlushed(writer, `{"data":[`+strings.Join(rows, ",")+`]}`)
	}, nil)
	f := startFixture(t, config, 4, 0)
	started.Store(f)
	result, _ := f.waitForResult(f.submitRequest(protocol.EndpointEmbeddings, batchRequest))
	require.JSONEq(t, "[0,1,2,3,4]", gjson.GetBytes(result.Body, "data.#.index").Raw)
	require.Equal(t, []int{3, 2}, []int{<-partSizes, <-partSizes})
	f.waitUntil("free slots", func() bool { return f.backend.worker.GetUsedSlots() == 0 })
}

// Each part takes at least one step of the server.
func TestBestEffortJobsAddNoPartsToAConformingBatch(t *testing.T) {
	const reason, slotCount = "best-effort jobs multiply the parts of a conforming batch", 8
	var partCount atomic.Int64
	release := make(chan struct{})
	close(release)
	f := startFixture(t, startEmbeddingsMock(t, release, &partCount), slotCount, 0)
	countParts := func() int64 {
		f.priority, f.preempts = protocol.PriorityConforming, true
		result, _ := f.waitForResult(f.submitRequest(protocol.EndpointEmbeddings, batchRequest))
		require.True(t, result.Outcome.Billed, "%s", result.Body)
		return partCount.Swap(0)
	}
	idlePartCount := countParts()
	f.priority, f.preempts = protocol.PriorityBestEffort, false
	for range slotCount {
		defer f.cancelRequest(f.submitRequest(protocol.EndpointChatCompletions, `{}`))
	}
	require.Equal(t, idlePartCount, countParts(), reason)
}

func TestMaxPromptDelayLimitsTheBytesOfAPart(t *testing.T) {
	const delay = 75 * time.Millisecond
	require.Equal(t, maxPartBytes, new(embeddingBatch).getMaxPartBytes(0))
	require.Equal(t, maxPartBytes, new(embeddingBatch).getMaxPartBytes(time.Second))
	for bytesPerSecond, expected := range map[float64]int{0: 6000, 1000: 6000, 200_000: 15_000, 1e9: maxPartBytes} {
		require.Equal(t, expected, (&embeddingBatch{bytesPerSecond: bytesPerSecond}).getMaxPartBytes(delay))
	}
}

func TestFirstPartOfABestEffortBatchIsShortAndPreemptible(t *testing.T) {
	var partCount atomic.Int64
	f := startFixture(t, startEmbeddingsMock(t, nil, &partCount), 16, time.Hour)
	f.maxPromptDelay = 75 * time.Millisecond
	input := `"` + strings.Repeat("the ", 480) + `"`
	f.submitRequest(protocol.EndpointEmbeddings, `{"input":[`+strings.Repeat(input+",", 31)+input+`]}`)
	f.waitUntil("the first part", func() bool { return partCount.Load() > 0 })
	f.Update(func(protocol.Time, *core.Host) {
		assert.Equal(t, 3, f.backend.worker.GetUsedSlots())
		assert.Len(t, f.backend.calls, 1)
		for c := range f.backend.calls {
			assert.Positive(t, c.job.StopsWithin)
		}
	})
}

func TestCancelledBatchReleasesItsExtraSlots(t *testing.T) {
	f := startFixture(t, startMock(t, func(_ http.ResponseWriter, request *http.Request) {
		readBody(request)
		<-request.Context().Done()
	}, nil), 4, 0)
	id := f.submitRequest(protocol.EndpointEmbeddings, batchRequest)
	f.waitUntil("a part of 3 inputs", func() bool { return f.backend.worker.GetUsedSlots() == 3 })
	f.cancelRequest(id)
	f.waitUntil("free slots", func() bool { return f.backend.worker.GetUsedSlots() == 0 })
}

// startEmbeddingsMock answers embeddings once release is closed, and generations never. It counts the former.
func startEmbeddingsMock(t *testing.T, release <-chan struct{}, partCount *atomic.Int64) Config {
	return startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		var rows []string
		for index := range gjson.Get(readBody(request), "input").Array() {
			rows = append(rows, fmt.Sprintf(`{"index":%d,"embedding":[1]}`, index))
		}
		if len(rows) == 0 {
			<-request.Context().Done()
			return
		}
		partCount.Add(1)
		select {
		case <-release:
			writeFlushed(writer, `{"data":[`+strings.Join(rows, ",")+`]}`)
		case <-request.Context().Done():
		}
	}, nil)
}

func TestConformingBatchThatOneSlotServesInTimePreemptsNothing(t *testing.T) {
	const slotCount = 8
	var partCount atomic.Int64
	release := make(chan struct{})
	close(release)
	f := startFixture(t, startEmbeddingsMock(t, release, &partCount), slotCount, 0)
	for range slotCount - 1 {
		defer f.cancelRequest(f.submitRequest(protocol.EndpointChatCompletions, `{}`))
	}
	f.priority, f.preempts, f.deadline = protocol.PriorityConforming, true, time.Hour
	result, _ := f.waitForResult(f.submitRequest(protocol.EndpointEmbeddings, batchRequest))
	require.True(t, result.Outcome.Billed, "%s", result.Body)
	f.Update(func(_ protocol.Time, host *core.Host) { assert.Zero(t, host.Counters.Outcomes[protocol.CodePreempted]) })
}

// formatBatch returns an embeddings request with inputCount inputs of wordCount words each.
func formatBatch(inputCount, wordCount int) string {
	input := `"` + strings.Repeat("the ", wordCount) + `"`
	return `{"input":[` + strings.Repeat(input+",", inputCount-1) + input + `]}`
}

// If each part takes probeTime, one slot serves the conforming batch in a third of its deadline.
func TestLongInputsThatOneSlotServesInTimePreemptNothing(t *testing.T) {
	const reason, bestEffortCount = "the estimate before the first part preempts best-effort batches", 4
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		var partCount atomic.Int64
		release := make(chan struct{})
		defer close(release)
		f := startFixture(t, startEmbeddingsMock(t, release, &partCount), 8, time.Hour)
		slowProfile := *f.backend.profile.Load()
		slowProfile.probeTime = time.Minute
		f.backend.profile.Store(&slowProfile)
		submitBatch := func(body string) {
			expectedCount := partCount.Load() + 1
			f.submitRequest(protocol.EndpointEmbeddings, body)
			f.waitUntil("the first part", func() bool { return partCount.Load() == expectedCount })
		}
		for range bestEffortCount {
			submitBatch(formatBatch(2, 1))
		}
		f.priority, f.deadline = protocol.PriorityConforming, time.Hour
		submitBatch(formatBatch(20, 500))
		f.Update(func(protocol.Time, *core.Host) {
			for c := range f.backend.calls {
				assert.False(t, c.isCancelled, reason)
			}
		})
	})
}

func TestPartsWidenOnAServerWhosePartTimeIsFixed(t *testing.T) {
	const reason, inputCount, partTime = "every part has one input", 12, 40 * time.Millisecond
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		var partCount atomic.Int64
		f := startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
			var rows []string
			for index := range gjson.Get(readBody(request), "input").Array() {
				rows = append(rows, fmt.Sprintf(`{"index":%d,"embedding":[1]}`, index))
			}
			partCount.Add(1)
			time.Sleep(partTime)
			writeFlushed(writer, `{"data":[`+strings.Join(rows, ",")+`]}`)
		}, nil), 16, time.Second)
		f.maxPromptDelay = 75 * time.Millisecond
		result, _ := f.waitForResult(f.submitRequest(protocol.EndpointEmbeddings, formatBatch(inputCount, 800)))
		require.True(t, result.Outcome.Billed, "%s", result.Body)
		require.Less(t, partCount.Load(), int64(inputCount), reason)
	})
}

func TestCancelledEmbeddingsFreeTheirSlotsAtTheEndOfAShortPart(t *testing.T) {
	for _, body := range []string{batchRequest, `{"input":"text"}`} {
		var partCount atomic.Int64
		release := make(chan struct{})
		f := startFixture(t, startEmbeddingsMock(t, release, &partCount), 4, 2*waitTimeout)
		id := f.submitRequest(protocol.EndpointEmbeddings, body)
		f.waitUntil("the first part", func() bool { return partCount.Load() > 0 })
		f.cancelRequest(id)
		close(release)
		result, _ := f.waitForResult(id)
		require.Equal(t, protocol.CodeCancelled, result.Outcome.Cause)
		require.False(t, result.Outcome.Billed)
		require.EqualValues(t, 1, partCount.Load())
	}
}

func TestCancelledPartThatDoesNotEndIsClosed(t *testing.T) {
	var partCount atomic.Int64
	f := startFixture(t, startEmbeddingsMock(t, nil, &partCount), 4, 400*time.Millisecond)
	id := f.submitRequest(protocol.EndpointEmbeddings, batchRequest)
	f.waitUntil("the first part", func() bool { return partCount.Load() > 0 })
	f.cancelRequest(id)
	result, _ := f.waitForResult(id)
	require.Equal(t, protocol.CodeCancelled, result.Outcome.Cause)
}

func TestEmbeddingModelOfLlamaCppIsRecognizedWithoutSlots(t *testing.T) {
	var partCount atomic.Int64
	f := startFixture(t, startMock(t, func(writer http.ResponseWriter, _ *http.Request) {
		partCount.Add(1)
		writeFlushed(writer, `{"data":[{"index":0,"embedding":[1]}]}`)
	}, map[string]http.HandlerFunc{"/props": func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("model") == "m" { // A router has no settings of its own.
			serveLlamaCppProperties(writer, request)
		}
	}}), 2, 0)
	f.waitForResult(f.submitRequest(protocol.EndpointEmbeddings, batchRequest))
	require.EqualValues(t, 5, partCount.Load())
}

func serveLlamaCppProperties(writer http.ResponseWriter, _ *http.Request) {
	writeFlushed(writer, `{"default_generation_settings":{"params":{}}}`)
}
