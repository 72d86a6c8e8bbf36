package backend

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/backend/httpclient"
	"github.com/floorguard/floorguard/internal/worker/translation"
)

// rewrittenRequest is a tenant's request as the model server receives it.
type rewrittenRequest struct {
	message
	// endpoint is that of the model server. translator is nil if it is also the tenant's.
	endpoint   protocol.Endpoint
	translator *translation.Translator
	profile    *profile
	size       protocol.RequestSize
	user       string
	model      protocol.ModelNames
	// responseModelJSON, unless empty, replaces the model in the response.
	responseModelJSON string
	// validator is nil unless the output must be checked against a schema.
	validator *outputValidator
	// rules are set with hasTools.
	rules outputRules
	// choicesPerPrompt is the request's n, and choiceCount the count of choices for all its prompts.
	choicesPerPrompt, choiceCount int64
	// collectsEvents says that the server streams the response to a unary request.
	collectsEvents bool
	// schemaBytes is the size of the fields with schemas.
	schemaBytes int
	// hasTools says that the server may buffer a stream's output, to parse a tool call.
	hasTools bool
	// hidesTokens says that the server sends no event during the reasoning or a beam search.
	hidesTokens bool
	// stopsAtAbortText says that sglangAbortText is one of the tenant's own stop strings.
	stopsAtAbortText bool
	// ignoresClose says that the server would continue the request after its connection closed.
	ignoresClose bool
	// The fields below name the parts of a stream that the agent asked for and the tenant did not.
	hidesUsage, hidesEventUsage, hidesEventTimings, hidesPromptProgress bool
}

func (r *rewrittenRequest) readsEvents() bool { return r.isStream || r.collectsEvents }

// rewriteRequest sets the fields that the worker controls and keeps the values of the forwarded ones.
// It removes duplicate and escaped spellings of a key. The result does not refer to body.
func (b *Backend) rewriteRequest(p *profile, c *call, body []byte) (request rewrittenRequest, err error) {
	job := c.job
	body, translator, err := b.translateRequest(p, c, body)
	if err != nil {
		return request, err
	}
	fields, err := b.parseRequest(body)
	if err != nil {
		return request, err
	}
	request = rewrittenRequest{
		message:          message{path: job.Endpoint.GetAPI().Path, header: buildTraceHeader(job.Trace)},
		endpoint:         job.Endpoint,
		translator:       translator,
		profile:          p,
		size:             job.Size,
		user:             strings.Clone(gjson.Parse(fields.getField("user")).Str),
		choicesPerPrompt: max(gjson.Parse(fields.getField("n")).Int(), 1),
		hasTools:         fields.hasValue("tools", "functions"),
		stopsAtAbortText: fields.hasString("stop", sglangAbortText) || fields.hasString("stop_regex", sglangAbortText),
		hidesTokens: fields.getField("include_reasoning") == "false" || fields.getField("stream_reasoning") == "false" ||
			fields.getField("use_beam_search") == "true",
	}
	request.choiceCount = request.choicesPerPrompt
	if job.Endpoint == protocol.EndpointCompletions && job.Size.GetSequences() > 1 {
		request.choiceCount *= int64(len(listPrompts(gjson.Parse(fields.getField("prompt")))))
	}
	if request.hasTools {
		request.rules = fields.readOutputRules()
	}
	adapter := fieldAdapter{&fields, p.getServer(), p.embeddingSize, job.Endpoint, b.config.ExtraFields}
	if err := adapter.adaptFields(); err != nil {
		return request, err
	}
	streamOptions := fields.getField("stream_options")
	if p.usesLlamaCppServer() && fields.hasGrammar() && !slices.Contains(b.config.ExtraFields, "grammar") {
		return request, errGrammarRefused
	}
	if err := fields.checkFatalInputs(p, job.Endpoint); err != nil {
		return request, err
	}
	if err := fields.checkJointSequences(p, job); err != nil {
		return request, err
	}
	if c.schemaContext != nil { // That work waits for a limit of its own.
		c.rewriteTurn.end()
	}
	if request.validator, err = fields.prepareSchemas(p, c); err != nil {
		return request, err
	}
	request.schemaBytes = len(fields.getField("response_format")) + len(fields.getField("tools"))
	fields.deleteFields("priority", "stream", "stream_options")
	b.separateCache(&fields, p, job.Tenant)
	b.setModel(&request, &fields, job.Model)
	if job.Endpoint.GetAPI().Generates() {
		limitField := p.getLimitField(job.Endpoint)
		fields.moveTokenLimit(limitField)
		limit := gjson.Parse(fields.getField(limitField))
		if err := p.checkTokenLimit(limit, job.TenantEndpoint); err != nil {
			return request, err
		}
		request.rules.tokenLimit = limit.Int()
		if job.Size.MaxTokens != 0 {
			fields.keepLowerTokenLimit(limitField)
		}
		request.isStream = job.Stream
		request.ignoresClose = p.isLlamaCpp && !request.isStream
		// llama.cpp may begin a unary response with its own rendering of a prefill, which only a stream keeps apart.
		request.collectsEvents = request.ignoresClose && translator != nil && translator.HasPrefill
	} else {
		// Each finishes the inputs that it has started.
		request.ignoresClose = p.usesLlamaCppServer() || p.progress == progressOllama
	}
	if p.acceptsPriority && b.config.SendPriority {
		fields.setField("priority", strconv.Itoa(int(job.Assignment.Priority)))
	} else if p.acceptsPriority {
		fields.setField("priority", "0")
	}
	if request.readsEvents() {
		options, err := b.parseStreamOptions(streamOptions)
		if err != nil {
			return request, err
		}
		request.addStreamFields(&fields, options)
		p.prepareStream(&request.message)
	}
	request.body = fields.encodeObject()
	return request, nil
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
