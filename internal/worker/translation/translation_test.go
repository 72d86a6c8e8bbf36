package translation_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/translation"
)

const responses, messages = protocol.EndpointResponses, protocol.EndpointMessages

// conversations has one conversation in both APIs, whose translation is conversationChat.
var conversations = map[protocol.Endpoint]string{
	responses: `{"model":"m","max_output_tokens":9,"instructions":"rule 1","store":true,"background":false,"top_k":4,
		"previous_response_id":null,"include":["reasoning.encrypted_content"],"reasoning":{"effort":"low"},"stop":["x"],
		"tools":[{"type":"function","name":"f","description":"d","parameters":{"type":"object"},"strict":true}],
		"tool_choice":{"type":"function","name":"f"},"parallel_tool_calls":false,
		"text":{"format":{"type":"json_schema","schema":{"type":"string"}}},"input":[
		{"role":"developer","content":"rule 2"},
		{"type":"message","role":"user","content":[{"type":"input_text","text":"look"},
			{"type":"input_image","image_url":"data:image/png;base64,AA"}]},
		{"type":"reasoning","id":"rs_1","summary":[],"content":[{"type":"reasoning_text","text":"hm\n"}]},
		{"role":"assistant","content":[{"type":"output_text","text":"calling"}]},
		{"type":"function_call","call_id":"c1","name":"f","arguments":"{\"a\":1}"},
		{"type":"function_call","call_id":"c2","name":"f","arguments":"{}"},
		{"type":"function_call_output","call_id":"c1","output":"one"},
		{"type":"function_call_output","call_id":"c2","output":[{"type":"input_text","text":"two"}]},
		{"role":"user","content":"next"}]}`,
	messages: `{"model":"m","max_tokens":9,"top_k":4,"stop_sequences":["x"],
		"system":[{"type":"text","text":"rule 1","cache_control":{"type":"ephemeral"}},{"type":"text","text":"rule 2"}],
		"tools":[{"name":"f","description":"d","input_schema":{"type":"object"},"strict":true}],
		"tool_choice":{"type":"tool","name":"f","disable_parallel_tool_use":true},
		"output_config":{"effort":"low","format":{"type":"json_schema","schema":{"type":"string"}}},"messages":[
		{"role":"user","content":[{"type":"text","text":"look"},
			{"type":"image","source":{"type":"base64","media_type":"image/png","data":"AA"}}]},
		{"role":"assistant","content":[{"type":"thinking","thinking":"hm\n","signature":"s"},{"type":"text","text":"calling"},
			{"type":"tool_use","id":"c1","name":"f","input":{"a":1}},{"type":"tool_use","id":"c2","name":"f","input":{}}]},
		{"role":"user","content":[{"type":"tool_result","tool_use_id":"c1","content":"one"},
			{"type":"tool_result","tool_use_id":"c2","content":[{"type":"text","text":"two"}]},
			{"type":"text","text":"next"}]}]}`,
}

const conversationChat = `{"model":"m","max_tokens":9,"top_k":4,"stop":["x"],"reasoning_effort":"low",
	"tools":[{"type":"function","function":{"name":"f","description":"d","parameters":{"type":"object"},"strict":true}}],
	"tool_choice":{"type":"function","function":{"name":"f"}},"parallel_tool_calls":false,
	"response_format":{"type":"json_schema","json_schema":{"name":"output","schema":{"type":"string"}}},"messages":[
	{"role":"system","content":[{"type":"text","text":"rule 1"},{"type":"text","text":"rule 2"}]},
	{"role":"user","content":[{"type":"text","text":"look"},
		{"type":"image_url","image_url":{"url":"data:image/png;base64,AA"}}]},
	{"role":"assistant","content":"calling","reasoning":"hm\n","reasoning_content":"hm\n","tool_calls":[
		{"id":"c1","type":"function","function":{"name":"f","arguments":"{\"a\":1}"}},
		{"id":"c2","type":"function","function":{"name":"f","arguments":"{}"}}]},
	{"role":"tool","tool_call_id":"c1","content":"one"},{"role":"tool","tool_call_id":"c2","content":"two"},
	{"role":"user","content":"next"}]}`

func TestConversationBecomesAChat(t *testing.T) {
	for endpoint, body := range conversations {
		chat, _, err := translation.TranslateRequest(endpoint, []byte(body), nil)
		require.NoError(t, err)
		require.JSONEq(t, conversationChat, string(chat))
	}
}

