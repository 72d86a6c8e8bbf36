package backend

import (
	"strings"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/base/jsonscan"
)

// maxMessageListDepth allows a batch of conversations.
const maxMessageListDepth = 2

// clearMediaUUIDs sets the "uuid" of each content part in the named field to null, so that vLLM hashes the media.
// It would otherwise use that value as the whole key of a cache that all tenants share. A salt for each tenant is
// not enough: one value for two media of different sizes crashes the engine.
func (o *jsonObject) clearMediaUUIDs(name string) {
	messages := o.getField(name)
	if !containsString(messages, "uuid") {
		return
	}
	var output []byte
	offset := 0
	visitContentParts(gjson.Parse(messages), maxMessageListDepth, func(part gjson.Result) {
		for key, value := range part.ForEach {
			if key.Str == "uuid" {
				output = append(appendInSteps(output, messages[offset:value.Index]), "null"...)
				offset = value.Index + len(value.Raw)
			}
		}
	})
	if offset > 0 {
		o.setField(name, aliasString(appendInSteps(output, messages[offset:])))
	}
}

// containsString reports whether any key or value within the valid JSON text decodes to name, which has only ASCII
// letters. A search for its bytes would be slow in text that has many of them.
func containsString(text, name string) bool {
	cursor := jsonscan.Cursor{Text: text}
	for {
		distance := strings.IndexByte(text[cursor.Offset:], '"')
		if distance < 0 {
			return false
		}
		cursor.Offset += distance
		start := cursor.Offset
		raw := cursor.ReadString()
		mayBeEscapedName := len(raw) <= len(name)*len(`\u0000`) && strings.Contains(raw, `\u00`)
		if raw == name || mayBeEscapedName && gjson.Parse(text[start:cursor.Offset]).Str == name {
			return true
		}
	}
}

// visitContentParts takes a message, or lists of messages that nest up to maxDepth levels.
func visitContentParts(messages gjson.Result, maxDepth int, visit func(part gjson.Result)) {
	isList := messages.IsArray()
	for key, value := range messages.ForEach {
		if isList && maxDepth > 0 {
			visitContentParts(value, maxDepth-1, visit)
		} else if key.Str == "content" && value.IsArray() {
			for _, part := range value.ForEach {
				visit(part)
			}
		}
	}
}
