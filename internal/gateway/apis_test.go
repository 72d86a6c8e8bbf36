package gateway

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/translation"
)

func TestAPIsNameOnlyFieldsWithOneSpelling(t *testing.T) {
	for _, api := range protocol.APIs {
		for _, name := range slices.Concat(api.LimitFields, api.ChoiceFields, []string{api.PromptField, api.SystemField}) {
			require.True(t, name == "" || findField(name) >= 0, "%s of %s", name, api.Path)
		}
	}
}

// Each TEXT is a prompt that the model reads, so one that the gateway missed would evade max_request_tokens.
func TestTranslatedRequestHasTheSizeOfItsChat(t *testing.T) {
	const textTokens = 1000
	for endpoint, template := range map[protocol.Endpoint]string{
		protocol.EndpointResponses: `{"model":"m","max_output_tokens":70,"instructions":TEXT,
			"tools":[{"type":"function","name":"f","description":TEXT,"parameters":{"title":TEXT}}],"input":[
			{"role":"user","content":TEXT},{"type":"reasoning","content":[{"type":"reasoning_text","text":TEXT}]},
			{"type":"function_call","call_id":TEXT,"name":"f","arguments":TEXT},
			{"type":"function_call_output","call_id":"c","output":[{"type":"input_text","text":TEXT}]},
			{"role":"user","content":[{"type":"input_text","text":TEXT},{"type":"input_image","image_url":TEXT}]}]}`,
		protocol.EndpointMessages: `{"model":"m","max_tokens":70,"system":[{"type":"text","text":TEXT}],
			"tools":[{"name":"f","description":TEXT,"input_schema":{"title":TEXT}}],"messages":[
			{"role":"user","content":TEXT},{"role":"assistant","content":[{"type":"thinking","thinking":TEXT,"signature":TEXT},
			{"type":"tool_use","id":"c","name":"f","input":{"a":TEXT}}]},
			{"role":"user","content":[{"type":"tool_result","tool_use_id":TEXT,"content":TEXT},{"type":"text","text":TEXT},
			{"type":"image","source":{"type":"base64","media_type":"image/png","data":TEXT}}]}]}`,
	} {
		body := []byte(strings.ReplaceAll(template, "TEXT", `"`+strings.Repeat("a ", textTokens)+`"`))
		summary, failure := summarizeBody(body, endpoint)
		require.Nil(t, failure)
		chatBody, _, err := translation.TranslateRequest(endpoint, body, nil)
		require.NoError(t, err)
		// A server reads only one of the two names of the reasoning.
		chatBody = bytes.Replace(chatBody, []byte(`"reasoning":`), []byte(`"unread":`), 1)
		chat, failure := summarizeBody(chatBody, protocol.EndpointChatCompletions)
		require.Nil(t, failure)
		require.InDelta(t, 9*textTokens, summary.size.PromptTokens, 10)
		require.InDelta(t, chat.size.PromptTokens, summary.size.PromptTokens, 10)
		require.EqualValues(t, textTokens, summary.size.EarlierReasoningTokens)
		require.EqualValues(t, 70, summary.size.MaxTokens)
		require.EqualValues(t, 1, summary.size.GetSequences())
	}
}

func TestStatefulFieldsAreRefusedBeforeAdmission(t *testing.T) {
	for _, endpoint := range []protocol.Endpoint{protocol.EndpointResponses, protocol.EndpointMessages} {
		api := endpoint.GetAPI()
		for _, name := range api.StatefulFields {
			start := `{"model":"m","` + api.PromptField + `":[{"role":"user","content":"a"}],"` + name + `":`
			_, failure := summarizeBody([]byte(start+`"x"}`), endpoint)
			require.NotNil(t, failure, name)
			require.Equal(t, name, failure.param)
			for _, unset := range []string{"null", "false"} {
				_, failure = summarizeBody([]byte(start+unset+"}"), endpoint)
				require.Nil(t, failure, name)
			}
		}
	}
}

func TestPrefixHashesStartWithTheSystemPrompt(t *testing.T) {
	hash := func(system, user string) protocol.PrefixHashes {
		summary, failure := summarizeBody([]byte(`{"model":"m","input":"`+strings.Repeat(user, 3*protocol.MinPrefixBytes)+
			`","instructions":"`+strings.Repeat(system, 3*protocol.MinPrefixBytes/2)+`"}`), protocol.EndpointResponses)
		require.Nil(t, failure)
		return hashPrefixes([]byte("key"), &summary)
	}
	base, otherUser, otherSystem := hash("a", "b"), hash("a", "c"), hash("c", "b")
	require.Equal(t, 3, base.GetCount())
	for index := range base.GetCount() {
		isWithinSystem := base.GetPrefixBytes(index) == protocol.MinPrefixBytes
		require.Equal(t, isWithinSystem, base.Hashes[index] == otherUser.Hashes[index])
		require.NotEqual(t, base.Hashes[index], otherSystem.Hashes[index])
	}
}

