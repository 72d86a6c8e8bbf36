package backend

import (
	"context"
	"strings"

	"github.com/tidwall/gjson"
)

// fetchOllamaModels returns the models in memory. The result is no array if the server gave no list.
func (b *Backend) fetchOllamaModels(ctx context.Context) gjson.Result {
	return gjson.Get(b.fetchStatus(ctx, "/api/ps"), "models")
}

// findOllamaModel returns the entry of models that serves the worker's model, or an empty result.
// Models with the same weights share a runner, which Ollama lists under the name that loaded it.
func (b *Backend) findOllamaModel(ctx context.Context, models gjson.Result) gjson.Result {
	entries := models.Array()
	for _, entry := range entries {
		name := strings.TrimSuffix(entry.Get("name").Str, ":latest")
		if strings.EqualFold(name, strings.TrimSuffix(b.getServerModel(), ":latest")) {
			return entry
		}
	}
	for _, entry := range entries {
		if b.isOllamaAlias(ctx, entry) {
			return entry
		}
	}
	return gjson.Result{}
}

// isOllamaAlias reports whether an entry of /api/ps is known to have the weights of the worker's model.
func (b *Backend) isOllamaAlias(ctx context.Context, entry gjson.Result) bool {
	name := entry.Get("name").Str
	key := name + "@" + entry.Get("digest").Str
	if isAlias, isCached := b.ollamaAliases.Load(key); isCached {
		return isAlias.(bool)
	}
	path, ownPath := b.fetchOllamaWeightsPath(ctx, name), b.fetchOllamaWeightsPath(ctx, b.getServerModel())
	if path == "" || ownPath == "" {
		return false
	}
	b.ollamaAliases.Store(key, path == ownPath)
	return path == ownPath
}

// fetchOllamaWeightsPath returns the file by which Ollama selects the named model's runner, or "" if that is unknown.
func (b *Backend) fetchOllamaWeightsPath(ctx context.Context, name string) string {
	body, _ := encodeJSON(probeFields{"model": name}) // A string always encodes.
	result, _ := b.client.fetchReply(ctx, message{path: "/api/show", header: probeHeader, body: body}, checkTimeout)
	for line := range strings.Lines(gjson.GetBytes(result.body, "modelfile").Str) {
		if path, isFound := strings.CutPrefix(line, "FROM "); isFound {
			return strings.TrimSpace(path)
		}
	}
	return ""
}

// readOllamaModelState reports whether the model is not in memory, or is listed without a fixed expiry.
// It has none from the start of a load until the first moment without a request.
func (b *Backend) readOllamaModelState(ctx context.Context) (isAbsent, hasMovingExpiry bool) {
	models := b.fetchOllamaModels(ctx)
	first := b.findOllamaModel(ctx, models)
	if !first.Exists() {
		return models.IsArray(), false
	}
	models = b.fetchOllamaModels(ctx)
	second := b.findOllamaModel(ctx, models)
	return false, models.IsArray() && first.Get("expires_at").Str != second.Get("expires_at").Str
}
