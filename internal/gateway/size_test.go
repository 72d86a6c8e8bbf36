package gateway

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestMaxTokensCountsEveryGeneratedSequence(t *testing.T) {
	for fields, expected := range map[string]uint32{
		`"prompt":"a"`:                   10,
		`"prompt":[]`:                    10,
		`"prompt":[1,2,3]`:               10,
		`"prompt":["a","b","c"]`:         30,
		`"prompt":[[1,2],[3]],"n":2`:     40,
		`"prompt":"a","n":2,"best_of":5`: 50,
	} {
		summary, failure := summarizeBody([]byte(`{"model":"m","max_tokens":10,`+fields+`}`), protocol.EndpointCompletions)
		require.Nil(t, failure, fields)
		require.Equal(t, expected, summary.size.MaxTokens, fields)
		require.Equal(t, expected/10, summary.size.GetSequences(), fields)
	}
}

func TestSequencesAreCountedUpToTheLimit(t *testing.T) {
	formatList := func(count int) string { return "[" + strings.Repeat(`"a",`, count-1) + `"a"]` }
	for _, test := range []struct {
		endpoint protocol.Endpoint
		fields   string
		// expected is 0 for a refusal.
		expected uint32
	}{
		{protocol.EndpointEmbeddings, `"input":[1,2,3],"n":4`, 1},
		{protocol.EndpointEmbeddings, `"input":` + formatList(4096), 1},
		{protocol.EndpointCompletions, `"prompt":` + formatList(4096), 4096},
		{protocol.EndpointEmbeddings, `"input":` + formatList(4097), 0},
		{protocol.EndpointCompletions, `"n":2,"prompt":` + formatList(2049), 0},
		{protocol.EndpointChatCompletions, `"n":4097,"messages":[]`, 0},
	} {
		summary, failure := summarizeBody([]byte(`{"model":"m",`+test.fields+`}`), test.endpoint)
		if test.expected == 0 {
			require.NotNil(t, failure, "%.40s", test.fields)
			require.Contains(t, failure.message, "at most 4096")
		} else {
			require.Nil(t, failure)
			require.Equal(t, test.expected, summary.size.GetSequences())
		}
	}
}

func TestPromptTokensCountContentAndNoEncoding(t *testing.T) {
	media := strings.Repeat("QUJD", 25_000)
	formatMessage := func(content string) string { return `"messages":[{"role":"user","content":` + content + `}]` }
	formatText := func(unit string, count int) string { return formatMessage(`"` + strings.Repeat(unit, count) + `"`) }
	for _, test := range []struct {
		fields   string
		expected uint32
	}{
		{`"prompt":[` + strings.Repeat("128000, ", 4999) + `1 ]`, 5000},
		{`"prompt":[[1,2],[3]],"n":4`, 3},
		{`"prompt":["one two","three"]`, 3},
		{`"input":["one two","three"],"n":4`, 3},
		{formatText(`\u6f22`, 6000), 3000},
		{formatText(`漢`, 6000), 3000},
		{formatText(`\u044f`, 6000), 1000},
		{formatText(`\ud83d\ude00`, 6000), 1000},
		{formatText(`\"`, 6000), 1000},
		{formatText(`to be\n`, 500), 1000},
		{formatMessage(`[{"type":"text","text":"what is this"},{"image_url":{"url":"data:;base64,` + media + `"}}]`), 4},
		{formatMessage(`[{"input_audio":{"data":"` + media + `"}},{"file":{"file_data":"` + media + `"}}]`), 2},
		{formatMessage(`"a b","images":["` + media + `"]`), 2},
		{formatMessage(`null,"tool_calls":[{"id":"x y","function":{"arguments":"a b c"}}]`), 3},
		{`"messages":[{"c\u006fntent":"a b c"}],"tools":[{"function":{"description":"d e"}}],"user":"f g"`, 5},
		{`"messages":[{"Content":"a b c"},{"rea\u017foning":"d e"},{"reasoning_content":"f g"}]`, 7},
		{`"messages":[{"content":"a","reasoning_content":"b c d"},{"role": "user","content":"e"}]`, 2},
		{`"messages":[{"role":"user","content":"a"},{"content":"b","reasoning":"c d"},{"role":"tool","content":"e"}]`, 5},
		{`"messages":[{"content":"a","reasoning":"b c d"},{"Role":"tool","role":"user","content":"e"}]`, 5},
		{`"messages":[],"tools":[{"function":{"name":"f","parameters":{"properties":{"a":{"enum":["b c",1]}}}}}]`, 6},
		{`"messages":[{"tool_calls":[{"function":{"arguments":{"a":"b c"}}}]}],"documents":[{"d":"e"}]`, 5},
		{`"messages":[{"role":"` + strings.Repeat("a ", 100) + `"}],"chat_template_kwargs":{"a":"b c"}`, 103},
		{`"prompt":[{"prompt_string":"a b"}],"suffix":"c d"`, 4},
	} {
		endpoint := map[byte]protocol.Endpoint{
			'm': protocol.EndpointChatCompletions, 'p': protocol.EndpointCompletions, 'i': protocol.EndpointEmbeddings,
		}[test.fields[1]]
		summary, failure := summarizeBody([]byte(`{"model":"m",`+test.fields+`}`), endpoint)
		require.Nil(t, failure)
		require.Equal(t, test.expected, summary.size.GetMinPromptTokens(), "%.80s", test.fields)
	}
}

