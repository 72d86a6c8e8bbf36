package backend

import (
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// withheldTokenCandidates is the n_probs with which an event nearly always has the text of its sampled token.
const withheldTokenCandidates = "8"

// withheldText is the end of a choice that llama.cpp has not streamed, because it may start a stop string. If the
// token limit ends the choice there, the stream never has that text, while a unary response does.
type withheldText struct {
	text []byte
	// knownTokens counts the choice's tokens that have been streamed or are in text.
	knownTokens int64
}

// hasLongStopString reports whether the request has a stop string that can match in part.
func (o jsonObject) hasLongStopString() bool {
	for _, stop := range gjson.Parse(o.getField("stop")).ForEach {
		if len(stop.Str) > 1 {
			return true
		}
	}
	return false
}

// requestWithheldText takes a unary request that runs as a stream on llama.cpp. A text completion has an event for
// a withheld token, whose probabilities show its text. A chat has none.
func (r *rewrittenRequest) requestWithheldText(fields *jsonObject, endpoint protocol.Endpoint) {
	r.mayWithholdText = endpoint == protocol.EndpointCompletions && fields.hasLongStopString()
	if r.mayWithholdText && !fields.hasValue("logprobs", "n_probs") {
		fields.setField("n_probs", withheldTokenCandidates)
		fields.setField("post_sampling_probs", "true") // The others need a pass over the whole vocabulary.
		r.hidesLogprobs = true
	}
}

// recordWithheldText takes an event that the counter has seen.
func (r *relay) recordWithheldText(d *document, hasContent bool) {
	withheld := r.withheld.getValue(r.counter.latestIndex)
	tokenCount := r.counter.sequences.getValue(r.counter.latestIndex).tokens
	if hasContent {
		*withheld = withheldText{knownTokens: tokenCount}
		return
	}
	token := d.choices.Get("0.logprobs.content.0")
	for _, name := range []string{"top_probs", "top_logprobs"} {
		for _, candidate := range token.Get(name).ForEach {
			if tokenCount == withheld.knownTokens+1 && candidate.Get("id").Raw == token.Get("id").Raw {
				for _, value := range candidate.Get("bytes").ForEach {
					withheld.text = append(withheld.text, byte(value.Int()))
				}
				withheld.knownTokens++
			}
		}
	}
}

// restoreWithheldText completes a choice that the token limit has ended, as far as its last text is known.
func (r *relay) restoreWithheldText(index int64, choice *assembledChoice) {
	sequence, withheld := r.counter.sequences.getValue(index), r.withheld.getValue(index)
	if sequence.end.isTruncated && sequence.end.isCounted && len(withheld.text) > 0 {
		r.assembler.appendText(choice.fields, "text", gjson.Result{Type: gjson.String, Str: string(withheld.text)})
	}
}
