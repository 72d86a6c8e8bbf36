package simulator

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"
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

// exactConfig has no randomness: 10 ms of prefill and 160 ms of decode for the reference request.
var exactConfig = Config{
	ServiceTime:  170 * time.Millisecond,
	PrefillShare: 1.0 / 17,
	DriftPeriod:  time.Second,
	StallTimeout: 2 * time.Second,
}

type fixture struct {
	*Simulator
	*workertest.Replies
	workertest.Records
	worker *core.Worker
	now    protocol.Time
	lastID uint64
}

func newFixture(config Config, cancelDelay time.Duration) *fixture {
	f := &fixture{Replies: workertest.NewReplies()}
	f.Simulator = New(config, workertest.NewHost(core.NewDefaultLimits()), &f.Records)
	f.worker = f.AddWorker(protocol.Registration{Name: "w", Model: `s"im`, Slots: 2, CancelDelay: cancelDelay})
	return f
}

func (f *fixture) submitRequest(endpoint protocol.Endpoint, body string) uint64 {
	f.lastID++
	dispatch := workertest.NewDispatch(f.worker.Incarnation, f.lastID, body)
	dispatch.Endpoint, dispatch.Stream = endpoint, gjson.Get(body, "stream").Bool()
	f.host.HandleDispatch(f.now, f.Session, dispatch)
	return f.lastID
}

func (f *fixture) advanceTime(duration time.Duration) {
	end := f.now.Add(duration)
	for f.GetNextDeadline() <= end {
		f.now = max(f.now, f.GetNextDeadline())
		f.Advance(f.now)
	}
	f.now = end
	f.CheckProgress(f.now)
}

func (f *fixture) runRequest(endpoint protocol.Endpoint, body string) protocol.Result {
	id := f.submitRequest(endpoint, body)
	f.advanceTime(time.Hour)
	return f.Results[id]
}

func requireDuration(t *testing.T, expected, actual time.Duration) {
	t.Helper()
	require.InDelta(t, expected, actual, float64(5*time.Microsecond))
}

func TestUnaryResponses(t *testing.T) {
	f := newFixture(exactConfig, 0)
	chat := f.runRequest(protocol.EndpointChatCompletions, `{"max_tokens":99,"max_completion_tokens":2,"n":2}`)
	choice := `"message":{"role":"assistant","content":"tok tok "},"logprobs":null,"finish_reason":"length"}`
	require.JSONEq(
		t,
		`{"id":"cmpl-1-1","object":"chat.completion","created":0,"model":"s\"im","choices":[{"index":0,`+choice+`,{"index":1,`+choice+
			`],"usage":{"prompt_tokens":64,"completion_tokens":4,"total_tokens":68}}`,
		string(chat.Body),
	)
	requireDuration(t, 50*time.Millisecond, chat.Outcome.Execution)
	text := f.runRequest(protocol.EndpointCompletions, `{"max_tokens":null}`)
	require.Equal(t, strings.Repeat(tokenText, 16), gjson.GetBytes(text.Body, "choices.0.text").Str)
	require.Equal(t, "cmpl-1-2", gjson.GetBytes(text.Body, "id").Str)
	requireDuration(t, exactConfig.ServiceTime, text.Outcome.Execution)
	invalid := f.runRequest(protocol.EndpointCompletions, `{"max_tokens":65537}`)
	require.Equal(
		t,
		protocol.Outcome{Cause: protocol.CodeWorkerError, BackendStatus: 400, PromptTokens: 64},
		invalid.Outcome,
	)
	require.Equal(t, "max_tokens is 65537, expected 1 to 65536", gjson.GetBytes(invalid.Body, "error.message").Str)
}

func TestEveryPromptGetsItsChoices(t *testing.T) {
	f := newFixture(exactConfig, 0)
	for body, choiceCount := range map[string]int{
		`{"prompt":"a"}`:                   1,
		`{"prompt":[]}`:                    1,
		`{"prompt":[1,2,3]}`:               1,
		`{"prompt":"a","input":["a","b"]}`: 1,
		`{"prompt":["a","b","c"]}`:         3,
		`{"prompt":[[1,2],[3]],"n":2}`:     4,
	} {
		result := f.runRequest(protocol.EndpointCompletions, body)
		require.EqualValues(t, choiceCount, gjson.GetBytes(result.Body, "choices.#").Int(), body)
		require.EqualValues(t, choiceCount*referenceCompletionTokens, result.Outcome.CompletionTokens, body)
	}
	f.runRequest(protocol.EndpointCompletions, `{"prompt":["a","b","c"],"stream":true}`)
	require.Equal(t, 3, strings.Count(f.Streams[f.lastID], `"finish_reason":"length"`))
	chat := f.runRequest(protocol.EndpointChatCompletions, `{"prompt":["a","b"]}`)
	require.EqualValues(t, 1, gjson.GetBytes(chat.Body, "choices.#").Int())
	invalid := f.runRequest(protocol.EndpointCompletions, `{"prompt":["a","b"],"max_tokens":32769}`)
	require.Equal(t, "max_tokens is 32769, expected 1 to 32768", gjson.GetBytes(invalid.Body, "error.message").Str)
}

