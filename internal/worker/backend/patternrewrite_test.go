package backend

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// generateForPattern returns the output of llama.cpp with a bias for token 37, the quotation mark.
func generateForPattern(f *fixture, pattern string, quoteBias, maxTokens int) string {
	result, _ := f.waitForResult(f.submitRequest(protocol.EndpointCompletions, fmt.Sprintf(
		`{"prompt":"a","max_tokens":%d,"logit_bias":{"37":%d},"json_schema":{"pattern":%q}}`, maxTokens, quoteBias, pattern)))
	assert.True(f.t, result.Outcome.Billed, "%s: %s", pattern, result.Body)
	return gjson.GetBytes(result.Body, "choices.0.text").Str
}

func TestOutputOfLlamaCppMatchesAPatternWithAQuantifiedEscape(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, time.Second)
	for _, pattern := range []string{
		`^xyz\.?$`, `^xy\+{2}$`, `^x"?$`, `^x(a\.?)*$`, `^xé?$`, `^xé{2}$`, `^x\x41{2}$`, `^xa+?$`, `^x[a-c]{2,3}?$`,
		`^a$|^b$`, `^(a)$|^(?:b)$`,
	} {
		assert.Regexp(t, pattern, gjson.Parse(generateForPattern(f, pattern, 100, 40)).Str)
	}
}

func TestLlamaCppGetsAPatternForOneHundredWords(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, time.Second)
	for _, pattern := range []string{
		`^([a-z]{1,30} ?){1,100}$`, `^([a-z0-9-]{1,63}\.?){1,127}$`, `^A: (?:[0-9A-Z_a-z]{1,30},?){0,100}[.]?$`,
	} {
		checkWordListOutput(t, f, pattern)
	}
}

func checkWordListOutput(t *testing.T, f *fixture, pattern string) {
	t.Helper()
	output := strings.TrimPrefix(generateForPattern(f, pattern, -100, 400), `"`)
	assert.Regexp(t, regexp.MustCompile(`\{[01],\d+\}`).ReplaceAllString(pattern, "+"), output, schemaMismatchReason)
	assert.GreaterOrEqual(t, len(output), 399, pattern)
}

func TestGreedyWordListMatchesTheSameTexts(t *testing.T) {
	letters := strings.NewReplacer("0", "a", "1", " ")
	for _, pattern := range []string{`(a{1,3} ?){1,3}`, `(a{1,2} ?){0,4}`, `(a{1,1} ?){1,1}`, `a?(a{1,4} ?){1,2} a`} {
		rewritten := rewriteWordLists(pattern)
		require.NotEqual(t, pattern, rewritten)
		expected, actual := regexp.MustCompile("^"+pattern+"$"), regexp.MustCompile("^"+rewritten+"$")
		for bits := int64(1); bits < 1<<15; bits++ {
			text := letters.Replace(strconv.FormatInt(bits, 2)[1:])
			require.Equal(t, expected.MatchString(text), actual.MatchString(text), "%s: %q", pattern, text)
		}
	}
}

func TestWordListThatStaysAmbiguousIsRefused(t *testing.T) {
	for _, pattern := range []string{
		`^([a-z ]{1,30} ?){1,100}$`, `^.*([a-z]{1,30} ?){1,100}$`, `^(([a-z]{1,30} ?){1,100}){1,9}$`,
		`^(([a-z]{1,30} |[a-z]{1}){0,99}[a-z]{1,30} ?)$`,
	} {
		checker := schemaChecker{isLlamaCpp: true}
		require.ErrorIs(t, checker.checkPattern(rewritePattern(pattern)), errAmbiguousPattern, pattern)
	}
}

func TestOnlyThePatternsOfSchemasAreRewritten(t *testing.T) {
	const format = `[{"maximum":1e999, "properties":{"z":{"pattern":%[1]q},"const":{"items":[{"pattern":%[1]q}]},` +
		`"properties":{"const":{"pattern":"^a+?$"}},"pattern":{"enum":[{"pattern":"^a+?$"}],"title":"^a+?$"}},` +
		`"$defs":{"default":{"pattern":%[1]q},"a":{"pattern":"^a\\p{L}[+-\\]](?=\\d+?)$"},"b":{"pattern":"a+?"}}}]`
	fields := jsonObject{{"tools", fmt.Sprintf(format, `^a+?$`)}}
	fields.rewritePatterns("tools", true)
	require.Equal(t, fmt.Sprintf(format, `^a+$`), fields.getField("tools"))
}

// startToolCallFixture has llama.cpp with a template in which the single token "<" starts a call.
func startToolCallFixture(t *testing.T) *fixture {
	config, _ := startLlamaServer(t, "--override-kv", "tokenizer.ggml.add_space_prefix=bool:false",
		"--jinja", "--chat-template", strings.ReplaceAll(toolCallTemplate, `<tool_call>\n`, "<"))
	return startFixture(t, config, 2, time.Second)
}

