package conformance_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/openai/openai-go/v3/responses"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/testing/mockserver"
	"github.com/floorguard/floorguard/internal/testing/testenv"
	"github.com/floorguard/floorguard/internal/testing/tinymodel"
)

const (
	responsesPath, messagesPath = "/v1/responses", "/v1/messages"
	// scriptedWait exceeds the time after which a gateway writes a keepalive.
	scriptedWait = 17 * time.Second
)

// translatedBodies has the fields of a request for a count of tokens.
var translatedBodies = map[string]string{
	responsesPath: `"input":"hello there","max_output_tokens":%d`,
	messagesPath:  greeting + `"max_tokens":%d`,
}

func TestResponsesAndMessages(t *testing.T) {
	for name, start := range map[string]func(*testing.T) server{
		"simulator": nil, "scripted": startScriptedServer, "ollama": startOllama,
		"llama.cpp": func(t *testing.T) server { // With the space prefix, the tiny model can match no grammar.
			return startLlamaServerWithModel(t, tinymodel.BuildGGUF(),
				"--override-kv", "tokenizer.ggml.add_space_prefix=bool:false")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := pool{slots: serverSlots, capacityRPS: 100, floorRPS: 50, deadline: time.Minute}
			if start != nil {
				p.urls, p.workerFlags = []string{start(t).url}, []string{"--cancel-delay", "100ms"}
			}
			if name == "scripted" {
				p.slots *= 2
			}
			c := startCluster(t, p)
			c.runSubtest("openai-go", checkGoSDK)
			for path, fields := range translatedBodies {
				c.runSubtest("bills"+path, func(c *cluster) { checkTranslatedBills(c, path, fields) })
			}
			if name == "llama.cpp" {
				c.runSubtest("safeguards", checkTranslatedSafeguards)
			}
			c.runSubtest("node", func(c *cluster) {
				command := exec.CommandContext(c.Context(), testenv.RequireNodeModules(c, "../.."), "testdata/apis.test.js")
				command.Env = append(os.Environ(), "SERVER="+name, "API_KEY="+c.GetFile().APIKeys[assured],
					"BASE_URL="+c.GetFile().ListNodes(pki.RoleGateway)[0].URL)
				output, err := command.CombinedOutput()
				require.NoError(c, err, "%s", output)
			})
		})
	}
}

func checkGoSDK(c *cluster) {
	client := openai.NewClient(option.WithBaseURL(c.GetFile().ListNodes(pki.RoleGateway)[0].URL+"/v1"),
		option.WithAPIKey(c.GetFile().APIKeys[assured]))
	params := responses.ResponseNewParams{
		Model: publicModel, MaxOutputTokens: openai.Int(5), Temperature: openai.Float(0),
		Input: responses.ResponseNewParamsInputUnion{OfString: openai.String("Hello")},
	}
	response, err := client.Responses.New(c.Context(), params)
	require.NoError(c, err)
	require.NotEmpty(c, response.OutputText())
	stream := client.Responses.NewStreaming(c.Context(), params)
	var last responses.ResponseStreamEventUnion
	for stream.Next() {
		last = stream.Current()
	}
	require.NoError(c, stream.Err())
	require.Equal(c, response.OutputText(), last.Response.OutputText())
	require.EqualValues(c, 5, last.Response.Usage.OutputTokens)
}

// sendTranslated returns the whole body, or a stream up to its first delta if stopsEarly.
func (c *cluster) sendTranslated(path, fields, key string, stopsEarly bool) (reply, string) {
	body := fmt.Sprintf(`{"model":%q,"temperature":0,%s}`, publicModel, fields)
	response, err := c.sendHTTP(c.Context(), assured, http.MethodPost, path, body, http.Header{"Idempotency-Key": {key}})
	require.NoError(c, err)
	defer func() { _ = response.Body.Close() }()
	var text strings.Builder
	scanner := bufio.NewScanner(response.Body)
	for (!stopsEarly || !strings.Contains(text.String(), `"delta":`)) && scanner.Scan() {
		text.WriteString(scanner.Text() + "\n")
	}
	require.NoError(c, scanner.Err())
	return reply{status: response.StatusCode, header: response.Header}, text.String()
}

