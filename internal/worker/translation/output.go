package translation

import (
	"cmp"
	"errors"
	"strconv"
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/worker/core"
)

// These errors are caused by the generated output, and do not quote it.
var (
	errInterleavedToolCalls = errors.New("the model's output continues a tool call after the start of another item")
	errInvalidArguments     = errors.New("the model's output has a tool call whose arguments are not a JSON object")
)

type itemKind uint8

const (
	itemText itemKind = iota
	itemReasoning
	itemToolCall
)

// item is an output item of the Responses API, or a content block of the Messages API.
type item struct {
	kind itemKind
	// text has a tool call's arguments.
	text []byte
	// callIndex is the tool call's index in the chat.
	callIndex    int64
	callID, name string
}

func (i *item) getText() string { return unsafe.String(unsafe.SliceData(i.text), len(i.text)) }

// isPartialCall reports whether more arguments of a tool call must follow.
func (i *item) isPartialCall() bool { return i.kind == itemToolCall && !gjson.ValidBytes(i.text) }

// encoder writes the output of its Translator. The methods about an item describe the last one.
type encoder interface {
	appendStreamStart(output []byte) []byte
	appendItemStart(output []byte) []byte
	appendDelta(output []byte, text string) []byte
	appendItemEnd(output []byte) []byte
	// appendStreamEnd omits protocol.API.StreamEnd.
	appendStreamEnd(output []byte) []byte
	appendResponse(output []byte) ([]byte, error)
}

// Translator translates the output of one request. Its caller sets the exported fields.
type Translator struct {
	// ID is unique, needs no escape in JSON, and is a part of the IDs of the response and its items.
	ID string
	// CreatedAt is in Unix seconds.
	CreatedAt int64
	// RepeatsPrefill says that a unary response starts with the text of a final assistant message.
	RepeatsPrefill bool
	// Tokens are the counts so far, and ReasoningTokens those of Tokens.Completion that the server reports as such.
	Tokens          core.Tokens
	ReasoningTokens int64

	encoder encoder
	// modelJSON and prefill are copies from the request.
	modelJSON, prefill string

	items []item
	// deferred is the text and the reasoning that came within a tool call.
	deferred [itemToolCall]strings.Builder
	// isStream says that events are written.
	isStream bool
	// finishReason is the chat's, and stopSequence the JSON of the matched stop string, if the server reports that.
	finishReason, stopSequence string
	// isFinished says that no item follows the last.
	isFinished bool
}

// AppendEvents takes the choice of a chat's event. It appends nothing before the first generated content.
func (t *Translator) AppendEvents(output []byte, choice gjson.Result) ([]byte, error) {
	t.isStream = true
	return t.addChoice(output, choice, "delta")
}

// AppendStreamEnd appends the last events of a completed stream, without protocol.API.StreamEnd.
func (t *Translator) AppendStreamEnd(output []byte) []byte {
	t.isStream = true
	for kind := range t.deferred {
		if text := t.deferred[kind].String(); text != "" {
			output = t.addDelta(t.beginItem(output, item{kind: itemKind(kind)}), text)
		}
	}
	t.isFinished = true
	return t.encoder.appendStreamEnd(t.endItem(output))
}

// AppendResponse takes the choice of a unary chat response.
func (t *Translator) AppendResponse(output []byte, choice gjson.Result) ([]byte, error) {
	if _, err := t.addChoice(nil, choice, "message"); err != nil {
		return nil, err
	}
	t.isFinished = true
	return t.encoder.appendResponse(output)
}

// isCut reports whether the token limit or a filter has ended the item at index.
func (t *Translator) isCut(index int) bool {
	return t.isFinished && index == len(t.items)-1 && (t.finishReason == "length" || t.finishReason == "content_filter")
}

func (t *Translator) getLastItem() *item { return &t.items[len(t.items)-1] }

