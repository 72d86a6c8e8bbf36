package backend

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// startChatFixture has a server that answers with one message of 9 tokens, and streams their count last.
func startChatFixture(t *testing.T, message, finishReason string) *fixture {
	return startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		if gjson.Get(readBody(request), "stream").Bool() {
			fmt.Fprintf(writer, `data: {"choices":[{"delta":{%s}}]}`+"\n\n"+`data: {"choices":[{"finish_reason":%q}]}`+
				"\n\n"+usageEvent+doneEvent, message, finishReason)
		} else {
			fmt.Fprintf(writer, `{"choices":[{"message":{%s},"finish_reason":%q}],`+
				`"usage":{"prompt_tokens":7,"completion_tokens":9}}`, message, finishReason)
		}
	}, nil), 2, 0)
}

// formatCalls returns the member of a message with a call of each name.
func formatCalls(arguments string, names ...string) string {
	var calls []string
	for index, name := range names {
		calls = append(calls, fmt.Sprintf(`{"index":%d,"function":{"name":%q,"arguments":%q}}`, index, name, arguments))
	}
	return `"tool_calls":[` + strings.Join(calls, ",") + "]"
}

// runBothModes passes the outcome and the output of a unary request, and then of a stream, to check.
func (f *fixture) runBothModes(endpoint protocol.Endpoint, fields string, check func(protocol.Outcome, string)) {
	for _, isStream := range []bool{false, true} {
		result, stream := f.waitForResult(f.submitRequest(endpoint, fmt.Sprintf(`{"stream":%t,%s}`, isStream, fields)))
		check(result.Outcome, string(result.Body)+stream)
	}
}

func TestOutputThatViolatesToolChoiceIsAnError(t *testing.T) {
	const text = `"content":"a"`
	for _, test := range []struct {
		fields, message, finishReason string
		isValid                       bool
	}{
		{`"tool_choice":` + toolF, formatCalls("{}", "g"), "tool_calls", false},
		{`"tool_choice":` + toolF, formatCalls("{}", "f"), "stop", true},
		{`"tool_choice":"none"`, formatCalls("{}", "g"), "tool_calls", false},
		{`"tool_choice":"required"`, text, "stop", false},
		{`"tool_choice":"required"`, text, "length", true},
		{`"tool_choice":"required","stop":"b"`, text, "stop", true},
		{`"tool_choice":"auto"`, formatCalls("not JSON", "f", "g"), "tool_calls", true},
	} {
		f := startChatFixture(t, test.message, test.finishReason)
		f.runBothModes(protocol.EndpointChatCompletions, toolsField+","+test.fields,
			func(outcome protocol.Outcome, output string) {
				if test.isValid {
					assert.Equal(t, protocol.CodeNone, outcome.Cause, test)
				} else {
					assert.Equal(t, protocol.CodeInvalidOutput, outcome.Cause, test)
					assert.NotContains(t, output, `"g"`, test)
				}
			})
	}
}

func TestOnlyTheFirstCallIsReturnedWithoutParallelCalls(t *testing.T) {
	f := startChatFixture(t, formatCalls("{}", "f", "g"), "tool_calls")
	for endpoint, fields := range map[protocol.Endpoint]string{
		protocol.EndpointChatCompletions: toolsField + `,"parallel_tool_calls":false,"max_tokens":99`,
		protocol.EndpointMessages: `"messages":[{"role":"user","content":"a"}],"tools":[{"name":"f"}],` +
			`"tool_choice":{"type":"any","disable_parallel_tool_use":true}`,
	} {
		f.runBothModes(endpoint, fields, func(outcome protocol.Outcome, output string) {
			assert.Equal(t, protocol.CodeNone, outcome.Cause, output)
			assert.Equal(t, 1, strings.Count(output, `"name":`), output)
			assert.Contains(t, output, `"name":"f"`)
		})
	}
}

