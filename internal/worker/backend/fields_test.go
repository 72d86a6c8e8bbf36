package backend

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

func TestOnlyListedFieldsAreForwarded(t *testing.T) {
	b := &Backend{config: Config{ExtraFields: []string{"custom"}}}
	const body = `{"store":true,"metadata":{"a":"b"},"service_tier":"priority","id_slot":1,"added_next_year":null,` +
		`"custom":1,"top_k":1,"stop_regex":["[0-9]+","a|b"],"embed_dtype":"float16"}`
	request, err := b.rewriteRequest(new(profile), &call{job: new(core.Job)}, []byte(body))
	require.NoError(t, err)
	require.Equal(t, `{"custom":1,"embed_dtype":"float16","stop_regex":["[0-9]+","a|b"],"top_k":1}`, string(request.body))
}

func TestFieldThatCannotBeForwardedIsRefusedByName(t *testing.T) {
	f := startFixture(t, startMock(t, func(http.ResponseWriter, *http.Request) {
		t.Error("the server got a refused request")
	}, nil), 1, 0)
	for fields, name := range map[string]string{
		`"kv_transfer_params":{}`: "kv_transfer_params", `"session_params":{}`: "session_params", `"lora":[]`: "lora",
		`"bootstrap_host":"a"`: "bootstrap_host", `"chat_template":"a"`: "chat_template", `"Tools":[]`: "Tools",
		`"custom_logit_processor":"a"`: "custom_logit_processor", `"added_next_year":false`: "added_next_year",
		`"stream":true,"stream_options":{"other":1}`: "stream_options.other",
		`"n_cmpl":2`: "n_cmpl", `"Max_Tokens":9`: "Max_Tokens", `"Priority":-9`: "Priority",
		`"encoding_format":"bytes"`:  "encoding_format",
		`"stop_regex":"(a|a)*b"`:     "stop_regex",
		`"stop_regex":["a",".*.*b"]`: "stop_regex",
	} {
		result, _ := f.runChat(`{` + fields + `}`)
		assert.EqualValues(t, http.StatusBadRequest, result.Outcome.BackendStatus, fields)
		assert.Equal(t, name, gjson.GetBytes(result.Body, "error.param").Str, fields)
		assert.Contains(t, gjson.GetBytes(result.Body, "error.message").Str, name)
	}
}

func TestMembersOfARequestTakeNoMemory(t *testing.T) {
	members := strings.Repeat(`"":null,"store":1,`, 100_000)
	body := []byte(`{` + members + `"stream_options":{` + members + `"include_usage":true}}`)
	byteCount := measureAllocatedBytes(func() {
		_, err := new(Backend).rewriteRequest(new(profile), &call{job: &core.Job{Stream: true}}, body)
		require.NoError(t, err)
	})
	require.Less(t, byteCount, 2*len(body))
}

func TestEachTenantHasItsOwnCacheSalt(t *testing.T) {
	f := startFixture(t, startMock(t, echoRequest, nil), 1, 0)
	salts := map[string]bool{}
	for range 2 {
		for _, f.tenant = range []protocol.TenantID{1, 2} {
			for _, body := range []string{`{}`, `{"cache_salt":"tenant-1"}`} {
				result, _ := f.runChat(body)
				salts[gjson.GetBytes(result.Body, "body.cache_salt").Str] = true
			}
		}
	}
	require.Len(t, salts, 4)
	require.NotContains(t, salts, "")
}

func TestLlamaServerReusesNoOtherTenantsPrompt(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, time.Second)
	for _, f.tenant = range []protocol.TenantID{1, 2} {
		result, _ := f.runChat(llamaChat + `"max_tokens":1,"cache_prompt":true}`)
		require.Equal(t, "0", gjson.GetBytes(result.Body, "timings.cache_n").Raw)
	}
}

func formatSchemaField(schema string) string {
	return `"response_format":{"type":"json_schema","json_schema":{"name":"x","schema":` + schema + `}}`
}

func formatPatternField(pattern string) string {
	return formatSchemaField(fmt.Sprintf(`{"type":"string","pattern":%q}`, pattern))
}

