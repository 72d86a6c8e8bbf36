package backend

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

const (
	// maxSchemaBytes bounds the schemas of one request together, and so the memory for decoding them.
	maxSchemaBytes = 1 << 20
	// maxReferenceDepth and maxPatternDepth bound the recursion of the server's converter.
	maxReferenceDepth = 256
	maxPatternDepth   = 64
	// maxTermQuantifiers bounds the quantifiers of one term, each of which nests a rule as a group does.
	maxTermQuantifiers = 4
	// maxExactInteger bounds the integers that a float64 holds exactly.
	maxExactInteger = 1 << 53
)

// unicodeProperty matches a class such as \p{L}. llama.cpp refuses one itself, if it converts the schema at all.
var unicodeProperty = regexp.MustCompile(`(\\[pP])\{[A-Za-z][A-Za-z_=]*\}`)

// shorthandClass matches a character or a class that has an escape such as \d, which llama.cpp cannot parse.
// It omits escaped punctuation, because later builds parse "\-".
var shorthandClass = regexp.MustCompile(`(?s)^(\\.|[^\\])*\\[dDsSwW]`)

// zeroWidthGroup matches the start of a group that consumes no text: a lookaround, a comment or flags.
var zeroWidthGroup = regexp.MustCompile(`^\(\?(<?[=!]|#|[-aimsuU]+\))`)

// leadingInteger matches the part of a reference's segment that the converter reads as an index.
var leadingInteger = regexp.MustCompile(`^[[:space:]]*[+-]?[0-9]+`)

var (
	// dataKeywords have instances as their values, not schemas.
	dataKeywords = buildSet("examples example default const enum")
	// containerKeywords have a value of which the converter reads every member as a schema, whatever its name.
	containerKeywords = buildSet("properties allOf anyOf oneOf")
)

var errAmbiguousPattern = errors.New(
	"it can match one text in too many ways: lower its counts, or separate its repeated terms")

// schemaChecker finds the JSON schemas on which llama.cpp's conversion to a grammar crashes or never ends.
type schemaChecker struct {
	// isLlamaCpp allows what that server is known to survive, and Ollama's older converter is not.
	isLlamaCpp bool
	// err is the first problem.
	err       error
	byteCount int
	// grammarBytes is an upper bound of the length of the grammars so far.
	grammarBytes int
	// copyCount is the sum of the counts of the grammars' repetitions.
	copyCount int
	root      any
	// isReferenceOpen has each visited $ref of root, and whether its visit is still in progress.
	isReferenceOpen map[string]bool
	// hasDataReference says that the path of a visited $ref has one of dataKeywords.
	hasDataReference bool
}

func (s *schemaChecker) checkSchema(schema gjson.Result) {
	s.byteCount += len(schema.Raw)
	if s.err != nil || !schema.IsObject() {
		return
	}
	if s.byteCount > maxSchemaBytes {
		s.err = fmt.Errorf("the request's JSON schemas exceed %d bytes", maxSchemaBytes)
		return
	}
	s.root, s.isReferenceOpen, s.hasDataReference = nil, map[string]bool{}, false
	if s.err = json.Unmarshal([]byte(schema.Raw), &s.root); s.err == nil {
		s.err = s.checkValue(s.root, "", false)
	}
	if s.err == nil && s.hasDataReference {
		s.err = s.checkValue(s.root, "", false) // The first pass may have met the reference after its target.
	}
	if s.err == nil {
		s.err = s.checkGrammar()
	}
}

// checkValue visits every object, because a $ref can make any of them a schema. name is the key of value.
// isData says that value is within one of dataKeywords, where the converter only resolves references.
func (s *schemaChecker) checkValue(value any, name string, isData bool) (err error) {
	switch value := value.(type) {
	case []any:
		for index := 0; index < len(value) && err == nil; index++ {
			err = s.checkValue(value[index], "", isData)
		}
	case map[string]any:
		mayBeSchema := !isData || s.hasDataReference
		if err := s.checkBounds(value); err != nil && mayBeSchema {
			return err
		}
		for key, member := range value {
			text, isText := member.(string)
			switch {
			case isText && key == "pattern" && mayBeSchema:
				err = s.checkPattern(text)
			case isText && key == "$ref":
				err = s.checkReference(text, 0)
			default:
				err = s.checkValue(member, key, isData || dataKeywords[key] && !containerKeywords[name])
			}
			if err != nil {
				break
			}
		}
	}
	return err
}

