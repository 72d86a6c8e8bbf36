package backend

import (
	"slices"

	"github.com/floorguard/floorguard/internal/base/jsonscan"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// handlePromptProgress takes an event with which llama.cpp reports a batch of the prompt. The first one may echo
// a final assistant message. None is counted: an echo is not generated, and the timings and verbose output
// can be those of the slot's previous request, so no tenant receives them.
func (r *relay) handlePromptProgress(scratch *eventScratch) {
	r.backend.driver.Update(func(now protocol.Time, _ *core.Host) { r.backend.recordPart(now, r.call) })
	if r.request.translator != nil {
		return
	}
	isHidden := r.request.hidesPromptProgress
	if isHidden {
		choice := scratch.document.choices.Get("0")
		if delta := choice.Get("delta"); !delta.IsObject() || estimateMessageTokens(&jsonscan.Cursor{Text: delta.Raw}) == 0 {
			return
		}
		r.echoedChoices = append(r.echoedChoices, choice.Get("index").Int())
	}
	scratch.encodeEvent(edits{
		model: r.request.responseModelJSON, dropTimings: true, dropVerbose: true, dropPromptProgress: isHidden,
	})
	r.emitEvent(scratch.edited, false)
}

// isRepeatedRole reports whether an event without content only repeats the role that preceded its choice's echo.
func (r *relay) isRepeatedRole(d *document) bool {
	return slices.Contains(r.echoedChoices, r.counter.latestIndex) &&
		d.choices.Get("0.delta.role").Exists() && !d.choices.Get("0.logprobs").IsObject()
}
