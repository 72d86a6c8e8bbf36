package backend

import (
	"fmt"
	"net/http"
	"slices"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// maxIncompleteCharacterTokens is the most tokens that one incomplete UTF-8 character can span.
const maxIncompleteCharacterTokens = utf8.UTFMax - 1

// handlePromptProgress takes an event with which llama.cpp reports a batch of the prompt. The first one may echo
// a final assistant message. None is counted: an echo is not generated, and the timings and verbose output
// can be those of the slot's previous request, so no tenant receives them.
func (r *relay) handlePromptProgress(scratch *eventScratch) {
	r.backend.driver.Update(func(now protocol.Time, _ *core.Host) { r.backend.lastProgress = now })
	isHidden := r.request.hidesPromptProgress
	if isHidden {
		choice := scratch.document.choices.Get("0")
		if estimateMessageTokens(choice.Get("delta")) == 0 {
			return
		}
		r.echoedChoices = append(r.echoedChoices, choice.Get("index").Int())
	}
	scratch.encodeEvent(edits{
		model: r.backend.publicModelJSON, dropTimings: true, dropVerbose: true, dropPromptProgress: isHidden,
	})
	r.emitEvent(scratch.edited, false)
}

// isRepeatedRole reports whether an event without content only repeats the role that preceded its choice's echo.
func (r *relay) isRepeatedRole(d *document) bool {
	return slices.Contains(r.echoedChoices, r.counter.latestIndex) &&
		d.choices.Get("0.delta.role").Exists() && !d.choices.Get("0.logprobs").IsObject()
}

// checkWithheldTokens completes a rebuilt response, or fails if the stream lacks more than one incomplete character.
// llama.cpp sends no event while its output ends in incomplete UTF-8, and parses those bytes only for a unary
// response, which is an error if they are invalid.
func (r *relay) checkWithheldTokens() error {
	isChat := r.call.job.Endpoint == protocol.EndpointChatCompletions
	for index, choice := range r.assembler.choices {
		r.restoreWithheldText(index, choice)
		count := r.counter.sequences.getValue(index).countWithheldTokens(isChat)
		if count > maxIncompleteCharacterTokens {
			const format = `{"message":"the last %d tokens of choice %d are not complete UTF-8"}`
			return &serverError{status: http.StatusInternalServerError, body: fmt.Appendf(nil, format, count, index)}
		}
		if count > 0 {
			r.assembler.appendIncompleteCharacter(choice)
		}
	}
	return nil
}

// appendIncompleteCharacter adds U+FFFD where llama.cpp's unary response has it: after a text, or in an empty message.
func (a *unaryAssembler) appendIncompleteCharacter(choice *assembledChoice) {
	replacement := gjson.Result{Type: gjson.String, Str: string(utf8.RuneError)}
	if a.endpoint != protocol.EndpointChatCompletions {
		a.appendText(choice.fields, "text", replacement)
	} else if choice.message["content"].(*text).Len() == 0 {
		a.appendText(choice.message, "content", replacement)
	}
}

// countWithheldTokens returns how many of a choice's last tokens are known to have ended in incomplete UTF-8.
func (s *sequenceCount) countWithheldTokens(isChat bool) int64 {
	switch {
	case !s.end.isCounted:
		return 0
	case isChat && (s.end.streamedTokens > 0 || !s.end.isTruncated):
		return 0 // A chat stream also has no event for markup or a stop string.
	case s.end.isTruncated:
		return s.tokens - s.end.streamedTokens
	default:
		return max(s.tokens-s.end.streamedTokens-1, 0) // The EOS token has no text.
	}
}