func TestEmbeddingEncodingsAgree(t *testing.T) {
	f := newFixture(exactConfig, 0)
	floats := gjson.GetBytes(
		f.runRequest(protocol.EndpointEmbeddings, `{"input":["a","b"],"dimensions":4}`).Body,
		"data.#.embedding",
	)
	require.JSONEq(t, `[[0.5,0.5,0.5,0.5],[-0.5,0.5,0.5,0.5]]`, floats.Raw)
	result := f.runRequest(protocol.EndpointEmbeddings, `{"input":["a","b"],"dimensions":4,"encoding_format":"base64"}`)
	decoded, err := base64.StdEncoding.DecodeString(gjson.GetBytes(result.Body, "data.1.embedding").Str)
	require.NoError(t, err)
	var values [4]float32
	_, err = binary.Decode(decoded, binary.LittleEndian, &values)
	require.NoError(t, err)
	require.Equal(t, [4]float32{-0.5, 0.5, 0.5, 0.5}, values)
	require.Zero(t, result.Outcome.CompletionTokens)
	require.EqualValues(
		t,
		1,
		gjson.GetBytes(f.runRequest(protocol.EndpointEmbeddings, `{"input":[1,2,3]}`).Body, "data.#").Int(),
	)
}

func TestStreamEvents(t *testing.T) {
	f := newFixture(exactConfig, 0)
	result := f.runRequest(
		protocol.EndpointChatCompletions,
		`{"stream":true,"max_tokens":2,"stream_options":{"include_usage":true}}`,
	)
	header := `data: {"id":"cmpl-1-1","object":"chat.completion.chunk","created":0,"model":"s\"im","choices":[`
	require.Equal(t, header+`{"index":0,"delta":{"role":"assistant","content":"tok "},"finish_reason":null}]}`+"\n\n"+
		header+`{"index":0,"delta":{"content":"tok "},"logprobs":null,"finish_reason":"length"}]}`+"\n\n"+
		header+`],"usage":{"prompt_tokens":64,"completion_tokens":2,"total_tokens":66}}`+"\n\n", f.Streams[1])
	requireDuration(t, 20*time.Millisecond, result.Outcome.FirstToken)
	require.Equal(t, result.Outcome.FirstToken, f.Ends[0].FirstToken)
	require.EqualValues(
		t,
		2,
		f.runRequest(protocol.EndpointCompletions, `{"stream":true,"max_tokens":2}`).Outcome.CompletionTokens,
	)
	require.NotContains(t, f.Streams[2], "usage")
}

func TestCancelDelayHoldsSlot(t *testing.T) {
	for cancelDelay, expected := range map[time.Duration]time.Duration{0: 45, 20 * time.Millisecond: 65, time.Hour: 170, -time.Second: 170} {
		f := newFixture(exactConfig, cancelDelay)
		f.submitRequest(protocol.EndpointChatCompletions, `{"stream":true}`)
		f.advanceTime(45 * time.Millisecond)
		f.AcknowledgeContent(f.now, f.host)
		f.host.HandleStop(
			f.now,
			f.Session,
			&protocol.Stop{Incarnation: f.worker.Incarnation, Assignment: 1, Reason: protocol.StopCancel},
		)
		f.advanceTime(time.Second)
		outcome := f.Results[1].Outcome
		requireDuration(t, expected*time.Millisecond, outcome.Execution)
		require.True(t, outcome.Billed)
		require.EqualValues(t, 3, outcome.CompletionTokens)
		require.Equal(t, core.Tokens{Prompt: 64, Completion: 3}, f.Ends[0].Tokens)
		require.Equal(t, executionlog.Cancelled, f.Ends[0].State)
	}
}

func TestHangFailsJobsAndRecovers(t *testing.T) {
	f := newFixture(exactConfig, 0)
	for range 3 {
		f.submitRequest(protocol.EndpointChatCompletions, `{"max_tokens":1000}`)
	}
	f.advanceTime(5 * time.Second)
	require.Equal(t, protocol.WorkerHealthy, f.host.GetHealth(f.worker), "long requests are not a hang")
	require.NoError(t, f.SetFault(f.now, "w", Fault{Hang: true}))
	f.advanceTime(2 * time.Second)
	require.Equal(t, protocol.WorkerUnhealthy, f.host.GetHealth(f.worker))
	require.Equal(t, protocol.CodeWorkerError, f.Results[1].Outcome.Cause)
	require.Equal(t, protocol.JobRejected, f.Results[3].State)
	require.Equal(t, 2, f.worker.GetUsedSlots())
	require.NoError(t, f.SetFault(f.now, "", Fault{Slowdown: 5}))
	f.advanceTime(time.Millisecond)
	require.Equal(t, protocol.WorkerHealthy, f.host.GetHealth(f.worker))
	require.Zero(t, f.worker.GetUsedSlots())
	requireDuration(t, 5*exactConfig.ServiceTime, f.runRequest(protocol.EndpointChatCompletions, `{}`).Outcome.Execution)
	requireDuration(t, exactConfig.ServiceTime, f.Ends[2].HealthyService)
	require.ErrorContains(t, f.SetFault(f.now, "other", Fault{}), `no worker named "other"`)
}

