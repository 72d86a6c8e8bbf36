package backend

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// listFatalSchemas returns schemas on which the converter or the grammar parser of both servers overflows its stack,
// loops, or exhausts the memory.
func listFatalSchemas() []string {
	var definitions []string
	for index := range 20_000 {
		definitions = append(definitions, fmt.Sprintf(`"%d":{"items":{"$ref":"#/d/%d"}}`, index, index+1))
	}
	return []string{
		`{"properties":{"a":{"$ref":"#/d/a"}},"d":{"a":{"properties":{"b":{"allOf":[{"$ref":"#/d/a"}]}}}}}`,
		`{"allOf":{"a":{"$ref":"#/d/a"}},"d":{"a":{"properties":[{"allOf":[{"$ref":"#/d/a"}]}]}}}`,
		`{"type":"integer","minimum":10000000000000000}`, `{"type":"integer","exclusiveMaximum":-999999999999999999}`,
		`{"type":"string","minLength":5,"maxLength":true}`,
		strings.Repeat(`{"type":["array","array"],"items":`, 40) + `{}` + strings.Repeat(`}`, 40),
		`{"items":{"$ref":"#/d/0"},"d":{` + strings.Join(definitions, ",") + `,"20000":{}}}`,
	}
}

func TestLlamaServerSurvivesSchemasWithUnboundedGrammars(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, time.Second)
	runSchema := func(schema string) protocol.Outcome {
		body := `{"prompt":"a","max_tokens":1,"json_schema":` + schema + `}`
		result, _ := f.waitForResult(f.submitRequest(protocol.EndpointCompletions, body))
		return result.Outcome
	}
	for _, schema := range listFatalSchemas() {
		require.EqualValues(t, 400, runSchema(schema).BackendStatus, "%.200s", schema)
	}
	for _, schema := range []string{
		`{"properties":{"a":{"allOf":[{"$ref":"#/d/a"}]}},"d":{"a":{"properties":{"b":{"$ref":"#/d/a"}}}}}`,
		`{"type":"integer","minimum":10000000000000000,"maximum":90000000000000000}`,
		`{"type":"integer","minimum":0,"maximum":9223372036854775807}`, `{"type":"integer","minimum":-9007199254740991}`,
	} {
		assert.True(t, runSchema(schema).Billed, schema)
	}
}

func TestOllamaGetsNoSchemaWithAnUnboundedGrammar(t *testing.T) {
	const long = `{"type":"string","maxLength":2001}`
	const wideInteger = `{"type":"integer","minimum":-9007199254740991,"maximum":9007199254740991},`
	for _, schema := range append(listFatalSchemas(),
		`{"prefixItems":[`+strings.Repeat(wideInteger, 200)+`{}]}`, `{"pattern":"^[^]*$"}`,
		`{"properties":[`+long+`]}`, `{"allOf":{"a":{"properties":{"a":`+long+`}}}}`, `{"items":null,"maxItems":5000}`,
		`{"items":{"$ref":"#/d/0a"},"d":[`+long+`]}`,
	) {
		body := []byte("{" + formatSchemaField(schema) + "}")
		_, err := new(Backend).rewriteRequest(&profile{progress: progressOllama}, &call{job: new(core.Job)}, body)
		assert.Error(t, err, "%.200s", schema)
	}
}

func TestLlamaCppInputIsCheckedByTheLastOfRepeatedKeys(t *testing.T) {
	const body = `{"ignore_eos":true,"response_format":{"type":"text","type":"json_object"}}`
	_, err := new(Backend).rewriteRequest(&profile{isLlamaCpp: true}, &call{job: new(core.Job)}, []byte(body))
	require.ErrorContains(t, err, "ignore_eos")
}

func TestSchemaWithTooManyCopiesIsRefused(t *testing.T) {
	for _, item := range []string{
		`{"type":"string","maxLength":1999}`, `{"type":"string","minLength":1999}`, `{"items":{},"maxItems":1999}`,
		`{"pattern":"^a{1,999}b{1000,}$"}`,
	} {
		for _, server := range []*profile{{progress: progressOllama}, {isLlamaCpp: true}} {
			checkTuple := func(itemCount int) error {
				body := "{" + formatSchemaField(`{"prefixItems":[`+strings.Repeat(item+",", itemCount)+`{}]}`) + "}"
				_, err := new(Backend).rewriteRequest(server, &call{job: new(core.Job)}, []byte(body))
				return err
			}
			require.NoError(t, checkTuple(1000), item)
			require.ErrorIs(t, checkTuple(1001), errTooManyCopies, item)
		}
	}
}

func TestRepetitionOfALongLiteralIsRefused(t *testing.T) {
	// The last escape of each suffix prevents the rewrite, and the server expands the repetition before it fails there.
	for _, suffix := range []string{`\.{1999}\d`, `"{1,1999}\-`, `\.(?=a){1999,}\d`} {
		checkLiteral := func(literal string) error {
			body := "{" + formatSchemaField(formatPatternSchemas("^" + literal + suffix + "$")[0]) + "}"
			_, err := new(Backend).rewriteRequest(&profile{isLlamaCpp: true}, &call{job: new(core.Job)}, []byte(body))
			return err
		}
		require.NoError(t, checkLiteral(strings.Repeat("a", 999)), suffix)
		require.NoError(t, checkLiteral("("+strings.Repeat("a", 1000)+")"), suffix)
		require.ErrorIs(t, checkLiteral(strings.Repeat("a", 1000)), errTooManyCopies, suffix)
	}
}