func TestEarlierReasoningCountsForCostButNotForContractLimit(t *testing.T) {
	const body = `{"model":"m","messages":[{"content":"a","reasoning":"b c d"},{"role":"user","content":"e"},` +
		`{"reasoning":"f g"}]}`
	summary, failure := summarizeBody([]byte(body), protocol.EndpointChatCompletions)
	require.Nil(t, failure)
	var size protocol.RequestSize
	require.NoError(t, codec.Decode(codec.Append(nil, &summary.size), &size))
	require.EqualValues(t, 7, size.PromptTokens)
	for limit, expected := range map[uint32]bool{3: false, 4: true} {
		contract := catalog.Contract{MaxRequestBytes: 1000, MaxRequestTokens: limit}
		require.Equal(t, expected, contract.Covers(size), "MaxRequestTokens %d", limit)
	}
}

func TestMultibyteTextCountsForPrefillButNotForContractLimit(t *testing.T) {
	for text, expected := range map[string]struct{ minTokens, prefillTokens uint32 }{
		"a": {10, 10}, `\u0061`: {10, 10}, "字": {30, 30}, `\u5b57`: {30, 30}, "für ": {60, 60},
		"я": {10, 20}, "ก": {10, 30}, "😀": {10, 40}, `\ud83d\ude00`: {10, 40},
	} {
		body := `{"model":"m","messages":[{"role":"user","content":"` + strings.Repeat(text, 60) + `"}]}`
		summary, failure := summarizeBody([]byte(body), protocol.EndpointChatCompletions)
		require.Nil(t, failure)
		var size protocol.RequestSize
		require.NoError(t, codec.Decode(codec.Append(nil, &summary.size), &size))
		require.EqualValues(t, len(body), size.BodyBytes, text)
		require.Equal(t, expected.minTokens, size.GetMinPromptTokens(), text)
		require.Equal(t, expected.prefillTokens, size.GetPrefillTokens(), text)
	}
}

// countDecodedTokens states the rule of docs/tenant-api.md on a value that encoding/json has decoded.
func countDecodedTokens(value any) int { return countDecodedText(value, contentText) }

func countDecodedText(value any, kind textKind) (count int) {
	if kind == noText {
		return 0
	}
	switch value := value.(type) {
	case json.Number:
		return 1
	case string:
		for _, character := range value {
			count++
			if character >= 0x3000 && character <= 0xD7FF {
				count += 2
			}
		}
		count = max(count/6, len(strings.FieldsFunc(value, func(character rune) bool { return character <= ' ' })))
		if kind == labelText && count <= 10 {
			return 0
		}
	case []any:
		for _, element := range value {
			count += countDecodedText(element, kind)
		}
	case map[string]any:
		for key, member := range value {
			if kind == allText {
				count += countDecodedText(key, allText) + countDecodedText(member, allText)
			} else {
				count += countDecodedText(member, classifyField(key))
			}
		}
		return max(count, 1)
	}
	return count
}

