package schema

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

func parseSchema(t testing.TB, text string) *Schema {
	parsed, err := NewCompiler(t.Context()).Parse(text)
	require.NoError(t, err)
	return parsed
}

// readModels returns the schemas that zod and pydantic generate for some ordinary models.
func readModels(t testing.TB) gjson.Result {
	data, err := os.ReadFile("testdata/models.json")
	require.NoError(t, err)
	return gjson.ParseBytes(data)
}

func TestValidate(t *testing.T) {
	for _, test := range []struct {
		schema, output string
		expected       error
	}{
		{`{}`, `{"a":`, ErrNotJSON}, {`{}`, `1 2`, ErrNotJSON}, {`{}`, " [1]\n", nil}, {`false`, `1`, ErrViolation},
		{`{"maximum":1}`, `1e9999999999999999`, ErrViolation}, {`{"maximum":1}`, `1E-9999999999999999`, nil},
		{`{"multipleOf":0.01}`, `19.99`, nil}, {`{"maximum":9007199254740992}`, `9007199254740993`, ErrViolation},
		{`{"enum":[1,"a"]}`, `1.0`, nil}, {`{"not":{"enum":[1]}}`, `1`, ErrViolation}, {`{"enum":[1]}`, `2`, ErrViolation},
		{`{"format":"date"}`, `"2026-02-30"`, ErrViolation}, {`{"format":"date","pattern":"^a$"}`, `"a"`, nil},
		{`{"format":"binary"}`, `"a"`, nil}, {`{"items":[{"const":1}]}`, `[2]`, ErrViolation},
		{`{"$schema":"http://json-schema.org/draft-04/schema#","minimum":1,"exclusiveMinimum":true}`, `1`, ErrViolation},
		{`{"pattern":"^(?!\\.)[\\w\\-\\.]+$"}`, `".a"`, ErrViolation}, {`{"pattern":"^\\d$"}`, `"1\n"`, ErrViolation},
		{`{"pattern":"^\\d\\-$"}`, `"1-\n"`, ErrViolation}, {`{"pattern":"^(?P<a>\\p{L})\\-$"}`, `"é-"`, nil},
		{`{"properties":{"a":true},"unevaluatedProperties":false}`, `{"a":1,"b":1}`, ErrViolation},
		{`{}`, strings.Repeat("[", 200) + strings.Repeat("]", 200), ErrTooComplex},
		{`{"pattern":"^(a+)+\\1$"}`, `"` + strings.Repeat("a", 100) + `b"`, ErrTooComplex},
	} {
		validator, err := parseSchema(t, test.schema).Compile()
		require.NoError(t, err, test.schema)
		assert.Equal(t, test.expected, validator.Validate(t.Context(), test.output), "%s: %.50s", test.schema, test.output)
	}
}

// Without the check of the context, each of these validations takes years.
func TestValidationEndsWithItsContext(t *testing.T) {
	const list = `{"type":"array","items":{"$ref":"#"}}`
	for _, schema := range []string{
		`{"anyOf":[` + strings.Repeat(list+",", 9) + list + `]}`,
		`{"$schema":"http://json-schema.org/draft-07/schema#","oneOf":[` + strings.Repeat(list+",", 9) + list + `]}`,
	} {
		validator, err := parseSchema(t, schema).Compile()
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		assert.Equal(t, ErrTooComplex, validator.Validate(ctx, strings.Repeat("[", 30)+"1"+strings.Repeat("]", 30)))
		cancel()
	}
}

func TestValidationHasABoundedStack(t *testing.T) {
	schema := strings.Repeat(`{"not":`, 100) + `{"items":{"$ref":"#"}}` + strings.Repeat("}", 100)
	validator, err := parseSchema(t, schema).Compile()
	require.NoError(t, err)
	for depth, expected := range map[int]error{10: nil, 100: ErrTooComplex} {
		assert.Equal(t, expected, validator.Validate(t.Context(), strings.Repeat("[", depth)+strings.Repeat("]", depth)))
	}
}

func TestSchemaCannotReadALocalFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "schema.json")
	require.NoError(t, os.WriteFile(path, []byte(`{}`), 0o600))
	for _, keyword := range []string{"$ref", "$schema"} {
		_, err := parseSchema(t, fmt.Sprintf(`{%q:"file://%s"}`, keyword, path)).Compile()
		assert.ErrorContains(t, err, "no URLLoader")
	}
}

