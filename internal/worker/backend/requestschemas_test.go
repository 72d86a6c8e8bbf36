package backend

import (
	"context"
	"fmt"
	"net"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/backend/schema"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const schemaMismatchReason = "the server's grammar differs from the schema"

// schemaOutputCase has the keywords of a property, and a pattern for its value from generateForSchema.
type schemaOutputCase struct{ keywords, preferredCharacters, expectedPattern string }

func checkSchemaOutputs(t *testing.T, cases map[string]schemaOutputCase) {
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, time.Second)
	for name, test := range cases {
		schema := `{"properties":{"a":{` + test.keywords + `}},"required":["a"]}`
		output := generateForSchema(f, schema, test.preferredCharacters, 300)
		assert.Regexp(t, "^"+test.expectedPattern+"$", output.Get("a|@ugly").Raw, "%s: %s", name, schemaMismatchReason)
	}
}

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
	request := message{path: protocol.EndpointChatCompletions.GetAPI().Path, body: []byte(body)}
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

func TestLlamaCppInputIsCheckedByTheLastOfRepeatedKeys(t *testing.T) {
	const body = `{"ignore_eos":true,"response_format":{"type":"text","type":"json_object"}}`
	_, err := new(Backend).rewriteRequest(&profile{isLlamaCpp: true}, &call{job: new(core.Job)}, []byte(body))
	require.ErrorContains(t, err, "ignore_eos")
}

func TestAmbiguousRecursiveSchemaKeepsLlamaCppLive(t *testing.T) {
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, time.Second)
	// Each "[" multiplies the server's parses by the count of the alternatives.
	const list = `{"items":{"$ref":"#/$defs/a"},"minItems":1}`
	f.submitRequest(protocol.EndpointCompletions, `{"prompt":"a","max_tokens":9,"json_schema":`+
		`{"$ref":"#/$defs/a","$defs":{"a":{"anyOf":[`+strings.Repeat(list+",", 23)+list+`]}}}}`)
	f.requireHealthyFor(15 * time.Second)
}

func TestLlamaCppGeneratesOneHundredWordsOfAShorthandClass(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	checkWordListOutput(t, startFixture(t, config, 2, time.Second), `^A: (?:\w{1,30},?){0,100}[.]?$`)
}

func TestToolCallOfLlamaCppMatchesItsPattern(t *testing.T) {
	t.Parallel()
	const reason = "the argument violates its pattern"
	f := startToolCallFixture(t)
	generateArgument := func(pattern string) string {
		result, _ := f.runChat(formatToolChat(pattern))
		arguments := gjson.GetBytes(result.Body, "choices.0.message.tool_calls.0.function.arguments")
		require.True(t, arguments.Exists(), "%s", result.Body)
		return gjson.Get(arguments.Str, "a").Str
	}
	require.Equal(t, "xyz", generateArgument(`^xyz[.]?$`))
	require.Equal(t, "xyz", generateArgument(`^xyz\.?$`), reason)
}

func TestOutputOfLlamaCppObeysALengthOfTwoThousand(t *testing.T) {
	t.Parallel()
	const reason = "the output violates its length bound"
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, time.Second)
	output := generateForSchema(f, `{"type":"string","minLength":2000}`, `"a`, 4)
	require.Equal(t, `"aaa`, output.Raw, reason)
}

func TestOutputOfLlamaCppEscapesALiteralOfItsPattern(t *testing.T) {
	t.Parallel()
	const reason = "the output is invalid JSON"
	config, _ := startLlamaServer(t)
	output := generateForPattern(startFixture(t, config, 2, time.Second), `^a\nb$`, 100, 10)
	require.True(t, gjson.Valid(output), reason)
}

