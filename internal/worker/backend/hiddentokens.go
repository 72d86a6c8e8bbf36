package backend

import (
	"strings"

	"github.com/tidwall/gjson"
)

// An event without text can still carry generated tokens: a server withholds text that may begin a stop string, and
// sends its logprobs or token IDs at once. Servers keep adding such members, so only those that carry none are listed.
var (
	choiceMetadata   = buildSet("index finish_reason stop_reason matched_stop role content_filter_results")
	documentMetadata = buildSet("choices usage timings metadata metrics")
)

// countHiddenTokens returns a lower bound of the tokens in a choice without text.
func countHiddenTokens(choice gjson.Result) int64 {
	if !hasGeneratedData(choice) {
		return 0
	}
	return max(choice.Get("logprobs.content.#").Int(), choice.Get("logprobs.tokens.#").Int(),
		choice.Get("token_ids.#").Int(), 1)
}

// hasHiddenTokens reports whether a member other than the choices may carry generated tokens.
func (d *document) hasHiddenTokens() bool {
	for _, member := range d.members {
		isComposite := member.value[0] == '{' || member.value[0] == '['
		if isComposite && !documentMetadata[member.name] && !isAboutPrompt(member.name) &&
			hasGeneratedData(gjson.Parse(member.value)) {
			return true
		}
	}
	return false
}

func isAboutPrompt(name string) bool { return strings.HasPrefix(name, "prompt_") }

// hasGeneratedData reports whether value has a number or a non-empty string outside of choiceMetadata.
func hasGeneratedData(value gjson.Result) bool {
	if value.Type != gjson.JSON {
		return value.Type == gjson.Number || value.Str != ""
	}
	for key, member := range value.ForEach {
		if !choiceMetadata[key.Str] && !isAboutPrompt(key.Str) && hasGeneratedData(member) {
			return true
		}
	}
	return false
}