// formatToolChat returns a chat that must call a tool, with a bias for the quotation mark and the start of a call.
func formatToolChat(pattern string) string {
	return llamaChat + `"max_tokens":100,"tool_choice":"required","logit_bias":{"37":50,"63":100},"tools":[{` +
		`"type":"function","function":{"name":"f","parameters":{"type":"object","required":["a"],` +
		fmt.Sprintf(`"properties":{"a":{"type":"string","pattern":%q}}}}}]}`, pattern)
}

func TestToolPatternAddsNoPromptTokens(t *testing.T) {
	t.Parallel()
	f := startToolCallFixture(t)
	body := strings.Replace(formatToolChat(`^\S+@\S+\.\S+$`), `"max_tokens":100`, `"max_tokens":1`, 1)
	request := message{path: protocol.EndpointPaths[protocol.EndpointChatCompletions], body: []byte(body)}
	direct, err := f.backend.client.fetchReply(t.Context(), request, time.Minute)
	require.NoError(t, err)
	result, _ := f.runChat(body)
	require.True(t, result.Outcome.Billed, "%s", result.Body)
	require.EqualValues(t, gjson.GetBytes(direct.body, "usage.prompt_tokens").Int(), result.Outcome.PromptTokens)
}

// generateForSchema returns the output of llama.cpp with a decreasing bias for each of preferredCharacters.
func generateForSchema(f *fixture, schema, preferredCharacters string, maxTokens int) gjson.Result {
	const firstByteToken = 3
	var biases []string
	for index, character := range preferredCharacters {
		biases = append(biases, fmt.Sprintf(`"%d":%d`, character+firstByteToken, 500-50*index))
	}
	result, _ := f.waitForResult(f.submitRequest(protocol.EndpointCompletions, fmt.Sprintf(
		`{"prompt":"a","max_tokens":%d,"logit_bias":{%s},"json_schema":%s}`, maxTokens, strings.Join(biases, ","), schema)))
	assert.True(f.t, result.Outcome.Billed, "%s: %s", schema, result.Body)
	return gjson.Parse(gjson.GetBytes(result.Body, "choices.0.text").Str)
}

func TestRewrittenSchemaAllowsTheExpectedOutput(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, time.Second)
	for _, test := range []struct{ keywords, preferredCharacters, expected string }{
		{`"type":"string","minLength":1,"maxLength":4294967295`, `"a`, `"a"`},
		{`"type":"string","minLength":1,"maxLength":2000`, `"a`, `"a"`},
		{`"items":{"const":1},"minItems":1,"maxItems":2001`, `]`, `[1]`},
		{`"type":"integer","minimum":90`, `}1`, `111`},
		{`"type":"integer","maximum":1001,"minimum":1000`, `}91`, `1001`},
	} {
		schema := `{"properties":{"a":{` + test.keywords + `}},"required":["a"]}`
		output := generateForSchema(f, schema, test.preferredCharacters, 300)
		assert.Equal(t, test.expected, output.Get("a|@ugly").Raw, "%s: %s", test.keywords, output.Raw)
	}
}

func TestSchemaWithoutAnEquivalentFormIsUnchanged(t *testing.T) {
	schemas := []string{`{"type":"integer","minimum":1000}`, `{"type":"integer","maximum":-5}`}
	for _, pattern := range []string{
		`^[\w\s]+$`, `^v\d+?$`, `^(?i)[a-z\d]+$`, `^(?i)[a-z\-]+$`, `^(?i)café?$`, `^\w+\\\w+$`, `^[\S\n ]+$`,
		`^[^\s@]+@[^\s@]+$`, `^([a-z]*(,|$))+$`, `^([0-9]{1,3}(\.|$)){4}$`, `^((^|,)a)+$`, `^(a$|^b){2}$`,
		`^(.*\n?){1,2000}$`,
	} {
		schemas = append(schemas, fmt.Sprintf(`{"pattern":%q}`, pattern))
	}
	for _, schema := range schemas {
		for _, isLlamaCpp := range []bool{false, true} {
			fields := jsonObject{{"json_schema", schema}}
			fields.rewritePatterns("json_schema", isLlamaCpp)
			assert.Equal(t, schema, fields.getField("json_schema"))
		}
	}
}

func TestJSONEscapesMakeNoPatternTooAmbiguous(t *testing.T) {
	for _, pattern := range []string{`^.{1,72}: [\s\S]{1,1500}$`, `^(\S+\s*){1,200}$`} {
		checker := schemaChecker{isLlamaCpp: true}
		assert.NoError(t, checker.checkPattern(rewritePattern(pattern)), pattern)
	}
}
