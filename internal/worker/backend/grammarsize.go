package backend

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
)

const (
	// maxLlamaCppGrammarBytes bounds the grammars of one request together, and so the converter's memory.
	maxLlamaCppGrammarBytes = 16 << 20
	// maxConverterDepth bounds the recursion of the converter, which overflows the server's stack at some thousands.
	maxConverterDepth = 500
	// builtInRuleBytes is the length of all rules that the converter defines itself.
	builtInRuleBytes = 2048
	// ruleSyntaxBytes bounds the fixed text of one rule, and of its use in another.
	ruleSyntaxBytes = 64
	// maxCopyCount bounds schemaChecker.copyCount. The server builds a rule for each copy, while no slot generates.
	maxCopyCount = 2_000_000
)

var errTooManyCopies = fmt.Errorf("the sum of the schema's lengths and repetition counts exceeds %d", maxCopyCount)

// grammarChecker visits a schema as the converter of llama.cpp and Ollama does: the same keywords, in the same order
// of precedence, and as many times. It adds an upper bound of the grammar's length to parent.grammarBytes.
//
// A rule's name is the path to its schema. The parameter nameBytes is the length of that name.
type grammarChecker struct {
	// parent has accepted the schema, so no $ref refers to itself outside a property or an item.
	parent *schemaChecker
	// visitedReferences has each $ref with a rule of its own. One in allOf has none, and is expanded each time.
	visitedReferences map[string]bool
	depth             int
}

func (s *schemaChecker) checkGrammar() error {
	checker := grammarChecker{parent: s, visitedReferences: map[string]bool{}}
	s.grammarBytes += builtInRuleBytes
	err := checker.checkSchema(s.root, 0)
	if err == nil && s.copyCount > maxCopyCount {
		return errTooManyCopies
	}
	return err
}

// addGrammarBytes fails once the grammar may exceed the server's limit.
func (g grammarChecker) addGrammarBytes(byteCount int) error {
	maxBytes := maxOllamaGrammarBytes
	if g.parent.isLlamaCpp {
		maxBytes = maxLlamaCppGrammarBytes
	}
	if g.parent.grammarBytes += byteCount; g.parent.grammarBytes >= maxBytes {
		return fmt.Errorf(`the schema's grammar may exceed the model server's limit of %d bytes: `+
			`simplify the schema, and put no recursive "$ref" in "allOf"`, maxBytes)
	} else if g.depth > maxConverterDepth {
		return fmt.Errorf(`the schema nests over %d levels, or has a recursive "$ref" in "allOf"`, maxConverterDepth)
	}
	return nil
}

// addCopies counts a repetition of elementCount elements. The server expands no bound above that of an array's items.
func (g grammarChecker) addCopies(minimum, maximum float64, elementCount int) {
	for _, count := range []float64{maximum, minimum} {
		if count > 0 && count <= maxOllamaRepetitions+1 {
			g.parent.copyCount += int(count) * elementCount
			return
		}
	}
}

func (g grammarChecker) addCopiesOfBounds(schema map[string]any, lowerKeyword, upperKeyword string) {
	minimum, _ := schema[lowerKeyword].(float64)
	maximum, _ := schema[upperKeyword].(float64)
	g.addCopies(minimum, maximum, 1)
}

// addCopiesOfPattern counts each character of a literal that ends in an escape or a quotation mark, because the
// converter repeats the whole of it.
func (g grammarChecker) addCopiesOfPattern(pattern string) {
	for literalLength, elementCount := 0, 1; pattern != ""; {
		token := pattern[:max(measurePatternToken(pattern), 1)]
		pattern = pattern[len(token):]
		switch {
		case token == "{" || token == "[":
			return // It is unmatched, so the converter reports an error.
		case isSkippedGroup(token): // A quantifier after it applies to the term before it.
		case token == `"` || token[0] == '\\':
			literalLength++
			elementCount = literalLength
		case isLiteralToken(token):
			literalLength, elementCount = literalLength+1, 1
		default:
			if token[0] == '{' {
				counts, _ := parseRepetition(token)
				g.addCopies(float64(counts.minimum), float64(counts.maximum), elementCount)
			}
			literalLength, elementCount = 0, 1
		}
	}
}

// measureRuleName allows for the suffix that makes a name unique, and for a built-in rule's name in its place.
func measureRuleName(nameBytes int) int {
	return max(nameBytes+len("-999999"), len("date-time-string"))
}

// measureLiteral bounds the length of value's JSON after the converter has formatted its numbers and escaped it.
func measureLiteral(value any) int {
	encoded, _ := encodeJSON(value) // A decoded value always encodes.
	return 2*len(encoded) + len(`"".0 | `)
}

// listMembers returns what the converter iterates over: it takes a list for an object, and the reverse.
func listMembers(value any) map[string]any {
	members, _ := value.(map[string]any)
	if list, isList := value.([]any); isList {
		members = make(map[string]any, len(list))
		for index, element := range list {
			members[strconv.Itoa(index)] = element
		}
	}
	return members
}

