package backend

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/backend/httpclient"
)

const (
	maxTokensField           = "max_tokens"
	maxCompletionTokensField = "max_completion_tokens"
	// probePrompt keeps most models generating until their token limit, even without ignore_eos.
	probePrompt = "Count from 1 to 1000."
	// maxQuotedBytes bounds the part of a failed probe's response that is logged.
	maxQuotedBytes = 300
)

// profile is what the agent has learned of its server. It is immutable once published.
type profile struct {
	// endpoint is one on which the server answers the probe.
	endpoint protocol.Endpoint
	// needsMaxCompletionTokens says that a chat request with max_tokens is refused or not limited.
	needsMaxCompletionTokens bool
	acceptsPriority          bool
	acceptsStreamOptions     bool
	acceptsCacheSalt         bool
	acceptsIgnoreEOS         bool
	// hasEventUsage says that continuous_usage_stats puts the usage of its choice into each event.
	hasEventUsage bool
	// isLlamaCpp says that llama.cpp generates the responses. That server reports the usage of only one
	// choice, and continues a closed unary request while others stream.
	isLlamaCpp bool
	// hasLlamaCppProperties says that the server has llama.cpp's /props, as it does even without /slots.
	hasLlamaCppProperties bool
	// hasOllamaFingerprint identifies Ollama even behind a proxy that hides /api/ps.
	hasOllamaFingerprint bool
	// owner is the owned_by of the server's first model.
	owner    string
	progress progressSource
	// embeddingSize is that of llama.cpp's only model, or 0.
	embeddingSize int64
	// addsBOSToken is the result of checkBOSToken, and false on any server but llama.cpp.
	addsBOSToken bool
	// samplingDefaults is the JSON object of llama.cpp's values for the fields that a request omits, or "".
	samplingDefaults string
	// responseModels, unless nil, are the only names of the model that a response may have.
	responseModels []string
	// contextTokens is the context length of a server that truncates prompts, or 0.
	contextTokens int64
	// probeTime is the least latency of a probe, and so more than the time of a token. It is 0 before the first.
	probeTime time.Duration
}

func (p *profile) getLimitField(endpoint protocol.Endpoint) string {
	if p.needsMaxCompletionTokens && endpoint == protocol.EndpointChatCompletions {
		return maxCompletionTokensField
	}
	return maxTokensField
}

// usesLlamaCppServer is isLlamaCpp, and also true with an embedding model.
func (p *profile) usesLlamaCppServer() bool {
	return p.isLlamaCpp || p.hasLlamaCppProperties || p.progress == progressSlots
}

func (p *profile) isOllama() bool { return p.progress == progressOllama || p.hasOllamaFingerprint }

func (p *profile) isSGLang() bool {
	return p.owner == "sglang" || p.progress == progressSGLang && p.owner != "vllm"
}

// isKnownToCancelPrompts is true of llama.cpp, vLLM and SGLang, which stop a closed prompt between two batches.
func (p *profile) isKnownToCancelPrompts() bool {
	return p.isLlamaCpp || p.hasEventUsage || p.progress.showsPrefill()
}

// prepareStream sets how the connection of a stream ends.
func (p *profile) prepareStream(stream *message) {
	// llama.cpp closes it without announcing that. Only vLLM and SGLang are known to keep it open.
	stream.closesConnection = !p.hasEventUsage
	if p.progress == progressOllama {
		stream.lastBytes = ollamaStreamEnd
	}
}

var probeHeader = httpclient.AppendHeader(nil, "Floorguard-Probe", "1")

// probeFields are the fields of one of the agent's own inference requests.
type probeFields map[string]any

func (f probeFields) setPrompt(endpoint protocol.Endpoint, prompt string) {
	if api := endpoint.GetAPI(); api.HasMessages {
		f[api.PromptField] = []probeFields{{"role": "user", "content": prompt}}
	} else {
		f[api.PromptField] = prompt
	}
}

