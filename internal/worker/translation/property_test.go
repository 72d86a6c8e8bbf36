package translation_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func quoteText(text string) string { return string(gjson.AppendJSONString(nil, text)) }

// generatedOutput is one output of a chat, as the choice of a unary response and as those of a stream.
type generatedOutput struct {
	unary  string
	deltas []string
	// arguments are those of each call that is whole, as a client expects them.
	arguments []string
	isCut     bool
	// hasTextAfterCall says that a delta with text follows the start of a call.
	hasTextAfterCall bool
}

type outputGenerator struct{ *rand.Rand }

func (g outputGenerator) generateText() (text string) {
	for range g.IntN(4) {
		text += []string{"a", " ", "\n\n", `"`, "\r", "é😀", "}", "data: ", `\`}[g.IntN(9)]
	}
	return text
}

// splitText returns deltas with fragments of text, which may be empty, in the place of the %s in format.
func (g outputGenerator) splitText(format, text string) (deltas []string) {
	for runes := []rune(text); len(runes) > 0; {
		count := g.IntN(len(runes) + 1)
		deltas = append(deltas, `{"delta":{`+fmt.Sprintf(format, quoteText(string(runes[:count])))+"}}")
		runes = runes[count:]
	}
	return deltas
}

// interleaveDeltas keeps the order within each list, and that of the lists' starts.
func (g outputGenerator) interleaveDeltas(lists [][]string) (deltas []string) {
	for startedCount := 0; len(lists) > 0; {
		index := g.IntN(min(startedCount+1, len(lists)))
		deltas, lists[index], startedCount = append(deltas, lists[index][0]), lists[index][1:], max(startedCount, index+1)
		if len(lists[index]) == 0 {
			lists, startedCount = slices.Delete(lists, index, index+1), startedCount-1
		}
	}
	return deltas
}

// generateOutput includes what real servers do: calls without arguments or an ID, white space around arguments, a
// name that is repeated in a last delta, and calls that are interleaved with each other or with the text.
func generateOutput(random *rand.Rand) (output generatedOutput) {
	g := outputGenerator{random}
	reasoning, text := g.generateText(), g.generateText()
	finishReason := []string{"stop", "tool_calls", "length", "content_filter"}[g.IntN(4)]
	output.isCut = finishReason == "length" || finishReason == "content_filter"
	lists := [][]string{append([]string{`{"delta":{"role":"assistant"}}`}, g.splitText(`"content":%s`, text)...)}
	if len(lists[0]) > 1 { // The text starts before the calls, as in a unary response.
		text = "a" + text
		lists[0][0] = `{"delta":{"content":"a"}}`
	}
	var calls []string
	for index, callCount := 0, g.IntN(4); index < callCount; index++ {
		arguments := []string{"", "{}", `{"a":[` + quoteText(g.generateText()) + `, {}]}`}[g.IntN(3)]
		if output.isCut && index == callCount-1 && (arguments == "" || g.IntN(2) == 0) {
			arguments = strings.TrimSuffix(arguments, "}")
		} else {
			output.arguments = append(output.arguments, cmp.Or(arguments, "{}"))
			arguments = []string{"", " "}[g.IntN(2)] + arguments + []string{"", "\n"}[g.IntN(2)]
		}
		start := fmt.Sprintf(`{"index":%d,%s"function":{"name":"f%d"`, index,
			[]string{"", `"id":"same",`, fmt.Sprintf(`"id":"c%d",`, index)}[g.IntN(3)], g.IntN(2))
		calls = append(calls, start+`,"arguments":`+quoteText(arguments)+"}}")
		list := append([]string{`{"delta":{"tool_calls":[` + start + "}}]}}"},
			g.splitText(fmt.Sprintf(`"tool_calls":[{"index":%d,"function":{"arguments":%%s}}]`, index), arguments)...)
		if g.IntN(3) == 0 {
			list = append(list, list[0])
		}
		lists = append(lists, list)
	}
	output.deltas = g.splitText(`"reasoning":%s`, reasoning)
	if g.IntN(2) == 0 {
		output.deltas = append(output.deltas, g.interleaveDeltas(lists)...)
	} else {
		output.deltas = append(output.deltas, slices.Concat(lists...)...)
	}
	_, afterCall, _ := strings.Cut(strings.Join(output.deltas, ""), `{"tool_calls":`)
	output.hasTextAfterCall = strings.Contains(strings.ReplaceAll(afterCall, `{"content":""}`, ""), `{"content":`)
	finish := `"finish_reason":"` + finishReason + `"}`
	output.deltas = append(output.deltas, "{"+finish)
	output.unary = `{"message":{"reasoning":` + quoteText(reasoning) + `,"content":` + quoteText(text) +
		`,"tool_calls":[` + strings.Join(calls, ",") + "]}," + finish
	return output
}

// accumulateResponse checks that the events of the Responses API add up to their last, and returns its response.
func accumulateResponse(t *testing.T, events []gjson.Result) gjson.Result {
	require.Equal(t, "response.created", events[0].Get("type").Str)
	response, texts, doneCount := events[len(events)-1].Get("response"), map[string]string{}, 0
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
	return response
}

// accumulateMessage returns the message of a client that takes a block's text and signature only from its deltas.
func accumulateMessage(t *testing.T, events []gjson.Result) gjson.Result {
	var eventTypes strings.Builder
	var blocks []map[string]any
	var arguments string
	for _, event := range events {
		eventType := strings.TrimPrefix(event.Get("type").Str, "content_block_")
		eventTypes.WriteString(eventType + " ")
		if eventType == "start" {
			blocks, arguments = append(blocks, event.Get("content_block").Value().(map[string]any)), ""
			delete(blocks[len(blocks)-1], "signature")
		} else if eventType != "delta" && eventType != "stop" {
			continue
		}
		require.EqualValues(t, len(blocks)-1, event.Get("index").Int())
		block := blocks[len(blocks)-1]
		for _, name := range []string{"text", "thinking", "signature"} {
			if delta := event.Get("delta." + name); delta.Exists() {
				earlier, _ := block[name].(string)
				block[name] = earlier + delta.Str
			}
		}
		if arguments += event.Get("delta.partial_json").Str; eventType == "stop" && json.Valid([]byte(arguments)) {
			block["input"] = json.RawMessage(arguments)
		}
	}
	require.Regexp(t, "^message_start (start (delta )*stop )*message_delta message_stop $", eventTypes.String())
	message := events[0].Get("message").Value().(map[string]any)
	end := events[len(events)-2]
	message["content"], message["usage"] = append([]map[string]any{}, blocks...), end.Get("usage").Value()
	message["stop_reason"] = end.Get("delta.stop_reason").Value()
	encoded, err := json.Marshal(message)
	require.NoError(t, err)
	return gjson.ParseBytes(encoded)
}

// joinTextItems appends the text of each later item of response to its first text item, removes those items, and
// renumbers the IDs of the others.
func joinTextItems(response gjson.Result) map[string]any {
	joined := response.Value().(map[string]any)
	field := "content"
	if response.Get("output").Exists() {
		field = "output"
	}
	items := []any{}
	var firstPart map[string]any
	for _, element := range joined[field].([]any) {
		item := element.(map[string]any)
		if item["type"] == "message" || item["type"] == "text" {
			part := item
			if parts, hasParts := item["content"].([]any); hasParts {
				part = parts[0].(map[string]any)
			}
			if firstPart != nil {
				firstPart["text"] = firstPart["text"].(string) + part["text"].(string)
				continue
			}
			firstPart = part
		}
		if field == "output" {
			item["id"] = fmt.Sprint(strings.TrimRight(item["id"].(string), "0123456789"), len(items))
		}
		items = append(items, item)
	}
	joined[field] = items
	return joined
}

// translateNextTurn returns the assistant's message in the chat that has the response as input. Its text is joined,
// because a stream begins a new item for text that follows a call.
func translateNextTurn(t *testing.T, endpoint protocol.Endpoint, response gjson.Result) map[string]any {
	input := `{"role":"assistant","content":` + response.Get("content").Raw + "}"
	if endpoint == responses {
		input = strings.TrimSuffix(response.Get("output").Raw[1:], "]")
	}
	if input == "" {
		return nil
	}
	body := fmt.Sprintf(`{%q:[{"role":"user","content":"a"},%s,{"role":"user","content":"b"}]}`,
		endpoint.GetAPI().PromptField, input)
	source := translateRequest(t, endpoint, body).Get("messages.1")
	if source.Get("role").Str != "assistant" {
		return nil
	}
	message, text := source.Value().(map[string]any), ""
	for _, part := range source.Get("content").ForEach {
		text += part.Str + part.Get("text").Str
	}
	message["content"] = text
	for index, call := range source.Get("tool_calls.#.function.arguments").Array() {
		if json.Valid([]byte(call.Str)) {
			message["tool_calls"].([]any)[index].(map[string]any)["function"].(map[string]any)["arguments"] =
				gjson.Parse(call.Str).Value()
		}
	}
	return message
}

func TestStreamsAddUpToTheUnaryResponse(t *testing.T) {
	for seed := range uint64(1000) {
		output := generateOutput(rand.New(rand.NewPCG(seed, 0)))
		description := fmt.Sprintf("seed %d: %s", seed, strings.Join(output.deltas, "\n"))
		for endpoint, accumulate := range map[protocol.Endpoint]func(*testing.T, []gjson.Result) gjson.Result{
			responses: accumulateResponse, messages: accumulateMessage,
		} {
			unary := translateChoice(t, endpoint, output.unary)
			streamed := accumulate(t, translateStream(t, endpoint, output.deltas...))
			if !output.hasTextAfterCall {
				require.JSONEq(t, unary.Raw, streamed.Raw, description)
			}
			require.Equal(t, unary.Value(), joinTextItems(streamed), description)
			next := translateNextTurn(t, endpoint, unary)
			require.Equal(t, next, translateNextTurn(t, endpoint, streamed), description)

			calls, _ := next["tool_calls"].([]any)
			callIDs := map[any]bool{}
			for index, expected := range output.arguments {
				call := calls[index].(map[string]any)
				require.Equal(t, gjson.Parse(expected).Value(), call["function"].(map[string]any)["arguments"], description)
				callIDs[call["id"]] = true
			}
			require.Len(t, callIDs, len(output.arguments), description)
			require.True(t, len(calls) == len(output.arguments) || output.isCut, description)
		}
	}
}
