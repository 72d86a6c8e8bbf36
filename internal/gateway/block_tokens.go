package gateway

import (
	"strings"

	"github.com/tidwall/gjson"
)

// classifyField adds the fields of content blocks and items, if the cursor's API has those.
func (c *tokenCursor) classifyField(key string) textKind {
	if kind := classifyField(key); kind != noText || !c.hasBlocks {
		return kind
	}
	switch key {
	case "output":
		return contentText
	case "input", "input_schema":
		return allText
	case "call_id", "tool_use_id":
		return labelText
	}
	return noText
}

// isReasoningLabel takes a JSON string without its quotes. One with an escape sequence may be any type.
func isReasoningLabel(text string) bool {
	return text == "thinking" || text == "reasoning_text" || strings.IndexByte(text, '\\') >= 0
}

// countReasoningBlockTokens returns the tokens of the reasoning in the content of a message or an item.
func countReasoningBlockTokens(message string) (tokenCount int) {
	for _, block := range gjson.Get(message, "content").ForEach {
		var text gjson.Result
		switch block.Get("type").Str {
		case "thinking":
			text = block.Get("thinking")
		case "reasoning_text":
			text = block.Get("text")
		}
		if block.IsObject() && text.Type == gjson.String {
			count, _ := countTextTokens(text.Raw[1 : len(text.Raw)-1])
			tokenCount += count
		}
	}
	return tokenCount
}