func TestCutToolCallsEndWithTheTokenLimit(t *testing.T) {
	const prompt = `[{"role":"user","content":"a"}]`
	for endpoint, test := range map[protocol.Endpoint]struct{ fields, cutEnd, wholeEnd string }{
		protocol.EndpointChatCompletions: {toolsField + `,"max_tokens":`, `"length"`, `"finish_reason":"tool_calls"`},
		protocol.EndpointMessages: {
			`"messages":` + prompt + `,"tools":[{"name":"f"}],"max_tokens":`, `"max_tokens"`, `"stop_reason":"tool_use"`,
		},
		protocol.EndpointResponses: {
			`"input":"a","tools":[{"name":"f"}],"max_output_tokens":`, `"reason":"max_output_tokens"`,
			`"status":"completed","incomplete_details"`,
		},
	} {
		for _, arguments := range []string{"{}", `{"a":`} { // Ollama omits a cut call, and vLLM returns its start.
			f := startChatFixture(t, formatCalls(arguments, "f"), "tool_calls")
			f.runBothModes(endpoint, test.fields+"9", func(outcome protocol.Outcome, output string) {
				assert.True(t, outcome.Billed)
				assert.Contains(t, output, test.cutEnd)
				assert.NotContains(t, output, test.wholeEnd)
			})
		}
		f := startChatFixture(t, formatCalls("{}", "f"), "tool_calls")
		f.runBothModes(endpoint, test.fields+"10", func(_ protocol.Outcome, output string) {
			assert.Contains(t, output, test.wholeEnd)
		})
	}
	// Without a limit, the end of the context has cut it.
	f := startChatFixture(t, formatCalls(`{"a":`, "f"), "tool_calls")
	f.runBothModes(protocol.EndpointChatCompletions, toolsField, func(_ protocol.Outcome, output string) {
		assert.Contains(t, output, `"finish_reason":"length"`)
	})
}

func TestResponseWithTooFewChoicesIsAFailure(t *testing.T) {
	f := startChatFixture(t, `"content":"a"`, "stop")
	f.runBothModes(protocol.EndpointChatCompletions, `"n":2`, func(outcome protocol.Outcome, output string) {
		assert.Equal(t, protocol.CodeInvalidOutput, outcome.Cause)
		assert.Equal(t, strings.Contains(output, `"content":"a"`), outcome.Billed, "only delivered output is billed")
	})
}

func TestStrictCallsWithOneIndexAreEachValidated(t *testing.T) {
	const call = `{"index":0,"id":"%s","function":{"name":"f","arguments":"{\"a\":%s}"}}`
	f := startChatFixture(t, fmt.Sprintf(`"tool_calls":[`+call+","+call+"]", "c", "1", "d", "null"), "tool_calls")
	f.backend.profile.Store(&profile{progress: progressOllama})
	const tools = `"tools":[{"function":{"name":"f","strict":true,"parameters":{"properties":{"a":{"type":"integer"}}}}}]`
	f.runBothModes(protocol.EndpointChatCompletions, tools, func(outcome protocol.Outcome, _ string) {
		assert.Equal(t, protocol.CodeInvalidOutput, outcome.Cause)
	})
}

func TestUnaryMessageAfterAPrefillEqualsItsStream(t *testing.T) {
	t.Parallel()
	for _, arguments := range [][]string{nil, {"--no-prefill-assistant"}} {
		config, _ := startLlamaServer(t, arguments...)
		f := startFixture(t, config, 2, 0)
		generate := func(content string) (texts []string) {
			fields := `"max_tokens":5,"temperature":0,"messages":[{"role":"user","content":"a"},` +
				`{"role":"assistant","content":` + content + `}]`
			f.runBothModes(protocol.EndpointMessages, fields, func(outcome protocol.Outcome, output string) {
				require.EqualValues(t, 5, outcome.CompletionTokens, output)
				text := gjson.Get(output, "content.0.text").Str
				for line := range strings.Lines(output) {
					text += gjson.Get(strings.TrimPrefix(line, "data: "), "delta.text").Str
				}
				texts = append(texts, text)
			})
			require.NotEmpty(t, texts[1])
			require.Equal(t, texts[1], texts[0], "%s %s", arguments, content)
			return texts
		}
		generate(`[{"type":"text","text":"one"},{"type":"text","text":"two"}]`)
		generate(fmt.Sprintf("%q", generate(`"one"`)[0][:1]))
	}
}

func BenchmarkHandleEvent(b *testing.B) {
	event := []byte(`{"id":"chatcmpl-1","object":"chat.completion.chunk","created":1,"model":"m","choices":[{"index":0,` +
		`"delta":{"content":" word"},"logprobs":null,"finish_reason":null,"token_ids":null}],` +
		`"usage":{"prompt_tokens":50,"total_tokens":51,"completion_tokens":1}}`)
	for _, hasTools := range []bool{false, true} {
		b.Run(fmt.Sprint("tools=", hasTools), func(b *testing.B) {
			request := &rewrittenRequest{
				message: message{isStream: true}, profile: &profile{hasEventUsage: true}, choicesPerPrompt: 1, hasTools: hasTools,
			}
			r := &relay{backend: &Backend{driver: idleDriver{}}, request: request, counter: newTokenCounter(request)}
			for b.Loop() {
				if err := r.handleEvent(event); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// idleDriver applies no change.
type idleDriver struct{}

func (idleDriver) Update(func(protocol.Time, *core.Host)) {}
