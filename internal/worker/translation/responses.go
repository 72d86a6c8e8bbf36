package translation

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/base/jsonscan"
)

// maxRepeatedBytes is the largest field of a request that its response repeats. A stream has it three times.
const maxRepeatedBytes = 64 << 10

// repeatedDefaults are the fields of a request that its response repeats, with their values if it omits them.
var repeatedDefaults = []chatField{
	{"instructions", "null"}, {"max_output_tokens", "null"}, {"metadata", "{}"}, {"parallel_tool_calls", "true"},
	{"reasoning", "null"}, {"temperature", "null"}, {"top_p", "null"}, {"text", `{"format":{"type":"text"}}`},
	{"tool_choice", `"auto"`}, {"tools", "[]"},
}

// responsesDialect is OpenAI's Responses API.
type responsesDialect struct {
	*Translator
	sequenceNumber int
	// repeatedFields has the JSON of each of repeatedDefaults, or "" for one above maxRepeatedBytes.
	repeatedFields []chatField
}

func newResponsesDialect(t *Translator) *responsesDialect {
	return &responsesDialect{Translator: t, repeatedFields: slices.Clone(repeatedDefaults)}
}

func (d *responsesDialect) recordField(name string, value jsonscan.Value) {
	index := slices.IndexFunc(d.repeatedFields, func(field chatField) bool { return field.name == name })
	if index >= 0 && len(string(value)) > maxRepeatedBytes {
		d.repeatedFields[index].value = ""
	} else if index >= 0 {
		d.repeatedFields[index].value = strings.Clone(
			gjson.Get(string(value), "@ugly").Raw,
		) // A line break would end an event's data.
	}
}

func (d *responsesDialect) readField(chat *chatRequest, name string, value jsonscan.Value) bool {
	switch name {
	case "tools":
		chat.setTools(value, "function", "parameters")
	case "tool_choice":
		if value.IsString() {
			chat.setField(name, string(value))
		} else if value.Get("type").DecodeText() == "function" {
			chat.setNamedToolChoice(value)
		} else {
			chat.refuseType(value, `"function", or a string`)
		}
	case "text":
		chat.setFormat(value.Get("format"))
		chat.setField("verbosity", string(value.Get("verbosity")))
	case "reasoning":
		chat.setField("reasoning_effort", string(value.Get("effort")))
	case "include": // The other values are about the provider's own tools, and its encrypted reasoning.
		if strings.Contains(string(value), "logprobs") {
			chat.refuse("asks for logprobs, which only /v1/chat/completions and /v1/completions return")
		}
	case "top_logprobs":
		return value == "0"
	case "truncation":
		if value.DecodeText() != "disabled" {
			chat.refuse(`must be "disabled"`)
		}
	default:
		return false
	}
	return true
}

func (d *responsesDialect) readPrompt(chat *chatRequest, input jsonscan.Value) {
	if input.IsString() {
		chat.addContent("user", input, nil)
		return
	}
	addPart := func(role string, part jsonscan.Value) {
		switch part.Get("type").DecodeText() {
		case "input_image":
			chat.addPart(role, chatPart{imageURL: chat.requireString(part, "image_url")})
		case "refusal":
			chat.addPart(role, chatPart{text: chat.requireString(part, "refusal")})
		default:
			chat.refuseType(part, `"input_text", "output_text" or "input_image"`)
		}
	}
	for element := range chat.requireArray(input).Elements {
		switch itemType := element.Get("type").DecodeText(); {
		case itemType == "item_reference", itemType == "" && element.Get("role") == "" && element.Get("id") != "":
			chat.refuse(`refers to a stored item, but this service keeps no state between requests: send the item ` +
				`itself; the AI SDK does so with providerOptions: {openai: {store: false}}, or with openai.chat(MODEL)`)
		case itemType == "message", itemType == "":
			chat.addContent(chat.readRole(element), element.Get("content"), addPart)
		case itemType == "function_call":
			chat.addToolCall(chat.requireString(element, "call_id"), chat.requireString(element, "name"),
				chat.requireString(element, "arguments"))
		case itemType == "function_call_output":
			chat.addToolResult(chat.requireString(element, "call_id"), element.Get("output"), addPart)
		case itemType == "reasoning":
			for part := range element.Get("content").Elements {
				if part.Get("type").DecodeText() == "reasoning_text" {
					chat.addReasoning(chat.requireString(part, "text"))
				}
			}
		default:
			chat.refuseType(element, `"message", "function_call", "function_call_output" or "reasoning"`)
		}
	}
}