func TestParseFault(t *testing.T) {
	for text, expected := range map[string]Fault{"none": {}, "hang": {Hang: true}, "slow=2.5": {Slowdown: 2.5}} {
		fault, err := ParseFault(text)
		require.NoError(t, err)
		require.Equal(t, expected, fault)
	}
	for _, text := range []string{"", "slow", "slow=0", "slow=NaN", "slow=1e9"} {
		_, err := ParseFault(text)
		require.Error(t, err, text)
	}
}

func TestDefaultDistribution(t *testing.T) {
	config := NewDefaultConfig()
	require.NoError(t, config.Validate())
	var durations, skews []float64
	for index := range 200 {
		model := newSpeedModel(&config, fmt.Sprint("w-", index))
		skews = append(skews, model.prefillCost/model.decodeCost)
		for sample := range 200 {
			factor := model.drawFactor(protocol.Time(sample*300_000), 0)
			durations = append(durations, factor*(64*model.prefillCost+16*model.decodeCost)/float64(config.ServiceTime))
		}
	}
	slices.Sort(durations)
	require.InDelta(t, 1, durations[len(durations)/2], 0.01)
	require.Greater(t, slices.Max(durations), 2.0, "the tail exceeds what the noise alone gives")
	require.InDelta(t, math.Exp(4*config.PhaseSpread), slices.Max(skews)/slices.Min(skews), 0.02)
	config.NoiseSigma = math.NaN()
	require.ErrorContains(t, config.Validate(), "--noise-sigma")
}

func FuzzRequestYieldsValidJSON(f *testing.F) {
	for index, seed := range []string{``, `[`, `{"n":3,"stream":true}`, `{"n":-1}`, `{"max_tokens":1e30}`, `{"input":[],"dimensions":"x"}`, `{"input":[[1],[2]]}`} {
		f.Add(uint8(index), seed)
		f.Add(uint8(2), seed)
	}
	for endpoint := range uint8(3) {
		f.Add(3+endpoint, `{"prompt":["a b",[1,2]],"input":["a",""],"n":2,"stream":true,"metadata":{"output_tokens":"3"}}`)
		f.Add(3+endpoint, `{"messages":[{"role":"user","content":[{"text":"a"},{}],"tool_calls":[]}],"prompt":[],"input":[]}`)
	}
	f.Fuzz(func(t *testing.T, endpoint uint8, body string) {
		config := exactConfig
		if endpoint/3%2 == 1 {
			config = newBatchingConfig()
			config.Batching.MemoryTokens = 512
		}
		simulated := newFixture(config, 0)
		result := simulated.runRequest(protocol.Endpoint(endpoint%3), body)
		require.Len(t, simulated.Results, 1)
		require.True(t, simulated.Streams[1] != "" || json.Valid(result.Body))
		for event := range strings.SplitSeq(simulated.Streams[1], "\n\n") {
			require.True(t, event == "" || json.Valid([]byte(strings.TrimPrefix(event, "data: "))))
		}
	})
}

type discardSender struct{}

func (discardSender) Send(protocol.Frame, codec.Codable) {}

// BenchmarkRequest measures the state machine, the simulator and the result cache for 64 workers with 8 busy slots each.
func BenchmarkRequest(b *testing.B) {
	host, session := workertest.NewHost(core.NewDefaultLimits()), core.NewSession(discardSender{})
	simulator := New(NewDefaultConfig(), host, nil)
	for index := range 64 {
		simulator.AddWorker(protocol.Registration{Name: fmt.Sprint("w-", index), Model: "sim", Slots: 16})
	}
	dispatch := workertest.NewDispatch(
		0,
		0,
		`{"model":"sim","max_tokens":16,"messages":[{"role":"user","content":"`+strings.Repeat("x", 256)+`"}]}`,
	)
	b.ReportAllocs()
	for id := uint64(1); b.Loop(); id++ {
		now := protocol.Time(id * 100)
		dispatch.Handle = id
		dispatch.Ticket = protocol.DecisionID(id)
		dispatch.Worker = protocol.Incarnation(1 + id%64)
		dispatch.Assignment.ID, dispatch.Assignment.Watermark = protocol.AssignmentID(
			id,
		), protocol.AssignmentID(
			id-min(id, 2048),
		)
		dispatch.Acks = append(dispatch.Acks[:0], protocol.Ack{Ticket: protocol.DecisionID(id - 2048), IsFetched: true})
		host.HandleDispatch(now, session, dispatch)
		simulator.Advance(now)
	}
}

func TestAdvanceReturnsBetweenLargeResponses(t *testing.T) {
	f := newFixture(exactConfig, 0)
	for range 2 {
		f.submitRequest(protocol.EndpointEmbeddings, `{"input":"a","dimensions":1000000}`)
	}
	f.now = f.GetNextDeadline()
	for index := range 2 {
		require.Equal(t, f.now, f.GetNextDeadline())
		f.Advance(f.now)
		require.Len(t, f.Results, index+1)
	}
}
