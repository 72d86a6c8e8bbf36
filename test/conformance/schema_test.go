package conformance_test

import (
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/testing/tinymodel"
)

// getLogit makes the model generate random ASCII text, and end its strings, lists and output soon. It generates no
// negative number or exponent unless it must, because no grammar enforces the bounds of a number.
func getLogit(character int) float32 {
	switch {
	case character < 0, strings.ContainsRune(`"]},@.`, rune(character)):
		return 22
	case strings.ContainsRune("-eE", rune(character)):
		return 10
	case character > ' ' && character <= '~' && character != '\\':
		return 20
	}
	return 0
}

// From toolTemplate llama.cpp learns the syntax of a call, for which it then builds a grammar.
const toolTemplate = `{% if tools %}{{ tools | length }}{% for tool in tools %}{{ tool.function.name }}{% endfor %}{% endif %}` +
	`{% for message in messages %}{{ message.content }}{% for call in message.tool_calls or [] %}` +
	`<{"name": "{{ call.function.name }}", "arguments": {{ call.function.arguments | tojson }}}>{% endfor %}{% endfor %}`

// schemaCluster has a server that builds a grammar from a schema.
type schemaCluster struct {
	*cluster
	isOllama bool
}

func runOnGrammarServers(t *testing.T, model []byte, test func(schemaCluster)) {
	for name, startServer := range map[string]func(*testing.T, []byte) server{
		"ollama": startOllamaWithModel,
		"llama.cpp": func(t *testing.T, model []byte) server {
			return startLlamaServerWithModel(t, model, "--override-kv", "tokenizer.ggml.add_space_prefix=bool:false",
				"--jinja", "--chat-template", toolTemplate)
		},
	} {
		t.Run(name, func(t *testing.T) {
			urls := []string{startServer(t, model).url}
			c := startCluster(t, pool{urls: urls, slots: serverSlots, capacityRPS: 500, floorRPS: 400, deadline: time.Minute})
			test(schemaCluster{c, name == "ollama"})
		})
	}
}

// sendSchema uses a text completion on llama.cpp, which refuses a chat's schema with the test model's vocabulary.
func (c schemaCluster) sendSchema(schema, fields string) (result reply, output string) {
	if c.isOllama {
		result = c.sendCall(call{tenant: assured, path: chatPath, fields: greeting + fields +
			`"response_format":{"type":"json_schema","json_schema":{"name":"x","schema":` + schema + `}}`})
		return result, result.body.Get("choices.0.message.content").Str
	}
	result = c.sendCall(call{tenant: assured, path: completionsPath,
		fields: `"prompt":"a",` + fields + `"json_schema":` + schema})
	return result, result.body.Get("choices.0.text").Str
}

func TestSchemasOfZodAndPydanticGetValidOutput(t *testing.T) {
	models, err := os.ReadFile("../../internal/worker/backend/schema/testdata/models.json")
	require.NoError(t, err)
	runOnGrammarServers(t, tinymodel.BuildFixedLogitGGUF(getLogit), func(c schemaCluster) {
		for name, schema := range gjson.ParseBytes(models).ForEach {
			compiler := jsonschema.NewCompiler()
			require.NoError(c, compiler.AddResource("model.json", schema.Value()))
			expected, finishedCount := compiler.MustCompile("model.json"), 0
			for seed := range 8 {
				result, output := c.sendSchema(schema.Raw, fmt.Sprintf(`"temperature":1,"seed":%d,"max_tokens":1000,`, seed+1))
				assert.Equal(c, http.StatusOK, result.status, "%s: %s", name, result.body.Raw)
				if result.body.Get("choices.0.finish_reason").Str == "stop" { // A recursive model may not end.
					finishedCount++
					assert.NoError(c, expected.Validate(gjson.Parse(output).Value()), name)
				}
			}
			assert.Positive(c, finishedCount, name)
		}
	})
}

