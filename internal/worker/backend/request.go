package backend

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/executionlog"
)

// llamaCppTopLogprobs is llama.cpp's default of top_logprobs.
const llamaCppTopLogprobs = "20"

// rewrittenRequest is a tenant's request as the model server receives it.
type rewrittenRequest struct {
	message
	profile *profile
	user    string
	// choicesPerPrompt is the request's n.
	choicesPerPrompt int64
	// hasTools and ignoresClose are described at call.
	hasTools, ignoresClose bool
	// The fields below name the parts of a stream that the agent asked for and the tenant did not.
	hidesUsage, hidesEventUsage, hidesEventTimings, hidesPromptProgress bool
}

type jsonObject map[string]json.RawMessage

// deleteFields removes the named fields in any letter case, because some servers match keys that way.
func (o jsonObject) deleteFields(names ...string) {
	for key := range o {
		for _, name := range names {
			if strings.EqualFold(key, name) {
				delete(o, key)
			}
		}
	}
}

func encodeJSON(value any) ([]byte, error) {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return bytes.TrimSuffix(buffer.Bytes(), []byte{'\n'}), err
}

// enableOption sets a boolean field, and reports whether the tenant had not set it.
func (o jsonObject) enableOption(name string) (wasDisabled bool) {
	wasDisabled = string(o[name]) != "true"
	o.deleteFields(name)
	o[name] = json.RawMessage("true")
	return wasDisabled
}

// hasValue reports whether any of the named fields is present and not null, false, 0 or [].
func (o jsonObject) hasValue(names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		return len(o[name]) > 0 && !slices.Contains([]string{"null", "false", "0", "[]"}, string(o[name]))
	})
}

// rewriteRequest sets the fields that the worker controls and keeps the values of
// all others. Decoding to a map also removes duplicate and escaped spellings of a key.
func (b *Backend) rewriteRequest(p *profile, job *core.Job, body []byte) (request rewrittenRequest, err error) {
	var fields jsonObject
	if json.Unmarshal(bytes.TrimPrefix(body, []byte("\uFEFF")), &fields) != nil || fields == nil {
		return request, errors.New("the request body must be a JSON object")
	}
	request = rewrittenRequest{
		message:          message{path: protocol.EndpointPaths[job.Endpoint], header: buildTraceHeader(job.Trace)},
		profile:          p,
		user:             gjson.ParseBytes(fields["user"]).Str,
		choicesPerPrompt: max(gjson.ParseBytes(fields["n"]).Int(), 1),
		hasTools:         fields.hasValue("tools", "functions"),
	}
	streamOptions := fields["stream_options"]
	fields.deleteFields("priority", "service_tier", "stream", "stream_options")
	// These name a request (vLLM, SGLang) or a slot (llama.cpp) for the whole server, so tenants would collide.
	fields.deleteFields("request_id", "rid", "id_slot")
	// llama.cpp prefers these to n and max_tokens, by which the guard sized the request.
	fields.deleteFields("n_cmpl")
	if job.Size.MaxTokens != 0 {
		fields.deleteFields("n_predict")
	}
	if b.config.Model != "" {
		fields.deleteFields("model")
		fields["model"] = executionlog.AppendJSONString(nil, b.config.Model)
	}
	if job.Endpoint != protocol.EndpointEmbeddings {
		fields.moveTokenLimit(p.getLimitField(job.Endpoint))
		request.isStream = job.Stream || p.isLlamaCpp && fields.prepareLlamaCppStream(job) ||
			b.config.StreamUnary && fields.isPlain()
		request.ignoresClose = p.isLlamaCpp && !request.isStream
	}
	if p.acceptsPriority {
		fields["priority"] = json.RawMessage("0")
		if b.config.SendPriority {
			fields["priority"] = strconv.AppendUint(nil, uint64(job.Assignment.Priority), 10)
		}
	}
	if request.isStream {
		var options jsonObject
		if job.Stream && streamOptions != nil && json.Unmarshal(streamOptions, &options) != nil {
			return request, errors.New("stream_options must be a JSON object")
		}
		request.addStreamFields(fields, options)
		request.hidesUsage = request.hidesUsage && job.Stream
	}
	request.body, err = encodeJSON(fields)
	return request, err
}

// prepareLlamaCppStream reports whether a unary job runs as a stream on llama.cpp, where only a stream can be stopped.
// A stream lacks the verbose output and the logprobs of a tool call's syntax, so a job that asks for
// those stays unary if nothing may preempt it.
func (o jsonObject) prepareLlamaCppStream(job *core.Job) bool {
	hasToolLogprobs := o.hasValue("tools") && o.hasValue("logprobs", "n_probs")
	if job.Assignment.Priority == protocol.PriorityConforming && (hasToolLogprobs || o.hasValue("verbose")) {
		return false
	}
	if hasToolLogprobs && o.hasValue("logprobs") {
		// The server refuses logprobs in a stream with tools, and accepts its own name for them.
		o["n_probs"] = json.RawMessage(llamaCppTopLogprobs)
		if o.hasValue("top_logprobs") {
			o["n_probs"] = o["top_logprobs"]
		}
		o.deleteFields("logprobs", "top_logprobs")
	}
	return true
}

func buildTraceHeader(trace protocol.TraceContext) http.Header {
	if trace.Parent == "" {
		return nil
	}
	header := http.Header{"Traceparent": {trace.Parent}}
	if trace.State != "" {
		header.Set("Tracestate", trace.State)
	}
	return header
}

// moveTokenLimit puts the request's output limit into the one field that the server obeys.
// As in OpenAI's API, max_completion_tokens has precedence.
func (o jsonObject) moveTokenLimit(limitField string) {
	limit := o[maxCompletionTokensField]
	if gjson.ParseBytes(limit).Num <= 0 && o.hasValue(maxTokensField) || limit == nil {
		limit = o[maxTokensField]
	}
	o.deleteFields(maxTokensField, maxCompletionTokensField)
	if limit != nil {
		o[limitField] = limit
	}
}

// addStreamFields asks for a stream with all the token counts and progress that the server offers.
// options is the tenant's stream_options, or nil.
func (r *rewrittenRequest) addStreamFields(fields, options jsonObject) {
	fields["stream"] = json.RawMessage("true")
	if r.profile.isLlamaCpp {
		r.hidesEventTimings = fields.enableOption("timings_per_token")
		r.hidesPromptProgress = fields.enableOption("return_progress")
	}
	if !r.profile.acceptsStreamOptions {
		return
	}
	if options == nil {
		options = jsonObject{}
	}
	r.hidesUsage = options.enableOption("include_usage")
	if r.profile.hasEventUsage {
		r.hidesEventUsage = options.enableOption("continuous_usage_stats")
	}
	fields["stream_options"], _ = encodeJSON(options) // Every value is valid JSON.
}