// listDispatchedEvents returns the data of the events that a client parses.
func listDispatchedEvents(t *testing.T, body []byte) (events []gjson.Result) {
	texts := bytes.Split(body, eventEnd)
	for _, text := range texts[:len(texts)-1] {
		_, data, _ := bytes.Cut(text, []byte("data: "))
		require.True(t, json.Valid(data), "%.200s", text)
		events = append(events, gjson.ParseBytes(data))
	}
	return events
}

func TestTerminalEventWaitsForTheCommit(t *testing.T) {
	for endpoint, terminalType := range map[protocol.Endpoint]string{
		protocol.EndpointResponses: "response.completed", protocol.EndpointMessages: "message_stop",
	} {
		for _, textBytes := range []int{1, 3 * maxPartialEventBytes} {
			body := `{"model":"m","` + endpoint.GetAPI().PromptField + `":[{"role":"user","content":"a"}]}`
			_, translator, err := translation.TranslateRequest(endpoint, []byte(body), nil)
			require.NoError(t, err)
			choice := gjson.Parse(`{"delta":{"content":"` + strings.Repeat("a", textBytes) + `"},"finish_reason":"stop"}`)
			output, err := translator.AppendEvents(nil, choice)
			require.NoError(t, err)
			output, err = translator.AppendStreamEnd(output)
			require.NoError(t, err)
			for _, cause := range []protocol.Code{protocol.CodeNone, protocol.CodeWorkerLost} {
				x, recorder := newRecordedStream()
				x.Endpoint = endpoint
				for block := range slices.Chunk(output, protocol.OutputBlockBytes) {
					x.writeEvents(block)
				}
				before := listDispatchedEvents(t, recorder.body)
				require.NotEqual(t, terminalType, before[len(before)-1].Get("type").Str)
				if cause == protocol.CodeNone {
					x.completeStream()
				} else {
					x.writeError(&x.gateway.scratch, errorsByCause[cause])
				}
				after := listDispatchedEvents(t, recorder.body)
				require.NotEqual(t, recorder.isEnded, recorder.isAborted)
				last := after[len(after)-1]
				switch {
				case recorder.isAborted:
					require.True(t, cause != protocol.CodeNone && textBytes > maxPartialEventBytes)
					require.Len(t, after, len(before))
				case cause == protocol.CodeNone:
					require.Equal(t, terminalType, last.Get("type").Str)
				default:
					require.Equal(t, "error", last.Get("type").Str)
					require.Equal(t, "worker_lost", last.Get("error.code").Str)
				}
				if endpoint == protocol.EndpointResponses {
					require.EqualValues(t, len(after)-1, last.Get("sequence_number").Int())
				}
			}
		}
	}
}

func TestRequestThatNoWorkerServesIsRefusedBeforeAdmission(t *testing.T) {
	const prompt = `[{"role":"user","content":"a"}]`
	for _, test := range []struct {
		endpoint      protocol.Endpoint
		fields, param string
	}{
		{protocol.EndpointResponses, `"input":"a","tools":[{"type":"web_search"}]`, "tools"},
		{protocol.EndpointResponses, `"input":[{"type":"item_reference","id":"a"}]`, "input"},
		{protocol.EndpointResponses, `"input":"a","tool_choice":"required"`, "tool_choice"},
		{protocol.EndpointMessages, `"messages":[{"role":"user","content":[{"type":"document"}]}]`, "messages"},
		{protocol.EndpointChatCompletions, `"messages":` + prompt + `,"stop_regex":"(a+)+"`, "stop_regex"},
		{protocol.EndpointEmbeddings, `"input":"a","encoding_format":"bytes"`, "encoding_format"},
		// A worker may list an unknown field in --backend-extra-fields.
		{protocol.EndpointMessages, `"messages":` + prompt + `,"own":1`, ""},
	} {
		_, failure := summarizeBody([]byte(`{"model":"m",`+test.fields+"}"), test.endpoint)
		if test.param == "" {
			require.Nil(t, failure)
			continue
		}
		require.NotNil(t, failure, test.fields)
		require.Equal(t, []string{"invalid_request", test.param}, []string{failure.code, failure.param})
	}
}

func BenchmarkSummarizeMessages(b *testing.B) {
	const turn = `{"role":"assistant","content":[{"type":"tool_use","id":"c","name":"f","input":{"a":1}}]},` +
		`{"role":"user","content":[{"type":"tool_result","tool_use_id":"c","content":TEXT}]},`
	for name, messages := range map[string]string{
		"small": "",
		"agent": strings.Repeat(strings.Replace(turn, "TEXT", `"`+strings.Repeat("some text ", 400)+`"`, 1), 100),
		"items": strings.Repeat(`{"role":"user","content":""},{"role":"assistant","content":""},`, 15_000),
		"image": `{"role":"user","content":[{"type":"image","source":{"type":"base64","media_type":"image/png","data":"` +
			strings.Repeat("QUJD", 250_000) + `"}}]},`,
	} {
		body := []byte(`{"model":"m","max_tokens":9,"messages":[` + messages + `{"role":"user","content":"Hello"}]}`)
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(body)))
			b.ReportAllocs()
			for b.Loop() {
				if _, failure := summarizeBody(body, protocol.EndpointMessages); failure != nil {
					b.Fatal(failure.message)
				}
			}
		})
	}
}
