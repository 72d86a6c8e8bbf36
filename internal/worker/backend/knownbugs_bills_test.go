package backend

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestStreamThatItsTenantPreemptsIsBilled(t *testing.T) {
	t.Parallel()
	const reason = "the delivered output is not billed"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		_, config := startEngine(t, "/metrics")
		f := startFixture(t, config, 1, 0)
		f.tenant = 7
		id := f.submitRequest(protocol.EndpointChatCompletions, `{"stream":true}`)
		f.waitUntil("the first token", func() bool { return f.replies.Streams[id] != "" })
		f.priority, f.preempts = protocol.PriorityConforming, true
		f.submitRequest(protocol.EndpointChatCompletions, `{}`)
		result, _ := f.waitForResult(id)
		require.Equal(t, protocol.CodePreempted, result.Outcome.Cause)
		require.True(t, result.Outcome.Billed, reason)
	})
}

func TestStreamThatEndsWithAnUnlistedErrorAboutItsOutputIsBilled(t *testing.T) {
	t.Parallel()
	const reason = "the delivered output is not billed"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		const errorEvent = `data: {"error":{"code":500,"message":"the output has a forbidden word"}}` + "\n\n"
		result, _ := startReplyingFixture(t, http.StatusOK, tokenEvent+errorEvent).runChat(`{"stream":true}`)
		require.True(t, result.Outcome.Billed, reason)
	})
}

func TestStreamThatOllamaAbortsIsNotBilled(t *testing.T) {
	t.Parallel()
	const reason = "a generation that the server aborted is billed"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f := startReplyingFixture(t, http.StatusOK, strings.Repeat(tokenEvent, maxOllamaRepeatCount+1))
		f.backend.profile.Store(&profile{progress: progressOllama})
		result, _ := f.runChat(`{"stream":true}`)
		require.False(t, result.Outcome.Billed, reason)
	})
}

func TestRestartedWorkerRefusesAnotherModelOfLlamaCpp(t *testing.T) {
	t.Parallel()
	const reason = "the second worker accepts another model"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		var err error
		config := startMock(t, nil, nil)
		for _, name := range []string{"a.gguf", "b.gguf"} {
			models := gjson.Parse(`[{"id":"` + name + `","owned_by":"llamacpp"}]`)
			err = new(modelChecker).checkModel(t.Context(), newFixture(t, config, 1, 0).backend, models)
		}
		require.ErrorIs(t, err, errWrongModel, reason)
	})
}

func TestReplacedSGLangServesNoRequestBeforeTheNextHealthCheck(t *testing.T) {
	t.Parallel()
	const reason = "another model's answer is billed"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		var listedName atomic.Value
		listedName.Store("m")
		config := startMock(t, serveText(unaryBody), map[string]http.HandlerFunc{
			modelsPath: func(writer http.ResponseWriter, _ *http.Request) {
				fmt.Fprintf(writer, `{"data":[{"id":%q,"owned_by":"sglang"}]}`, listedName.Load())
			},
		})
		config.HealthInterval = time.Hour
		f := startFixture(t, config, 1, 0)
		listedName.Store("other")
		result, _ := f.runChat(`{}`)
		require.False(t, result.Outcome.Billed, reason)
	})
}