func checkTranslatedBills(c *cluster, path, format string) {
	chat := c.getBill(
		assured,
		c.requireCompletion(call{tenant: assured, path: chatPath, fields: greeting + `"max_tokens":7`}),
	)
	for _, stream := range []string{"", `,"stream":true`} {
		key, fields := uuid.NewString(), fmt.Sprintf(format, 7)+stream
		result, body := c.sendTranslated(path, fields, key, false)
		require.Equal(c, http.StatusOK, result.status, body)
		require.Equal(c, "assured", result.header.Get("Floorguard-Class"))
		require.Equal(c, chat, c.getBill(assured, result))
		replay, replayedBody := c.sendTranslated(path, fields, key, false)
		require.Equal(c, "true", replay.header.Get("Idempotent-Replayed"))
		require.Equal(c, body, replayedBody)
		conflict, _ := c.sendTranslated(chatPath, greeting+`"max_tokens":7`+stream, key, false)
		require.Equal(c, http.StatusUnprocessableEntity, conflict.status)
	}
	const limit = 10_000
	abandoned, _ := c.sendTranslated(path, fmt.Sprintf(format, limit)+`,"stream":true`, uuid.NewString(), true)
	charged := c.getBill(assured, abandoned)
	require.True(c, charged.isBilled && charged.promptTokens > 0 && charged.completionTokens > 0, "%+v", charged)
	require.Less(c, charged.completionTokens, limit)
}

// checkTranslatedSafeguards covers what llama.cpp's own /v1/responses and /v1/messages would bypass.
func checkTranslatedSafeguards(c *cluster) {
	for path, format := range translatedBodies {
		for range 2 {
			_, body := c.sendTranslated(path, fmt.Sprintf(format, 2), uuid.NewString(), false)
			cached := gjson.Get(body, "usage.[cache_read_input_tokens,input_tokens_details.cached_tokens]")
			require.Equal(c, "[0]", cached.Raw, body)
		}
	}
	result, body := c.sendTranslated(responsesPath,
		`"input":"a","ignore_eos":true,"text":{"format":{"type":"json_object"}}`, uuid.NewString(), false)
	require.Equal(c, http.StatusBadRequest, result.status, body)
	require.Contains(c, body, "ignore_eos")

	const prefill = `"max_tokens":3,"messages":[{"role":"user","content":"a"},{"role":"assistant","content":"START"}]`
	for _, stream := range []string{"", `,"stream":true`} {
		result, body := c.sendTranslated(messagesPath, prefill+stream, uuid.NewString(), false)
		require.Equal(c, http.StatusOK, result.status, body)
		require.NotContains(c, body, "START", "a message continues its prefill, and does not repeat it")
	}
}

// startScriptedServer is a mock of vLLM, except for the chats that scriptDeltas answers.
func startScriptedServer(t *testing.T) server {
	mock, _ := startMock(t, mockserver.Config{TokenInterval: time.Millisecond, Slots: 2 * serverSlots})
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // A truncated body matches no script.
		deltas, finishReason := scriptDeltas(gjson.ParseBytes(body))
		if deltas == nil {
			request.Body = io.NopCloser(bytes.NewReader(body))
			mock.ServeHTTP(writer, request)
			return
		}
		const usage = `"usage":{"prompt_tokens":3,"completion_tokens":2}`
		if !gjson.GetBytes(body, "stream").Bool() {
			_, _ = fmt.Fprintf(writer, `{"id":"c","choices":[{"index":0,"message":{"role":"assistant",%s},`+
				`"finish_reason":%q}],%s}`,
				strings.Join(deltas, ","), finishReason, usage)
			return
		}
		for _, delta := range deltas {
			_, _ = fmt.Fprintf(writer, `data: {"id":"c","choices":[{"index":0,"delta":{"role":"assistant",%s}}]}`+"\n\n", delta)
		}
		if finishReason != "" {
			_, _ = fmt.Fprintf(writer, `data: {"id":"c","choices":[{"index":0,"delta":{},"finish_reason":%q}],%s}`+
				"\n\ndata: [DONE]\n\n", finishReason, usage)
		}
	}))
	t.Cleanup(listener.Close)
	return server{url: listener.URL}
}

// scriptDeltas returns the members of each delta, or nil. Without a finishReason the stream is cut.
func scriptDeltas(chat gjson.Result) (deltas []string, finishReason string) {
	const toolCall = `"tool_calls":[{"index":0,"id":"call_1","function":{"name":"add","arguments":"{\"a\":41}"}}]`
	last := chat.Get("messages|@reverse|0")
	switch prompt := last.Get("content").Str; {
	case chat.Get("tools.0.function.name").Str == "step":
		return scriptStep(chat)
	case last.Get("tool_call_id").Str == "call_1" && chat.Get("messages|@reverse|1.tool_calls.0.id").Str == "call_1":
		return []string{`"content":` + last.Get("content").Raw}, "stop"
	case prompt == "reason":
		return []string{`"reasoning":"hm"`, toolCall}, "tool_calls"
	case chat.Get("tools.0.function.name").Str == "add":
		return []string{toolCall}, "tool_calls"
	case prompt == "fail":
		return []string{`"content":"partial"`}, ""
	case prompt == "wait":
		time.Sleep(scriptedWait)
		return []string{`"content":"late"`}, "stop"
	}
	return nil, ""
}