func (t *Translator) addChoice(output []byte, choice gjson.Result, messageField string) (_ []byte, err error) {
	var message gjson.Result
	for key, value := range choice.ForEach {
		switch {
		case key.Str == messageField:
			message = value
		case value.Type != gjson.String:
		case key.Str == "finish_reason":
			t.finishReason = strings.Clone(value.Str)
		case key.Str == "stop_reason", key.Str == "matched_stop": // vLLM and SGLang
			t.stopSequence = strings.Clone(value.Raw)
		}
	}
	var text, reasoning string
	var toolCalls gjson.Result
	for key, value := range message.ForEach {
		switch key.Str {
		case "content", "refusal":
			for _, part := range value.ForEach { // A string is its own only part.
				text += cmp.Or(part.Str, part.Get("text").Str)
			}
		case "reasoning", "reasoning_content": // vLLM may give the same text under both names.
			reasoning = cmp.Or(reasoning, value.Str)
		case "tool_calls":
			toolCalls = value
		}
	}
	if !t.isStream && t.RepeatsPrefill {
		text = strings.TrimPrefix(text, t.prefill)
	}
	output = t.addText(t.addText(output, itemReasoning, reasoning), itemText, text)
	for position, call := range toolCalls.ForEach {
		index := position.Int()
		if t.isStream {
			index = call.Get("index").Int()
		}
		if output, err = t.addToolCall(output, index, call); err != nil {
			return nil, err
		}
	}
	return output, nil
}

func (t *Translator) addText(output []byte, kind itemKind, text string) []byte {
	switch {
	case text == "":
		return output
	case len(t.items) > 0 && t.getLastItem().kind == kind:
	case len(t.items) > 0 && t.getLastItem().isPartialCall():
		t.deferred[kind].WriteString(text)
		return output
	default:
		output = t.beginItem(output, item{kind: kind})
	}
	return t.addDelta(output, text)
}

func (t *Translator) addToolCall(output []byte, index int64, call gjson.Result) ([]byte, error) {
	name, arguments := call.Get("function.name").Str, call.Get("function.arguments").Str
	isOpen := len(t.items) > 0 && t.getLastItem().kind == itemToolCall && t.getLastItem().callIndex == index
	switch {
	case name != "" && (!isOpen || !t.getLastItem().isPartialCall()): // Ollama may give each call the index 0.
		callID := cmp.Or(strings.Clone(call.Get("id").Str), "call_"+t.ID+"_"+strconv.Itoa(len(t.items)))
		output = t.beginItem(output, item{kind: itemToolCall, callIndex: index, callID: callID, name: strings.Clone(name)})
	case !isOpen && strings.TrimSpace(arguments) != "":
		return nil, errInterleavedToolCalls
	case !isOpen:
		return output, nil
	}
	return t.addDelta(output, arguments), nil
}

func (t *Translator) beginItem(output []byte, next item) []byte {
	output = t.endItem(output)
	if t.items = append(t.items, next); t.isStream {
		output = t.encoder.appendItemStart(output)
	}
	return output
}

// endItem ends the last item, or else starts the stream.
func (t *Translator) endItem(output []byte) []byte {
	switch {
	case !t.isStream:
		return output
	case len(t.items) == 0:
		return t.encoder.appendStreamStart(output)
	}
	if last := t.getLastItem(); last.kind == itemToolCall && len(last.text) == 0 && !t.isCut(len(t.items)-1) {
		output = t.addDelta(output, "{}")
	}
	return t.encoder.appendItemEnd(output)
}

func (t *Translator) addDelta(output []byte, text string) []byte {
	last := t.getLastItem()
	if last.text = append(last.text, text...); t.isStream && text != "" {
		output = t.encoder.appendDelta(output, text)
	}
	return output
}

// appendEventStart appends an event up to the end of its member "type".
func appendEventStart(output []byte, eventType string) []byte {
	return appendStrings(output, "event: ", eventType, "\ndata: {\"type\":\"", eventType, `"`)
}

const eventEnd = "}\n\n"

func appendInteger[T int | int64 | uint32](output []byte, prefix string, value T) []byte {
	return strconv.AppendInt(append(output, prefix...), int64(value), 10)
}

func appendText(output []byte, prefix, text string) []byte {
	return gjson.AppendJSONString(append(output, prefix...), text)
}