// buildProbe returns the smallest valid request for maxTokens tokens, with extra fields.
func (b *Backend) buildProbe(p *profile, maxTokens int, extra probeFields) message {
	fields := probeFields{"model": b.getServerModel()}
	fields.setPrompt(p.endpoint, probePrompt)
	if p.endpoint != protocol.EndpointEmbeddings {
		fields[p.getLimitField(p.endpoint)] = maxTokens
	}
	if p.acceptsIgnoreEOS && maxTokens > 1 {
		fields["ignore_eos"] = true // A measurement needs outputs that last.
	}
	maps.Copy(fields, extra)
	body, _ := encodeJSON(fields) // Strings, numbers and booleans always encode.
	probe := message{
		path:     p.endpoint.GetAPI().Path,
		body:     body,
		header:   probeHeader,
		isStream: fields["stream"] == true,
	}
	if probe.isStream {
		p.prepareStream(&probe)
	}
	return probe
}

func (b *Backend) getServerModel() string { return cmp.Or(b.config.Model, b.worker.Model) }

// failedProbe is a probe's response with a status other than 200.
type failedProbe struct {
	path string
	reply
}

func (e *failedProbe) Error() string {
	body := bytes.TrimSpace(e.body[:min(len(e.body), maxQuotedBytes)])
	return fmt.Sprintf("a probe of %s got status %d: %s", e.path, e.status, body)
}

// getProbeStatus returns the status of a failedProbe, or 0 for any other error.
func getProbeStatus(err error) int {
	if failure, isFailure := errors.AsType[*failedProbe](err); isFailure {
		return failure.status
	}
	return 0
}

// isInvalidProbe reports whether the server refused the fields of a probe.
func isInvalidProbe(err error) bool {
	status := getProbeStatus(err)
	return status == http.StatusBadRequest || status == http.StatusUnprocessableEntity
}

// learnProfile finds out what the server accepts and reports, with a few one-token requests.
func (b *Backend) learnProfile(ctx context.Context) (*profile, error) {
	// The first search may have waited for a load, or met a server that recovered halfway through.
	if _, err := b.findValidProbe(ctx); err != nil {
		return nil, err
	}
	p, err := b.findValidProbe(ctx)
	if err != nil {
		return nil, err
	}
	priority := protocol.PriorityConforming
	if b.config.SendPriority {
		priority = protocol.PriorityBestEffort
	}
	_, err = b.sendProbe(ctx, b.buildProbe(p, 1, probeFields{"priority": priority}))
	// SGLang with --abort-on-priority-when-disabled refuses the field with a 503.
	isFieldRefused := getProbeStatus(err) == http.StatusServiceUnavailable &&
		strings.Contains(err.Error(), "priority is disabled")
	if err != nil && !isInvalidProbe(err) && !isFieldRefused {
		return nil, err
	}
	p.acceptsPriority = err == nil
	if p.endpoint != protocol.EndpointEmbeddings {
		if err := b.learnStreamOptions(ctx, p); err != nil {
			return nil, err
		}
	}
	if p.endpoint != protocol.EndpointEmbeddings && b.config.MeasureCancelDelay {
		_, err = b.sendProbe(ctx, b.buildProbe(p, 1, probeFields{"ignore_eos": true}))
		if err != nil && !isInvalidProbe(err) {
			return nil, err
		}
		p.acceptsIgnoreEOS = err == nil
	}
	b.learnProgressSource(ctx, p)
	if p.progress == progressNone {
		p.hasLlamaCppProperties = b.fetchGenerationSettings(ctx).Get("params").IsObject()
	}
	if p.usesLlamaCppServer() {
		p.isLlamaCpp = p.endpoint != protocol.EndpointEmbeddings // A proxy may remove the timings.
		p.addsBOSToken = b.checkBOSToken(ctx)
		p.samplingDefaults = b.fetchGenerationSettings(ctx).Get("params").Raw
	}
	models := b.fetchModels(ctx)
	p.owner = models.Get("0.owned_by").Str
	if models.Get("#").Int() == 1 {
		p.embeddingSize = models.Get("0.meta.n_embd").Int()
	}
	b.learnResponseModels(ctx, p, models)
	return p, b.checkCacheIsolation(ctx, p, models.Get("0"))
}