func TestOutputOfLlamaCppMatchesAPatternWithAShorthandClass(t *testing.T) {
	t.Parallel()
	t.Run("property", func(t *testing.T) {
		checkSchemaOutputs(t, map[string]schemaOutputCase{
			"digit":          {`"pattern":"^\\d$"`, `4`, `"4"`},
			"punctuation":    {`"pattern":"^a\\-$"`, `a`, `"a-"`},
			"any character":  {`"pattern":"^[\\s\\S]{2}$"`, `n\`, `"nn"`},
			"newline":        {`"pattern":"^\\W\\s[\\d\\s]$"`, `n\`, `"(\\n){3}"`},
			"backslash":      {`"pattern":"^\\S\\D[\\s\\S][\\W_]$"`, `\`, `"\\{8}"`},
			"quotation mark": {`"pattern":"^[a-z: ]{1,72}: [\\s\\S]{1,1500}$"`, `"\ :`, `" {72}: \\""`},
			"hyphen":         {`"pattern":"^[\\+-\\d]{2}$"`, `/4`, `"44"`},
		})
	})
	t.Run("string", func(t *testing.T) {
		config, _ := startLlamaServer(t)
		f := startFixture(t, config, 2, time.Second)
		for _, pattern := range []string{
			`^\d{3}\-\d{2}\/?$`, `^\w\s\S\D\W$`, `^[\w.\-]{3}@[\d-z]{2}$`, `^[\s\S]{3}$`, `^[^\s"\\]{3}$`,
		} {
			output := gjson.Parse(generateForPattern(f, pattern, 100, 40)).Str
			assert.Regexp(t, pattern, output, "%s: %s", pattern, schemaMismatchReason)
		}
		for _, wordCount := range []int{2, 50} {
			schema := fmt.Sprintf(`{"pattern":"^\\s(\\w{1,30}\\s*){1,%d}$"}`, wordCount)
			assert.Equal(t, `"\n`, generateForSchema(f, schema, `n\`, 3).Raw, "%s: %s", schema, schemaMismatchReason)
		}
	})
}

func TestOutputOfLlamaCppObeysFlagsAndNestedAnchors(t *testing.T) {
	t.Parallel()
	checkSchemaOutputs(t, map[string]schemaOutputCase{
		"flag":   {`"pattern":"^(?i)b$"`, `B`, `"B"`},
		"anchor": {`"pattern":"^(^a$|^b$)$"`, `^b`, `"b"`},
	})
}

func TestOutputOfLlamaCppObeysTheOnlyBoundOfAnInteger(t *testing.T) {
	t.Parallel()
	checkSchemaOutputs(t, map[string]schemaOutputCase{
		"minimum":           {`"type":"integer","minimum":1000`, `}01`, `1000`},
		"maximum":           {`"type":"integer","maximum":-5`, `}01`, `-10`},
		"digits":            {`"type":"integer","minimum":1000`, `7}`, `7{17,}`},
		"exclusive minimum": {`"type":"integer","exclusiveMinimum":2004 `, `}02345`, `20000`},
		"long maximum":      {`"type":"integer","maximum":-1000`, `}01`, `-1000`},
	})
}

func TestLargeUpperBoundKeepsTheSchemaOfLlamaCpp(t *testing.T) {
	t.Parallel()
	checkSchemaOutputs(t, map[string]schemaOutputCase{
		"items":   {`"items":{"const":1},"maxItems":2000`, `]`, `\[\]`},
		"pattern": {`"pattern":"^[a-z]{1,2000}$"`, `"a`, `"a"`},
	})
}

func TestOutputOfLlamaCppMatchesAPatternWithAnAssertion(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, time.Second)
	assert.Equal(t, "x", gjson.Parse(generateForPattern(f, `^x\b$`, 100, 8)).Str)
	assert.Equal(t, "x", gjson.Parse(generateForPattern(f, `^(?=x)x?$`, -100, 40)).Str)
	result, _ := f.waitForResult(f.submitRequest(protocol.EndpointCompletions,
		`{"prompt":"a","max_tokens":40,"logit_bias":{"37":100},"json_schema":{"pattern":"^(?=x)x?$"}}`))
	assert.Equal(t, protocol.CodeInvalidOutput, result.Outcome.Cause)
	assert.False(t, result.Outcome.Billed)
}

func TestLlamaCppGetsAPatternForWordsOfAMinimumLength(t *testing.T) {
	t.Parallel()
	var codes []string
	for index := range 250 {
		codes = append(codes, fmt.Sprintf("%c%c", 'A'+index/25, 'A'+index%25))
	}
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, time.Second)
	for _, pattern := range []string{
		`^([a-z]{2,30} ?){1,100}$`, `^([a-z]{2,20} ?){1,50}(` + strings.Join(codes[:50], "|") + `)$`,
		`^([a-z]+ ?){1,50}(` + strings.Join(codes, "|") + `)$`, `^([a-z]{1,30} *){1,5}(` + strings.Join(codes, "|") + `)$`,
	} {
		assert.Regexp(t, `^"[a-z ]{99}$`, generateForPattern(f, pattern, -100, 100), pattern)
	}
}