func formatRequest(endpoint protocol.Endpoint, fields string) []byte {
	return fmt.Appendf(nil, `{"model":"m",%q:[{"role":"user","content":"a"}]%s}`, endpoint.GetAPI().PromptField, fields)
}

func TestUnsupportedFieldsAreRefusedByName(t *testing.T) {
	// Most of these would change the size of the request after the gateway has counted it.
	common := []string{
		`"n":2`, `"best_of":2`, `"n_predict":999`, `"max_completion_tokens":999`, `"id_slot":1`, `"documents":["a"]`,
		`"functions":[]`, `"grammar":"a"`, `"tools":[{"type":"web_search"}]`, `"tools":{}`, `"tool_choice":{"type":"mcp"}`,
	}
	for endpoint, fields := range map[protocol.Endpoint][]string{
		responses: {
			`"max_tokens":999`, `"messages":[]`, `"previous_response_id":"r"`, `"b\u0061ckground":true`, `"truncation":"auto"`,
			`"top_logprobs":2`, `"include":["message.output_text.logprobs"]`, `"text":{"format":{"type":"grammar"}}`,
			`"input":[]`, `"input":[{"type":"item_reference","id":"msg_1"}]`, `"input":[{"id":"msg_1"}]`, `"input":[1]`,
			`"input":[{"role":"user","content":[{"type":"input_file","file_id":"f"}]}]`, `"instructions":1`,
			`"input":[{"role":"user","content":[{"type":"input_image","file_id":"f"}]}]`,
		},
		messages: {
			`"input":"a"`, `"container":"c"`, `"messages":[{"role":"tool","content":"a"}]`, `"messages":[{"role":"user"}]`,
			`"messages":[{"role":"user","content":[{"type":"document"}]}]`, `"system":[{"type":"image"}]`,
			`"messages":[{"role":"user","content":[{"type":"thinking","thinking":"a"}]}]`,
			`"messages":[{"role":"user","content":[{"type":"image","source":{"type":"file"}}]}]`,
			`"context_management":{"edits":[{"type":"compact_20260112"}]}`,
		},
	} {
		for _, field := range append(fields, common...) {
			_, _, err := translation.TranslateRequest(endpoint, formatRequest(endpoint, ","+field), nil)
			var refused *translation.FieldError
			require.ErrorAs(t, err, &refused, field)
			require.Equal(t, gjson.Get("{"+field+"}", "@keys.0").Str, refused.Name)
		}
		chat, _, err := translation.TranslateRequest(endpoint, formatRequest(endpoint, `,"own":1`), []string{"own"})
		require.NoError(t, err)
		require.Equal(t, "1", gjson.GetBytes(chat, "own").Raw)
	}
}

func newTranslator(t *testing.T, endpoint protocol.Endpoint, fields string) *translation.Translator {
	_, translator, err := translation.TranslateRequest(endpoint, formatRequest(endpoint, fields), nil)
	require.NoError(t, err)
	translator.ID, translator.Tokens = "1", core.Tokens{Prompt: 30, Cached: 20, Completion: 5}
	return translator
}

func translateChoice(t *testing.T, endpoint protocol.Endpoint, choice string) gjson.Result {
	body, err := newTranslator(t, endpoint, "").AppendResponse(nil, gjson.Parse(choice))
	require.NoError(t, err)
	require.True(t, json.Valid(body), "%s", body)
	return gjson.ParseBytes(body)
}

// encodeStream returns the text of a whole stream.
func encodeStream(t *testing.T, endpoint protocol.Endpoint, choices ...string) (_ string, err error) {
	translator := newTranslator(t, endpoint, "")
	var output []byte
	for _, choice := range choices {
		if output, err = translator.AppendEvents(output, gjson.Parse(choice)); err != nil {
			return "", err
		}
	}
	output, err = translator.AppendStreamEnd(output)
	return string(output) + endpoint.GetAPI().StreamEnd, err
}

// translateStream returns the data of the events that a client gets.
func translateStream(t *testing.T, endpoint protocol.Endpoint, choices ...string) (events []gjson.Result) {
	stream, err := encodeStream(t, endpoint, choices...)
	require.NoError(t, err)
	for event := range strings.SplitSeq(strings.TrimSuffix(stream, "\n\n"), "\n\n") {
		name, data, _ := strings.Cut(event, "\ndata: ")
		require.True(t, json.Valid([]byte(data)) && !strings.ContainsAny(data, "\r\n"), event)
		require.Equal(t, "event: "+gjson.Get(data, "type").Str, name)
		events = append(events, gjson.Parse(data))
	}
	return events
}

