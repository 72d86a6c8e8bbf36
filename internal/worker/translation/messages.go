package translation

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/base/jsonscan"
)

// messagesDialect is Anthropic's Messages API.
type messagesDialect struct{ *Translator }

func (messagesDialect) recordField(string, jsonscan.Value) {}

var chatToolChoices = map[string]string{"auto": `"auto"`, "any": `"required"`, "none": `"none"`}

func (d messagesDialect) readField(chat *chatRequest, name string, value jsonscan.Value) bool {
	switch name {
	case "stop_sequences":
		chat.setField("stop", string(value))
	case "tools":
		chat.setTools(value, "custom", "input_schema")
	case "tool_choice":
		if choiceType := value.Get("type").DecodeText(); choiceType == "tool" {
			chat.setNamedToolChoice(value)
		} else if chatToolChoices[choiceType] != "" {
			chat.setField(name, chatToolChoices[choiceType])
		} else {
			chat.refuseType(value, `"auto", "any", "tool" or "none"`)
		}
		if gjson.Get(string(value), "disable_parallel_tool_use").Bool() {
			chat.setField("parallel_tool_calls", "false")
		}
	case "output_config":
		chat.setFormat(value.Get("format"))
		chat.setField("reasoning_effort", string(value.Get("effort")))
	case "thinking":
		chat.thinkingSwitch = strconv.FormatBool(value.Get("type").DecodeText() != "disabled")
		chat.setField("thinking_budget_tokens", string(value.Get("budget_tokens")))
	case "context_management": // The chat template decides which reasoning stays in the prompt.
		edits := value.Get("edits")
		if !edits.IsNull() {
			chat.requireArray(edits)
		}
		for edit := range edits.Elements {
			if !strings.HasPrefix(edit.Get("type").DecodeText(), "clear_thinking") {
				chat.refuseType(edit, `an edit of the type "clear_thinking"`)
			}
		}
	default:
		return false
	}
	return true
}

func (d messagesDialect) readPrompt(chat *chatRequest, messages jsonscan.Value) {
	addImage := func(role string, block jsonscan.Value) {
		switch sourceType := block.Get("source").Get("type").DecodeText(); {
		case block.Get("type").DecodeText() != "image":
			chat.refuseType(block, `"text", "image", a user's "tool_result", or an assistant's "tool_use" or "thinking"`)
		case sourceType == "url":
			chat.addPart(role, chatPart{imageURL: chat.requireString(block, "source.url")})
		case sourceType == "base64":
			mediaType, data := chat.requireString(block, "source.media_type"), chat.requireString(block, "source.data")
			var part chatPart
			if !chat.isCheckOnly {
				part.imageURL = `"data:` + mediaType[1:len(mediaType)-1] + ";base64," + data[1:]
			}
			chat.addPart(role, part)
		default:
			chat.refuseType(block.Get("source"), `an image source of the type "base64" or "url"`)
		}
	}
	addBlock := func(role string, block jsonscan.Value) {
		switch blockType := block.Get("type").DecodeText(); {
		case role == "user" && blockType == "tool_result":
			chat.addToolResult(chat.requireString(block, "tool_use_id"), block.Get("content"), addImage)
		case role == "assistant" && blockType == "tool_use":
			var arguments []byte
			if !chat.isCheckOnly {
				arguments = gjson.AppendJSONString(nil, string(cmp.Or(block.Get("input"), "{}")))
			}
			chat.addToolCall(chat.requireString(block, "id"), chat.requireString(block, "name"), string(arguments))
		case role == "assistant" && blockType == "thinking":
			chat.addReasoning(chat.requireString(block, "thinking"))
		case role == "assistant" && blockType == "redacted_thinking": // Only its provider can read it.
		default:
			addImage(role, block)
		}
	}
	for message := range chat.requireArray(messages).Elements {
		chat.addContent(chat.readRole(message), message.Get("content"), addBlock)
	}
	if last := chat.getPrefill(); last != nil && slices.ContainsFunc(last.parts, hasText) {
		chat.setField("continue_final_message", "true")
		chat.setField("add_generation_prompt", "false")
	}
}

func hasText(part chatPart) bool { return len(part.text) > len(`""`) }

// messagesDeltas has the start of the delta of each kind of item.
var messagesDeltas = [...]string{
	itemText:      `,"delta":{"type":"text_delta","text":`,
	itemReasoning: `,"delta":{"type":"thinking_delta","thinking":`,
	itemToolCall:  `,"delta":{"type":"input_json_delta","partial_json":`,
}