// responsesKinds has the names of each kind of item: the start of its ID, and the types of its events about text.
var responsesKinds = [...]struct{ idPrefix, deltaEvent, doneEvent string }{
	itemText:      {"msg_", "response.output_text.delta", "response.output_text.done"},
	itemReasoning: {"rs_", "response.reasoning_text.delta", "response.reasoning_text.done"},
	itemToolCall:  {"fc_", "response.function_call_arguments.delta", "response.function_call_arguments.done"},
}

func (d *responsesDialect) appendEventStart(output []byte, eventType string) []byte {
	d.sequenceNumber++
	return appendInteger(appendEventStart(output, eventType), `,"sequence_number":`, d.sequenceNumber-1)
}

func (d *responsesDialect) appendItemID(output []byte, field string, index int) []byte {
	output = appendStrings(output, `"`, field, `":"`, responsesKinds[d.items[index].kind].idPrefix, d.ID)
	return append(appendInteger(output, "_", index), '"')
}

// appendTextEventStart starts an event about the text or the arguments of the last item.
func (d *responsesDialect) appendTextEventStart(output []byte, eventType string) []byte {
	index := len(d.items) - 1
	output = d.appendItemID(append(d.appendEventStart(output, eventType), ','), "item_id", index)
	if output = appendInteger(output, `,"output_index":`, index); d.items[index].kind != itemToolCall {
		output = append(output, `,"content_index":0`...)
	}
	if strings.HasPrefix(eventType, "response.output_text") {
		output = append(output, `,"logprobs":[]`...)
	}
	return output
}

func appendResponsesPart(output []byte, source *item) []byte {
	prefix := `{"type":"output_text","annotations":[],"logprobs":[],"text":`
	if source.kind == itemReasoning {
		prefix = `{"type":"reasoning_text","text":`
	}
	return append(appendText(output, prefix, source.getText()), '}')
}

func (d *responsesDialect) appendItem(output []byte, index int, isDone bool) []byte {
	source, status := &d.items[index], "in_progress"
	if isDone && d.isCut(index) {
		status = "incomplete"
	} else if isDone {
		status = "completed"
	}
	output = appendStrings(d.appendItemID(append(output, '{'), "id", index), `,"status":"`, status, `"`)
	switch source.kind {
	case itemToolCall:
		output = appendText(output, `,"type":"function_call","call_id":`, source.callID)
		output = appendText(output, `,"name":`, source.call.Name)
		return append(appendText(output, `,"arguments":`, source.getText()), '}')
	case itemReasoning:
		output = append(output, `,"type":"reasoning","summary":[],"content":[`...)
	case itemText:
		output = append(output, `,"type":"message","role":"assistant","content":[`...)
	}
	if isDone {
		output = appendResponsesPart(output, source)
	}
	return append(output, "]}"...)
}

func (d *responsesDialect) appendItemEvent(output []byte, eventType string, isDone bool) []byte {
	index := len(d.items) - 1
	output = appendInteger(d.appendEventStart(output, eventType), `,"output_index":`, index)
	return append(d.appendItem(append(output, `,"item":`...), index, isDone), eventEnd...)
}