func TestUnaryResponses(t *testing.T) {
	const choice = `{"finish_reason":"tool_calls","message":{"content":"a\"","reasoning_content":"r","reasoning":"r",
		"tool_calls":[{"id":"c","function":{"name":"f","arguments":"{\"a\":1}"}}]}}`
	require.JSONEq(t, `{"id":"msg_1","type":"message","role":"assistant","model":"m","content":[
		{"type":"thinking","thinking":"r","signature":""},{"type":"text","text":"a\""},
		{"type":"tool_use","id":"c","name":"f","input":{"a":1}}],"stop_reason":"tool_use","stop_sequence":null,
		"usage":{"input_tokens":10,"cache_creation_input_tokens":0,"cache_read_input_tokens":20,"output_tokens":5}}`,
		translateChoice(t, messages, choice).Raw)
	require.JSONEq(t, `{"status":"completed","output":[
		{"id":"rs_1_0","status":"completed","type":"reasoning","summary":[],"content":[{"type":"reasoning_text","text":"r"}]},
		{"id":"msg_1_1","status":"completed","type":"message","role":"assistant",
			"content":[{"type":"output_text","annotations":[],"logprobs":[],"text":"a\""}]},
		{"id":"fc_1_2","status":"completed","type":"function_call","call_id":"c","name":"f","arguments":"{\"a\":1}"}],
		"usage":{"input_tokens":30,"input_tokens_details":{"cached_tokens":20},"output_tokens":5,
			"output_tokens_details":{"reasoning_tokens":0},"total_tokens":35}}`,
		translateChoice(t, responses, choice).Get("{status,output,usage}").Raw)
}

func TestEndsOfAnOutput(t *testing.T) {
	const partialCall = `"message":{"tool_calls":[{"id":"c","function":{"name":"f","arguments":"{\"a\":"}}]}}`
	require.JSONEq(t, `["incomplete","max_output_tokens","incomplete"]`,
		translateChoice(t, responses, `{"finish_reason":"length",`+partialCall).
			Get("[status,incomplete_details.reason,output.0.status]").Raw)
	require.JSONEq(t, `["max_tokens",{}]`,
		translateChoice(t, messages, `{"finish_reason":"length",`+partialCall).Get("[stop_reason,content.0.input]").Raw)
	_, err := newTranslator(t, messages, "").AppendResponse(nil, gjson.Parse(`{"finish_reason":"stop",`+partialCall))
	require.ErrorContains(t, err, "not a JSON object")
	_, err = encodeStream(
		t,
		messages,
		`{"finish_reason":"tool_calls",`+strings.Replace(partialCall, "message", "delta", 1),
	)
	require.ErrorContains(t, err, "not a JSON object")
	require.JSONEq(t, `["stop_sequence","x"]`, translateChoice(t, messages, `{"finish_reason":"stop","stop_reason":"x"}`).
		Get("[stop_reason,stop_sequence]").Raw)
}

func TestNoEventPrecedesTheFirstToken(t *testing.T) {
	for endpoint := range conversations {
		output, err := newTranslator(t, endpoint, "").AppendEvents(nil, gjson.Parse(`{"delta":{"role":"a","content":""}}`))
		require.NoError(t, err)
		require.Empty(t, output)
	}
}

func TestInterruptedToolCalls(t *testing.T) {
	const start = `{"delta":{"tool_calls":[{"index":%d,"function":{"name":"f","arguments":"{"}}]}}`
	const rest = `{"delta":{"tool_calls":[{"index":0,"function":{"arguments":"}"}}]}}`
	events := translateStream(t, responses, fmt.Sprintf(start, 0), `{"delta":{"content":"a"}}`, rest)
	require.JSONEq(t, `["{}","a"]`, events[len(events)-1].Get("response.output.[0.arguments,1.content.0.text]").Raw)

	_, err := encodeStream(t, responses, fmt.Sprintf(start, 0), rest, fmt.Sprintf(start, 1), rest)
	require.ErrorContains(t, err, "not a JSON object")
}

func translateRequest(t *testing.T, endpoint protocol.Endpoint, body string) gjson.Result {
	chat, _, err := translation.TranslateRequest(endpoint, []byte(body), nil)
	require.NoError(t, err, body)
	return gjson.ParseBytes(chat)
}

