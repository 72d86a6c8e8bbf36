package backend

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// maxOllamaRepetitions is the largest count of a repetition that Ollama's grammar parser accepts.
const maxOllamaRepetitions = 2000

var (
	// builtInFormat matches the formats that have a rule of their own, which ignores minLength and maxLength.
	builtInFormat = regexp.MustCompile(`^(uuid[1-5]?|date|time|date-time)$`)
	hexEscape     = regexp.MustCompile(`^\\(x[[:xdigit:]]{2}|u[[:xdigit:]]{4}|U[[:xdigit:]]{8})`)
)

// ollamaSchemaChecker finds the schemas that Ollama converts to a grammar that it cannot parse, which crashes its
// runner. It visits only the keywords that the converter reads, in the converter's order of precedence.
type ollamaSchemaChecker struct {
	// parent has accepted the schema, so no $ref refers to itself outside a property or an item.
	parent *schemaChecker
	// visitedSchemas and visitedComponents have each $ref that checkSchema and checkComponent have followed.
	visitedSchemas, visitedComponents map[string]bool
}

func (s *schemaChecker) checkOllamaGrammar() error {
	checker := ollamaSchemaChecker{parent: s, visitedSchemas: map[string]bool{}, visitedComponents: map[string]bool{}}
	return checker.checkSchema(s.root)
}

// isSchemaIgnoredByOllama reports whether Ollama converts no schema of the request to a grammar.
// It matches names and the type in any case.
func (o jsonObject) isSchemaIgnoredByOllama(endpoint protocol.Endpoint) bool {
	hasOtherType := false
	for key, value := range gjson.Parse(o.getField("response_format")).ForEach {
		if !strings.EqualFold(key.Str, "type") {
			continue
		}
		if strings.ToLower(strings.TrimSpace(value.Str)) == "json_schema" {
			return endpoint == protocol.EndpointCompletions
		}
		hasOtherType = true
	}
	return hasOtherType || endpoint == protocol.EndpointCompletions
}

// padOllamaSchema adds a comment to the schema in response_format. Ollama truncates the grammar to four times the
// schema's length, from 32 KiB to 1 MiB, and then crashes on it. That of six bounded integers can be too long.
func (o *jsonObject) padOllamaSchema() {
	const paddingFactor, maxPaddedBytes = 32, 256 << 10
	format := o.getField("response_format")
	schema := gjson.Get(format, "json_schema.schema")
	paddingBytes := min(paddingFactor*len(schema.Raw), maxPaddedBytes-len(schema.Raw))
	if paddingBytes <= 0 || !schema.IsObject() || !schema.Get("*").Exists() {
		return
	}
	padded := strings.TrimSuffix(schema.Raw, "}") + `,"$comment":"` + strings.Repeat(" ", paddingBytes) + `"}`
	o.setField("response_format", string(replaceValue(format, schema, padded)))
}

func checkEach(values []any, check func(any) error) error {
	for _, value := range values {
		if err := check(value); err != nil {
			return err
		}
	}
	return nil
}

func (o ollamaSchemaChecker) checkReferenceOnce(
	reference string,
	visited map[string]bool,
	check func(any) error,
) error {
	if visited[reference] {
		return nil
	}
	visited[reference] = true
	return check(o.parent.resolveReference(reference))
}

func (o ollamaSchemaChecker) checkSchema(value any) error {
	schema, _ := value.(map[string]any)
	if reference, isText := schema["$ref"].(string); isText {
		return o.checkReferenceOnce(reference, o.visitedSchemas, o.checkSchema)
	}
	for _, keyword := range []string{"oneOf", "anyOf"} {
		if alternatives, isList := schema[keyword].([]any); isList && len(alternatives) == 0 {
			return fmt.Errorf("the schema's %q must not be empty", keyword)
		} else if isList {
			return checkEach(alternatives, o.checkSchema)
		}
	}
	types := map[string]bool{}
	if err := collectTypes(schema["type"], types); err != nil {
		return err
	}
	if _, hasConstant := schema["const"]; hasConstant || schema["enum"] != nil {
		return nil
	}
	isUntyped := types[""]
	additional := schema["additionalProperties"]
	isObject := schema["properties"] != nil || additional != nil && additional != true || schema["allOf"] != nil
	if isObject && (isUntyped || types["object"]) {
		if err := o.checkObject(schema); err != nil {
			return err
		}
		isUntyped = false
	}
	if components, _ := schema["allOf"].([]any); types["string"] {
		if err := checkEach(components, o.checkComponent); err != nil {
			return err
		}
	}
	if (schema["items"] != nil || schema["prefixItems"] != nil) && (isUntyped || types["array"]) {
		if err := o.checkArray(schema); err != nil {
			return err
		}
		isUntyped = false
	}
	if pattern, isText := schema["pattern"].(string); isText && (isUntyped || types["string"]) {
		if err := checkOllamaPattern(pattern); err != nil {
			return fmt.Errorf(`the model server cannot process the schema's "pattern" %.100q: %w`, pattern, err)
		}
	} else if format, _ := schema["format"].(string); types["string"] && !builtInFormat.MatchString(format) {
		return checkRepetitions(schema, "minLength", "maxLength", maxOllamaRepetitions)
	}
	return nil
}

