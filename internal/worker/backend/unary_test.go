package backend

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

func TestPreemptibleUnaryResponseOfLlamaCppKeepsItsEnd(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	config.ExtraFields = []string{"grammar"}
	f := startFixture(t, config, 2, time.Second)
	for _, fields := range []string{
		`"prompt":"a","stop":["abd"]`, `"prompt":"a","stop":"xabd","n":2`, `"prompt":["a","b","c"],"stop":["bc","cd"]`,
		`"prompt":"a","stop":["abd"],"temperature":1,"seed":1`, `"prompt":"a","stop":["c"]`,
	} {
		for maxTokens := 1; maxTokens <= 5; maxTokens++ {
			body := fmt.Sprintf(`{%s,"grammar":"root ::= \"xabc\"","max_tokens":%d}`, fields, maxTokens)
			request := message{path: protocol.EndpointCompletions.GetAPI().Path, body: []byte(body)}
			expected, err := f.backend.client.fetchReply(t.Context(), request, time.Minute)
			require.NoError(t, err)
			actual, _ := f.waitForResult(f.submitRequest(protocol.EndpointCompletions, body))
			require.True(t, actual.Outcome.Billed, "%s: %s", body, actual.Body)
			require.JSONEq(t, gjson.GetBytes(expected.body, "choices").Raw, gjson.GetBytes(actual.Body, "choices").Raw, body)
		}
	}
}

func TestUnaryRequestThatIsCutWithinAStopStringCompletes(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	config.ExtraFields = []string{"grammar"}
	f := startFixture(t, config, 2, time.Second)
	for index, expected := range []string{"x", "xy", "xya", "xyab", "xyabc", "xyabc"} {
		result, _ := f.runChat(
			llamaChat + fmt.Sprintf(`"grammar":"root ::= \"xyabc\"","stop":["xz","abd"],"n":2,"max_tokens":%d}`, index+1))
		require.True(t, result.Outcome.Billed, "max_tokens %d: %s", index+1, result.Body)
		require.Equal(t, expected, gjson.GetBytes(result.Body, "choices.1.message.content").Str)
	}
	for _, token := range []string{"1", "229"} { // BOS has no text, and token 229 is a lead byte.
		result, _ := f.waitForResult(f.submitRequest(protocol.EndpointCompletions,
			`{"prompt":"a","stop":["###"],"max_tokens":1,"logit_bias":{"`+token+`":100}}`))
		require.True(t, result.Outcome.Billed, "token %s: %s", token, result.Body)
	}
}

func TestPreemptibleUnaryChatOfLlamaCppKeepsItsEnd(t *testing.T) {
	t.Parallel()
	const reason = "the response lacks the start of a stop string"
	config, _ := startLlamaServer(t)
	config.ExtraFields = []string{"grammar"}
	f := startFixture(t, config, 2, time.Second)
	result, _ := f.runChat(llamaChat + `"grammar":"root ::= \"xabc\"","stop":["abd"],"max_tokens":3}`)
	require.True(t, result.Outcome.Billed)
	require.Equal(t, "xab", gjson.GetBytes(result.Body, "choices.0.message.content").Str, reason)
}

func TestPreemptibleUnaryChatOfLlamaCppFailsOnInvalidUTF8(t *testing.T) {
	t.Parallel()
	const reason = "an output for which the server answers 500 is billed"
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, time.Second)
	const body = llamaChat + `"max_tokens":3,"logit_bias":{"229":100}}` // Token 229 is a lead byte.
	request := message{path: protocol.EndpointChatCompletions.GetAPI().Path, body: []byte(body)}
	expected, err := f.backend.client.fetchReply(t.Context(), request, time.Minute)
	require.NoError(t, err)
	require.Equal(t, http.StatusInternalServerError, expected.status)
	result, _ := f.runChat(body)
	require.False(t, result.Outcome.Billed, reason)
}