// fetchGenerationSettings returns llama.cpp's default_generation_settings, or an empty result.
func (b *Backend) fetchGenerationSettings(ctx context.Context) gjson.Result {
	result, _ := b.client.fetchReply(ctx, message{path: b.getPropertiesPath()}, b.config.ProbeTimeout)
	return gjson.GetBytes(result.body, "default_generation_settings")
}

func (b *Backend) getPropertiesPath() string {
	return "/props?model=" + url.QueryEscape(b.getServerModel())
}

// findValidProbe returns the first combination of endpoint and limit field that the server answers and obeys.
func (b *Backend) findValidProbe(ctx context.Context) (*profile, error) {
	var firstError error
	var unlimited *profile
	previous := b.profile.Load()
	for _, p := range []*profile{
		{endpoint: protocol.EndpointChatCompletions},
		{endpoint: protocol.EndpointChatCompletions, needsMaxCompletionTokens: true},
		{endpoint: protocol.EndpointCompletions},
		{endpoint: protocol.EndpointEmbeddings},
	} {
		// A server that has lost an endpoint has failed, even if it answers on a later one.
		if unlimited != nil && p.endpoint > unlimited.endpoint || previous.probeTime > 0 && p.endpoint > previous.endpoint {
			break
		}
		start := time.Now()
		d, err := b.sendUnaryProbe(ctx, p)
		if status := getProbeStatus(err); err != nil && (status == 0 || isOverloadStatus(status)) {
			return nil, err
		}
		firstError = cmp.Or(firstError, err)
		if err != nil {
			continue
		}
		p.probeTime = max(time.Since(start), time.Millisecond)
		p.isLlamaCpp = d.timings.Get("predicted_n").Exists()
		p.hasOllamaFingerprint = gjson.Get(d.object, "system_fingerprint").Str == "fp_ollama"
		if readCount(d.usage, "completion_tokens") <= 1 {
			return p, nil
		}
		unlimited = cmp.Or(unlimited, p)
	}
	if unlimited == nil {
		return nil, firstError
	}
	b.logger.Warn("the backend obeys neither max_tokens nor max_completion_tokens")
	return unlimited, nil
}

func (b *Backend) learnStreamOptions(ctx context.Context, p *profile) error {
	for _, options := range []probeFields{
		{"include_usage": true, "continuous_usage_stats": true},
		{"include_usage": true},
	} {
		body, err := b.sendProbe(ctx, b.buildProbe(p, 2, probeFields{"stream": true, "stream_options": options}))
		if isInvalidProbe(err) || getProbeStatus(err) == http.StatusNotImplemented {
			continue
		}
		if err != nil {
			return err
		}
		p.acceptsStreamOptions = true
		p.hasEventUsage = options["continuous_usage_stats"] == true && hasUsageBeforeFinish(body)
		break
	}
	return nil
}

// hasUsageBeforeFinish reports whether a stream has token counts in an event of an unfinished choice.
func hasUsageBeforeFinish(stream []byte) (hasUsage bool) {
	scanner := eventScanner{maxEventBytes: maxReplyBytes, handler: eventFunc(func(data []byte) error {
		d, err := parseDocument(data)
		choice := d.choices.Get("0")
		isUnfinished := choice.IsObject() && choice.Get("finish_reason").Str == ""
		hasUsage = hasUsage || isUnfinished && readCount(d.usage, "prompt_tokens") > 0
		return err
	})}
	// A malformed stream shows nothing, and tenants' streams will report their own errors.
	_ = scanner.scanInput(stream)
	return hasUsage
}
