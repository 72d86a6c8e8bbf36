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

// translateStream returns the data of the events that a client gets.
func translateStream(t *testing.T, endpoint protocol.Endpoint, choices ...string) (events []gjson.Result) {
	translator := newTranslator(t, endpoint, "")
	var output []byte
	for _, choice := range choices {
		var err error
		output, err = translator.AppendEvents(output, gjson.Parse(choice))
		require.NoError(t, err)
	}
	stream := string(translator.AppendStreamEnd(output)) + endpoint.GetAPI().StreamEnd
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

	translator := newTranslator(t, responses, "")
	for index := range 2 {
		_, err := translator.AppendEvents(nil, gjson.Parse(fmt.Sprintf(start, index)))
		require.NoError(t, err)
	}
	_, err := translator.AppendEvents(nil, gjson.Parse(rest))
	require.ErrorContains(t, err, "continues a tool call")
}

// generateOutput returns a random output as the choice of a unary response, and as those of a stream.
func generateOutput(random *rand.Rand) (unary string, deltas []string) {
	quote := func(text string) string { return string(gjson.AppendJSONString(nil, text)) }
	addDeltas := func(format string, fragments ...string) string {
		for _, fragment := range fragments {
			deltas = append(deltas, `{"delta":{`+fmt.Sprintf(format, quote(fragment))+"}}")
		}
		return quote(strings.Join(fragments, ""))
	}
	generateText := func() (fragments []string) {
		for range random.IntN(4) {
			fragments = append(fragments, []string{"a", " ", "\n\n", `"`, "\r", "é😀", "", "data: ", `\`}[random.IntN(9)])
		}
		return fragments
	}
	unary = `{"message":{"reasoning":` + addDeltas(`"reasoning":%s`, generateText()...)
	unary += `,"content":` + addDeltas(`"content":%s`, generateText()...)
	var calls []string
	for index := range random.IntN(3) {
		start := fmt.Sprintf(`{"index":%d,"id":"c%[1]d","function":{"name":"f"`, index)
		deltas = append(deltas, `{"delta":{"tool_calls":[`+start+"}}]}}")
		format := fmt.Sprintf(`"tool_calls":[{"index":%d,"function":{"arguments":%%s}}]`, index)
		arguments := addDeltas(format, `{"a":`, quote(strings.Join(generateText(), "")), "}")
		calls = append(calls, start+`,"arguments":`+arguments+"}}")
	}
	finish := `"finish_reason":"` + []string{"stop", "length", "content_filter"}[random.IntN(3)] + `"}`
	return unary + `,"tool_calls":[` + strings.Join(calls, ",") + "]}," + finish, append(deltas, "{"+finish)
}

func TestStreamsAddUpToTheUnaryResponse(t *testing.T) {
	for seed := range uint64(300) {
		unary, deltas := generateOutput(rand.New(rand.NewPCG(seed, 0)))

		response, events := translateChoice(t, responses, unary), translateStream(t, responses, deltas...)
		require.Equal(t, "response.created", events[0].Get("type").Str)
		require.JSONEq(t, response.Raw, events[len(events)-1].Get("response").Raw, "seed %d", seed)
		texts, doneCount := map[string]string{}, 0
		for index, event := range events {
			require.EqualValues(t, index, event.Get("sequence_number").Int())
			texts[event.Get("item_id").Str] += event.Get("delta").Str
			if event.Get("type").Str == "response.output_item.done" {
				require.JSONEq(t, response.Get("output."+event.Get("output_index").Raw).Raw, event.Get("item").Raw)
				doneCount++
			}
		}
		require.EqualValues(t, response.Get("output.#").Int(), doneCount)
		for _, item := range response.Get("output").Array() {
			require.Equal(t, item.Get("content.0.text").Str+item.Get("arguments").Str, texts[item.Get("id").Str])
		}

		message, events := translateChoice(t, messages, unary), translateStream(t, messages, deltas...)
		var eventTypes strings.Builder
		clear(texts)
		for _, event := range events {
			eventTypes.WriteString(strings.TrimPrefix(event.Get("type").Str, "content_block_") + " ")
			texts[event.Get("index").Raw] += event.Get("delta.[text,thinking,partial_json].0").Str
		}
		require.Regexp(t, "^message_start (start (delta )+stop )*message_delta message_stop $", eventTypes.String())
		for index, block := range message.Get("content").Array() {
			require.Equal(t, block.Get("text").Str+block.Get("thinking").Str+block.Get("input").Raw, texts[fmt.Sprint(index)])
		}
		require.Equal(t, message.Get("[stop_reason,usage]").Raw, events[len(events)-2].Get("[delta.stop_reason,usage]").Raw)
	}
}

func TestResponseRepeatsFieldsOnOneLineAndWithinALimit(t *testing.T) {
	translator := newTranslator(t, responses, ",\"metadata\":{\r\n\"a\":\"b\"},\"instructions\":\""+
		strings.Repeat("a", 1<<20)+`"`)
	output := string(translator.AppendStreamEnd(nil))
	require.Contains(t, output, `"metadata":{"a":"b"}`)
	require.NotContains(t, output, "instructions")
}

func FuzzTranslationYieldsValidJSON(f *testing.F) {
	unary, _ := generateOutput(rand.New(rand.NewPCG(3, 0)))
	for endpoint, body := range conversations {
		f.Add(endpoint == responses, body, unary)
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
		translateStream(t, endpoint, strings.Replace(strings.ReplaceAll(choice, "arguments", "a"), "message", "delta", 1))
	})
}