// No grammar of these servers has these keywords, and each schema allows no output that its grammar allows.
func TestViolatedSchemaIsAnErrorWithTheRightBill(t *testing.T) {
	runOnGrammarServers(t, tinymodel.BuildFixedLogitGGUF(getLogit), func(c schemaCluster) {
		for _, keywords := range []string{
			`"type":"number","enum":[7],"maximum":0.5`, `"enum":[7],"multipleOf":2`,
			`"items":{"const":7},"minItems":2,"maxItems":2,"uniqueItems":true`, `"const":7,"not":{"type":"integer"}`,
			`"properties":{},"minProperties":1`, `"pattern":"^7$","minLength":2`,
		} {
			schema := `{"properties":{"secret":{` + keywords + `}},"required":["secret"]}`
			unary, _ := c.sendSchema(schema, `"max_tokens":500,`)
			assert.Equal(c, http.StatusBadGateway, unary.status, keywords)
			assert.Equal(c, "invalid_output", unary.body.Get("error.code").Str, keywords)
			assert.NotContains(c, unary.body.Raw, "secret")
			assert.False(c, c.getBill(assured, unary).isBilled, keywords)

			stream, _ := c.sendSchema(schema, `"max_tokens":500,"stream":true,`)
			assert.Equal(c, "invalid_output", stream.body.Get("error.code").Str, keywords)
			assert.False(c, stream.isDone)
			assert.InDelta(c, stream.tokenCount, c.getBill(assured, stream).completionTokens, 1, keywords)

			cut, _ := c.sendSchema(schema, `"max_tokens":3,`)
			assert.True(c, c.getBill(assured, cut).isBilled, keywords)
		}
	})
}

func formatPatternSchemas(patterns ...string) (schemas []string) {
	for _, pattern := range patterns {
		schemas = append(schemas, `{"type":"string","pattern":`+strconv.Quote(pattern)+`}`)
	}
	return schemas
}

// requireGrammar requires an output that starts as JSON, where the test model alone generates only letters.
func (c schemaCluster) requireGrammar(schema string, mayBeRefused bool) {
	result, output := c.sendSchema(schema, `"max_tokens":12,`)
	switch {
	case result.status == http.StatusOK:
		assert.Regexp(c, `^(["\[{0-9-]|true|false|null)`, output, "%.200s", schema)
	case result.status == http.StatusBadRequest && mayBeRefused:
		assert.Contains(c, result.body.Get("error.message").Str, "schema", "%.200s", schema)
	default:
		require.Equal(c, "invalid_output", result.body.Get("error.code").Str, "%.200s: %s", schema, result.body.Raw)
	}
}

func TestOllamaGetsAPatternWithNestedOptionalTerms(t *testing.T) {
	runOnGrammarServers(t, tinymodel.BuildGGUF(), func(c schemaCluster) {
		for _, schema := range formatPatternSchemas(
			`^((.*)?\n?){1,10}$`, `^(([0-9]*)?,?){1,10}$`, `^([A-Z]?|[0-9]?){6,12}$`, `^(([a-z]* ?){0,5},?){0,4}$`,
		) {
			c.requireGrammar(schema, false)
		}
	})
}

func TestUnusualSchemasAreServed(t *testing.T) {
	runOnGrammarServers(t, tinymodel.BuildGGUF(), func(c schemaCluster) {
		for _, schema := range listServedSchemas() {
			c.requireGrammar(schema, false)
		}
	})
}

func TestFatalSchemasAreRefusedOrHarmless(t *testing.T) {
	runOnGrammarServers(t, tinymodel.BuildGGUF(), func(c schemaCluster) {
		c.assertLiveWorkersDuring(1, func() {
			for _, schema := range listFatalSchemas() {
				c.requireGrammar(schema, true)
				if c.isOllama {
					continue // It has no grammar for tools.
				}
				result := c.sendCall(
					call{tenant: assured, path: chatPath, fields: greeting + `"max_tokens":80,"logit_bias":{"63":100},` +
						`"tool_choice":"required","tools":[{"type":"function","function":{"name":"f","parameters":` + schema + `}}]`},
				)
				require.Contains(
					c,
					[]int{http.StatusOK, http.StatusBadRequest},
					result.status,
					"%.200s: %s",
					schema,
					result.body.Raw,
				)
			}
		})
	})
}