func (d *responsesDialect) appendPartEvent(output []byte, eventType string) []byte {
	if d.getLastItem().kind == itemToolCall {
		return output
	}
	output = append(d.appendTextEventStart(output, eventType), `,"part":`...)
	return append(appendResponsesPart(output, d.getLastItem()), eventEnd...)
}

func (d *responsesDialect) appendStreamStart(output []byte) []byte {
	for _, eventType := range []string{"response.created", "response.in_progress"} {
		output = d.appendResponseStart(append(d.appendEventStart(output, eventType), `,"response":`...))
		output = append(output, `,"status":"in_progress","incomplete_details":null,"output":[],"usage":null}`+eventEnd...)
	}
	return output
}

func (d *responsesDialect) appendItemStart(output []byte) []byte {
	output = d.appendItemEvent(output, "response.output_item.added", false)
	return d.appendPartEvent(output, "response.content_part.added")
}

func (d *responsesDialect) appendDelta(output []byte, text string) []byte {
	output = d.appendTextEventStart(output, responsesKinds[d.getLastItem().kind].deltaEvent)
	return append(appendText(output, `,"delta":`, text), eventEnd...)
}

func (d *responsesDialect) appendItemEnd(output []byte) []byte {
	last := d.getLastItem()
	output = d.appendTextEventStart(output, responsesKinds[last.kind].doneEvent)
	if last.kind == itemToolCall {
		output = appendText(appendText(output, `,"name":`, last.call.Name), `,"arguments":`, last.getText())
	} else {
		output = appendText(output, `,"text":`, last.getText())
	}
	output = d.appendPartEvent(append(output, eventEnd...), "response.content_part.done")
	return d.appendItemEvent(output, "response.output_item.done", true)
}

var incompleteDetails = map[string]string{
	"length": `{"reason":"max_output_tokens"}`, "content_filter": `{"reason":"content_filter"}`,
}

func (d *responsesDialect) getStatus() string {
	if incompleteDetails[d.finishReason] != "" {
		return "incomplete"
	}
	return "completed"
}

func (d *responsesDialect) appendStreamEnd(output []byte) []byte {
	output = append(d.appendEventStart(output, "response."+d.getStatus()), `,"response":`...)
	return append(d.appendResponse(output), '}')
}

// checkItems accepts any arguments, as in OpenAI's API: the client parses them, and can tell the model of a mistake.
func (d *responsesDialect) checkItems() error { return nil }

func (d *responsesDialect) appendResponseStart(output []byte) []byte {
	output = appendInteger(appendStrings(output, `{"id":"resp_`, d.ID), `","object":"response","created_at":`, d.CreatedAt)
	output = appendStrings(output, `,"model":`, d.modelJSON,
		`,"error":null,"store":false,"background":false,"previous_response_id":null,"truncation":"disabled"`)
	for _, field := range d.repeatedFields {
		if field.value != "" {
			output = appendStrings(output, `,"`, field.name, `":`, field.value)
		}
	}
	return output
}

func (d *responsesDialect) appendResponse(output []byte) []byte {
	output = appendStrings(d.appendResponseStart(output), `,"status":"`, d.getStatus(),
		`","incomplete_details":`, cmp.Or(incompleteDetails[d.finishReason], "null"), `,"output":[`)
	for index := range d.items {
		output = d.appendItem(appendSeparator(output, index), index, true)
	}
	tokens := d.Tokens
	output = appendInteger(output, `],"usage":{"input_tokens":`, tokens.Prompt)
	output = appendInteger(output, `,"input_tokens_details":{"cached_tokens":`, min(tokens.Cached, tokens.Prompt))
	output = appendInteger(output, `},"output_tokens":`, tokens.Completion)
	output = appendInteger(output, `,"output_tokens_details":{"reasoning_tokens":`, d.ReasoningTokens)
	return append(appendInteger(output, `},"total_tokens":`, int64(tokens.Prompt)+int64(tokens.Completion)), "}}"...)
}
