package backend

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// plainFields are the request fields that leave a response plain text, which any server also gives in a stream.
var plainFields = []string{
	"model", "messages", "prompt", "max_tokens", "max_completion_tokens", "temperature", "top_p", "top_k", "min_p",
	"seed", "stop", "user", "presence_penalty", "frequency_penalty", "repetition_penalty", "logit_bias",
	"response_format", cacheSaltField,
}

func (o jsonObject) isPlain() bool {
	for _, member := range o {
		isSingleChoice := member == jsonMember{"n", "1"}
		isPromptList := member.name == "prompt" && strings.HasPrefix(member.value, "[")
		if isPromptList || !isSingleChoice && !slices.Contains(plainFields, member.name) {
			return false
		}
	}
	return true
}

// unaryAssembler rebuilds the unary response of a request from its stream. Texts, logprobs and the arguments
// of tool calls are concatenated; every other field has its last value that is not null.
type unaryAssembler struct {
	endpoint protocol.Endpoint
	maxBytes int
	fields   map[string]any
	choices  map[int64]*assembledChoice
	// hidesLogprobs makes the logprobs of each choice null.
	hidesLogprobs bool
	// byteCount is the length of the texts and of the fields' names and first values.
	byteCount int
	err       error
}

type assembledChoice struct {
	fields, message map[string]any
	toolCalls       map[int64]*assembledToolCall
	logprobs        []json.RawMessage
}

type assembledToolCall struct{ fields, function map[string]any }

// text is a string that grows.
type text struct{ bytes.Buffer }

// MarshalJSON implements json.Marshaler.
func (t *text) MarshalJSON() ([]byte, error) { return encodeJSON(t.String()) }

func newUnaryAssembler(endpoint protocol.Endpoint, maxBytes int) *unaryAssembler {
	return &unaryAssembler{
		endpoint: endpoint,
		maxBytes: maxBytes,
		fields:   map[string]any{},
		choices:  map[int64]*assembledChoice{},
	}
}

// addEvent takes one event, as a client would receive it.
func (a *unaryAssembler) addEvent(event []byte) {
	if a.err != nil {
		return
	}
	gjson.ParseBytes(bytes.TrimPrefix(event, []byte(dataPrefix))).ForEach(func(key, value gjson.Result) bool {
		if key.Str != "choices" {
			a.setField(a.fields, key.Str, value)
			return true
		}
		for _, choice := range value.Array() {
			a.addChoice(choice)
		}
		return true
	})
	if a.byteCount > a.maxBytes {
		a.err = errOutputTooLarge
	}
}

func (a *unaryAssembler) addChoice(source gjson.Result) {
	index := source.Get("index").Int()
	if a.choices[index] == nil {
		a.choices[index] = &assembledChoice{
			fields:    map[string]any{},
			message:   map[string]any{"role": "assistant", "content": new(text)},
			toolCalls: map[int64]*assembledToolCall{},
		}
		a.byteCount += len(`{"index":0},`)
	}
	choice := a.choices[index]
	source.ForEach(func(key, value gjson.Result) bool {
		switch key.Str {
		case "text":
			a.appendText(choice.fields, key.Str, value)
		case "logprobs":
			a.addLogprobs(choice, value)
		case "delta":
			value.ForEach(func(key, value gjson.Result) bool {
				if key.Str == "tool_calls" {
					for _, toolCall := range value.Array() {
						a.addToolCall(choice, toolCall)
					}
				} else if key.Str != "role" {
					a.appendText(choice.message, key.Str, value)
				}
				return true
			})
		default:
			a.setField(choice.fields, key.Str, value)
		}
		return true
	})
}

// addLogprobs appends the entries of an event's tokens to those of the choice.
func (a *unaryAssembler) addLogprobs(choice *assembledChoice, source gjson.Result) {
	if a.hidesLogprobs {
		source = gjson.Parse("null")
	}
	if !source.IsObject() {
		a.setField(choice.fields, "logprobs", source)
		return
	}
	for _, entry := range source.Get("content").Array() {
		choice.logprobs = append(choice.logprobs, json.RawMessage(entry.Raw))
		a.byteCount += len(entry.Raw)
	}
}

func (a *unaryAssembler) addToolCall(choice *assembledChoice, source gjson.Result) {
	if !source.IsObject() {
		return
	}
	index := source.Get("index").Int()
	if choice.toolCalls[index] == nil {
		function := map[string]any{"name": new(text), "arguments": new(text)}
		choice.toolCalls[index] = &assembledToolCall{fields: map[string]any{"function": function}, function: function}
		a.byteCount += len(`{"function":{"name":"","arguments":""}},`)
	}
	toolCall := choice.toolCalls[index]
	for key, value := range source.ForEach {
		if key.Str == "function" {
			for name, part := range value.ForEach {
				a.appendText(toolCall.function, name.Str, part)
			}
		} else if key.Str != "index" {
			a.setField(toolCall.fields, key.Str, value)
		}
	}
}

func (a *unaryAssembler) setField(object map[string]any, name string, value gjson.Result) {
	_, found := object[name]
	if !found {
		a.byteCount += len(name) + len(value.Raw)
	}
	if !found || value.Type != gjson.Null {
		object[name] = json.RawMessage(value.Raw)
	}
}

func (a *unaryAssembler) appendText(object map[string]any, name string, value gjson.Result) {
	if value.Type == gjson.Null || value.Raw == "[]" {
		return
	}
	if value.Type != gjson.String {
		a.err = fmt.Errorf("the streamed field %q is not text, so the unary response cannot be rebuilt", name)
		return
	}
	target, found := object[name].(*text)
	if !found {
		target, a.byteCount = new(text), a.byteCount+len(name)
		object[name] = target
	}
	target.WriteString(value.Str)
	a.byteCount += len(value.Str)
}

// encodeResponse returns the response, after the last event.
func (a *unaryAssembler) encodeResponse() ([]byte, error) {
	if a.err != nil {
		return nil, a.err
	}
	if len(a.choices) == 0 {
		return nil, errors.New("the stream had no choice")
	}
	var choices []map[string]any
	for _, index := range slices.Sorted(maps.Keys(a.choices)) {
		choice := a.choices[index]
		var toolCalls []map[string]any
		for _, index := range slices.Sorted(maps.Keys(choice.toolCalls)) {
			toolCalls = append(toolCalls, choice.toolCalls[index].fields)
		}
		if len(toolCalls) > 0 {
			choice.message["tool_calls"] = toolCalls
		}
		if len(choice.logprobs) > 0 {
			choice.fields["logprobs"] = map[string]any{"content": choice.logprobs}
		}
		if a.endpoint == protocol.EndpointChatCompletions {
			a.fields["object"], choice.fields["message"] = "chat.completion", choice.message
		}
		choices = append(choices, choice.fields)
	}
	a.fields["choices"] = choices
	return encodeJSON(a.fields)
}
