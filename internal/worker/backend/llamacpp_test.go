package backend

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
	"github.com/floorguard/floorguard/internal/testing/tinymodel"
)

// startLlamaServer runs llama.cpp's server with two slots, or skips the test if it is not on PATH.
func startLlamaServer(t *testing.T, arguments ...string) (Config, *os.Process) {
	executable, err := exec.LookPath("llama-server")
	if err != nil {
		t.Skip("llama-server is not on PATH")
	}
	directory := t.TempDir()
	modelFile := filepath.Join(directory, "tiny.gguf")
	logFile := filepath.Join(directory, "server.log")
	require.NoError(t, os.WriteFile(modelFile, tinymodel.BuildGGUF(), 0o600))
	address := testsupport.FindFreeAddresses(t, 1)[0]
	host, port, _ := net.SplitHostPort(address)
	command := exec.Command(
		executable,
		append([]string{
			"--model",
			modelFile,
			"--alias",
			"m",
			"--host",
			host,
			"--port",
			port,
			"--log-file",
			logFile,
			"--offline",
			"--parallel",
			"2",
			"--ctx-size",
			"131072",
			"--threads",
			"1",
			"--temp",
			"0",
			"--chat-template",
			"chatml",
		}, arguments...)...)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
		if output, _ := os.ReadFile(logFile); t.Failed() {
			t.Logf("llama-server:\n%s", output[max(0, len(output)-3000):])
		}
	})
	config := NewDefaultConfig()
	config.URL = "http://" + address
	return config, command.Process
}

const llamaChat = `{"model":"m","messages":[{"role":"user","content":"hello"}],`

func TestLlamaServerResponses(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t, "--embeddings", "--pooling", "mean")
	f := startFixture(t, config, 2, time.Second)

	unary, _ := f.runChat(llamaChat + `"max_tokens":8,"priority":-5}`)
	require.True(t, unary.Outcome.Billed)
	require.EqualValues(t, 8, unary.Outcome.CompletionTokens)
	require.EqualValues(t, gjson.GetBytes(unary.Body, "usage.prompt_tokens").Int(), unary.Outcome.PromptTokens)
	for _, options := range []string{`null`, `{"include_usage":true}`} {
		result, stream := f.runChat(llamaChat + `"max_tokens":8,"stream":true,"stream_options":` + options + `}`)
		var content string
		for event := range strings.SplitSeq(stream, "data: ") {
			content += gjson.Get(event, "choices.0.delta.content").Str
		}
		require.Equal(t, gjson.GetBytes(unary.Body, "choices.0.message.content").Str, content)
		require.Equal(t, options != `null`, strings.Contains(stream, `"usage"`))
		require.NotContains(t, stream, "[DONE]")
		require.Equal(
			t,
			[]uint32{unary.Outcome.PromptTokens, 8},
			[]uint32{result.Outcome.PromptTokens, result.Outcome.CompletionTokens},
		)
	}
	for _, stream := range []string{"false", "true"} {
		result, _ := f.waitForResult(
			f.submitRequest(protocol.EndpointCompletions, `{"prompt":"hello","max_tokens":5,"stream":`+stream+`}`),
		)
		require.True(t, result.Outcome.Billed)
		require.EqualValues(t, 5, result.Outcome.CompletionTokens)
	}
	embedding, _ := f.waitForResult(f.submitRequest(protocol.EndpointEmbeddings, `{"input":"hello"}`))
	require.EqualValues(t, 64, gjson.GetBytes(embedding.Body, "data.0.embedding.#").Int())

	invalid, _ := f.runChat(`{"model":"m"}`)
	require.EqualValues(t, 400, invalid.Outcome.BackendStatus)
	require.Contains(t, gjson.GetBytes(invalid.Body, "error.message").Str, "messages")
}

func countBusySlots(t *testing.T, f *fixture) int {
	return strings.Count(f.backend.readCounters(t.Context(), progressSlots), `"is_processing":true`)
}

func TestLlamaServerCancellationAndPause(t *testing.T) {
	t.Parallel()
	config, process := startLlamaServer(t)
	config.StallTimeout = 500 * time.Millisecond
	config.ProbeTimeout = time.Second
	config.HangTimeout = time.Second
	config.PromptTokenTime = 0
	f := startFixture(t, config, 1, 100*time.Millisecond)

	id := f.submitRequest(protocol.EndpointChatCompletions, llamaChat+`"max_tokens":60000,"stream":true}`)
	f.waitUntil("tokens", func() bool { return strings.Count(f.replies.Streams[id], "data: ") > 3 })
	f.cancelRequest(id)
	result, _ := f.waitForResult(id)
	require.Equal(t, protocol.CodeCancelled, result.Outcome.Cause)
	require.True(t, result.Outcome.Billed)
	require.Positive(t, result.Outcome.CompletionTokens)
	require.Eventually(t, func() bool { return countBusySlots(t, f) == 0 }, 10*time.Second, 20*time.Millisecond)

	// The only slot is silent for longer than both timeouts, while /slots shows progress.
	f.priority = protocol.PriorityConforming
	id = f.submitRequest(protocol.EndpointChatCompletions, llamaChat+`"max_tokens":60000,"verbose":true}`)
	time.Sleep(2 * (config.StallTimeout + config.ProbeTimeout))
	f.mutex.Lock()
	_, ended := f.replies.Results[id]
	f.mutex.Unlock()
	require.False(t, ended)

	require.NoError(t, process.Signal(syscall.SIGSTOP))
	result, _ = f.waitForResult(id)
	require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause)
	f.waitForHealth(protocol.WorkerUnhealthy)
	require.NoError(t, process.Signal(syscall.SIGCONT))
	f.waitForHealth(protocol.WorkerHealthy)
	result, _ = f.runChat(llamaChat + `"max_tokens":2}`)
	require.True(t, result.Outcome.Billed)
}