func TestLlamaServerSurvivesFatalInputs(t *testing.T) {
	t.Parallel()
	// With the test model's vocabulary, the server refuses any response_format after chatml's generation prompt.
	config, _ := startLlamaServer(t, "--override-kv", "tokenizer.ggml.add_bos_token=bool:false",
		"--jinja", "--chat-template", "{% for message in messages %}{{ message.content }}{% endfor %}")
	f := startFixture(t, config, 2, time.Second)
	const cycle = `{"allOf":[{"$ref":"#/$defs/a"}],"$defs":{"a":{"allOf":[{"$ref":"#/$defs/a"}]}}}`
	for _, fields := range []string{
		formatPatternField("^a|{2}$"), formatSchemaField(cycle),
		formatSchemaField(`{"$ref":"https://example.invalid/schema"}`), `"json_schema":` + cycle,
		`"tools":[{"type":"function","function":{"name":"f","parameters":` + cycle + `}}]`,
		`"mirostat":3`, `"ignore_eos":true,"json_schema":{"const":1}`, `"logit_bias":[[2,false]],"json_schema":{"const":1}`,
		formatSchemaField(`{"type":"integer","minimum":9,"maximum":1}`), formatPatternField("^a{5,1}$"),
		formatSchemaField(`{"type":["integer",{}],"exclusiveMinimum":1,"exclusiveMaximum":2}`),
		formatSchemaField(`{"type":"string","minLength":5,"maxLength":1}`),
		formatPatternField("^[z-a]$"), formatPatternField(`^[\u007a-\x61]$`),
		`"grammar":"root ::= \"\\x00\""`,
	} {
		result, _ := f.runChat(llamaChat + `"max_tokens":4,` + fields + `}`)
		require.NotContains(t, string(result.Body), "samplers", "the server has seen %s", fields)
		require.EqualValues(t, 400, result.Outcome.BackendStatus, fields)
		require.False(t, result.Outcome.Billed, fields)
	}
	for _, prompt := range []string{`""`, `[]`, `[[]]`, `["a",""]`, `[[""]]`, `{"prompt_string":""}`} {
		result, _ := f.waitForResult(f.submitRequest(protocol.EndpointCompletions, `{"n":2,"prompt":`+prompt+`}`))
		require.EqualValues(t, 400, result.Outcome.BackendStatus, prompt)
	}
	const tree = `{"$ref":"#/$defs/a","$defs":{"a":{"anyOf":[{"type":"null"},{"type":"array","items":{"$ref":"#/$defs/a"}}]}}}`
	for _, fields := range []string{
		`"json_schema":{"type":"string","pattern":"^([a-z\\]]+-?)*x{2,}(b|c*)?$"}`,
		`"json_schema":{"type":"number","exclusiveMinimum":0,"exclusiveMaximum":1}`,
		`"json_schema":{"properties":{"type":{"type":"integer","minimum":1,"maximum":1}}}`,
		`"json_schema":{"type":"string","pattern":"^.*$"}`, `"json_schema":` + tree, `"mirostat":0`, `"ignore_eos":true`,
	} {
		body := `{"prompt":"a","max_tokens":1,"temperature":0,` + fields + `}`
		result, _ := f.waitForResult(f.submitRequest(protocol.EndpointCompletions, body))
		assert.True(t, result.Outcome.Billed, "%s: %s", fields, result.Body)
	}
	for _, fields := range []string{
		formatPatternField(`^([a-z\]]+-?)*x{2,}(b|c*)?$`), formatPatternField("^.*$"), formatSchemaField(tree),
		`"mirostat":0`, `"ignore_eos":true`,
	} {
		result, _ := f.runChat(llamaChat + `"max_tokens":1,` + fields + `}`)
		assert.True(t, result.Outcome.Billed, "%s: %s", fields, result.Body)
	}
}

func TestLlamaServerGetsHarmlessInputs(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, time.Second)
	for _, fields := range []string{
		`"prompt":""`, `"prompt":["a",""],"n":2`, `"prompt":"a","grammar":""`, `"prompt":"a","mirostat":0.0`,
		`"prompt":"a","json_schema":{"type":"string","minLength":5,"maxLength":4294967295}`,
		`"prompt":"a","json_schema":{"type":"array","minItems":2,"maxItems":2147483648}`,
		`"prompt":"a","json_schema":{"type":"array","minItems":2,"maxItems":9007199254740991}`,
		`"prompt":"a","tool_choice":"none","tools":[{"function":{"parameters":{"pattern":"^\\p{L}+$"}}}]`,
	} {
		body := `{"max_tokens":1,"temperature":0,` + fields + `}`
		result, _ := f.waitForResult(f.submitRequest(protocol.EndpointCompletions, body))
		assert.True(t, result.Outcome.Billed, "%s: %s", fields, result.Body)
	}
	for _, fields := range []string{
		`"prompt":[]`, `"prompt":[[]],"n":2`, `"prompt":"a","mirostat":2.5`,
		`"prompt":"a","max_tokens":1,"json_schema":{"type":"string","pattern":"^(\\p{L}|*)$"}`,
	} {
		result, _ := f.waitForResult(f.submitRequest(protocol.EndpointCompletions, `{`+fields+`}`))
		assert.EqualValues(t, 400, result.Outcome.BackendStatus, fields)
	}
}

func TestOllamaGetsNoFatalSchemaInAnySpelling(t *testing.T) {
	const body = `{"response_format":{"Type":"json_schema","JSON_Schema":{"Schema":{"p\u0061ttern":"^a{5,1}$"}},"JSON_Schema":{}}}`
	_, err := new(Backend).rewriteRequest(&profile{progress: progressOllama}, &call{job: new(core.Job)}, []byte(body))
	require.ErrorContains(t, err, "the schema is invalid")
}

func TestShortSchemaGetsLittlePadding(t *testing.T) {
	body := []byte("{" + formatSchemaField(`{"type":"string"}`) + "}")
	request, err := new(Backend).rewriteRequest(&profile{progress: progressOllama}, &call{job: new(core.Job)}, body)
	assert.NoError(t, err)
	assert.Less(t, len(request.body), 1<<10)
}
