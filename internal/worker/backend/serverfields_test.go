package backend

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

var serverProfiles = map[string]*profile{
	"vLLM": {owner: "vllm"}, "SGLang": {owner: "sglang"}, "llama.cpp": {isLlamaCpp: true, embeddingSize: 64},
	"Ollama": {progress: progressOllama}, "unknown": {},
}

const (
	toolF, toolG = `{"type":"function","function":{"name":"f"}}`, `{"type":"function","function":{"name":"g"}}`
	toolsField   = `"tools":[` + toolF + `,` + toolG + `]`
)

func rewriteFields(b *Backend, server string, endpoint protocol.Endpoint, fields string) (rewrittenRequest, error) {
	job := &core.Job{Endpoint: endpoint.GetAPI().ServerEndpoint, TenantEndpoint: endpoint}
	return b.rewriteRequest(serverProfiles[server], &call{job: job}, []byte("{"+fields+"}"))
}

func TestIgnoredFieldIsReplacedByAnEquivalent(t *testing.T) {
	const thinkingOff = `"chat_template_kwargs":{"enable_thinking":false,"thinking":false}`
	for _, test := range []struct{ server, fields, expected string }{
		{"llama.cpp", toolsField + `,"tool_choice":` + toolG, `"tools":[` + toolG + `],"tool_choice":"required"`},
		{"vLLM", toolsField + `,"tool_choice":` + toolG, toolsField + `,"tool_choice":` + toolG},
		{"Ollama", toolsField + `,"tool_choice":"none"`, ``},
		{"Ollama", toolsField + `,"tool_choice":` + toolG, `"tools":[` + toolG + `]`},
		{"llama.cpp", `"dimensions":64,"verbosity":"low"`, `"verbosity":"low"`},
		{"Ollama", toolsField + `,"tool_choice":"auto","n":1,"top_k":-1`, toolsField},
		{"Ollama", thinkingOff, `"reasoning_effort":"none"`},
		{"Ollama", `"chat_template_kwargs":{"enable_thinking":true},"logit_bias":{ },"repeat_penalty":1.0`, ``},
		{"llama.cpp", `"reasoning_effort":"none"`, thinkingOff},
		{"llama.cpp", `"reasoning_effort":"low"`, `"chat_template_kwargs":{"reasoning_effort":"low"}`},
		{"vLLM", `"reasoning_effort":"none"`, `"reasoning_effort":"none"`},
		{"vLLM", `"repeat_penalty":1.1,"max_tokens":0`, `"repetition_penalty":1.1,"max_tokens":0`},
		{"vLLM", `"guided_regex":"a"`, `"guided_regex":"a","structured_outputs":{"regex":"a"}`},
		{"SGLang", `"n":2,"best_of":2`, `"n":2`},
		{"SGLang", `"include_stop_str_in_output":true`, `"no_stop_trim":true`},
		{"unknown", `"mirostat":1,"regex":"a"`, `"mirostat":1,"regex":"a"`},
	} {
		request, err := rewriteFields(new(Backend), test.server, protocol.EndpointChatCompletions, test.fields)
		require.NoError(t, err, test)
		assert.JSONEq(t, "{"+test.expected+"}", strings.Replace(string(request.body), `"cache_prompt":false,`, "", 1), test)
	}
}

func TestIgnoredFieldIsRefusedByName(t *testing.T) {
	for server, fields := range map[string][]string{
		"Ollama": {
			`"n":3`, `"max_tokens":0`, `"tool_choice":"required"`, `"logit_bias":{"1":5}`, `"chat_template_kwargs":{"a":1}`,
		},
		"llama.cpp": {`"max_tokens":0`, `"tool_choice":{"type":"allowed_tools"},` + toolsField, `"dimensions":4`},
		"vLLM":      {`"best_of":2`, `"regex":"a"`, `"functions":[{"name":"f"}]`, `"json_schema":{"type":"string"}`},
		"SGLang":    {`"guided_regex":"a"`, `"include_reasoning":false`, `"bad_words":["a"]`},
		"unknown":   {`"max_tokens":0`},
	} {
		for _, field := range fields {
			_, err := rewriteFields(new(Backend), server, protocol.EndpointChatCompletions, field)
			var refused *fieldError
			if assert.ErrorAs(t, err, &refused, "%s: %s", server, field) {
				assert.Equal(t, gjson.Get("{"+field+"}", "@keys.0").Str, refused.name)
			}
		}
	}
	_, err := rewriteFields(new(Backend), "Ollama", protocol.EndpointResponses, `"input":"a","max_output_tokens":0`)
	require.ErrorContains(t, err, `"max_output_tokens" must be at least 1`)
}

func TestExtraFieldIsForwardedToAnyServer(t *testing.T) {
	b := &Backend{config: Config{ExtraFields: []string{"top_k"}}}
	request, err := rewriteFields(b, "Ollama", protocol.EndpointChatCompletions, `"top_k":4`)
	require.NoError(t, err)
	require.JSONEq(t, `{"top_k":4}`, string(request.body))
}

func TestFieldSupportNamesOnlyForwardedFields(t *testing.T) {
	for name := range fieldSupport {
		assert.True(t, forwardedFields[name], name)
	}
	for name := range neutralValues {
		_, isListed := fieldSupport[name]
		assert.True(t, isListed || completionFieldSupport[name] != 0, name)
	}
}