func TestOnlyTheFirstMessageHasTheSystemRole(t *testing.T) {
	chat := translateRequest(t, messages, `{"system":"a","messages":[{"role":"system","content":"b"},
		{"role":"user","content":"c"},{"role":"assistant","content":"d"},{"role":"system","content":"e"}]}`)
	require.JSONEq(t, `[["system","user","assistant","user"],"e"]`, chat.Get("[messages.#.role,messages.3.content]").Raw)
}

func TestEmptyUserMessageEndsThePreviousAnswer(t *testing.T) {
	chat := translateRequest(t, messages, `{"messages":[{"role":"assistant","content":"a"},{"role":"user","content":[]}]}`)
	require.JSONEq(t, `{"messages":[{"role":"assistant","content":"a"},{"role":"user","content":""}]}`, chat.Raw)
}

func TestPrefillOfSeveralBlocksIsOneString(t *testing.T) {
	chat := translateRequest(t, messages, `{"messages":[{"role":"user","content":"a"},
		{"role":"assistant","content":[{"type":"text","text":"b"},{"type":"text","text":"c"}]}]}`)
	require.JSONEq(t, `[true,"b\nc"]`, chat.Get("[continue_final_message,messages.1.content]").Raw)
}

func TestThinkingSetsTheSwitchOfEveryTemplate(t *testing.T) {
	for fields, expected := range map[string]string{
		`"thinking":{"type":"between_tools"}`:                          `{"enable_thinking":true,"thinking":true}`,
		`"thinking":{"type":"disabled"}`:                               `{"enable_thinking":false,"thinking":false}`,
		`"thinking":{"type":"enabled"},"chat_template_kwargs":{"a":1}`: `{"enable_thinking":true,"thinking":true,"a":1}`,
		`"chat_template_kwargs":{ },"thinking":{"type":"adaptive"}`:    `{"enable_thinking":true,"thinking":true}`,
	} {
		chat := translateRequest(t, messages, string(formatRequest(messages, ","+fields)))
		require.JSONEq(t, expected, chat.Get("chat_template_kwargs").Raw)
	}
}

func TestResponseRepeatsFieldsOnOneLineAndWithinALimit(t *testing.T) {
	translator := newTranslator(t, responses, ",\"metadata\":{\r\n\"a\":\"b\"},\"instructions\":\""+
		strings.Repeat("a", 1<<20)+`"`)
	events, err := translator.AppendStreamEnd(nil)
	require.NoError(t, err)
	output := string(events)
	require.Contains(t, output, `"metadata":{"a":"b"}`)
	require.NotContains(t, output, "instructions")
}

func FuzzTranslationYieldsValidJSON(f *testing.F) {
	for endpoint, body := range conversations {
		for seed := range uint64(8) {
			f.Add(endpoint == responses, body, generateOutput(rand.New(rand.NewPCG(seed, 0))).unary)
		}
	}
	f.Fuzz(func(t *testing.T, isResponses bool, body, choice string) {
		if !json.Valid([]byte(body)) || !gjson.Parse(body).IsObject() || !json.Valid([]byte(choice)) {
			return
		}
		endpoint := map[bool]protocol.Endpoint{true: responses, false: messages}[isResponses]
		chat, translator, err := translation.TranslateRequest(endpoint, []byte(body), nil)
		if err != nil {
			require.IsType(t, new(translation.FieldError), err)
			return
		}
		require.True(t, json.Valid(chat), "%s", chat)
		if response, err := translator.AppendResponse(nil, gjson.Parse(choice)); err == nil {
			require.True(t, json.Valid(response), "%s", response)
		}
		require.Nil(t, translation.CheckRequest(endpoint, []byte(body)))
		delta := strings.Replace(choice, "message", "delta", 1)
		if _, err := encodeStream(t, endpoint, delta, delta); err == nil {
			translateStream(t, endpoint, delta, delta)
		}
	})
}

func TestSecondTurnOfTheAISDKIsServedWithItsDefaults(t *testing.T) {
	knownbug.ExpectFailure(t, "refers to a stored item", func(t *testing.T) {
		id := translateChoice(t, responses, `{"message":{"content":"a"}}`).Get("output.0.id").Raw
		translateRequest(t, responses, `{"input":[{"role":"user","content":"a"},{"type":"item_reference","id":`+id+`},
			{"role":"user","content":"b"}]}`)
	})
}
