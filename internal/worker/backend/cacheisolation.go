package backend

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"

	"github.com/google/uuid"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	cacheSaltField  = "cache_salt"
	cacheSaltPrefix = "salt-"
	// defaultContextTokens stands for the context length of a llama.cpp that does not report it.
	defaultContextTokens = 1 << 18
)

// ErrRefused starts the text of each problem that lasts until an operator changes the worker's flags or its server.
var ErrRefused = errors.New("refusing the model server")

// cacheSaltPattern finds a salt in a server's error message, which may quote the whole request.
var cacheSaltPattern = regexp.MustCompile(cacheSaltPrefix + `[0-9a-f]{8,}`)

// sharedSpeculationTypes are llama.cpp's values of --spec-type whose drafts depend on the texts of earlier requests.
var sharedSpeculationTypes = regexp.MustCompile(`ngram-(mod|cache|map-k4v|map-k)`)

// SetCacheSecret sets the secret from which the tenants' salts derive. Until then, the backend has a random one.
func (b *Backend) SetCacheSecret(secret protocol.CacheSecret) {
	if secret != (protocol.CacheSecret{}) {
		b.cacheSecret.Store(&secret)
	}
}

// separateCache keeps the server from reusing another tenant's prompt, which cached_tokens and the latency would show.
func (b *Backend) separateCache(fields *jsonObject, p *profile, tenant protocol.TenantID) {
	fields.clearMediaUUIDs("messages")
	fields.clearMediaUUIDs("input")
	ownSalt := fields.getField(cacheSaltField)
	fields.deleteFields(cacheSaltField)
	switch {
	case p.usesLlamaCppServer() && fields.getField("cache_prompt") == "":
		// It has one cache for all requests. The field is present only if Config.ExtraFields lists it.
		fields.setField("cache_prompt", "false")
	case p.acceptsCacheSalt:
		fields.setField(cacheSaltField, deriveCacheSalt(b.cacheSecret.Load(), tenant, ownSalt))
	}
}

// deriveCacheSalt returns a JSON string. The hashed input has a fixed length, so no salt extends to another.
func deriveCacheSalt(secret *protocol.CacheSecret, tenant protocol.TenantID, ownSalt string) string {
	var buffer [128]byte
	ownHash := sha256.Sum256([]byte(ownSalt))
	input := binary.BigEndian.AppendUint64(append(buffer[:0], secret[:]...), uint64(tenant))
	salt := sha256.Sum256(append(input, ownHash[:]...))
	return string(append(hex.AppendEncode(append(buffer[:0], `"`+cacheSaltPrefix...), salt[:]), '"'))
}

// newSharedCacheError puts cause last, because it may quote the server and be truncated.
func newSharedCacheError(cause string, arguments ...any) error {
	return fmt.Errorf("%w, because one tenant could learn another's prompts (--allow-shared-cache accepts that): %s",
		ErrRefused, fmt.Sprintf(cause, arguments...))
}

// checkCacheIsolation sets p.acceptsCacheSalt. Without Config.AllowSharedCache, it fails unless each endpoint of the
// server is shown to keep the tenants' prompts apart. model is the first entry of its list.
func (b *Backend) checkCacheIsolation(ctx context.Context, p *profile, model gjson.Result) error {
	isOllama := p.progress == progressOllama || p.hasOllamaFingerprint
	switch {
	case !isOllama && !p.usesLlamaCppServer() && model.Get("owned_by").Str != "llamacpp": // Those ignore cache_salt.
		err := b.checkCacheSalt(ctx, p)
		switch {
		case b.config.AllowSharedCache && (err == nil || errors.Is(err, ErrRefused)):
			return nil
		case err == nil && p.isSGLang():
			return describeBlockedCheck(b.checkSGLangCache(ctx, p))
		case err == nil && p.getServer() == serverVLLM:
			return describeBlockedCheck(b.checkVLLMSalt(ctx, p))
		}
		return err
	case b.config.AllowSharedCache, isOllama && p.endpoint == protocol.EndpointEmbeddings:
		return nil // Ollama reads each embedding's input from its start.
	case isOllama:
		return newSharedCacheError("Ollama has one prefix cache for all requests")
	case p.endpoint == protocol.EndpointEmbeddings:
	case slices.Contains(b.config.ExtraFields, "cache_prompt"):
		return newSharedCacheError("--backend-extra-fields lists cache_prompt, which uses llama.cpp's shared cache")
	default:
		if err := b.checkSpeculation(ctx); err != nil {
			return err
		}
		if b.hasUnifiedCache(ctx, p) {
			return fmt.Errorf("%w, because one tenant could fail all requests (--allow-shared-cache accepts that): llama.cpp's "+
				"slots share one KV cache; start it with --parallel, and without --kv-unified", ErrRefused)
		}
	}
	contextTokens := cmp.Or(b.fetchGenerationSettings(ctx).Get("n_ctx").Int(), model.Get("meta.n_ctx").Int())
	return b.checkEmbeddingCache(ctx, cmp.Or(contextTokens, defaultContextTokens))
}