// checkBounds refuses a range without an integer, for which the server aborts or loops.
func (s *schemaChecker) checkBounds(schema map[string]any) error {
	for _, bounds := range []struct {
		lower, upper string
		minDistance  float64
		isCount      bool
	}{
		{"minLength", "maxLength", 0, true},
		{"minItems", "maxItems", 0, true},
		{"minimum", "maximum", 0, false},
		{"minimum", "exclusiveMaximum", 1, false},
		{"exclusiveMinimum", "maximum", 1, false},
		{"exclusiveMinimum", "exclusiveMaximum", 2, false},
	} {
		lower, hasLower := schema[bounds.lower].(float64)
		upper, hasUpper := schema[bounds.upper].(float64)
		_, isLowerBoolean := schema[bounds.lower].(bool)
		_, isUpperBoolean := schema[bounds.upper].(bool)
		if bounds.isCount && (isLowerBoolean && hasUpper || isUpperBoolean && (hasLower || isLowerBoolean)) {
			// The converter reads a boolean as 0 or 1.
			return fmt.Errorf("the schema's %q and %q must be numbers", bounds.lower, bounds.upper)
		}
		if s.isLlamaCpp && bounds.isCount && upper > math.MaxInt32 && upper < maxExactInteger && int32(int64(upper)) < 0 {
			upper = math.MaxInt32 // The server keeps 32 bits, and survives a negative result, as of 2^32 - 1.
		}
		if bounds.isCount && (lower < 0 || max(lower, upper) > math.MaxInt32) {
			return fmt.Errorf("the schema's %q and %q must be from 0 to %d", bounds.lower, bounds.upper, math.MaxInt32)
		}
		types, _ := schema["type"].([]any)
		isInteger := schema["type"] == "integer" || slices.Contains(types, "integer")
		if hasUpper && (bounds.isCount || hasLower && isInteger) && math.Trunc(upper)-math.Trunc(lower) < bounds.minDistance {
			return fmt.Errorf("the schema's %q of %g and %q of %g allow no value", bounds.lower, lower, bounds.upper, upper)
		}
	}
	return nil
}

// checkReference refuses a reference that leads back to itself without passing through a property or an item.
func (s *schemaChecker) checkReference(reference string, depth int) error {
	isOpen, isVisited := s.isReferenceOpen[reference]
	switch {
	case !strings.HasPrefix(reference, "#"):
		return fmt.Errorf(`the schema's "$ref" %.100q must start with "#"`, reference)
	case isOpen || depth > maxReferenceDepth:
		return fmt.Errorf(`the schema's "$ref" %.100q refers to itself, or through over %d others`,
			reference, maxReferenceDepth)
	case isVisited:
		return nil
	}
	for name := range strings.SplitSeq(reference, "/") {
		s.hasDataReference = s.hasDataReference || dataKeywords[name]
	}
	s.isReferenceOpen[reference] = true
	defer func() { s.isReferenceOpen[reference] = false }()
	return s.checkAlternatives(s.resolveReference(reference), depth)
}

func (s *schemaChecker) checkAlternatives(schema any, depth int) error {
	object, _ := schema.(map[string]any)
	if reference, isText := object["$ref"].(string); isText {
		if err := s.checkReference(reference, depth+1); err != nil {
			return err
		}
	}
	for _, keyword := range []string{"allOf", "anyOf", "oneOf"} {
		for _, alternative := range listMembers(object[keyword]) {
			if err := s.checkAlternatives(alternative, depth); err != nil {
				return err
			}
		}
	}
	return nil
}

// resolveReference returns nil if there is no such value. Like the converter, it decodes no escape sequence.
func (s *schemaChecker) resolveReference(reference string) any {
	value := s.root
	for _, name := range strings.Split(reference, "/")[1:] {
		list, isList := value.([]any)
		object, _ := value.(map[string]any)
		value = object[name]
		if isList {
			index, err := strconv.Atoi(strings.TrimSpace(leadingInteger.FindString(name)))
			if err == nil && index >= 0 && index < len(list) {
				value = list[index]
			}
		}
	}
	return value
}

// patternGroup is the state of an open group of a regular expression.
type patternGroup struct {
	// alternatives has the finished alternatives. prefix and last are the earlier terms of the current one, and its last.
	alternatives, prefix, last patternTerm
	hasTerm                    bool
	// quantifierCount counts the quantifiers of last.
	quantifierCount int
	// literal has the literal characters that end the current alternative, and literalPrefix the terms before them.
	literal, literalPrefix patternTerm
}