func hasKeyword(schema map[string]any, keyword string) bool {
	_, isPresent := schema[keyword]
	return isPresent
}

// getFirstKeyword returns the value of keyword if the schema has it, and otherwise that of fallbackKeyword.
func getFirstKeyword(schema map[string]any, keyword, fallbackKeyword string) any {
	if hasKeyword(schema, keyword) {
		return schema[keyword]
	}
	return schema[fallbackKeyword]
}

func (g grammarChecker) checkSchema(value any, nameBytes int) error {
	schema, _ := value.(map[string]any)
	return g.checkSchemaOfType(schema, schema["type"], nameBytes)
}

// checkSchemaOfType takes the value of the schema's "type", or an element of it.
func (g grammarChecker) checkSchemaOfType(schema map[string]any, schemaType any, nameBytes int) error {
	g.depth++
	reference, isReference := schema["$ref"].(string)
	if err := g.addGrammarBytes(2*measureRuleName(nameBytes) + ruleSyntaxBytes + len(reference)); err != nil {
		return err
	}
	if isReference {
		if g.visitedReferences[reference] {
			return nil
		}
		g.visitedReferences[reference] = true
		return g.checkSchema(g.parent.resolveReference(reference), len("ref")+len(reference))
	}
	for _, keyword := range []string{"oneOf", "anyOf"} {
		if alternatives, isList := schema[keyword].([]any); isList {
			return g.checkUnion(keyword, alternatives, nameBytes, g.checkSchema)
		}
	}
	if types, isList := schemaType.([]any); isList {
		return g.checkUnion("type", types, nameBytes, func(element any, nameBytes int) error {
			return g.checkSchemaOfType(schema, element, nameBytes)
		})
	}
	mayBeObject, mayBeString := schemaType == nil || schemaType == "object", schemaType == nil || schemaType == "string"
	additional, hasAdditional := schema["additionalProperties"]
	switch {
	case hasKeyword(schema, "const"):
		return g.addGrammarBytes(measureLiteral(schema["const"]))
	case hasKeyword(schema, "enum"):
		return g.addGrammarBytes(measureLiteral(schema["enum"]))
	case mayBeObject && (hasKeyword(schema, "properties") || hasAdditional && additional != true):
		return g.checkObject(schema, nameBytes)
	case (mayBeObject || mayBeString) && hasKeyword(schema, "allOf"):
		return g.checkComponents(schema["allOf"], nameBytes)
	case (schemaType == nil || schemaType == "array") &&
		(hasKeyword(schema, "items") || hasKeyword(schema, "prefixItems")):
		return g.checkArray(schema, nameBytes)
	case mayBeString && hasKeyword(schema, "pattern"):
		pattern, _ := schema["pattern"].(string)
		return g.checkPattern(pattern, nameBytes)
	case schemaType == "string":
		if format, _ := schema["format"].(string); builtInFormat.MatchString(format) {
			return nil
		}
		g.addCopiesOfBounds(schema, "minLength", "maxLength")
		if !g.parent.isLlamaCpp {
			return checkRepetitions(schema, "minLength", "maxLength", maxOllamaRepetitions)
		}
	case schemaType == "integer":
		if err := checkOpenIntegerRange(schema); err != nil {
			return err
		}
		return g.addGrammarBytes(measureIntegerRange(schema))
	}
	return nil
}

func (g grammarChecker) checkUnion(keyword string, elements []any, nameBytes int, check func(any, int) error) error {
	if len(elements) == 0 && !g.parent.isLlamaCpp {
		return fmt.Errorf("the schema's %q must not be empty", keyword)
	}
	for index, element := range elements {
		if err := check(element, max(nameBytes+1, len("alternative-"))+len(strconv.Itoa(index))); err != nil {
			return err
		}
	}
	return nil
}

// checkOpenIntegerRange refuses a range with one bound that only integers beyond 10^15 satisfy. Its grammar can have
// a repetition such as {16,15}, on which the parser loops. The converter reads the limit of an int64 as no bound.
func checkOpenIntegerRange(schema map[string]any) error {
	const maxBound = 1e15
	lower, hasLower := getFirstKeyword(schema, "minimum", "exclusiveMinimum").(float64)
	upper, hasUpper := getFirstKeyword(schema, "maximum", "exclusiveMaximum").(float64)
	if upper >= math.MaxInt64 && upper < math.MaxUint64 {
		upper = math.MinInt64 // It overflows.
	}
	if lower > maxBound && (!hasUpper || math.Abs(upper) >= math.MaxInt64) ||
		upper < -maxBound && (!hasLower || math.Abs(lower) >= math.MaxInt64) {
		return errors.New(`the schema's integer with a bound of 16 or more digits needs both "minimum" and "maximum", ` +
			"each of less than 2^63 in magnitude")
	}
	return nil
}