// checkCacheSalt sends one new prompt with two salts. Only a server that reports cached_tokens can show that it
// ignores the field.
func (b *Backend) checkCacheSalt(ctx context.Context, p *profile) error {
	fields := probeFields{}
	fields.setPrompt(p.endpoint, uuid.NewString()+uuid.NewString())
	var cachedCounts [2]int64
	for index := range cachedCounts {
		fields[cacheSaltField] = uuid.NewString()
		body, err := b.sendProbe(ctx, b.buildProbe(p, 1, fields))
		if isInvalidProbe(err) {
			return newSharedCacheError("the server refuses cache_salt: %v", err)
		} else if err != nil {
			return err
		}
		cachedCounts[index] = gjson.GetBytes(body, "usage.prompt_tokens_details.cached_tokens").Int()
	}
	p.acceptsCacheSalt = true
	if cachedCounts[1] > cachedCounts[0] {
		return newSharedCacheError("the server ignores cache_salt: it reused %d tokens under another salt", cachedCounts[1])
	}
	return nil
}

// hasUnifiedCache reports whether llama.cpp's slots are shown to share one KV cache. It fails all running requests once
// that is full. No page reports it, but by default such a server, and no other, clears its idle slots for each request.
func (b *Backend) hasUnifiedCache(ctx context.Context, p *profile) bool {
	properties, _ := b.client.fetchReply(ctx, message{path: b.getPropertiesPath()}, b.config.ProbeTimeout)
	if gjson.GetBytes(properties.body, "total_slots").Int() < 2 {
		return false
	}
	if slots := gjson.Parse(b.fetchStatus(ctx, "/slots")); slots.Get("0.is_processing").Bool() ||
		slots.Get("1.is_processing").Bool() {
		return false // A probe would wait for that request, and delay the worker's recovery.
	}
	// countCachedTokens returns -1 if the count is unknown.
	countCachedTokens := func(slotID int) int64 {
		probe := b.buildProbe(p, 1, probeFields{"id_slot": slotID, "cache_prompt": true})
		result, _ := b.client.fetchReply(ctx, probe, b.config.ProbeTimeout)
		if count := gjson.GetBytes(result.body, "timings.cache_n"); count.Exists() {
			return count.Int()
		}
		return -1
	}
	if countCachedTokens(0) < 0 {
		return false
	}
	const roundCount = 3 // Another worker's request can also replace a slot's tokens.
	for range roundCount {
		if countCachedTokens(0) <= 0 || countCachedTokens(1) < 0 || countCachedTokens(0) != 0 {
			return false
		}
	}
	return true
}

// checkSpeculation fails unless llama.cpp uses none of sharedSpeculationTypes. No request field turns those off, and a
// response's timings, logprobs and latency would show another tenant's text. /props always reports the type "none".
func (b *Backend) checkSpeculation(ctx context.Context) error {
	if gjson.Get(b.fetchStatus(ctx, "/slots"), "0.speculative").Type == gjson.False {
		return nil
	}
	probe := b.buildProbe(&profile{endpoint: protocol.EndpointCompletions}, 1, nil)
	probe.path = "/completion"
	body, err := b.sendProbe(ctx, probe)
	if status := getProbeStatus(err); status >= http.StatusInternalServerError {
		body, err = b.sendProbe(ctx, probe) // HAProxy answers 503 both in an outage and for a path without a route.
	}
	if getProbeStatus(err) != 0 {
		return newSharedCacheError("only /completion shows llama.cpp's --spec-type, and %v", err)
	}
	types := gjson.GetBytes(body, `generation_settings.speculative\.types`).Str
	if name := sharedSpeculationTypes.FindString(types); name != "" {
		return newSharedCacheError("llama.cpp's %s shows other tenants' prompts: remove --spec-default or that --spec-type",
			name)
	}
	return err
}

// checkEmbeddingCache fails if llama.cpp may reuse the prefix of an embedding's input. It does so exactly if it can
// split an input into batches, as with last-token pooling. Its refusal of an input beyond the context tells which.
func (b *Backend) checkEmbeddingCache(ctx context.Context, contextTokens int64) error {
	p := &profile{endpoint: protocol.EndpointEmbeddings}
	_, err := b.sendProbe(ctx, b.buildProbe(p, 0, nil))
	if status := getProbeStatus(err); status == http.StatusNotImplemented || status/100 == 4 && !isOverloadStatus(status) {
		return nil // No tenant can use the endpoint either.
	} else if err == nil {
		_, err = b.sendProbe(ctx, b.buildProbe(p, 0, probeFields{"input": make([]int, contextTokens+1)}))
	}
	failure, isAnswered := errors.AsType[*failedProbe](err)
	switch {
	case err != nil && !isAnswered:
		return err
	case err == nil || bytes.Contains(failure.body, []byte("exceeds the available context size")):
		return newSharedCacheError("llama.cpp has one prefix cache for embeddings with last-token pooling")
	case bytes.Contains(failure.body, []byte("too large to process")),
		bytes.Contains(failure.body, []byte("larger than the max context size")):
		return nil
	default:
		return newSharedCacheError("llama.cpp's pooling is unknown, because %v", err)
	}
}