func TestLlamaCppGetsAWordListWithEscapedPunctuation(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, time.Second)
	checkWordListOutput(t, f, `^([a-z0-9\-]{1,63}\.?){1,127}$`)
	checkWordListOutput(t, f, `^([a-z]{1,30}\/?){1,100}$`)
}

func TestOnlyAStrictToolIsValidated(t *testing.T) {
	t.Parallel()
	f := startToolCallFixture(t)
	const argumentsPath = "choices.0.message.tool_calls.0.function.arguments"
	makeStrict := strings.NewReplacer(`"name":"f"`, `"name":"f","strict":true`).Replace
	result, _ := f.runChat(makeStrict(formatToolChat(`^\d{3}\-\d$`)))
	assert.Regexp(t, `^\d{3}-\d$`, gjson.Get(gjson.GetBytes(result.Body, argumentsPath).Str, "a").Str, "%s", result.Body)

	violated := formatToolChat(`^a$`)
	violated = strings.Replace(violated, `"pattern"`, `"minLength":2,"pattern"`, 1)
	result, _ = f.runChat(violated)
	assert.True(t, result.Outcome.Billed)
	assert.JSONEq(t, `{"a":"a"}`, gjson.GetBytes(result.Body, argumentsPath).Str)
	for _, stream := range []string{`"stream":false,`, `"stream":true,`} {
		result, _ = f.runChat(strings.Replace(makeStrict(violated), `"tools"`, stream+`"tools"`, 1))
		assert.Equal(t, protocol.CodeInvalidOutput, result.Outcome.Cause, "%s", result.Body)
		assert.NotContains(t, string(result.Body), "arguments")
	}
}

func checkOutput(t *testing.T, c *call, request *rewrittenRequest, choices gjson.Result) error {
	r := &relay{call: c, request: request}
	_, err := r.collectChoices(&document{choices: choices})
	require.NoError(t, err)
	return r.checkChoices()
}

func TestEachChoiceIsValidatedUnlessItIsCut(t *testing.T) {
	const valid, cut = `"{\"a\":1}"},"finish_reason":"stop"`, `"{\"a"},"finish_reason":"length"`
	for second, isValid := range map[string]bool{
		valid: true, cut: true, `"<think>b</think> {\"a\":1}"},"finish_reason":"stop"`: true,
		`null,"tool_calls":[{"function":{"name":"f","arguments":"x"}}]},"finish_reason":"tool_calls"`: true,
		`"{}"},"finish_reason":"stop"`: false, `"{\"a"},"finish_reason":"stop"`: false,
	} {
		c, body := &call{job: new(core.Job)}, "{"+formatSchemaField(`{"required":["a"]}`)+"}"
		request, err := new(Backend).rewriteRequest(&profile{progress: progressOllama}, c, []byte(body))
		require.NoError(t, err)
		choices := gjson.Parse(
			`[{"index":0,"message":{"content":` + valid + `},{"index":1,"message":{"content":` + second + `}]`)
		assert.Equal(t, isValid, checkOutput(t, c, &request, choices) == nil, second)
	}
}

func TestCancellationEndsAValidation(t *testing.T) {
	const list = `{"items":{"$ref":"#"},"minItems":1,"type":"array"}`
	c := &call{job: new(core.Job)}
	c.schemaContext, c.cancelSchemaWork = context.WithCancel(t.Context())
	body := "{" + formatSchemaField(`{"anyOf":[`+strings.Repeat(list+",", 23)+list+`]}`) + "}"
	request, err := new(Backend).rewriteRequest(&profile{progress: progressOllama}, c, []byte(body))
	require.NoError(t, err)
	choices := gjson.Parse(`[{"text":"[[[[[[[[[[1]]]]]]]]]]"}]`)
	c.cancelSchemaWork()
	require.ErrorIs(t, checkOutput(t, c, &request, choices), net.ErrClosed)
}

// The runtime preempts a goroutine only after 10 ms, so these turns would exceed schemaTimeout.
func TestSchemaWorkYieldsToOtherGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var hasFinished atomic.Bool
	go func() {
		for range 300 {
			runtime.Gosched()
		}
		hasFinished.Store(true)
	}()
	require.NoError(t, new(call).runSchemaWork(func(ctx context.Context) (err error) {
		for err == nil && !hasFinished.Load() {
			err = ctx.Err()
		}
		return err
	}))
}