func TestLimitsOfARequest(t *testing.T) {
	var references []string
	for index := range 1000 {
		references = append(references, fmt.Sprintf(`{"$ref":"#/%d"}`, index))
	}
	for expected, schema := range map[string]string{
		"1048576 bytes":   `{"title":"` + strings.Repeat("a", maxBytes) + `"}`,
		"50000 values":    `{"enum":[` + strings.Repeat("1,", maxValues) + `1]}`,
		"10000 objects":   `{"allOf":[` + strings.Repeat("true,", maxSubschemas) + `true]}`,
		"128 levels":      strings.Repeat(`{"not":`, 200) + "{}" + strings.Repeat("}", 200),
		"1024 bytes":      `{"properties":{"` + strings.Repeat("a", maxPathBytes) + `":{}}}`,
		"bytes together":  `{"` + strings.Repeat("a", 1000) + `":[` + strings.Repeat("1,", 3000) + `1]}`,
		"too many digits": `{"minimum":1e999999}`,
		"1000000":         `{"anyOf":[` + strings.Join(references, ",") + `]}`,
	} {
		_, err := NewCompiler(t.Context()).Parse(schema)
		assert.ErrorContains(t, err, expected)
	}
}

func TestOptionalPropertiesAreLimitedOverAllSchemas(t *testing.T) {
	var properties []string
	for index := range 500 {
		properties = append(properties, fmt.Sprintf(`"field%d":{"type":"string"}`, index))
	}
	parsed := parseSchema(t, `{"properties":{`+strings.Join(properties, ",")+`}}`)
	_, err := parsed.CopyForFormat()
	require.NoError(t, err)
	_, err = parsed.CopyForTool(false)
	require.ErrorContains(t, err, "too many properties")
}

func TestPropertiesWithOneRuleNameAreLimited(t *testing.T) {
	for count, isAccepted := range map[rune]bool{900: true, 1200: false} {
		var names []string
		for index := range count {
			names = append(names, string('一'+index))
		}
		_, err := parseSchema(t, `{"required":`+encodeJSON(names)+`}`).CopyForFormat()
		assert.Equal(t, isAccepted, err == nil, count)
	}
}

func TestNormalizedPatterns(t *testing.T) {
	for pattern, expected := range map[string]string{
		`^\d{5}(-\d{4})?$`: `^[0-9]{5}(-[0-9]{4})?$`, `^xyz\.?$`: `^xyz[.]?$`, `^[a-z0-9\-]+?$`: `^[0-9a-z-]+$`,
		`^(?i)b$`: `^[Bb]$`, `^a\n"$`: `^a([\\][n])([\\]["])$`, `^(?!a)[a-c]$`: `^[a-c]$`, `^(a?){200}$`: `^a*$`,
		`^[a-z]{1,2000}$`: `^[a-z]+$`, `^([a-z]{1,30} ?){1,100}$`: `^([a-z]+ ?)+$`, `^(a)\1$`: ``, `^\x00$`: ``,
	} {
		assert.Equal(t, expected, NewCompiler(t.Context()).normalizePattern(pattern).text, pattern)
	}
	for name, pattern := range formatPatterns {
		normalized := NewCompiler(t.Context()).normalizePattern(pattern)
		assert.True(t, normalized.text != "" && !normalized.isRelaxed, name)
	}
}

func generatePattern(random *rand.Rand, depth int) string {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	if depth == 0 {
		return pick(`a`, `1`, `\-`, `"`, `\\`, `\n`, `\d`, `\W`, `\s`, `.`, `[^a]`, `[a\-\]]`, `^`, `$`, `\b`, ``, `(?i:A)`)
	}
	first, second := generatePattern(random, depth-1), generatePattern(random, random.IntN(depth))
	return pick(first+second, first+second, "("+first+"|"+second+")", "(?:"+first+")"+pick("?", "*", "+?", "{2}", "{1,3}"))
}

// The result must match the JSON encoding of each text that the pattern matches, and unless it is relaxed, no other.
func TestNormalizedPatternMatchesTheSameTexts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	const characters = "a1-\"\\\n ]"
	for range 3000 {
		pattern := []string{"^", "^", ""}[random.IntN(3)] + generatePattern(random, 3) + "$"
		normalized := NewCompiler(t.Context()).normalizePattern(pattern)
		require.NotEmpty(t, normalized.text, pattern)
		expected := regexp.MustCompile(pattern)
		actual := regexp.MustCompile(regexp.MustCompile(`\\[uU]([0-9A-F]{8}\b|0010FFFF|[0-9A-F]{4})`).
			ReplaceAllString(normalized.text, `\x{$1}`))
		for range 100 {
			text := make([]byte, random.IntN(5))
			for index := range text {
				text[index] = characters[random.IntN(len(characters))]
			}
			encoded := encodeJSON(string(text))
			isExpected, isActual := expected.Match(text), actual.MatchString(encoded[1:len(encoded)-1])
			require.True(
				t,
				isExpected == isActual || isActual && normalized.isRelaxed,
				"%s, %s: %s",
				pattern,
				normalized.text,
				encoded,
			)
		}
	}
}

