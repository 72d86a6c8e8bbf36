package backend

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// checkLlamaServerSchemas requires that llama.cpp serves each of harmlessSchemas, and gets none of fatalSchemas.
func checkLlamaServerSchemas(t *testing.T, harmlessSchemas, fatalSchemas []string) {
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, time.Second)
	runSchema := func(schema string) protocol.Result {
		body := `{"prompt":"a","max_tokens":1,"json_schema":` + schema + `}`
		result, _ := f.waitForResult(f.submitRequest(protocol.EndpointCompletions, body))
		return result
	}
	for _, schema := range harmlessSchemas {
		result := runSchema(schema)
		assert.True(t, result.Outcome.Billed, "%s: %s", schema, result.Body)
	}
	for _, schema := range fatalSchemas {
		result := runSchema(schema)
		require.EqualValues(t, 400, result.Outcome.BackendStatus, schema)
		require.Contains(t, string(result.Body), "the schema's", schema)
	}
}

func TestPatternIsCheckedWithoutTheGroupsThatLlamaCppSkips(t *testing.T) {
	t.Parallel()
	checkLlamaServerSchemas(t, []string{
		`{"pattern":"^(?i)abc$"}`, `{"pattern":"^(?=.*[A-Z])(?!(a*)*\\))[a-zA-Z]{8,}$"}`, `{"pattern":"^(?:ab)+$"}`,
	}, []string{
		`{"pattern":"^(?=a)+b$"}`, `{"pattern":"^(?<name>a){2}$"}`, `{"pattern":"^((?!a))*$"}`, `{"pattern":"^(?=[)])a$"}`,
		`{"pattern":"^((((a?(?!b)){40}){40}){40}){40}b$"}`,
	})
}

func TestInstanceInASchemaIsCheckedOnlyIfItIsReferenced(t *testing.T) {
	t.Parallel()
	const fatal = `{"pattern":"^*$"}`
	checkLlamaServerSchemas(t, []string{
		`{"type":"object","examples":[` + fatal + `]}`, `{"const":` + fatal + `}`,
		`{"properties":{"a":{"type":"object","default":{"minLength":5,"maxLength":1}}}}`,
	}, []string{
		`{"properties":{"examples":` + fatal + `}}`, `{"examples":[` + fatal + `],"items":{"$ref":"#/examples/0"}}`,
		`{"allOf":{"default":{"properties":{"a":` + fatal + `}}}}`,
		`{"$defs":{"default":` + fatal + `},"items":{"$ref":"#/$defs/default"}}`,
	})
}

func TestPatternWhoseTextLlamaCppOmitsIsRefused(t *testing.T) {
	t.Parallel()
	checkLlamaServerSchemas(t, []string{
		`{"pattern":"^([0-9])\\.([0-9])$"}`, `{"pattern":"^(?s-i)a(?<!b)(?<=a)(?#comment)c$"}`,
	}, []string{
		`{"pattern":"^(?P<major>[0-9])\\.(?P<minor>[0-9])$"}`, `{"pattern":"^a(?<name>b)$"}`, `{"pattern":"^a(?i:b)$"}`,
		`{"pattern":"^a(?>b)$"}`, `{"pattern":"^(a)(?1)$"}`,
	})
}

func TestQuantifierAfterAnEscapeRepeatsTheWholeLiteral(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{
		`((((a\.?){40}){40}){40}){40}b`, `(a\.?){1000}b`, `(a"?){500}b`, `(a\.bc\n{0,1}){1000}b`, `(é\.?){1000}b`,
	} {
		require.ErrorContains(t, scanPattern(pattern, true), "too many ways", pattern)
	}
	checkLlamaServerSchemas(t, []string{
		`{"pattern":"^(a[.]?){500}b$"}`, `{"pattern":"^([a-z]\\.?){500}b$"}`, `{"pattern":"^((a)\\.?){500}b$"}`,
		`{"pattern":"^(\\.a?){500}b$"}`, `{"pattern":"^\\+?([a-z]+\\.?)+$"}`, `{"pattern":"^(Mr\\.? )+$"}`,
	}, []string{`{"p\u0061ttern":"^(a\\.?)*$"}`}) // This spelling is not rewritten.
}

func TestLlamaCppGetsHarmlessInputsThatResembleFatalOnes(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, time.Second)
	const tools = `"tools":[{"type":"function","function":{"name":"f","parameters":{"properties":{"b":{"pattern":"^*$"},` +
		`"a":{"type":"integer","minimum":-9223372036854775808,"maximum":9223372036854775807}}}}}]`
	for _, fields := range []string{
		tools + `,"tool_choice":"none"`, `"response_format":{},"repeat_penalty":0,"typical_p":-1`,
		`"response_format":{"type":"json_object"},"repeat_penalty":0,"repeat_last_n":0`,
	} {
		result, _ := f.runChat(llamaChat + `"max_tokens":1,` + fields + `}`)
		assert.True(t, result.Outcome.Billed, "%s: %s", fields, result.Body)
	}
	for _, fields := range []string{tools, tools + `,"tool_choice":"none","response_format":{"type":"json_object"}`} {
		result, _ := f.runChat(llamaChat + `"max_tokens":1,` + fields + `}`)
		assert.Contains(t, string(result.Body), "the schema's", fields)
	}
}

func TestIntegerWithOneBoundOfTenToTheFifteenthIsServed(t *testing.T) {
	t.Parallel()
	checkLlamaServerSchemas(t, []string{
		`{"type":"integer","minimum":1000000000000000}`, `{"type":"integer","exclusiveMinimum":1000000000000000}`,
		`{"type":"integer","maximum":-1000000000000000}`, `{"type":"integer","exclusiveMaximum":-1000000000000000}`,
	}, []string{`{"type":"integer","minimum":1200000000000000}`})
}