func TestEachChoiceOfALlamaCppChatIsValidated(t *testing.T) {
	t.Parallel()
	f := startToolCallFixture(t)
	const fields = llamaChat + `"max_tokens":100,"n":3,"logit_bias":{"128":100,"2":100},` // Token 128 is "}".
	for format, isValid := range map[string]bool{
		`"response_format":{"type":"json_object"}`:                                 true,
		`"response_format":{"type":"json_object","schema":{"const":{"a":1}}}`:      true,
		`"response_format":{"type":"json_object","schema":{"const":1,"not":true}}`: false,
		`"json_schema":{"const":1,"maximum":0}`:                                    false,
		formatSchemaField(`{"const":1,"maximum":0}`):                               false,
		formatSchemaField(`{"required":["a"],"properties":{"a":{"const":1}}}`):     true,
	} {
		for _, stream := range []string{`"stream":false,`, `"stream":true,`} {
			result, events := f.runChat(fields + stream + format + "}")
			if isValid {
				assert.Equal(
					t,
					3,
					strings.Count(string(result.Body)+events, `"finish_reason":"stop"`),
					"%s: %s",
					format,
					result.Body,
				)
			}
			assert.Equal(t, isValid, result.Outcome.Cause != protocol.CodeInvalidOutput, "%s: %s", format, result.Body)
		}
	}
}

func TestContinuedAssistantMessageIsValidatedWhole(t *testing.T) {
	t.Parallel()
	f := startToolCallFixture(t)
	const chat = `{"messages":[{"role":"user","content":"a"},{"role":"assistant","content":"{\"a\":"}],"max_tokens":50,`
	for _, fields := range []string{`"stream":false,`, `"stream":true,`, `"stream":true,"echo":true,`} {
		for maximum, isValid := range []bool{false, true} {
			result, _ := f.runChat(chat + fields + `"logit_bias":{"128":100,"2":100},` + formatSchemaField(
				fmt.Sprintf(`{"required":["a"],"properties":{"a":{"const":1,"maximum":%d}}}`, maximum)) + "}")
			assert.Equal(t, isValid, result.Outcome.Cause != protocol.CodeInvalidOutput, fields)
			assert.True(t, result.Outcome.Billed || !isValid, fields)
		}
	}
}

func TestLlamaCppGetsSamplingFieldsThatResembleFatalOnes(t *testing.T) {
	t.Parallel()
	f := startToolCallFixture(t)
	for _, fields := range []string{
		`"tools":[{"type":"function","function":{"name":"f","parameters":{"type":[]}}}],"tool_choice":"none"`,
		`"response_format":{},"repeat_penalty":0,"typical_p":-1`,
		`"response_format":{"type":"json_object"},"repeat_penalty":0,"repeat_last_n":0`,
	} {
		result, _ := f.runChat(llamaChat + `"max_tokens":1,` + fields + `}`)
		assert.True(t, result.Outcome.Billed, "%s: %s", fields, result.Body)
	}
}

func TestWaitForAProcessorIsNoPartOfTheSchemaTimeout(t *testing.T) {
	t.Parallel()
	require.NoError(t, new(call).runSchemaWork(func(ctx context.Context) error {
		time.Sleep(schemaTimeout + 10*time.Millisecond)
		return ctx.Err()
	}))
}

// Each of the other goroutines runs for 10 ms whenever the match is preempted.
func TestWaitForAProcessorIsNoPartOfAPatternsTimeout(t *testing.T) {
	parsed, err := schema.NewCompiler(t.Context()).Parse(`{"pattern":"^(?:(\\w+)*b|a*)$"}`)
	require.NoError(t, err)
	validator, err := parsed.Compile()
	require.NoError(t, err)
	runtime.LockOSThread()
	output := `"a"`
	for duration := time.Duration(0); duration < 12*time.Millisecond; {
		output = `"a` + output[1:]
		start := schema.GetThreadTime()
		require.NoError(t, validator.Validate(t.Context(), output))
		duration = schema.GetThreadTime() - start
	}
	runtime.UnlockOSThread()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var isDone atomic.Bool
	defer isDone.Store(true)
	for range 40 {
		go func() {
			for !isDone.Load() { //nolint:revive // It occupies the processor.
			}
		}()
	}
	require.NoError(t, validator.Validate(t.Context(), output))
}
