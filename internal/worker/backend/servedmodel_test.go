package backend

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestModelListIsChecked(t *testing.T) {
	for name, test := range map[string]struct {
		backendModel         string
		lists                []string
		refusesUnknownModels bool
		adoptsListedModel    bool
		isLastListWrongModel bool
	}{
		"listed":           {lists: []string{`{"id":"a"},{"id":"m","owned_by":"sglang"}`}},
		"no list":          {backendModel: "x", lists: []string{``}},
		"alias":            {backendModel: "x", lists: []string{`{"id":"a","aliases":["a","x"]}`}},
		"default tag":      {backendModel: "x", lists: []string{`{"id":"x:latest"}`}},
		"adapter":          {backendModel: "base:x", lists: []string{`{"id":"base","owned_by":"sglang"}`}},
		"unstated file":    {lists: []string{`{"id":"a.gguf","owned_by":"llamacpp"}`}, isLastListWrongModel: true},
		"adopted file":     {adoptsListedModel: true, lists: []string{`{"id":"a.gguf"}`, `{"id":"a.gguf"}`}},
		"selected by name": {backendModel: "x", lists: []string{`{"id":"*"}`}, refusesUnknownModels: true},
		"another file": {adoptsListedModel: true,
			lists: []string{`{"id":"a.gguf"}`, `{"id":"b.gguf"}`}, isLastListWrongModel: true},
		"replaced":              {lists: []string{`{"id":"m"}`, `{"id":"a"}`}, isLastListWrongModel: true},
		"other --backend-model": {backendModel: "x", lists: []string{`{"id":"m"}`}, isLastListWrongModel: true},
		"other model of SGLang": {adoptsListedModel: true,
			lists: []string{`{"id":"a","owned_by":"sglang"}`}, isLastListWrongModel: true},
	} {
		t.Run(name, func(t *testing.T) {
			config := startMock(t, nil, map[string]http.HandlerFunc{
				probeRoute: func(writer http.ResponseWriter, request *http.Request) {
					model := gjson.Get(readBody(request), "model").Str
					if test.refusesUnknownModels {
						writer.WriteHeader(http.StatusNotFound)
					}
					fmt.Fprintf(writer, `{"model":%q}`, model)
				},
			})
			config.Model, config.AdoptsListedModel = test.backendModel, test.adoptsListedModel
			b := newFixture(t, config, 1, 0).backend
			var checker modelChecker
			for index, list := range test.lists {
				err := checker.checkModel(t.Context(), b, gjson.Parse("["+list+"]"))
				if test.isLastListWrongModel && index == len(test.lists)-1 {
					require.ErrorIs(t, err, errWrongModel)
				} else {
					require.NoError(t, err)
				}
			}
		})
	}
}

func TestAnotherModelIsNotBilled(t *testing.T) {
	server := &engine{release: make(chan struct{})}
	var listedName atomic.Value
	listedName.Store("m")
	f := startFixture(t, startMock(t, server.serveJob, map[string]http.HandlerFunc{
		modelsPath: func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"data":[{"id":%q}]}`, listedName.Load())
		},
	}), 2, 0)
	id := f.submitRequest(protocol.EndpointChatCompletions, `{}`)
	listedName.Store("other")
	result, _ := f.waitForResult(id)
	require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause)
	require.Contains(t, f.getProblem(), `expected "m" (--backend-model sets that), but /v1/models lists ["other"]`)
	result, _ = f.runChat(`{}`)
	require.Equal(t, protocol.JobRejected, result.State)
	listedName.Store("m")
	f.waitForHealth(protocol.WorkerHealthy)
}

// The list stays the same, as it does until the next health check.
func TestResponseOfAnotherModelOfLlamaCppIsNotBilled(t *testing.T) {
	f := startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		model := gjson.Get(readBody(request), "user").Raw
		fmt.Fprint(writer, `{"model":`+model+`,`+unaryBody[1:])
	}, buildPageRoute(modelsPath, `{"data":[{"id":"a.gguf","aliases":["m"],"owned_by":"llamacpp"}]}`)), 1, 0)
	for model, isBilled := range map[string]bool{"a.gguf": true, "m": true, "b.gguf": false} {
		result, _ := f.runChat(fmt.Sprintf(`{"user":%q}`, model))
		require.Equal(t, isBilled, result.Outcome.Billed, model)
	}
}

// startReplaceableSGLang returns a worker that makes no further health check.
func startReplaceableSGLang(t *testing.T, handler http.HandlerFunc) (f *fixture, replaceModel func()) {
	var listedName atomic.Value
	listedName.Store("m")
	config := startMock(t, handler, map[string]http.HandlerFunc{
		modelsPath: func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"data":[{"id":%q,"owned_by":"sglang"}]}`, listedName.Load())
		},
	})
	return startConfirmingFixture(t, config, time.Hour), func() { listedName.Store("other") }
}

func TestReplacedSGLangCompletesNoRequestBeforeTheNextHealthCheck(t *testing.T) {
	f, replaceModel := startReplaceableSGLang(t, serveText(unaryBody))
	for _, expected := range []protocol.Code{protocol.CodeNone, protocol.CodeWorkerError} {
		var ids []uint64
		for range 32 {
			ids = append(ids, f.submitRequest(protocol.EndpointChatCompletions, `{}`))
		}
		for _, id := range ids {
			result, _ := f.waitForResult(id)
			// The first failure withdraws the worker.
			if result.State != protocol.JobRejected || expected == protocol.CodeNone {
				require.Equal(t, expected, result.Outcome.Cause)
			}
			require.Equal(t, expected == protocol.CodeNone, result.Outcome.Billed)
			require.Equal(t, expected == protocol.CodeNone, gjson.GetBytes(result.Body, "choices").Exists())
		}
		replaceModel()
	}
}