func listServedSchemas() []string {
	const octet, group = `(25[0-5]|2[0-4][0-9]|[01]?[0-9][0-9]?)`, `[0-9a-fA-F]{1,4}`
	const fatal = `{"pattern":"^*$"}`
	return append(
		formatPatternSchemas(
			`^(?i)abc$`,
			`^(?=.*[A-Z])(?!(a*)*\))[a-zA-Z]{8,}$`,
			`^(?:ab)+$`,
			`^([0-9])\.([0-9])$`,
			`^(?s-i)a(?<!b)(?<=a)(?#comment)c$`,
			`^(a[.]?){500}b$`,
			`^([a-z]\.?){500}b$`,
			`^((a)\.?){500}b$`,
			`^(\.a?){500}b$`,
			`^\+?([a-z]+\.?)+$`,
			`^(Mr\.? )+$`,
			`^([a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?\.){1,127}[a-z]{2,63}$`,
			`^(`+octet+`\.){3}`+octet+`$`,
			`^[a-zA-Z0-9._%+-]{1,64}@[a-zA-Z0-9.-]{1,255}\.[a-zA-Z]{2,63}$`,
			`^([^ ]+ *){1,200}$`,
			`^.{1,1000}\.(png|jpe?g)$`,
			`^((`+group+`:){7}`+group+`|(`+group+`:){1,7}:|(`+group+`:){1,4}(:`+group+`){1,3})$`,
			`^([A-Za-z0-9+/]{4})*([A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?$`,
			`^(/[^/]{1,255}){1,100}/?$`,
			`^https?://(www\.)?[-a-z0-9@:%._+~#=]{1,256}\.[a-z0-9]{1,6}([-a-z0-9@:%_+.~#?&/=]*)$`,
			`^(.{0,120}\n){1,500}$`,
			`^(.{1,80}\n?){1,20}$`,
			`^([a-z0-9_]{1,32},?){1,50}$`,
			`^(a?|b){40}$`,
			`^(a?|$){40}$`,
			`^(a?|b?){8}$`,
			`^(a?){0,100}$`,
			`^(([a-z]*|[0-9]*),){1,500}$`,
			`^(.*\n?){1,40}$`,
			`^([a-z]*)?( *)?([0-9]*)?()?$`,
			`^([a-z]*(,|$))+$`,
			`^(.*(\n|$))+$`,
			`^(.*?\s*){1,10}$`,
			`^(\d*?,?){1,10}$`,
			`^([a-z]? ?){0,20}([0-9]? ?){0,20}$`,
			`^`+strings.Repeat(`a{1}`, 100)+`$`,
			`^(\S{1,30}\s?){1,100}$`,
			`^(\w{1,30}\s?){1,100}$`,
			`^(\w+?\s?)+$`,
			`^.{1,72}: [\s\S]{1,1500}$`,
			`^(\S+\s*){1,200}$`,
			`^[0-9]{5}$`,
			`^a\.b$`,
			`^a\\d$`,
			`^[\\\]\[\n\t\"]$`,
			`^\x41\u0041$`,
			`^[\x41]+$`,
			`^a\n+$`,
			`^a{2000}$`,
			`^a{0,2000}$`,
			`^a{1999,}$`,
			`^(a{50}){50}$`,
			`^a+?$`,
			`^é+$`,
			`^\(?a$`,
			`^[(?]$`,
			`^\x41+$`,
			`^([a-z\]]+-?)*x{2,}(b|c*)?$`,
			`^.*$`,
			`^$`,
			`^\d{5}$`,
			`^\w+$`,
			`^[a-z\s]+$`,
			`^[a-z\-]+$`,
			`^[a-z\.]+$`,
			`^https?:\/\/.+$`,
			`^a\-$`,
			`^[\^]$`,
			`^(?:a|b)$`,
			`^(?=a)a$`,
			`^a{2001}$`,
			`^a{2001,}$`,
			`^a{1,2001}$`,
			`^[^]*$`,
			`^\p{L}+$`,
			`^(?P<major>[0-9])\.(?P<minor>[0-9])$`,
			`^a(?<name>b)$`,
			`^a(?i:b)$`,
			`^(a)\1$`,
			`a`,
			`^(?!\.)(?!.*\.\.)([\w'+\-\.]*)[\w+-]@([a-z0-9][a-z0-9\-]*\.)+[a-z]{2,}$`,
		),
		`{"type":"object","examples":[`+fatal+`]}`,
		`{"const":`+fatal+`}`,
		`{"const":{"type":[]}}`,
		`{}`,
		`true`,
		`{"properties":{"a":{"type":"object","default":{"minLength":5,"maxLength":1}}}}`,
		`{"type":"integer","minimum":1000000000000000}`,
		`{"type":"integer","exclusiveMinimum":1000000000000000}`,
		`{"type":"integer","maximum":-1000000000000000}`,
		`{"type":"integer","exclusiveMaximum":-1000000000000000}`,
		`{"type":"integer","minimum":10000000000000000,"maximum":90000000000000000}`,
		`{"type":"integer","minimum":0.5}`,
		`{"type":"integer","minimum":0,"maximum":9223372036854775807}`,
		`{"type":"integer","minimum":-9007199254740991}`,
		`{"type":"integer","minimum":-9223372036854775808,"maximum":9223372036854775807}`,
		`{"properties":{"a":{"allOf":[{"$ref":"#/d/a"}]}},"d":{"a":{"properties":{"b":{"$ref":"#/d/a"}}}}}`,
		`{"type":"string","maxLength":1990}`,
		`{"type":"string","maxLength":2000}`,
		`{"type":"string","maxLength":2147483647}`,
		`{"items":{},"maxItems":1990}`,
		`{"items":{},"minItems":1990}`,
		`{"items":{},"maxItems":2001}`,
		`{"type":"array","maxItems":5000}`,
		`{"type":"string","format":"date","maxLength":5000}`,
		`{"enum":["1"],"pattern":"^\\d$"}`,
		`{"properties":{"a]":{}}}`,
		`{"items":{"$ref":"#/$defs/a"},"$defs":{"a":{"items":{"$ref":"#/$defs/a"}}}}`,
		`{"items":[{"const":1},{"const":2}]}`,
		`{"properties":{"a":{"const":1},"b":{"const":2}},"oneOf":[{"required":["a"]},{"required":["b"]}]}`,
		`{"prefixItems":[`+strings.Repeat(`{"type":"string","maxLength":1990},`, 1000)+`{}]}`,
	)
}

