package simulator

import (
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/executionlog"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

const cachedTokensPath = "usage.prompt_tokens_details.cached_tokens"

// newBatchingConfig returns a batching simulator without noise.
func newBatchingConfig() Config {
	config := exactConfig
	config.TailShape, config.TailMax = 1, 1
	config.Batching = newDefaultBatchingConfig()
	config.Batching.Profile = "8b-h100"
	return config
}

// buildChat returns a request whose prompt is word, repeated promptTokens times. fields is JSON.
func buildChat(word string, promptTokens int, fields string) string {
	return fmt.Sprintf(`{%s,"messages":[{"role":"user","content":%q}]}`, fields, strings.Repeat(word+" ", promptTokens))
}

func (f *fixture) runChat(word string, promptTokens int, fields string) protocol.Result {
	return f.runRequest(protocol.EndpointChatCompletions, buildChat(word, promptTokens, fields))
}

func (f *fixture) cancelRequest(id uint64) {
	f.host.HandleStop(f.now, f.Session,
		&protocol.Stop{Incarnation: f.worker.Incarnation, Assignment: protocol.AssignmentID(id), Reason: protocol.StopCancel})
}

func TestBatchingReportsCachedTokensForEachTenant(t *testing.T) {
	f := newFixture(newBatchingConfig(), 0)
	cold, warm := f.runChat("a", 1000, `"max_tokens":1`), f.runChat("a", 1100, `"max_tokens":1`)
	require.JSONEq(t,
		`{"prompt_tokens":1100,"completion_tokens":1,"prompt_tokens_details":{"cached_tokens":992},"total_tokens":1101}`,
		gjson.GetBytes(warm.Body, "usage").Raw)
	require.Less(t, warm.Outcome.Execution, cold.Outcome.Execution/2)
	require.EqualValues(t, 992, f.Ends[1].CachedTokens)
	require.Greater(t, f.Ends[1].HealthyService, f.Ends[0].HealthyService, "a cache hit does not lower it")

	f.runChat("a", 1000, `"stream":true,"stream_options":{"include_usage":true},"n":2`)
	require.Contains(t, f.Streams[3], `"cached_tokens":992}`)
	require.Equal(t, "0", gjson.GetBytes(f.runChat("a", 1000, `"cache_salt":"x"`).Body, cachedTokensPath).Raw)

	dispatch := workertest.NewDispatch(f.worker.Incarnation, 9, buildChat("a", 1000, `"n":1`))
	dispatch.Tenant++
	f.host.HandleDispatch(f.now, f.Session, dispatch)
	f.advanceTime(time.Minute)
	require.Equal(t, "0", gjson.GetBytes(f.Results[9].Body, cachedTokensPath).Raw)
}

func TestBatchingCachesTheEarlierTurnsOfAConversation(t *testing.T) {
	f := newFixture(newBatchingConfig(), 0)
	text := strings.Repeat("a ", 40)
	f.runRequest(protocol.EndpointChatCompletions, `{"messages":[{"role":"user","content":"`+text+`"}]}`)
	for role, expected := range map[string]int{"user": 32, "system": 0} {
		result := f.runRequest(protocol.EndpointChatCompletions, `{"messages":[{"content":[{"type":"text","text":"`+text+
			`"}],"role":"`+role+`"},{"role":"assistant","content":"b c"},{"role":"user","content":[{"image_url":{}}]}]}`)
		require.EqualValues(t, 43, result.Outcome.PromptTokens)
		require.EqualValues(t, expected, gjson.GetBytes(result.Body, cachedTokensPath).Int())
	}
}

func TestBatchingOutputLengths(t *testing.T) {
	f := newFixture(newBatchingConfig(), 0)
	for fields, expected := range map[string]string{
		`"max_tokens":50,"metadata":{"output_tokens":"7"}`: `[7,"stop"]`,
		`"max_tokens":5,"metadata":{"output_tokens":"7"}`:  `[5,"length"]`,
		`"metadata":{"output_tokens":"3000"}`:              `[3000,"stop"]`,
		`"max_tokens":3000,"ignore_eos":true`:              `[3000,"length"]`,
	} {
		body := f.runChat("a", 10, fields).Body
		require.Equal(t, expected, gjson.GetBytes(body, "[usage.completion_tokens,choices.0.finish_reason]").Raw)
	}
	var total uint32
	for index := range 1000 {
		total += f.runChat("a", 10, fmt.Sprintf(`"user":"%d"`, index)).Outcome.CompletionTokens
	}
	require.InEpsilon(t, 256, total/1000, 0.1)
	require.Equal(t, f.Results[f.lastID].Outcome.CompletionTokens,
		newFixture(newBatchingConfig(), 0).runChat("a", 10, `"user":"999"`).Outcome.CompletionTokens)
}

func TestBatchingRefusesWhatCannotRun(t *testing.T) {
	config := newBatchingConfig()
	config.Batching.MemoryTokens = 100
	f := newFixture(config, 0)
	for fields, expected := range map[string]string{
		`"max_tokens":7`:                   "the prompt and max_tokens need a context of 97 tokens, expected at most 96",
		`"metadata":{"output_tokens":"x"}`: "metadata.output_tokens is 0, expected 1 to 2147483647",
		`"n":1000`:                         "n is 1000, expected 1 to 128",
	} {
		result := f.runChat("a", 90, fields)
		require.EqualValues(t, 400, result.Outcome.BackendStatus)
		require.Equal(t, expected, gjson.GetBytes(result.Body, "error.message").Str)
	}
	require.EqualValues(t, 6, f.runChat("a", 90, `"ignore_eos":true`).Outcome.CompletionTokens)
	require.NoError(t, config.Validate())
	config.Batching.MemoryTokens = 15
	require.ErrorContains(t, config.Validate(), "--kv-cache-tokens is 15, expected 16 to")
	config.Batching.Profile = "other"
	require.ErrorContains(t, config.Validate(), `--batching is "other", expected 70b-4xh100 or 8b-h100`)
}

func TestBatchingServesListsOfPromptsAndInputs(t *testing.T) {
	f := newFixture(newBatchingConfig(), 0)
	text := f.runRequest(protocol.EndpointCompletions, `{"prompt":["a b",[1,2,3]],"n":2,"max_tokens":3,"ignore_eos":true}`)
	require.Equal(t, `[4,5,12]`, gjson.GetBytes(text.Body, "[choices.#,usage.prompt_tokens,usage.completion_tokens]").Raw)
	embeddings := f.runRequest(protocol.EndpointEmbeddings, `{"input":["a b","c","d"]}`)
	require.Equal(t, `[3,4]`, gjson.GetBytes(embeddings.Body, "[data.#,usage.total_tokens]").Raw)
}

func TestBatchingHealthyTimesExcludeOtherRequests(t *testing.T) {
	f := newFixture(newBatchingConfig(), 0)
	const fields = `"stream":true,"max_tokens":20,"ignore_eos":true`
	alone := f.runChat("a", 100, fields).Outcome
	requireDuration(t, alone.FirstToken, f.Ends[0].HealthyFirstToken)
	require.InDelta(t, alone.Execution, f.Ends[0].HealthyService, float64(20*time.Microsecond))
	f.submitRequest(protocol.EndpointChatCompletions, buildChat("b", 30_000, `"max_tokens":1`))
	delayed := f.runChat("c", 100, fields).Outcome
	require.Greater(t, delayed.FirstToken, 50*alone.FirstToken)
	require.Equal(t, delayed.FirstToken, f.Ends[2].FirstToken)
	require.Equal(t, f.Ends[0].HealthyFirstToken, f.Ends[2].HealthyFirstToken)
	require.Equal(t, f.Ends[0].HealthyService, f.Ends[2].HealthyService)
}

func TestBatchingCancelsAtAStepBoundary(t *testing.T) {
	// The prompt's three steps end after 175, 407 and 695 ms.
	for cancelDelay, expectedMS := range map[time.Duration]int{0: 175, 200 * time.Millisecond: 407, -time.Second: 695} {
		f := newFixture(newBatchingConfig(), cancelDelay)
		id := f.submitRequest(protocol.EndpointChatCompletions, buildChat("a", 3*8192, `"stream":true,"max_tokens":1`))
		f.advanceTime(time.Millisecond)
		f.cancelRequest(id)
		f.advanceTime(time.Second)
		require.Equal(t, executionlog.Cancelled, f.Ends[0].State)
		require.InDelta(t, expectedMS, f.Results[id].Outcome.Execution.Milliseconds(), 1)
		require.Empty(t, f.Streams[id])
		require.True(t, f.devices[0].batchServer.engine.IsIdle())
	}
}

func TestBatchingHangAndSlowdown(t *testing.T) {
	f := newFixture(newBatchingConfig(), 0)
	id := f.submitRequest(protocol.EndpointChatCompletions, buildChat("a", 10, `"stream":true,"ignore_eos":true`))
	f.advanceTime(time.Second)
	require.NoError(t, f.SetFault(f.now, "w", Fault{Hang: true}))
	f.advanceTime(time.Second)
	tokenCount := strings.Count(f.Streams[id], tokenText)
	require.NoError(t, f.SetFault(f.now, "w", Fault{}))
	f.advanceTime(time.Millisecond)
	require.Equal(t, tokenCount+1, strings.Count(f.Streams[id], tokenText), "the steps of a hang are not made up")

	require.NoError(t, f.SetFault(f.now, "w", Fault{Hang: true}))
	f.advanceTime(3 * time.Second)
	require.Equal(t, protocol.WorkerUnhealthy, f.host.GetHealth(f.worker))
	require.Equal(t, 1, f.worker.GetUsedSlots())
	require.NoError(t, f.SetFault(f.now, "w", Fault{Slowdown: 5}))
	f.advanceTime(time.Millisecond)
	require.Zero(t, f.worker.GetUsedSlots())
	slow := f.runChat("b", 10, `"max_tokens":10,"ignore_eos":true`)
	require.InEpsilon(t, 5*f.Ends[1].HealthyService, slow.Outcome.Execution, 0.001)
}

func TestLateTimerDoesNotSlowTheBatchServer(t *testing.T) {
	f := newFixture(newBatchingConfig(), 0)
	id := f.submitRequest(protocol.EndpointChatCompletions, buildChat("a", 10, `"max_tokens":100,"ignore_eos":true`))
	for len(f.Ends) == 0 {
		f.now = f.GetNextDeadline().Add(2 * time.Millisecond)
		f.Advance(f.now)
	}
	require.InDelta(t, f.Ends[0].HealthyService, f.Results[id].Outcome.Execution, float64(2*time.Millisecond))
}

// resultCollector is a core.Sender that keeps the handles of ended jobs.
type resultCollector struct {
	handles    []uint64
	tokenCount uint64
	failure    protocol.Outcome
}

func (c *resultCollector) Send(_ protocol.Frame, message codec.Codable) {
	if result, isResult := message.(*protocol.Result); isResult {
		c.handles = append(c.handles, result.Handle)
		c.tokenCount += uint64(result.Outcome.CompletionTokens)
		if result.Outcome.CompletionTokens == 0 {
			c.failure = result.Outcome
		}
	}
}

// BenchmarkBatchingFleet keeps 50 requests open on each of 2,000 workers, with the host's work but without sockets.
// An iteration is a second of virtual time, so "cores" is the CPU that real time needs. Use -benchtime 4x.
func BenchmarkBatchingFleet(b *testing.B) {
	const workerCount, streamsPerWorker, promptTokens = 2000, 50, 1024
	for _, name := range []string{"8b-h100/stream", "8b-h100/unary", "70b-4xh100/stream"} {
		profile, mode, _ := strings.Cut(name, "/")
		b.Run(name, func(b *testing.B) {
			config, collector := NewDefaultConfig(), &resultCollector{}
			config.Batching.Profile = profile
			limits := core.NewDefaultLimits()
			limits.MaxUnfetchedBytes = 64 << 30
			host, session := workertest.NewHost(limits), core.NewSession(collector)
			simulator := New(config, host, nil)
			var now protocol.Time
			dispatch := workertest.NewDispatch(0, 0, "")
			dispatch.Stream = mode == "stream"
			head, tail, _ := strings.Cut(buildChat("word", promptTokens, fmt.Sprintf(`"stream":%t`, dispatch.Stream)), "word")
			// A handle is its worker's index modulo workerCount.
			startStream := func(workerIndex uint64) {
				dispatch.Ticket++
				dispatch.Worker, dispatch.Assignment.ID = protocol.Incarnation(
					1+workerIndex,
				), protocol.AssignmentID(
					dispatch.Ticket,
				)
				dispatch.Handle = uint64(dispatch.Ticket)*workerCount + workerIndex
				dispatch.Body = append(strconv.AppendUint(append(dispatch.Body[:0], head...), uint64(dispatch.Ticket), 36), tail...)
				host.HandleDispatch(now, session, dispatch)
				dispatch.Acks = dispatch.Acks[:0]
			}
			for index := range uint64(workerCount) {
				simulator.AddWorker(protocol.Registration{Name: fmt.Sprint("w-", index), Model: "sim", Slots: 64})
				for range streamsPerWorker {
					startStream(index)
				}
			}
			runSecond := func() {
				for end := now.Add(time.Second); now < end; {
					now = max(now, simulator.GetNextDeadline())
					simulator.Advance(now)
					host.Advance(now)
					for _, handle := range collector.handles {
						dispatch.Acks = append(
							dispatch.Acks,
							protocol.Ack{Ticket: protocol.DecisionID(handle / workerCount), IsFetched: true},
						)
						startStream(handle % workerCount)
					}
					collector.handles = collector.handles[:0]
				}
			}
			for dispatch.Ticket < 3*workerCount*streamsPerWorker { // The warm-up replaces each request twice.
				runSecond()
			}
			collector.tokenCount = 0
			for b.Loop() {
				runSecond()
			}
			require.Zero(b, collector.failure)
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			runtime.KeepAlive(simulator)
			b.ReportMetric(b.Elapsed().Seconds()/float64(b.N), "cores")
			b.ReportMetric(float64(collector.tokenCount)/float64(b.N), "tokens/op")
			b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
		})
	}
}