// escapeText writes every character of text as \uXXXX.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, unit := range utf16.Encode([]rune(text)) {
		fmt.Fprintf(&escaped, `\u%04x`, unit)
	}
	return escaped.String()
}

func TestWordsOfLongRunsAreCounted(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		var text strings.Builder
		parts, rarity := []string{"a ", " ", "b", `\n`, `\"`, `\t`, "é", `\\`}, 1+random.IntN(60)
		for range random.IntN(400) {
			text.WriteString(parts[random.IntN(3+5*(random.IntN(rarity+1)/rarity))])
		}
		decoded := gjson.Parse(`"` + text.String() + `"`).Str
		tokenCount, _ := countTextTokens(text.String())
		expected := max(len(strings.Fields(decoded)), len([]rune(decoded))/charactersPerToken)
		require.Equal(t, expected, tokenCount, "%q", text.String())
	}
}

func FuzzCountTokens(f *testing.F) {
	f.Add(`[{"content":[{"text":"one two three \\\" \ud83d\ude00 漢字 \ud83d\n"},{"image_url":{"url":"x"}}]}, 1e3, null]`)
	f.Add(` "  leading spaces and a long tail of plain words\\" `)
	f.Fuzz(func(t *testing.T, text string) {
		countTokens := func(value string) int {
			summary, failure := summarizeBody([]byte(`{"model":"m","input":[`+value+`]}`), protocol.EndpointEmbeddings)
			if failure != nil {
				t.Skip()
			}
			return int(summary.size.PromptTokens)
		}
		require.Equal(t, countDecodedTokens(text), countTokens(`"`+escapeText(text)+`"`))
		if !json.Valid([]byte(text)) {
			return
		}
		var value any
		decoder := json.NewDecoder(strings.NewReader(text))
		decoder.UseNumber()
		require.NoError(t, decoder.Decode(&value))
		canonical, err := json.Marshal(value)
		require.NoError(t, err)
		require.Equal(t, countDecodedTokens(value), countTokens(string(canonical)))
		if _, isString := value.(string); isString {
			require.Equal(t, countDecodedTokens(value), countTokens(text))
		} else { // A repeated key counts each time.
			require.LessOrEqual(t, countDecodedTokens(value), countTokens(text))
		}
	})
}

func BenchmarkSummarizeLargeBody(b *testing.B) {
	for name, unit := range map[string]string{"text": "word ", "lines": `a line of source code, with \"quotes\"\n`} {
		body := []byte(`{"model":"m","prompt":"` + strings.Repeat(unit, 1_000_000/len(unit)) + `"}`)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, failure := summarizeBody(body, protocol.EndpointCompletions)
				require.Nil(b, failure)
			}
		})
	}
}

func TestLongTextIsCountedLikeItsEscapedForm(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	characters := []rune("aaaa é\u2fff\u3000\ud7ff\ue000😀\n")
	for range 5000 {
		text, firstIndex := make([]rune, random.IntN(400)), random.IntN(len(characters)-1)
		for index := range text {
			text[index] = characters[firstIndex+random.IntN(len(characters)-firstIndex)]
		}
		expectedCount, expectedMultibyteCount := countTextTokens(escapeText(string(text)))
		tokenCount, multibyteCount := countTextTokens(strings.ReplaceAll(string(text), "\n", `\n`))
		require.Equal(t, []int{expectedCount, expectedMultibyteCount}, []int{tokenCount, multibyteCount}, "%q", text)
	}
}

func FuzzBodyMustBeUTF8(f *testing.F) {
	for _, seed := range []string{"é漢😀", "\xed\xa0\x80", "\xc0\xaf", "\xf4\x90\x80\x80", "\xe6\xbc"} {
		f.Add(strings.Repeat("漢", 20) + seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		body := []byte(`{"model":"m","input":"a","user":"` + text + `"}`)
		if !strings.Contains(text, `"`) {
			_, failure := summarizeBody(body, protocol.EndpointEmbeddings)
			require.Equal(t, json.Valid(body) && utf8.Valid(body), failure == nil)
		}
	})
}