// appendMessagesBlock requires that the text of a tool call is empty or a JSON object.
func appendMessagesBlock(output []byte, source *item) []byte {
	switch source.kind {
	case itemText:
		output = appendText(output, `{"type":"text","text":`, source.getText())
	case itemReasoning:
		output = appendText(output, `{"type":"thinking","signature":"","thinking":`, source.getText())
	case itemToolCall:
		output = appendText(appendText(output, `{"type":"tool_use","id":`, source.callID), `,"name":`, source.call.Name)
		output = appendStrings(output, `,"input":`, cmp.Or(source.getText(), "{}"))
	}
	return append(output, '}')
}

func (d messagesDialect) appendBlockEventStart(output []byte, eventType string) []byte {
	return appendInteger(appendEventStart(output, eventType), `,"index":`, len(d.items)-1)
}

func (d messagesDialect) appendMessageStart(output []byte) []byte {
	return appendStrings(output, `{"id":"msg_`, d.ID, `","type":"message","role":"assistant","model":`, d.modelJSON,
		`,"content":[`)
}

// appendUsage appends a member. Unlike OpenAI's, this API's input_tokens exclude the cached ones.
func (d messagesDialect) appendUsage(output []byte) []byte {
	cached := min(d.Tokens.Cached, d.Tokens.Prompt)
	output = appendInteger(output, `,"usage":{"input_tokens":`, d.Tokens.Prompt-cached)
	output = appendInteger(output, `,"cache_creation_input_tokens":0,"cache_read_input_tokens":`, cached)
	return append(appendInteger(output, `,"output_tokens":`, d.Tokens.Completion), '}')
}

// appendStopReason appends two members.
func (d messagesDialect) appendStopReason(output []byte) []byte {
	reason, sequence := "end_turn", "null"
	switch {
	case d.finishReason == "length":
		reason = "max_tokens"
	case d.finishReason == "content_filter":
		reason = "refusal"
	case slices.ContainsFunc(d.items, func(block item) bool { return block.kind == itemToolCall }):
		reason = "tool_use"
	case d.stopSequence != "":
		reason, sequence = "stop_sequence", d.stopSequence
	}
	return appendStrings(output, `"stop_reason":"`, reason, `","stop_sequence":`, sequence)
}

func (d messagesDialect) appendStreamStart(output []byte) []byte {
	output = d.appendMessageStart(append(appendEventStart(output, "message_start"), `,"message":`...))
	return append(d.appendUsage(append(output, `],"stop_reason":null,"stop_sequence":null`...)), "}"+eventEnd...)
}

func (d messagesDialect) appendItemStart(output []byte) []byte {
	output = append(d.appendBlockEventStart(output, "content_block_start"), `,"content_block":`...)
	return append(appendMessagesBlock(output, d.getLastItem()), eventEnd...)
}

func (d messagesDialect) appendDelta(output []byte, text string) []byte {
	output = d.appendBlockEventStart(output, "content_block_delta")
	return append(appendText(output, messagesDeltas[d.getLastItem().kind], text), "}"+eventEnd...)
}

func (d messagesDialect) appendItemEnd(output []byte) []byte {
	if d.getLastItem().kind == itemReasoning { // The AI SDK drops a block without this event from the next request.
		output = d.appendBlockEventStart(output, "content_block_delta")
		output = append(output, `,"delta":{"type":"signature_delta","signature":""}`+eventEnd...)
	}
	return append(d.appendBlockEventStart(output, "content_block_stop"), eventEnd...)
}

func (d messagesDialect) appendStreamEnd(output []byte) []byte {
	output = d.appendStopReason(append(appendEventStart(output, "message_delta"), `,"delta":{`...))
	return append(d.appendUsage(append(output, '}')), eventEnd...)
}

func hasObjectArguments(block *item) bool {
	return gjson.ValidBytes(block.text) && block.text[0] == '{'
}

// checkItems requires whole arguments, because the SDKs parse partial ones leniently, and would run the tool.
func (d messagesDialect) checkItems() error {
	for index := range d.items {
		if block := &d.items[index]; block.call != nil && !d.isCut(index) && !hasObjectArguments(block) {
			return errInvalidArguments
		}
	}
	return nil
}

func (d messagesDialect) appendResponse(output []byte) []byte {
	output = d.appendMessageStart(output)
	for index, block := range d.items {
		if block.call != nil && d.isCut(index) {
			block.text = nil
		}
		output = appendMessagesBlock(appendSeparator(output, index), &block)
	}
	return append(d.appendUsage(d.appendStopReason(append(output, "],"...))), '}')
}