// measureIntegerRange bounds the length of a range's rule, which has an alternative for each digit of each length,
// and up to two more for each digit of a bound.
func measureIntegerRange(schema map[string]any) (byteCount int) {
	const bytesPerAlternative, maxDigits = 28, 20
	for _, keyword := range []string{"minimum", "exclusiveMinimum", "maximum", "exclusiveMaximum"} {
		if bound, isNumber := schema[keyword].(float64); isNumber {
			digitCount := min(int(math.Log10(math.Abs(bound)+2))+1, maxDigits)
			byteCount += bytesPerAlternative * (digitCount + 1) * (digitCount + 4) / 2
		}
	}
	return byteCount
}

func (g grammarChecker) checkObject(schema map[string]any, nameBytes int) error {
	properties := listMembers(schema["properties"])
	additional := schema["additionalProperties"]
	if additional != nil && additional != false {
		// The rule for all other names has a nested group for each byte of a property's name, unescaped in a class.
		const bytesPerGroup = 32
		for name := range properties {
			if len(name) > maxConverterDepth || !g.parent.isLlamaCpp && strings.ContainsAny(name, "]\\\x00") {
				return fmt.Errorf(`the model server cannot combine "additionalProperties" with the property %.100q`, name)
			}
			g.parent.grammarBytes += bytesPerGroup * len(name)
		}
		if err := g.checkProperties(map[string]any{"additional-value": additional}, nil, nameBytes); err != nil {
			return err
		}
	}
	isRequired := map[string]bool{}
	requiredNames, _ := schema["required"].([]any)
	for _, element := range requiredNames {
		if name, isText := element.(string); isText {
			isRequired[name] = true
			g.parent.grammarBytes += len(name)
		}
	}
	// Counting the list bounds the time that repeated visits spend on it.
	if err := g.addGrammarBytes(len(requiredNames)); err != nil {
		return err
	}
	return g.checkProperties(properties, isRequired, nameBytes)
}

func (g grammarChecker) checkProperties(properties map[string]any, isRequired map[string]bool, nameBytes int) error {
	for name, property := range properties {
		// A property has a rule for its key and value. An optional one has another for the properties after it.
		nameCount, propertyNameBytes := 7, nameBytes+1+len(name)
		if isRequired[name] {
			nameCount = 2
		}
		g.parent.grammarBytes += nameCount*measureRuleName(propertyNameBytes+len("-rest")) +
			measureLiteral(name) + ruleSyntaxBytes
		if err := g.checkSchema(property, propertyNameBytes); err != nil {
			return err
		}
	}
	return nil
}

// checkComponents takes the value of allOf, or of anyOf in an element of it.
func (g grammarChecker) checkComponents(components any, nameBytes int) error {
	for _, component := range listMembers(components) {
		if err := g.checkComponent(component, nameBytes); err != nil {
			return err
		}
	}
	return nil
}

func (g grammarChecker) checkComponent(value any, nameBytes int) error {
	g.depth++
	component, _ := value.(map[string]any)
	reference, isReference := component["$ref"].(string)
	if err := g.addGrammarBytes(measureLiteral(component["enum"]) + len(reference)); err != nil {
		return err
	}
	if err := g.checkComponents(component["anyOf"], nameBytes); err != nil {
		return err
	}
	if isReference {
		return g.checkComponent(g.parent.resolveReference(reference), nameBytes)
	}
	return g.checkProperties(listMembers(component["properties"]), nil, nameBytes)
}

func (g grammarChecker) checkArray(schema map[string]any, nameBytes int) error {
	items := getFirstKeyword(schema, "items", "prefixItems")
	if tuple, isList := items.([]any); isList {
		for index, item := range tuple {
			if err := g.checkSchema(item, nameBytes+len("-tuple-")+len(strconv.Itoa(index))); err != nil {
				return err
			}
		}
		return nil
	}
	if !g.parent.isLlamaCpp {
		// The first item is not part of the repetition.
		if err := checkRepetitions(schema, "minItems", "maxItems", maxOllamaRepetitions+1); err != nil {
			return err
		}
	}
	g.addCopiesOfBounds(schema, "minItems", "maxItems")
	nameBytes += len("-item")
	g.parent.grammarBytes += measureRuleName(nameBytes)
	return g.checkSchema(items, nameBytes)
}

func (g grammarChecker) checkPattern(pattern string, nameBytes int) error {
	if !g.parent.isLlamaCpp {
		if err := checkOllamaPattern(pattern); err != nil {
			return fmt.Errorf(`the model server cannot process the schema's "pattern" %.100q: %w`, pattern, err)
		}
	}
	g.addCopiesOfPattern(strings.TrimPrefix(pattern, "^"))
	// Each counted repetition has a rule of its own.
	ruleBytes := 2*measureRuleName(nameBytes+len("root-999999")) + ruleSyntaxBytes
	return g.addGrammarBytes(len(`"\"" `)*len(pattern) + strings.Count(pattern, "{")*ruleBytes)
}
