package backend

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/backend/httpclient"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// llamaCppTopLogprobs is llama.cpp's default of top_logprobs.
const llamaCppTopLogprobs = "20"

// rewrittenRequest is a tenant's request as the model server receives it.
type rewrittenRequest struct {
	message
	profile *profile
	size    protocol.RequestSize
	user    string
	// choicesPerPrompt is the request's n.
	choicesPerPrompt int64
	// hasTools says that the server may buffer a stream's output, to parse a tool call.
	hasTools bool
	// ignoresClose says that the server would continue the request after its connection closed.
	ignoresClose bool
	// mayWithholdText says that the stream of a unary text completion may lack the start of a stop string.
	mayWithholdText bool
	// draftLogprobFields is the result of getDraftLogprobFields for a unary job that llama.cpp runs as a stream.
	draftLogprobFields string
	// The fields below name the parts of a stream that the agent asked for and the tenant did not.
	hidesUsage, hidesEventUsage, hidesEventTimings, hidesPromptProgress, hidesLogprobs bool
}

// rewriteRequest sets the fields that the worker controls and keeps the values of the forwarded ones.
// It removes duplicate and escaped spellings of a key. The result does not refer to body.
func (b *Backend) rewriteRequest(p *profile, c *call, body []byte) (request rewrittenRequest, err error) {
	job := c.job
	fields, isObject := parseObject(bytes.TrimPrefix(body, []byte(byteOrderMark)), b.isForwardedField)
	if !isObject {
		return request, errors.New("the request body must be a JSON object")
	}
	request = rewrittenRequest{
		message:          message{path: protocol.EndpointPaths[job.Endpoint], header: buildTraceHeader(job.Trace)},
		profile:          p,
		size:             job.Size,
		user:             strings.Clone(gjson.Parse(fields.getField("user")).Str),
		choicesPerPrompt: max(gjson.Parse(fields.getField("n")).Int(), 1),
		hasTools:         fields.hasValue("tools", "functions"),
	}
	streamOptions := gjson.Parse(fields.getField("stream_options"))
	if p.usesLlamaCppServer() && fields.hasGrammar() && !slices.Contains(b.config.ExtraFields, "grammar") {
		return request, errGrammarRefused
	}
	if err := fields.checkFatalInputs(p, job.Endpoint); err != nil {
		return request, err
	}
	if p.progress == progressOllama && job.Endpoint != protocol.EndpointCompletions {
		if err := fields.checkOllamaFormat(); err != nil {
			return request, err
		}
	}
	fields.deleteFields("priority", "stream", "stream_options")
	fields.separateCache(p, job.Tenant)
	if job.Size.MaxTokens != 0 {
		// llama.cpp prefers it to max_tokens, by which the guard sized the request.
		fields.deleteFields("n_predict")
	}
	if b.config.Model != "" {
		fields.setField("model", b.serverModelJSON)
	}
	if job.Endpoint != protocol.EndpointEmbeddings {
		fields.moveTokenLimit(p.getLimitField(job.Endpoint))
		request.isStream = job.Stream || p.isLlamaCpp && fields.prepareLlamaCppStream(job) ||
			b.config.StreamUnary && fields.isPlain()
		request.ignoresClose = p.isLlamaCpp && !request.isStream
	}
	if job.Endpoint == protocol.EndpointEmbeddings {
		// Each finishes the inputs that it has started.
		request.ignoresClose = p.usesLlamaCppServer() || p.progress == progressOllama
	}
	if p.acceptsPriority && b.config.SendPriority {
		fields.setField("priority", strconv.Itoa(int(job.Assignment.Priority)))
	} else if p.acceptsPriority {
		fields.setField("priority", "0")
	}
	if request.isStream {
		var options jsonObject
		if job.Stream && streamOptions.IsObject() {
			options, _ = parseObject([]byte(streamOptions.Raw), func(name string) bool { return forwardedStreamOptions[name] })
		} else if job.Stream && streamOptions.Type != gjson.Null {
			return request, errors.New("stream_options must be a JSON object")
		}
		if p.isLlamaCpp && !job.Stream {
			request.draftLogprobFields = fields.getDraftLogprobFields()
			request.requestWithheldText(&fields, job.Endpoint)
		}
		request.addStreamFields(&fields, options)
		request.hidesUsage = request.hidesUsage && job.Stream
		p.prepareStream(&request.message)
	}
	request.body = fields.encodeObject()
	return request, nil
}

// prepareLlamaCppStream reports whether a unary job runs as a stream on llama.cpp, where only a stream can be stopped.
// A stream withholds the end of an output that max_tokens cuts, and lacks the verbose output and the logprobs of a
// tool call's syntax. So a conforming job, which preemption spares, stays unary if it has such a field. One with
// several sequences still needs a stream for their token counts, and only streams can be sent in parts.
func (o *jsonObject) prepareLlamaCppStream(job *core.Job) bool {
	hasToolLogprobs := o.hasValue("tools") && o.hasValue("logprobs", "n_probs")
	isLimited := job.Size.MaxTokens != 0 && job.Size.GetSequences() == 1
	needsUnary := isLimited || hasToolLogprobs || o.hasValue("verbose")
	if job.Assignment.Priority == protocol.PriorityConforming && needsUnary && !o.needsParts(job) {
		return false
	}
	o.deleteFields("return_progress") // The server ignores it in a unary request.
	if hasToolLogprobs && o.hasValue("logprobs") {
		// The server refuses logprobs in a stream with tools, and accepts its own name for them.
		o.setField("n_probs", llamaCppTopLogprobs)
		if count := gjson.Parse(o.getField("top_logprobs")); count.Type == gjson.Number {
			o.setField("n_probs", strconv.FormatInt(max(count.Int(), 1), 10))
		}
		o.deleteFields("logprobs", "top_logprobs")
	}
	if job.Endpoint == protocol.EndpointChatCompletions {
		// A unary response starts with the text of a final assistant message. A stream does so only with echo.
		o.setField("echo", "true")
	}
	return true
}

func buildTraceHeader(trace protocol.TraceContext) []byte {
	if trace.Parent == "" {
		return nil
	}
	return httpclient.AppendHeader(httpclient.AppendHeader(nil, "Traceparent", trace.Parent), "Tracestate", trace.State)
}

// moveTokenLimit puts the request's output limit into the one field that the server obeys.
// As in OpenAI's API, max_completion_tokens has precedence.
func (o *jsonObject) moveTokenLimit(limitField string) {
	limit := o.getField(maxCompletionTokensField)
	if gjson.Parse(limit).Num <= 0 && o.hasValue(maxTokensField) || limit == "" {
		limit = o.getField(maxTokensField)
	}
	o.deleteFields(maxTokensField, maxCompletionTokensField)
	if limit != "" {
		o.setField(limitField, limit)
	}
}

// addStreamFields asks for a stream with all the token counts and progress that the server offers.
// options is the tenant's stream_options, or nil.
func (r *rewrittenRequest) addStreamFields(fields *jsonObject, options jsonObject) {
	fields.setField("stream", "true")
	if r.profile.isLlamaCpp {
		r.hidesEventTimings = fields.enableOption("timings_per_token")
		r.hidesPromptProgress = fields.enableOption("return_progress")
	}
	if !r.profile.acceptsStreamOptions {
		return
	}
	r.hidesUsage = options.enableOption("include_usage")
	if r.profile.hasEventUsage {
		r.hidesEventUsage = options.enableOption("continuous_usage_stats")
	}
	fields.setField("stream_options", string(options.encodeObject()))
}
