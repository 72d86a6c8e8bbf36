package results_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// echoPrompt answers with the request's prompt. Half of the responses have no Content-Length.
func echoPrompt(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body) // A truncated body fails the comparison.
	response := fmt.Sprintf(`{"model":"served","choices":[{"index":0,"message":{"content":%q},"finish_reason":"stop"}],`+
		`"usage":{"prompt_tokens":1,"completion_tokens":1}}`, gjson.GetBytes(body, "messages.0.content").Str)
	if len(response)%2 == 0 {
		writer.Header().Set("Content-Length", fmt.Sprint(len(response)))
	}
	_, _ = io.WriteString(writer, response)
}

// Every hop reuses its large buffers.
func TestConcurrentLargeBodiesAreNotMixed(t *testing.T) {
	const clientCount, requestCount, maxPromptBytes = 8, 12, 4 << 20
	backend := httptest.NewServer(http.HandlerFunc(echoPrompt))
	defer backend.Close()
	nodes, err := devcluster.Start(t.Context(), devcluster.Options{
		Directory: t.TempDir(), Guards: 1, Gateways: 1, Workers: 2, Slots: 32, CapacityRPS: 1000, Backend: backend.URL,
		ExtraArguments: map[string][]string{"worker": {"--cancel-delay=1ms"}, worker: {"--backend-model=served"}},
	})
	require.NoError(t, err)
	defer func() { assert.NoError(t, nodes.Stop()) }()
	c := cluster{t, nodes}
	runAll(clientCount, func(clientIndex int) {
		random := rand.New(rand.NewPCG(1, uint64(clientIndex)))
		for index := range requestCount {
			word := fmt.Sprintf("%d-%d ", clientIndex, index)
			prompt := strings.Repeat(word, 1+random.IntN(maxPromptBytes>>random.IntN(7))/len(word))
			request := newStream(first, "", 1)
			request.body = `{"model":"sim","max_tokens":1,"messages":[{"role":"user","content":"` + prompt + `"}]}`
			result := c.send(request, nil)
			assert.True(t, result.get("choices.0.message.content").Str == prompt, result)
		}
	})
}