func TestUnaryResponseOfLlamaServerIsItsOwnWithTheUsageOfAllChoices(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, time.Second)
	const tools = `"tools":[{"type":"function","function":{"name":"f","parameters":{"type":"object"}}}],`
	const assistantPrefill = `{"messages":[{"role":"user","content":"a"},{"role":"assistant","content":"b"}],`
	const probabilities = `"max_tokens":8,"logprobs":true,"top_logprobs":2,`
	// The last digits of a probability depend on the batch.
	logprob := regexp.MustCompile(`"logprob":[^,}]+`)
	for body, endpoint := range map[string]protocol.Endpoint{
		assistantPrefill + `"max_tokens":8,"n":2}`:                           protocol.EndpointChatCompletions,
		assistantPrefill + `"max_tokens":8}`:                                 protocol.EndpointChatCompletions,
		llamaChat + `"max_tokens":8}`:                                        protocol.EndpointChatCompletions,
		llamaChat + `"max_tokens":8,"n":2}`:                                  protocol.EndpointChatCompletions,
		llamaChat + tools + `"max_tokens":8}`:                                protocol.EndpointChatCompletions,
		llamaChat + probabilities + `"n":2}`:                                 protocol.EndpointChatCompletions,
		llamaChat + tools + probabilities + `"n":1}`:                         protocol.EndpointChatCompletions,
		`{"prompt":"hello","max_tokens":8,"n_probs":2,"cache_prompt":false}`: protocol.EndpointCompletions,
		`{"prompt":"hello","max_tokens":8}`:                                  protocol.EndpointCompletions,
		`{"prompt":["hello","there"],"max_tokens":8}`:                        protocol.EndpointCompletions,
	} {
		request := message{path: endpoint.GetAPI().Path, body: []byte(body)}
		expected, err := f.backend.client.fetchReply(t.Context(), request, time.Minute)
		require.NoError(t, err)
		actual, _ := f.waitForResult(f.submitRequest(endpoint, body))
		expected.body = logprob.ReplaceAll(expected.body, []byte(`"logprob":0`))
		actual.Body = logprob.ReplaceAll(actual.Body, []byte(`"logprob":0`))
		const stableFields = "[object,model,system_fingerprint,choices]"
		require.JSONEq(t, gjson.GetBytes(expected.body, stableFields).Raw, gjson.GetBytes(actual.Body, stableFields).Raw)
		require.ElementsMatch(t, gjson.GetBytes(expected.body, "@keys").Value(), gjson.GetBytes(actual.Body, "@keys").Value())
		require.EqualValues(t, 8*gjson.GetBytes(actual.Body, "choices.#").Int(), actual.Outcome.CompletionTokens, body)
		require.EqualValues(t, actual.Outcome.CompletionTokens, gjson.GetBytes(actual.Body, "usage.completion_tokens").Int())
		require.False(t, actual.Outcome.Estimated)
		if !gjson.Get(body, "prompt").IsArray() { // The server's own unary usage covers only one prompt.
			promptTokens := gjson.GetBytes(expected.body, "usage.prompt_tokens").Int()
			require.EqualValues(t, promptTokens, actual.Outcome.PromptTokens, body)
			require.Equal(t, promptTokens, gjson.GetBytes(actual.Body, "usage.prompt_tokens").Int(), body)
			require.Equal(t, promptTokens+int64(actual.Outcome.CompletionTokens),
				gjson.GetBytes(actual.Body, "usage.total_tokens").Int(), body)
		}
	}
	invalid, _ := f.runChat(`{"model":"m"}`)
	require.EqualValues(t, 400, invalid.Outcome.BackendStatus)
}

func TestStoppedLlamaServerFailsItsUnaryRequests(t *testing.T) {
	t.Parallel()
	config, process := startLlamaServer(t)
	config.HangTimeout = time.Second
	f := startFixture(t, config, 2, 100*time.Millisecond)
	f.priority = protocol.PriorityConforming
	id := f.submitRequest(protocol.EndpointChatCompletions, llamaChat+`"max_tokens":60000,"verbose":true}`)
	require.Eventually(t, func() bool { return countBusySlots(t, f) > 0 }, time.Minute, 20*time.Millisecond)
	require.NoError(t, process.Signal(syscall.SIGTERM))
	result, _ := f.waitForResult(id)
	require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause)
	require.False(t, result.Outcome.Billed)
}

func TestImmediatelyReplacedLlamaServerFailsItsUnaryRequests(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "if the new server listens within two health checks", func(t *testing.T) {
		config, process := startLlamaServer(t)
		f := startFixture(t, config, 2, 100*time.Millisecond)
		f.priority = protocol.PriorityConforming
		id := f.submitRequest(protocol.EndpointChatCompletions, llamaChat+`"max_tokens":60000,"verbose":true}`)
		require.Eventually(t, func() bool { return countBusySlots(t, f) > 0 }, time.Minute, 20*time.Millisecond)
		require.NoError(t, process.Signal(syscall.SIGTERM))
		startLlamaServer(t, "--port", config.URL[strings.LastIndex(config.URL, ":")+1:])
		result, _ := f.waitForResult(id)
		require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause)
	})
}
