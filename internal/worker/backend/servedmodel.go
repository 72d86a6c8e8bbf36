package backend

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/google/uuid"
	"github.com/tidwall/gjson"
)

const modelsPath = "/v1/models"

// errWrongModel is the cause of a refusal by modelChecker.
var errWrongModel = fmt.Errorf("%w, because it serves another model", ErrRefused)

// modelChecker finds a server that answers the worker's model name with another model, as SGLang and llama.cpp do.
type modelChecker struct {
	mutex sync.Mutex
	// expectedName is the name that the server must list, or "" before its first list.
	expectedName string
	// acceptedNames is the latest list without expectedName whose server refuses unknown names.
	acceptedNames []string
}

// fetchModels returns the entries of the server's list. The result is no array if there is none.
func (b *Backend) fetchModels(ctx context.Context) gjson.Result {
	return b.sendModelsRequest(ctx, message{path: modelsPath})
}

func (b *Backend) sendModelsRequest(ctx context.Context, request message) gjson.Result {
	result, _ := b.client.fetchReply(ctx, request, b.config.ProbeTimeout)
	return gjson.GetBytes(result.body, "data")
}

// checkModel takes the result of fetchModels, and accepts a server without a list.
func (m *modelChecker) checkModel(ctx context.Context, b *Backend, models gjson.Result) error {
	var names []string
	for _, name := range models.Get("[#.id,#.aliases|@flatten]|@flatten").Array() {
		names = append(names, name.Str)
	}
	names = slices.Compact(names)
	if len(names) == 0 {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.expectedName == "" {
		m.expectedName = b.getServerModel()
		isNamedByServer := b.config.Model != "" || slices.Contains([]string{"vllm", "sglang"}, models.Get("0.owned_by").Str)
		if b.config.AdoptsListedModel && !isNamedByServer && !isModelListed(names, m.expectedName) {
			// --model is only the public name. llama.cpp, for one, lists the name of its file.
			m.expectedName = names[0]
			b.logger.Info("the backend lists another name for the model", "model", b.worker.Model, "listed", names[0])
		}
	}
	if isModelListed(names, m.expectedName) || slices.Equal(names, m.acceptedNames) {
		return nil
	}
	if b.refusesUnknownModel(ctx) {
		m.acceptedNames = names
		return nil
	}
	return fmt.Errorf("%w: expected %q (--backend-model sets that), but %s lists %q",
		errWrongModel, m.expectedName, modelsPath, names)
}

// isModelListed also accepts Ollama's default tag, and SGLang's "base:adapter".
func isModelListed(names []string, name string) bool {
	base, _, _ := strings.Cut(name, ":")
	return slices.Contains(names, name) || slices.Contains(names, name+":latest") || slices.Contains(names, base)
}

// refusesUnknownModel reports whether the server selects a model by the request's name. Its list then does not matter.
func (b *Backend) refusesUnknownModel(ctx context.Context) bool {
	name := uuid.NewString()
	probe := b.buildProbe(b.profile.Load(), 1, probeFields{"model": name})
	result, _ := b.client.fetchReply(ctx, probe, b.config.ProbeTimeout)
	return result.status >= http.StatusBadRequest && bytes.Contains(result.body, []byte(name))
}

// learnResponseModels sets p.responseModels for a llama.cpp with one model, which may restart between health checks.
func (b *Backend) learnResponseModels(ctx context.Context, p *profile, models gjson.Result) {
	if models.Get("#").Int() != 1 || models.Get("0.owned_by").Str != "llamacpp" {
		return
	}
	p.responseModels = []string{models.Get("0.id").Str, b.getServerModel()} // An embeddings response has the request's.
	if _, err := b.sendUnaryProbe(ctx, p); errors.Is(err, errWrongModel) {
		p.responseModels = nil // This build names its model in another way.
	}
}

// checkResponseModel fails if a response or an event names a model that is not in p.responseModels.
func (p *profile) checkResponseModel(d *document) error {
	if p.responseModels == nil {
		return nil
	}
	for _, member := range d.members {
		if member.name != "model" {
			continue
		}
		if name := gjson.Parse(member.value).Str; !slices.Contains(p.responseModels, name) {
			return fmt.Errorf("%w: expected %q, but a response names %q", errWrongModel, p.responseModels[0], name)
		}
	}
	return nil
}
