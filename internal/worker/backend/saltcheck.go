package backend

import (
	"context"
	"fmt"
	"strings"

	"github.com/google/uuid"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// By default neither vLLM nor SGLang reports cached_tokens, so checkCacheSalt cannot see that one ignores the salt.

const (
	// longPromptUUIDCount gives a prompt of over 256 tokens, which is several pages of SGLang's cache.
	longPromptUUIDCount = 12
	maxProbedRanks      = 64
)

// describeBlockedCheck adds the remedy to the error of a probe that a proxy may not pass. HAProxy answers 503 both in
// an outage and for a path without a route.
func describeBlockedCheck(err error) error {
	if status := getProbeStatus(err); isOverloadStatus(status) {
		return fmt.Errorf("cannot check cache_salt (--allow-shared-cache skips that): %w", err)
	} else if status != 0 {
		return newSharedCacheError("cache_salt cannot be checked, because %v", err)
	}
	return err
}

// checkVLLMSalt fails if an endpoint does not know cache_salt. vLLM validates each field that it knows, and ignores
// any other. A server without /version may only have vLLM's name.
func (b *Backend) checkVLLMSalt(ctx context.Context, p *profile) error {
	if !gjson.Get(b.fetchStatus(ctx, "/version"), "version").Exists() {
		return nil
	}
	endpoints := []protocol.Endpoint{p.endpoint}
	if p.endpoint == protocol.EndpointChatCompletions {
		endpoints = append(endpoints, protocol.EndpointCompletions)
	}
	for _, endpoint := range endpoints {
		_, err := b.sendProbe(ctx, b.buildProbe(&profile{endpoint: endpoint}, 1, probeFields{cacheSaltField: []int{1}}))
		if status := getProbeStatus(err); err == nil {
			return newSharedCacheError("this release of vLLM ignores cache_salt in %s", endpoint.GetAPI().Path)
		} else if status == 0 || isOverloadStatus(status) {
			return err
		}
	}
	return nil
}

// fetchSGLangSettings returns the JSON object of the server's flags, or "".
func (b *Backend) fetchSGLangSettings(ctx context.Context) string {
	if settings := b.fetchStatus(ctx, "/server_info"); settings != "" {
		return settings
	}
	return b.fetchStatus(ctx, "/get_server_info") // the name in earlier releases
}

// checkSGLangCache fails if a prompt with a salt reaches the cache of requests without one. The native /generate always
// reports cached tokens. An embedding's salt is ignored in every release.
func (b *Backend) checkSGLangCache(ctx context.Context, p *profile) error {
	settings := b.fetchSGLangSettings(ctx)
	switch {
	case gjson.Get(settings, "disable_radix_cache").Bool():
		return nil
	case p.endpoint == protocol.EndpointEmbeddings:
		return newSharedCacheError("SGLang ignores cache_salt in embeddings, and /server_info shows no --disable-radix-cache")
	case settings == "":
		return nil // A proxy hides the native API.
	}
	var prompt strings.Builder
	for range longPromptUUIDCount {
		prompt.WriteString(uuid.NewString())
	}
	salted := b.buildProbe(&profile{endpoint: protocol.EndpointCompletions}, 1,
		probeFields{"prompt": prompt.String(), cacheSaltField: uuid.NewString()})
	for range min(max(gjson.Get(settings, "dp_size").Int(), 1), maxProbedRanks) { // Each rank has its own cache.
		if _, err := b.sendProbe(ctx, salted); err != nil {
			return err
		}
	}
	// Strings and numbers always encode.
	body, _ := encodeJSON(probeFields{"text": prompt.String(), "sampling_params": probeFields{"max_new_tokens": 1}})
	body, err := b.sendProbe(ctx, message{path: "/generate", header: probeHeader, body: body})
	counts := gjson.GetBytes(body, "meta_info")
	if cached := counts.Get("cached_tokens").Int(); cached > counts.Get("prompt_tokens").Int()/4 {
		return newSharedCacheError("this release of SGLang ignores cache_salt: it reused %d tokens without the salt", cached)
	}
	return err
}