// listFatalSchemas returns schemas that crash or stall a server which gets them unchanged.
func listFatalSchemas() []string {
	var definitions, numbers []string
	for index := range 20_000 {
		definitions = append(definitions, fmt.Sprintf(`"%d":{"items":{"$ref":"#/d/%d"}}`, index, index+1))
		numbers = append(numbers, strconv.Itoa(index))
	}
	const fatal, long, slow = `{"pattern":"^*$"}`, `{"type":"string","maxLength":2001}`, `((((a?){40}){40}){40}){40}`
	const list = `{"items":{"$ref":"#/$defs/a"},"minItems":1}`
	repeatItem := func(item string, count int) string {
		return `{"prefixItems":[` + strings.Repeat(item+",", count) + `{}]}`
	}
	nestTerm := func(term string) string { return strings.Repeat("(", 30) + term + strings.Repeat(")", 30) }
	return append(
		formatPatternSchemas(
			`^*$`,
			`^(a*)*$`,
			`^a]$`,
			`^(|a)+$`,
			`^a|{2}$`,
			`^a{5,1}$`,
			`^a{5,1x}$`,
			`^[z-a]$`,
			`^[\u007a-\x61]$`,
			`^\x00$`,
			`^[^\x01-\UFFFFFFFF]$`,
			`^(\p{L}|*)$`,
			`^\x4$`,
			`^\U00000041$`,
			`^a{2}{3}?$`,
			`^(?=a)+b$`,
			`^(?<name>a){2}$`,
			`^((?!a))*$`,
			`^(?=[)])a$`,
			`^((((a?(?!b)){40}){40}){40}){40}b$`,
			`^a(?>b)$`,
			`^(a)(?1)$`,
			`^((((a\.?){40}){40}){40}){40}b$`,
			`^(a\.?){1000}b$`,
			`^(a"?){500}b$`,
			`^(a\.bc\n{0,1}){1000}b$`,
			`^(é\.?){1000}b$`,
			`^(a\.?)*$`,
			`^(a\.(?=x)?){1000}b$`,
			`^(a\.(?i)?){1000}b$`,
			`^(a"(?#)(?!x){0,1}){1000}b$`,
			`^`+slow+`b$`,
			`^((a?){40}){40}b$`,
			`^(a?){1000}b$`,
			`^((a{1,20}){1,20}){1,20}b$`,
			`^((a|){40}){40}$`,
			`^(((a|aa){30}){30}){30}$`,
			`^(([^b]{1,20}.){1,20}){1,20}$`,
			`^((a?){1000}$`,
			`^b`+strings.Repeat(
				`a?`,
				200,
			)+`$`,
			`^b`+strings.Repeat(`a?`, 64)+`$`,
			`^`+strings.Repeat(`(`, 20)+`a?`+strings.Repeat(`){2000}`, 20)+`$`,
			`^(a?|b?){40}$`,
			`^x(a?|b?){0,40}y$`,
			`^((a?)?){40}$`,
			`^(a||){40}$`,
			`^((a?){0,5}){12}$`,
			`^((|){1999}){1999}$`,
			`^(($|){1999}){1999}$`,
			`^((){1999}){1999}$`,
			`^((a{0}){1999}){1999}$`,
			`^(x(|){4}(|){4})((|){4}(|){4}y)$`,
			`^((a?|b?){8}x(c?|d?){8})*$`,
			`^`+strings.Repeat(`(a?|b?)`, 40)+`$`,
			`^(a`+strings.Repeat("|", 2000)+`)$`,
			`^(.?`+strings.Repeat(
				`()`,
				2000,
			)+`){100}$`,
			`^(.?`+strings.Repeat(`a{0}`, 2000)+`){100}$`,
			`^(.?`+strings.Repeat(`((?=a))`, 1000)+`){100}$`,
			`^(.+(.*(.?.?){0,2}){0,6}|.{2}|.?.)*$`,
			`^(.*.+|.+((.?.*|.{0,10}.*)?|){5})*$`,
			`^`+nestTerm(".?")+`{100}$`,
			`^(`+nestTerm(".")+`?){100}$`,
			`^([a-z]*){100}(`+strings.Join(numbers[:500], "|")+`)$`,
			`^(.?){50}(`+strings.Repeat("|", 500)+`)(.?){50}$`,
			`^.`+strings.Repeat(`{1}`, 100_000)+`$`,
			`^\d`+strings.Repeat(`{1}(?=a)`, 100)+`$`,
			`^`+slow+`\d$`,
			`^`+slow+`\d{0}$`,
			`^`+slow+`(?=\d)$`,
			`^`+slow+`[\\d]$`,
			`^`+slow+`[a\-]$`,
			`^*\d$`,
			`^\d]$`,
			`^([a-z ]{1,30} ?){1,100}$`,
			`^.*([a-z]{1,30} ?){1,100}$`,
			`^(([a-z]{1,30} ?){1,100}){1,9}$`,
			`^(([a-z]{1,30} |[a-z]{1}){0,99}[a-z]{1,30} ?)$`,
			`^`+strings.Repeat("a", 1000)+`\.{1999}\d$`,
			`^`+strings.Repeat(`(a{1,1999}b)`, 600)+`$`,
		),
		`{"allOf":[{"$ref":"#/$defs/a"}],"$defs":{"a":{"allOf":[{"$ref":"#/$defs/a"}]}}}`,
		`{"$ref":"https://example.invalid/schema"}`,
		`{"$ref":"#/$defs/a","$defs":{"a":{"anyOf":[{"items":{"$ref":"#/$defs/b"}},{"$ref":"#/$defs/b"}]},"b":{"anyOf":[{"$ref":"#/$defs/a"}]}}}`,
		`{"anyOf":[{"$ref":"#/$defs/a"}],"$defs":{"a":{"anyOf":[`+strings.Repeat(list+",", 23)+list+`]}}}`,
		`{"anyOf":[{"$ref":"#/$defs/a"}],"$defs":{"a":{"anyOf":[`+list+`,`+list+`]}}}`,
		`{"type":"integer","minimum":9,"maximum":1}`,
		`{"type":["integer",{}],"exclusiveMinimum":1,"exclusiveMaximum":2}`,
		`{"type":"string","minLength":5,"maxLength":1}`,
		`{"type":"string","minLength":5,"maxLength":4294967297}`,
		`{"type":"string","minLength":5,"maxLength":true}`,
		`{"type":"integer","minimum":1200000000000000}`,
		`{"type":"integer","minimum":10000000000000000}`,
		`{"type":"integer","exclusiveMaximum":-999999999999999999}`,
		`{"properties":{"examples":`+fatal+`}}`,
		`{"examples":[`+fatal+`],"items":{"$ref":"#/examples/0"}}`,
		`{"p\u0061ttern":"^(a\\.?)*$"}`,
		`{"allOf":{"default":{"properties":{"a":`+fatal+`}}}}`,
		`{"$defs":{"default":`+fatal+`},"items":{"$ref":"#/$defs/default"}}`,
		`{"properties":{"a":{"$ref":"#/d/a"}},"d":{"a":{"properties":{"b":{"allOf":[{"$ref":"#/d/a"}]}}}}}`,
		`{"properties":{"a":{"$ref":"#/d/a"}},"d":{"a":{"properties":{"b":{"allOf":[{"$ref":"#/d/a"},{}]}}}}}`,
		`{"allOf":{"a":{"$ref":"#/d/a"}},"d":{"a":{"properties":[{"allOf":[{"$ref":"#/d/a"}]}]}}}`,
		strings.Repeat(`{"type":["array","array"],"items":`, 40)+`{}`+strings.Repeat(`}`, 40),
		`{"items":{"$ref":"#/d/0"},"d":{`+strings.Join(definitions, ",")+`,"20000":{}}}`,
		`{"items":{"$ref":"#/d/0"},"d":{`+strings.Join(definitions[:400], ",")+`,"400":{}}}`,
		repeatItem(`{"type":"integer","minimum":-9007199254740991,"maximum":9007199254740991}`, 200),
		repeatItem(`{"type":"string","minLength":1999}`, 1001),
		repeatItem(`{"items":{},"maxItems":1999}`, 1001),
		repeatItem(`{"pattern":"^a{1,999}b{1000,}$"}`, 1001),
		long,
		`{"properties":[`+long+`]}`,
		`{"allOf":{"a":{"properties":{"a":`+long+`}}}}`,
		`{"items":null,"maxItems":5000}`,
		`{"items":{"$ref":"#/d/0a"},"d":[`+long+`]}`,
		`{"type":["null","string"],"minLength":2001}`,
		`{"items":{},"maxItems":2002}`,
		`{"type":"string","format":"uri","maxLength":2083}`,
		`{"items":{},"minItems":2002}`,
		`{"anyOf":[]}`,
		`{"oneOf":[]}`,
		`{"type":[]}`,
		`{"enum":[]}`,
		`{"allOf":[]}`,
		`{"properties":{"a]":{}},"additionalProperties":true}`,
		`{"properties":{"é\\":{}},"additionalProperties":true}`,
		`{"additionalProperties":`+long+`}`,
		`{"anyOf":[{},`+long+`]}`,
		`{"items":{"$ref":"#/$defs/a"},"$defs":{"a":`+long+`}}`,
		`{"allOf":[{"$ref":"#/$defs/a"}],"$defs":{"a":{"properties":{"b":`+long+`}}}}`,
		`{"type":"string","allOf":[{"properties":{"a":`+long+`}}]}`,
	)
}
