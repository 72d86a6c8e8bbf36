package backend

import (
	"strings"

	"github.com/tidwall/gjson"
)

// maxMessageListDepth allows a batch of conversations.
const maxMessageListDepth = 2

// clearMediaUUIDs sets the "uuid" of each content part in the named field to null, so that vLLM hashes the media.
// It would otherwise use that value as the whole key of a cache that all tenants share. A salt for each tenant is
// not enough: one value for two media of different sizes crashes the engine.
func (o *jsonObject) clearMediaUUIDs(name string) {
	messages := o.getField(name)
	if !strings.Contains(messages, `uuid"`) && !strings.Contains(messages, `\u00`) {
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