func newPatternGroup(alternatives patternTerm) patternGroup {
	empty := newEmptyTerm()
	return patternGroup{alternatives: alternatives, prefix: empty, last: empty}
}

func (g *patternGroup) addTerm(term patternTerm) {
	g.prefix, g.last, g.hasTerm, g.quantifierCount = g.prefix.appendTerm(g.last), term, true, 0
}

// addCharacter takes a character or a class, and the token before it.
func (g *patternGroup) addCharacter(token, previousToken string) {
	g.addTerm(newCharacterTerm(parseCharacterSet(token)))
	if isLiteralToken(previousToken) {
		g.literal = g.literal.appendTerm(g.last)
	} else {
		g.literalPrefix, g.literal = g.prefix, g.last
	}
}

func isLiteralToken(token string) bool {
	return token != "" && strings.IndexByte("|.()[{*+?", token[0]) < 0
}

func (g *patternGroup) buildTerm() patternTerm {
	return g.alternatives.addAlternative(g.prefix.appendTerm(g.last))
}

// checkPattern reads a pattern as the converter does. regexp/syntax cannot replace it: that accepts "^*$" and
// "^a]$", and refuses the lookaheads that the converter skips.
func (s *schemaChecker) checkPattern(pattern string) error {
	inner, hasStart := strings.CutPrefix(pattern, "^")
	inner, hasEnd := strings.CutSuffix(inner, "$")
	if !hasStart || !hasEnd {
		return nil // The converter reports an error of its own.
	}
	if s.isLlamaCpp {
		inner = unicodeProperty.ReplaceAllString(inner, "$1")
	}
	if err := scanPattern(inner, s.isLlamaCpp); err != nil {
		return fmt.Errorf(`the model server cannot process the schema's "pattern" %.100q: %w`, pattern, err)
	}
	return nil
}

