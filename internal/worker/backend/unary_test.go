package backend

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func startStreamingUnaryFixture(t *testing.T, events ...string) *fixture {
	config := startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		if !gjson.Get(readBody(request), "stream").Bool() {
			writeFlushed(writer, unaryBody)
			return
		}
		for _, event := range events {
			writeFlushed(writer, "data: "+event+"\n\n")
		}
		writeFlushed(writer, usageEvent+doneEvent)
	}, nil)
	config.StreamUnary = true
	return startFixture(t, config, 1, 0)
}

func TestPlainUnaryRequestIsRebuiltFromItsStream(t *testing.T) {
	f := startStreamingUnaryFixture(
		t,
		`{"id":"c","object":"chat.completion.chunk","choices":[{"index":0,"delta":{"role":"assistant","content":null},"finish_reason":null}]}`,
		`{"choices":[{"index":0,"delta":{"reasoning_content":"r","tool_calls":[]}}]}`,
		`{"choices":[{"index":0,"delta":{"content":"<\"a"}}]}`,
		`{"choices":[{"index":0,"delta":{"content":"ü"},"finish_reason":"stop"}],"timings":{"n":1}}`,
		`{"id":null,"choices":[{"index":0,"delta":{},"finish_reason":null}]}`,
	)
	result, stream := f.runChat(`{"messages":[],"max_tokens":9}`)
	require.JSONEq(
		t,
		`{"id":"c","object":"chat.completion","timings":{"n":1},"usage":{"prompt_tokens":7,"completion_tokens":9},
		"choices":[{"index":0,"finish_reason":"stop","message":{"role":"assistant","content":"<\"aü","reasoning_content":"r"}}]}`,
		string(result.Body),
	)
	require.Empty(t, stream)
	require.Equal(
		t,
		protocol.Outcome{Billed: true, PromptTokens: 7, CompletionTokens: 9, Execution: result.Outcome.Execution},
		result.Outcome,
	)

	for _, body := range []string{`{"tools":[]}`, `{"logprobs":true}`, `{"n":2}`} {
		result, _ = f.runChat(body)
		require.JSONEq(t, unaryBody, string(result.Body), "%s is forwarded as a unary request", body)
	}
}

func TestUnaryRequestFailsIfItsStreamCannotBeRebuilt(t *testing.T) {
	large := `{"choices":[{"delta":{"content":"` + strings.Repeat("a", testMaxOutputBytes/2) + `"}}]}`
	for name, events := range map[string][]string{
		"audio":     {`{"choices":[{"delta":{"audio":{"data":"a"}},"finish_reason":"stop"}]}`},
		"no choice": nil,
		"too large": {large, large, large},
	} {
		result, _ := startStreamingUnaryFixture(t, events...).runChat(`{}`)
		expected := protocol.CodeWorkerError
		if name == "too large" {
			expected = protocol.CodeOutputTooLarge
		}
		require.Equal(t, expected, result.Outcome.Cause, name)
		require.False(t, result.Outcome.Billed, name)
	}
}

func TestToolCallsAreRebuiltFromTheirParts(t *testing.T) {
	result, _ := startStreamingUnaryFixture(
		t,
		`{"choices":[{"delta":{"tool_calls":[{"index":0,"id":"a","type":"function","function":{"name":"f","arguments":"{"}}]}}]}`,
		`{"choices":[{"delta":{"tool_calls":[{"index":1,"id":"b","function":{"name":"g"}}]}}]}`,
		`{"choices":[{"delta":{"tool_calls":[{"index":0,"function":{"arguments":"}"}}]},"finish_reason":"tool_calls"}]}`,
	).runChat(`{}`)
	require.JSONEq(t, `[{"id":"a","type":"function","function":{"name":"f","arguments":"{}"}},
		{"id":"b","function":{"name":"g","arguments":""}}]`, gjson.GetBytes(result.Body, "choices.0.message.tool_calls").Raw)
}

func FuzzUnaryAssembler(f *testing.F) {
	f.Add(
		`{"choices":[{"index":1,"text":"a","delta":{"content":"b"}}],"id":1}`,
		`{"choices":[{"index":1,"text":null,"delta":7}]}`,
	)
	f.Fuzz(func(t *testing.T, first, second string) {
		assembler := newUnaryAssembler(protocol.EndpointChatCompletions, testMaxOutputBytes)
		for _, event := range []string{first, second} {
			if _, err := parseDocument([]byte(event)); err == nil {
				assembler.addEvent([]byte("data: " + event + "\n\n"))
			}
		}
		if body, err := assembler.encodeResponse(); err == nil {
			require.True(t, json.Valid(body))
		}
	})
}
