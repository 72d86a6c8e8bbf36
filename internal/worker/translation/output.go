package translation

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/worker/core"
)

// These errors are caused by the generated output, and do not quote it.
var (
	errUnnamedToolCall  = errors.New("the model's output has a tool call without a name")
	errInvalidArguments = errors.New("the model's output has a tool call whose arguments are not a JSON object")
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
	// call is nil for the other kinds.
	call   *ToolCall
	callID string
}

func (i *item) getText() string { return unsafe.String(unsafe.SliceData(i.text), len(i.text)) }

// encoder writes the output of its Translator. The methods about an item describe the last one.
type encoder interface {
	appendStreamStart(output []byte) []byte
	appendItemStart(output []byte) []byte
	appendDelta(output []byte, text string) []byte
	appendItemEnd(output []byte) []byte
	// appendStreamEnd omits protocol.API.StreamEnd.
	appendStreamEnd(output []byte) []byte
	appendResponse(output []byte) []byte
	// checkItems fails if the API cannot express the finished output.
	checkItems() error
}

// Translator translates the output of one request. Its caller sets the exported fields.
type Translator struct {
	// ID is unique, needs no escape in JSON, and is a part of the IDs of the response and its items.
	ID string
	// CreatedAt is in Unix seconds.
	CreatedAt int64
	// HasPrefill says that the chat ends with an assistant's message. TranslateRequest sets it.
	HasPrefill bool
	// Tokens are the counts so far, and ReasoningTokens those of Tokens.Completion that the server reports as such.
	Tokens          core.Tokens
	ReasoningTokens int64

	encoder encoder
	// modelJSON is a copy from the request.
	modelJSON string

	// items have begun, and all but the last have ended. Both APIs stream one at a time, so those that the chat starts
	// before the arguments of a call are whole wait in queuedItems.
	items, queuedItems []item
	calls              ToolCalls
	// isStream says that events are written.
	isStream bool
	// finishReason is the chat's, and stopSequence the JSON of the matched stop string, if the server reports that.
	finishReason, stopSequence string
	// isFinished says that the chat has ended.
	isFinished bool
}

// AppendEvents takes the choice of a chat's event. It appends nothing before the first generated content.
func (t *Translator) AppendEvents(output []byte, choice gjson.Result) ([]byte, error) {
	t.isStream = true
	return t.addChoice(output, choice, "delta")
}

// AddEvent takes the choice of a chat's event, for a later AppendResponse without a choice.
func (t *Translator) AddEvent(choice gjson.Result) error {
	_, err := t.addChoice(nil, choice, "delta")
	return err
}

// AppendStreamEnd appends the last events of a completed stream, without protocol.API.StreamEnd.
func (t *Translator) AppendStreamEnd(output []byte) ([]byte, error) {
	t.isStream = true
	output, err := t.finishItems(output)
	if err != nil {
		return nil, err
	}
	return t.encoder.appendStreamEnd(output), nil
}

// AppendResponse takes the choice of a unary chat response.
func (t *Translator) AppendResponse(output []byte, choice gjson.Result) ([]byte, error) {
	_, err := t.addChoice(nil, choice, "message")
	if err == nil {
		_, err = t.finishItems(nil)
	}
	if err != nil {
		return nil, err
	}
	return t.encoder.appendResponse(output), nil
}

func (t *Translator) finishItems(output []byte) ([]byte, error) {
	t.isFinished = true
	isUnnamed := func(queued item) bool { return queued.call != nil && queued.call.Name == "" }
	t.queuedItems = slices.DeleteFunc(t.queuedItems, func(queued item) bool {
		return isUnnamed(queued) && (len(queued.call.Arguments) == 0 || t.isOutputCut())
	})
	if slices.ContainsFunc(t.queuedItems, isUnnamed) {
		return nil, errUnnamedToolCall
	}
	output = t.endItem(t.beginQueuedItems(output))
	return output, t.encoder.checkItems()
}