// collectTypes adds the names in the value of "type" to types, and "" for null.
func collectTypes(value any, types map[string]bool) error {
	list, isList := value.([]any)
	if isList && len(list) == 0 {
		return errors.New(`the schema's "type" must not be empty`)
	} else if !isList {
		name, _ := value.(string)
		types[name] = true
	}
	return checkEach(list, func(element any) error { return collectTypes(element, types) })
}

func (o ollamaSchemaChecker) checkObject(schema map[string]any) error {
	properties, hasProperties := schema["properties"].(map[string]any)
	additional := schema["additionalProperties"]
	if !hasProperties && (additional == nil || additional == true) {
		components, _ := schema["allOf"].([]any)
		return checkEach(components, o.checkComponent)
	}
	for name := range properties {
		// The rule for all other names has each character of this one in a class, unescaped.
		if additional != nil && additional != false && strings.ContainsAny(name, "]\\\x00") {
			return fmt.Errorf(`the model server cannot combine "additionalProperties" with the property %.100q`, name)
		}
	}
	return checkEach(append(slices.Collect(maps.Values(properties)), additional), o.checkSchema)
}

// checkComponent takes an element of allOf, of which the converter reads only the properties.
func (o ollamaSchemaChecker) checkComponent(value any) error {
	component, _ := value.(map[string]any)
	alternatives, _ := component["anyOf"].([]any)
	if err := checkEach(alternatives, o.checkComponent); err != nil {
		return err
	}
	if reference, isText := component["$ref"].(string); isText {
		return o.checkReferenceOnce(reference, o.visitedComponents, o.checkComponent)
	}
	properties, _ := component["properties"].(map[string]any)
	return checkEach(slices.Collect(maps.Values(properties)), o.checkSchema)
}

func (o ollamaSchemaChecker) checkArray(schema map[string]any) error {
	items, hasItems := schema["items"]
	if !hasItems {
		items = schema["prefixItems"]
	}
	if tuple, isList := items.([]any); isList {
		return checkEach(tuple, o.checkSchema)
	}
	// The first item is not part of the repetition.
	if err := checkRepetitions(schema, "minItems", "maxItems", maxOllamaRepetitions+1); err != nil {
		return err
	}
	return o.checkSchema(items)
}

// checkRepetitions fails if a bound exceeds maxCount. The converter reads an upper bound of MaxInt32 as none.
func checkRepetitions(schema map[string]any, lowerKeyword, upperKeyword string, maxCount float64) error {
	for _, keyword := range []string{lowerKeyword, upperKeyword} {
		if count, _ := schema[keyword].(float64); count > maxCount && (keyword == lowerKeyword || count != math.MaxInt32) {
			return fmt.Errorf("the schema's %q of %.0f exceeds the model server's limit of %.0f", keyword, count, maxCount)
		}
	}
	return nil
}

// checkOllamaPattern requires a pattern that checkPattern has accepted.
func checkOllamaPattern(pattern string) error {
	rest, hasStart := strings.CutPrefix(pattern, "^")
	rest, hasEnd := strings.CutSuffix(rest, "$")
	if !hasStart || !hasEnd {
		return nil // The converter reports an error of its own.
	}
	if strings.Contains(rest, "\x00") {
		return errors.New("it has a NUL character")
	}
	for rest != "" {
		token := rest[:max(measurePatternToken(rest), 1)]
		rest = rest[len(token):]
		var err error
		switch {
		case strings.HasPrefix(token, "(?"):
			err = fmt.Errorf(`it has the group %q, and only "(" is supported`, token)
		case token[0] == '[':
			err = checkEscapes(token, `trn\"[]`)
		case hexEscape.MatchString(token) && strings.IndexAny(rest[:min(len(rest), 1)], "*+?{") == 0:
			// The converter would repeat only the last digit.
			err = fmt.Errorf("it repeats %s, which is supported only within a class", token)
		case token[0] == '\\':
			err = checkEscapes(token, `trn\"[]^$.()|{}*+?`)
		case token[0] == '{':
			minimumCount, _ := parseRepetition(token)
			_, maximum, _ := strings.Cut(token, ",")
			maximumCount, _ := strconv.Atoi(strings.TrimSpace(strings.TrimSuffix(maximum, "}"))) // It is 0 if absent.
			if minimumCount > maxOllamaRepetitions || maximumCount > maxOllamaRepetitions && maximumCount != math.MaxInt32 {
				err = fmt.Errorf("its %.30q exceeds the limit of %d repetitions", token, maxOllamaRepetitions)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkEscapes fails if a backslash in text starts no hexadecimal escape and precedes none of supportedCharacters.
func checkEscapes(text, supportedCharacters string) error {
	for index := 0; index+1 < len(text); index++ {
		if text[index] != '\\' {
			continue
		}
		if strings.IndexByte(supportedCharacters, text[index+1]) < 0 && !hexEscape.MatchString(text[index:]) {
			return fmt.Errorf("its escape %.2s is not supported there: list the characters, as in [0-9./-]", text[index:])
		}
		index++
	}
	return nil
}