// scriptStep calls a tool three times, and then answers with the results and the reasoning that the chat still has.
func scriptStep(chat gjson.Result) (deltas []string, finishReason string) {
	results := chat.Get(`messages.#(role=="tool")#.content`).Array()
	if len(results) == 3 {
		return []string{fmt.Sprintf(`"content":"%s %d"`, results, chat.Get("messages.#.reasoning|#").Int())}, "stop"
	}
	deltas = []string{fmt.Sprintf(`"tool_calls":[{"index":0,"id":"call_%d","type":"function",`+
		`"function":{"name":"step","arguments":"{\"a\":%[1]d}"}}]`, len(results))}
	if chat.Get("messages.0.content").Str == "think" {
		deltas = append([]string{`"reasoning":"hm"`}, deltas...)
	}
	return deltas, "tool_calls"
}

func TestLlamaCppCallsToolsInBothAPIs(t *testing.T) {
	model := tinymodel.BuildFixedLogitGGUF(func(character int) float32 {
		if character == '<' { // It starts a call in toolTemplate, so the model calls until its token limit.
			return 40
		}
		return getLogit(character)
	})
	url := startLlamaServerWithModel(t, model, "--override-kv", "tokenizer.ggml.add_space_prefix=bool:false",
		"--jinja", "--chat-template", toolTemplate).url
	c := startCluster(t, pool{
		urls: []string{url}, slots: serverSlots, capacityRPS: 100, floorRPS: 50, deadline: time.Minute,
		workerFlags: []string{"--cancel-delay", "100ms"},
	})
	const schema = `{"type":"object","properties":{"color":{"enum":["red"]}},"required":["color"]}`
	const responsesFields = `"input":"a","max_output_tokens":200,"tool_choice":"required",` +
		`"tools":[{"type":"function","name":"f","strict":true,"parameters":` + schema + "}]"
	_, body := c.sendTranslated(responsesPath, responsesFields, uuid.NewString(), false)
	require.JSONEq(t, `{"color":"red"}`, gjson.Get(body, `output.#(name=="f").arguments`).Str, body)
	_, body = c.sendTranslated(responsesPath, responsesFields+`,"stream":true`, uuid.NewString(), false)
	_, terminal, _ := strings.Cut(body, "event: response.incomplete\ndata: ")
	require.JSONEq(t, `{"color":"red"}`, gjson.Get(terminal, `response.output.#(name=="f").arguments`).Str, body)
	_, body = c.sendTranslated(messagesPath, greeting+`"max_tokens":200,"tools":[{"name":"f","input_schema":`+schema+
		`}],"tool_choice":{"type":"any"}`, uuid.NewString(), false)
	require.JSONEq(
		t,
		`["max_tokens",{"color":"red"}]`,
		gjson.Get(body, `[stop_reason,content.#(name=="f").input]`).Raw,
		body,
	)
	// With this template, the server repeats its call whatever the request says.
	const singleCallFields, singleCall = responsesFields + `,"parallel_tool_calls":false`, `["{\"color\":\"red\"}"]`
	_, body = c.sendTranslated(responsesPath, singleCallFields, uuid.NewString(), false)
	require.JSONEq(t, singleCall,
		strings.ReplaceAll(gjson.Get(body, `output.#(name=="f")#.arguments`).Raw, " ", ""), body)
	_, body = c.sendTranslated(responsesPath, singleCallFields+`,"stream":true`, uuid.NewString(), false)
	_, terminal, _ = strings.Cut(body, "event: response.incomplete\ndata: ")
	require.JSONEq(t, singleCall,
		strings.ReplaceAll(gjson.Get(terminal, `response.output.#(name=="f")#.arguments`).Raw, " ", ""), body)
	_, body = c.sendTranslated(messagesPath, greeting+`"max_tokens":200,"tools":[{"name":"f","input_schema":`+schema+
		`}],"tool_choice":{"type":"any","disable_parallel_tool_use":true}`, uuid.NewString(), false)
	require.JSONEq(t, `["max_tokens",[{"color":"red"}]]`,
		gjson.Get(body, `[stop_reason,content.#(name=="f")#.input]`).Raw, body)
}