func (t *Translator) isOutputCut() bool {
	return t.isFinished && (t.finishReason == "length" || t.finishReason == "content_filter")
}

// isCut reports whether the token limit or a filter has ended the item at index.
func (t *Translator) isCut(index int) bool {
	if call := t.items[index].call; call != nil {
		return t.isOutputCut() && !call.isClosed && (len(call.Arguments) > 0 || call == t.calls[len(t.calls)-1])
	}
	return t.isOutputCut() && index == len(t.items)-1 && len(t.queuedItems) == 0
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
	output = t.addText(t.addText(output, itemReasoning, reasoning), itemText, text)
	for _, element := range toolCalls.ForEach {
		if !element.IsObject() {
			continue
		}
		if output, err = t.addToolCall(output, element, messageField == "delta"); err != nil {
			return nil, err
		}
	}
	return output, nil
}

func (t *Translator) addText(output []byte, kind itemKind, text string) []byte {
	switch last := len(t.queuedItems) - 1; {
	case text == "":
		return output
	case last < 0 && len(t.items) > 0 && t.getLastItem().kind == kind:
		return t.addDelta(output, text)
	case last >= 0 && t.queuedItems[last].kind == kind:
		t.queuedItems[last].text = append(t.queuedItems[last].text, text...)
	default:
		t.queuedItems = append(t.queuedItems, item{kind: kind, text: []byte(text)})
	}
	return t.beginQueuedItems(output)
}

func (t *Translator) addToolCall(output []byte, element gjson.Result, isDelta bool) ([]byte, error) {
	callCount := len(t.calls)
	index := t.calls.AddElement(element, isDelta)
	call := t.calls[index]
	if index == callCount {
		t.queuedItems = append(t.queuedItems, item{kind: itemToolCall, call: call})
		return t.beginQueuedItems(output), nil
	}
	for position := len(t.items) - 1; position >= 0; position-- {
		begun := &t.items[position]
		if begun.call != call {
			continue
		}
		added := call.Arguments[len(begun.text):]
		if position == len(t.items)-1 {
			output = t.addDelta(output, string(added))
		} else if len(added) > 0 {
			return nil, errInvalidArguments // They continue after their object.
		}
		break
	}
	return t.beginQueuedItems(output), nil
}

// beginQueuedItems stops at a call that lacks its name, or after one whose arguments may continue.
func (t *Translator) beginQueuedItems(output []byte) []byte {
	for len(t.queuedItems) > 0 {
		next := t.queuedItems[0]
		isCallOpen := len(t.items) > 0 && t.getLastItem().call != nil && !t.getLastItem().call.isClosed
		if !t.isFinished && (isCallOpen || next.call != nil && next.call.Name == "") {
			break
		}
		if next.call != nil {
			next.text = next.call.Arguments
			next.callID = t.chooseCallID(next.call)
		}
		output = t.endItem(output)
		t.queuedItems = t.queuedItems[1:]
		if t.items = append(t.items, item{kind: next.kind, call: next.call, callID: next.callID}); t.isStream {
			output = t.encoder.appendItemStart(output)
		}
		output = t.addDelta(output, next.getText())
	}
	return output
}

// chooseCallID returns the server's ID unless that is absent or repeated. A client matches results to calls by it.
func (t *Translator) chooseCallID(call *ToolCall) string {
	if call.ID != "" && !slices.ContainsFunc(t.items, func(other item) bool { return other.callID == call.ID }) {
		return call.ID
	}
	return "call_" + t.ID + "_" + strconv.Itoa(slices.Index(t.calls, call))
}

// endItem ends the last item, or else starts the stream.
func (t *Translator) endItem(output []byte) []byte {
	index := len(t.items) - 1
	if index >= 0 && t.items[index].call != nil && len(t.items[index].text) == 0 && !t.isCut(index) {
		output = t.addDelta(output, "{}")
	}
	switch {
	case !t.isStream:
		return output
	case index < 0:
		return t.encoder.appendStreamStart(output)
	default:
		return t.encoder.appendItemEnd(output)
	}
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