func TestCopyForTool(t *testing.T) {
	const plain = `{"type":"object","description":"<a>","properties":{"b":{"type":["string","null"],"maxLength":9},` +
		`"a":{"type":"number","minimum":0},"c":{"$ref":"#/$defs/C"}},"required":["b"],"$defs":{"C":{"enum":["x"]}}}`
	for schema, expected := range map[string]string{
		plain:                               plain,
		`{"pattern":"^\\w+$"}`:              `{"Pattern":"^\\w+$"}`,
		`{"items":{"$ref":"#"}}`:            `{"items":{"$Ref":"#"}}`,
		`{"items":{},"maxItems":5000}`:      `{"items":{},"MaxItems":5000}`,
		`{"allOf":[{"const":1}]}`:           `{"anyOf":[{"const":1}]}`,
		`{"$defs":{"a":{"pattern":"^*]"}}}`: `{"$defs":{"a":{"Pattern":"^*]"}}}`,
	} {
		actual, err := parseSchema(t, schema).CopyForTool(false)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	}
}

func TestOnlyAnAmbiguousRecursionIsRelaxed(t *testing.T) {
	const node = `{"properties":{"tag":{"const":%q},"next":{"$ref":"#/$defs/a"}},"required":["tag","next"]}`
	for secondTag, referenceCount := range map[string]int{"b": 3, "a": 1} {
		schema := fmt.Sprintf(`{"$ref":"#/$defs/a","$defs":{"a":{"anyOf":[`+node+`,`+node+`]}}}`, "a", secondTag)
		copied, err := parseSchema(t, schema).CopyForFormat()
		require.NoError(t, err)
		assert.Equal(t, referenceCount, strings.Count(copied.JSON, `"$ref"`), copied.JSON)
	}
}

func FuzzSchema(f *testing.F) {
	for _, schema := range readModels(f).ForEach {
		f.Add(schema.Raw, `{"name":"a","children":[]}`)
	}
	f.Add(
		`{"allOf":[{"$ref":"#/d/0"},{"properties":{"a":true}}],"oneOf":[{"required":["a"]}],"d":[{"pattern":"(?=a)"}]}`,
		`"a"`,
	)
	f.Fuzz(func(t *testing.T, text, output string) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if !json.Valid([]byte(text)) || !utf8.ValidString(text) {
			return
		}
		parsed, err := NewCompiler(ctx).Parse(text)
		if err != nil {
			return
		}
		if copied, err := parsed.CopyForFormat(); err == nil {
			require.True(t, json.Valid([]byte(copied.JSON)), copied.JSON)
		}
		for isStrict, factor := range map[bool]int{false: 1, true: 2} {
			if copied, err := parsed.CopyForTool(isStrict); err == nil {
				require.True(t, json.Valid([]byte(copied)), copied)
				require.LessOrEqual(t, len(copied), factor*len(text), copied)
			}
		}
		if validator, err := parsed.Compile(); err == nil {
			_ = validator.Validate(ctx, output)
		}
	})
}

func BenchmarkPreparation(b *testing.B) {
	properties := make([]string, 500)
	for index := range properties {
		properties[index] = fmt.Sprintf(`"field%d":{"type":"string"}`, index)
	}
	models := readModels(b)
	for name, schema := range map[string]string{
		"any object": `{"type":"object"}`, "order": models.Get("pydantic order").Raw,
		"formats": models.Get("pydantic contact").Raw, "patterns": models.Get("zod contact").Raw,
		"500 properties":  `{"properties":{` + strings.Join(properties, ",") + `}}`,
		"9900 components": `{"allOf":[` + strings.Repeat(`{},`, 9899) + `{}]}`,
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				parsed := parseSchema(b, schema)
				_, err := parsed.CopyForFormat()
				require.NoError(b, err)
				_, err = parsed.Compile()
				require.NoError(b, err)
			}
		})
	}
}

func BenchmarkValidation(b *testing.B) {
	validator, err := parseSchema(b, readModels(b).Get("pydantic owner").Raw).Compile()
	require.NoError(b, err)
	for _, pairCount := range []int{2, 200, 20_000} {
		output := `{"pets":[` + strings.Repeat(`{"kind":"cat","lives":9},{"kind":"dog","name":"Rex"},`, pairCount)
		output = strings.TrimSuffix(output, ",") + `]}`
		b.Run(fmt.Sprint(len(output), " bytes"), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, validator.Validate(b.Context(), output))
			}
		})
	}
}
