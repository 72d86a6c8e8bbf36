package backend

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// sharedSpeculationTypes are llama.cpp's values of --spec-type whose drafts depend on the texts of earlier requests.
var sharedSpeculationTypes = buildSet("ngram-mod ngram-cache ngram-map-k ngram-map-k4v")

// checkSpeculation fails if llama.cpp uses one of sharedSpeculationTypes. No request field turns that off, and a
// response's timings, logprobs and latency would show another tenant's text. /props always reports the type "none".
func (b *Backend) checkSpeculation(ctx context.Context, p *profile) error {
	probe := b.buildProbe(&profile{endpoint: protocol.EndpointCompletions}, 1, nil)
	probe.path = "/completion"
	body, err := b.sendProbe(ctx, probe)
	if status := getProbeStatus(err); status >= http.StatusInternalServerError {
		// HAProxy answers 503 for a path without a route. In an outage of the server, the usual probe fails too.
		if _, err := b.sendProbe(ctx, b.buildProbe(p, 1, nil)); err != nil {
			return err
		}
		body, err = b.sendProbe(ctx, probe)
	}
	if status := getProbeStatus(err); status != 0 && status != http.StatusTooManyRequests {
		b.logger.Warn("cannot check llama.cpp's --spec-type, because a proxy refuses /completion", "error", err)
		return nil
	}
	for name := range strings.SplitSeq(gjson.GetBytes(body, `generation_settings.speculative\.types`).Str, ",") {
		if sharedSpeculationTypes[name] {
			return fmt.Errorf("llama.cpp's %s shows other tenants' prompts: remove --spec-default or that --spec-type", name)
		}
	}
	return err
}

// addDraftLogprobs takes an event with content. llama.cpp computes no probabilities in a speculative step. Its stream
// then has no logprobs, and its unary response has a placeholder, which this adds. The event lacks the token's ID.
func (r *relay) addDraftLogprobs(d *document) {
	choice := d.choices.Get("0")
	if readCount(d.timings, "draft_n") == 0 || choice.Get("logprobs").IsObject() || choice.Get("finish_reason").Str != "" {
		return
	}
	var token string
	for _, path := range []string{
		"text", "delta.reasoning_content", "delta.content", "delta.tool_calls.0.function.arguments",
	} {
		token += choice.Get(path).Str
	}
	byteValues := make([]int, len(token))
	for index := range byteValues {
		byteValues[index] = int(token[index])
	}
	tokenFields, _ := encodeJSON(map[string]any{"token": token, "bytes": byteValues}) // These types always encode.
	entry := strings.TrimSuffix(string(tokenFields), "}") + "," + r.request.draftLogprobFields + "}"
	r.assembler.addLogprobs(r.assembler.choices[choice.Get("index").Int()], gjson.Parse(`{"content":[`+entry+`]}`))
}

// getDraftLogprobFields returns the JSON members of llama.cpp's placeholder, or "" if the request has no logprobs.
func (o jsonObject) getDraftLogprobFields() string {
	switch {
	case !o.hasValue("logprobs", "n_probs"):
		return ""
	case o.hasValue("post_sampling_probs"):
		return `"prob":1.0,"top_probs":[]`
	default:
		return `"logprob":0.0,"top_logprobs":[]`
	}
}