func TestPreemptibleUnaryChatWithToolsKeepsItsLogprobs(t *testing.T) {
	t.Parallel()
	const reason = "a token has no logprobs entry"
	config, _ := startLlamaServer(t, "--jinja", "--chat-template", toolCallTemplate)
	f := startFixture(t, config, 2, time.Second)
	const body = llamaChat + `"max_tokens":3,"logprobs":true,` +
		`"logit_bias":{"123":100,"63":50},"frequency_penalty":80,"repeat_last_n":1,` + // The output is "x<x".
		`"tools":[{"type":"function","function":{"name":"f","parameters":{"type":"object"}}}]}`
	const countPath = "choices.0.logprobs.content.#"
	request := message{path: protocol.EndpointChatCompletions.GetAPI().Path, body: []byte(body)}
	expected, err := f.backend.client.fetchReply(t.Context(), request, time.Minute)
	require.NoError(t, err)
	require.EqualValues(t, 3, gjson.GetBytes(expected.body, countPath).Int(), "%s", expected.body)
	result, _ := f.runChat(body)
	require.True(t, result.Outcome.Billed)
	require.EqualValues(t, 3, gjson.GetBytes(result.Body, countPath).Int(), reason)
}

// llama.cpp continues a closed unary request for as long as another one streams.
func TestUnaryJobOfLlamaCppKeepsItsSlotAndIsNotPreempted(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, 10*time.Millisecond)
	require.Positive(t, f.backend.worker.UnaryTokenTime)
	stream := f.submitRequest(protocol.EndpointChatCompletions, llamaChat+`"max_tokens":60000,"stream":true}`)
	unary := f.submitRequest(protocol.EndpointChatCompletions, llamaChat+`"max_tokens":60000}`)
	require.Eventually(t, func() bool { return countBusySlots(t, f) == 2 }, 10*time.Second, 20*time.Millisecond)
	f.priority, f.preempts = protocol.PriorityConforming, true
	conforming, _ := f.runChat(llamaChat + `"max_tokens":1}`)
	require.True(t, conforming.Outcome.Billed)
	preempted, _ := f.waitForResult(stream)
	require.Equal(t, protocol.CodePreempted, preempted.Outcome.Cause, "%s", preempted.Body)

	f.submitRequest(protocol.EndpointChatCompletions, llamaChat+`"max_tokens":60000,"stream":true}`)
	require.Eventually(t, func() bool { return countBusySlots(t, f) == 2 }, 10*time.Second, 20*time.Millisecond)
	f.cancelRequest(unary)
	require.Never(t, func() bool {
		var usedSlots int
		f.Update(func(protocol.Time, *core.Host) { usedSlots = f.backend.worker.GetUsedSlots() })
		return usedSlots < countBusySlots(t, f)
	}, 1500*time.Millisecond, 20*time.Millisecond)
}

func TestUnaryJobWithASlowSchemaHoldsNoReservedSlot(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 1, 10*time.Millisecond)
	submitSchema := func(propertyCount int) uint64 {
		properties := make([]string, propertyCount)
		for index := range properties {
			properties[index] = fmt.Sprintf(`"field%d":{"type":"string"}`, index)
		}
		f.lastID++
		dispatch := workertest.NewDispatch(f.backend.worker.Incarnation, f.lastID, llamaChat+`"max_tokens":1,`+
			formatSchemaField(`{"type":"object","properties":{`+strings.Join(properties, ",")+`}}`)+`}`)
		dispatch.Assignment.Priority, dispatch.Assignment.MaxPromptDelay = protocol.PriorityBestEffort, time.Millisecond
		f.Update(func(now protocol.Time, host *core.Host) { host.HandleDispatch(now, f.replies.Session, dispatch) })
		return f.lastID
	}
	refused, _ := f.waitForResult(submitSchema(300))
	require.EqualValues(t, http.StatusTooManyRequests, refused.Outcome.BackendStatus, "%s", refused.Body)

	slow := submitSchema(1500)
	// The refusal prompts a probe, for which slow may be queued. The conforming job would then overtake it.
	require.Eventually(t, func() (hasStarted bool) {
		f.Update(func(protocol.Time, *core.Host) { hasStarted = len(f.backend.calls) > 0 })
		return hasStarted
	}, time.Minute, time.Millisecond)
	f.priority, f.preempts = protocol.PriorityConforming, true
	conforming, _ := f.runChat(llamaChat + `"max_tokens":1}`)
	require.True(t, conforming.Outcome.Billed)
	preempted, _ := f.waitForResult(slow)
	require.Equal(t, protocol.CodePreempted, preempted.Outcome.Cause, "%s", preempted.Body)
}