func scanPattern(pattern string, isLlamaCpp bool) error {
	var emptyLoopError error
	patternBytes, hasShorthandClass, hasOmittedTerm := len(pattern), false, false
	groups := []patternGroup{newPatternGroup(patternTerm{})}
	// convertedToken is the latest token that is no skipped group.
	for previousToken, convertedToken := "", ""; len(pattern) > 0; {
		if !isSkippedGroup(previousToken) {
			convertedToken = previousToken
		}
		group := &groups[len(groups)-1]
		if term, length := scanGreedyWordList(pattern); length > 0 {
			group.addTerm(term)
			previousToken, pattern = ")", pattern[length:]
			continue
		}
		length := measurePatternToken(pattern)
		if length == 0 {
			return fmt.Errorf("it has an unmatched %q", pattern[0])
		}
		switch token := pattern[:length]; token[0] {
		case '(':
			if isSkippedGroup(token) {
				if !zeroWidthGroup.MatchString(token) {
					return fmt.Errorf(`its group %.20q is not supported: start it with "(" alone`, token)
				}
				break // A quantifier after it applies to the term before it.
			}
			if groups = append(groups, newPatternGroup(patternTerm{})); len(groups) > maxPatternDepth {
				return fmt.Errorf("it nests over %d groups", maxPatternDepth)
			}
		case ')':
			if len(groups) == 1 {
				return errors.New("it has an unmatched ')'")
			}
			groups = groups[:len(groups)-1]
			groups[len(groups)-1].addTerm(group.buildTerm().countIfEmpty())
		case '|':
			*group = newPatternGroup(group.buildTerm())
		case '*', '+', '?', '{':
			if convertedToken == `"` || strings.HasPrefix(convertedToken, `\`) {
				// The converter joins such a character to the literal before it, and repeats the whole.
				group.prefix, group.last = group.literalPrefix, group.literal
			}
			isUnbounded := token == "*" || token == "+" || strings.HasSuffix(strings.TrimRight(token, " }"), ",")
			if !group.hasTerm || isUnbounded && group.last.matchesEmptyText() && emptyLoopError == nil {
				emptyLoopError = fmt.Errorf("its %.20q repeats nothing, or a term that can be empty", token)
			}
			if !group.hasTerm {
				return emptyLoopError
			} else if group.quantifierCount++; group.quantifierCount > maxTermQuantifiers {
				return fmt.Errorf("it has over %d quantifiers for one term", maxTermQuantifiers)
			}
			counts, isValid := parseRepetition(token)
			if !isValid {
				return fmt.Errorf("its %.20q is no range of counts", token)
			}
			group.last = group.last.repeatTerm(counts)
			hasOmittedTerm = hasOmittedTerm || counts.maximum == 0
		default:
			if !canMatchCharacter(token) {
				return fmt.Errorf("its %.20q matches no character that a model can generate", token)
			}
			group.addCharacter(token, previousToken)
			hasShorthandClass = hasShorthandClass || len(token) > 1 && shorthandClass.MatchString(token)
		}
		previousToken, pattern = pattern[:length], pattern[length:]
	}
	// The converter closes the groups that are still open.
	for ; len(groups) > 1; groups = groups[:len(groups)-1] {
		groups[len(groups)-2].addTerm(groups[len(groups)-1].buildTerm())
	}
	if isLlamaCpp && hasShorthandClass && !hasOmittedTerm {
		return nil // The server converts the pattern, but never runs its grammar.
	}
	return cmp.Or(emptyLoopError, groups[0].buildTerm().checkAmbiguity(patternBytes, isLlamaCpp))
}

// repetition is the range of counts of a quantifier. Without an upper bound, maximum is MaxInt32.
type repetition struct{ minimum, maximum int64 }

// parseRepetition takes "*", "+", "?", "{m}" or "{m,n}", where m and n may be empty.
func parseRepetition(token string) (counts repetition, isValid bool) {
	switch token {
	case "*":
		return repetition{0, math.MaxInt32}, true
	case "+":
		return repetition{1, math.MaxInt32}, true
	case "?":
		return repetition{0, 1}, true
	}
	minimum, maximum, hasComma := strings.Cut(token[1:len(token)-1], ",")
	minimum = cmp.Or(strings.TrimSpace(minimum), "0")
	if !hasComma {
		maximum = minimum
	}
	maximum = cmp.Or(strings.TrimSpace(maximum), strconv.Itoa(math.MaxInt32))
	minimumCount, minimumError := strconv.ParseUint(minimum, 10, 31)
	maximumCount, maximumError := strconv.ParseUint(maximum, 10, 31)
	counts = repetition{int64(minimumCount), int64(maximumCount)}
	return counts, minimumError == nil && maximumError == nil && minimumCount <= maximumCount
}

// canMatchCharacter takes a character or a class. The server aborts when its grammar allows no token.
func canMatchCharacter(token string) bool {
	if strings.HasPrefix(token, "[^") {
		return !strings.Contains(token, `\U`) // Only that escape, which JSON Schema lacks, can exclude every token.
	}
	return parseCharacterSet(token) != characterSet{}
}

// cutCharacter decodes the first character or escape sequence of text. A code point beyond Unicode gives 0.
func cutCharacter(text string) (character rune, rest string) {
	character, _, rest, err := strconv.UnquoteChar(text, 0)
	switch {
	case err == nil:
		return character, rest
	case len(text) < 2 || text[1] == 'U':
		return 0, text[min(len(text), 2):]
	default:
		return rune(text[1]), text[2:]
	}
}

// isSkippedGroup reports whether pattern starts with a group that llama.cpp omits: a lookaround, a name or flags.
func isSkippedGroup(pattern string) bool {
	return strings.HasPrefix(pattern, "(?") && !strings.HasPrefix(pattern, "(?:")
}

// measureSkippedGroup returns the length of the first group. Like the converter, it counts parentheses within a class.
func measureSkippedGroup(pattern string) int {
	depth := 0
	for index := 0; index < len(pattern); index++ {
		switch pattern[index] {
		case '\\':
			index++
		case '(':
			depth++
		case ')':
			if depth--; depth == 0 {
				return index + 1
			}
		}
	}
	return len(pattern)
}

// measurePatternToken returns the length of the first token, or 0 if that is an unmatched bracket or backslash.
func measurePatternToken(pattern string) int {
	if isSkippedGroup(pattern) {
		return measureSkippedGroup(pattern)
	} else if strings.HasPrefix(pattern, "(?:") {
		return len("(?:")
	}
	switch pattern[0] {
	case ']', '}':
		return 0
	case '{':
		return strings.IndexByte(pattern, '}') + 1
	case '\\':
		if len(pattern) < 2 {
			return 0
		}
		_, rest := cutCharacter(pattern)
		return len(pattern) - len(rest)
	case '[':
		for index := 1; index < len(pattern); index++ {
			switch pattern[index] {
			case '\\':
				index++
			case ']':
				return index + 1
			}
		}
		return 0
	}
	return 1
}
