package backend

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/floorguard/floorguard/internal/worker/executionlog"
)

const (
	// jsonEscapedCharacters cannot appear as such in a JSON string, and the converter escapes no member of a class.
	jsonEscapedCharacters = `"\\\x00-\x1F`
	// unsupportedEscapes are the punctuation marks after whose backslash the grammar cannot be parsed.
	unsupportedEscapes = " !#%&',-/:;<=>@_`~"
	// maxTranslatedClassBytes bounds the memory for one class.
	maxTranslatedClassBytes = 16 << 10
)

var (
	// shorthandClasses has the members of \d, \w and \s that every dialect and a JSON string allow.
	shorthandClasses = map[string]string{`\d`: `0-9`, `\w`: `0-9A-Z_a-z`, `\s`: ` `}
	// excludedClasses has the characters that their negations exclude.
	excludedClasses = map[string]string{
		`\d`: shorthandClasses[`\d`], `\w`: shorthandClasses[`\w`],
		`\s`: `\t-\r \xA0\u1680\u2000-\u200A\u2028\u2029\u202F\u205F\u3000\uFEFF`,
	}
)

// classEscape matches an escape in a class, and the hyphens beside a shorthand.
var classEscape = regexp.MustCompile(`-?\\[dswDSW]-?|\\[[:ascii:]]`)

// rewrittenKeyword matches the keys whose presence can make patternRewriter change a schema.
var rewrittenKeyword = regexp.MustCompile(`"(pattern|maxLength|maxItems|(m|exclusiveM)(in|ax)imum)"`)

// universalClasses match every character.
var universalClasses = buildSet(`[\s\S] [\S\s] [\d\D] [\D\d] [\w\W] [\W\w]`)

// patternRewriter copies JSON that contains schemas, with patterns and bounds in a form that the converter reads.
// All other bytes remain, because the order of a schema's properties is that of the output.
type patternRewriter struct {
	isLlamaCpp bool
	input      string
	decoder    *json.Decoder
	// output replaces the first copiedBytes of input.
	output      []byte
	copiedBytes int
}

// rewritePatterns must precede the checks of a field, which then see what the server will get.
func (o *jsonObject) rewritePatterns(field string, isLlamaCpp bool) {
	input := o.getField(field)
	if len(input) > maxSchemaBytes || !rewrittenKeyword.MatchString(input) {
		return
	}
	r := patternRewriter{isLlamaCpp: isLlamaCpp, input: input, decoder: json.NewDecoder(strings.NewReader(input))}
	r.decoder.UseNumber()
	if _, err := r.visitValue(""); err == nil && r.copiedBytes > 0 {
		o.setField(field, string(r.output)+input[r.copiedBytes:])
	}
}

// replaceInput replaces the input from start to the end of the latest token.
func (r *patternRewriter) replaceInput(start int64, replacement string) {
	r.output = append(append(r.output, r.input[r.copiedBytes:start]...), replacement...)
	r.copiedBytes = int(r.decoder.InputOffset())
}

// visitValue reads the next value, and returns its first token. keyword is its key in a schema, or "".
func (r *patternRewriter) visitValue(keyword string) (json.Token, error) {
	if dataKeywords[keyword] {
		return nil, r.decoder.Decode(new(json.RawMessage))
	}
	start := r.decoder.InputOffset()
	token, err := r.decoder.Token()
	if pattern, isText := token.(string); isText && keyword == "pattern" && len(r.output) <= maxSchemaBytes {
		if rewritten := rewritePattern(pattern, r.isLlamaCpp); rewritten != pattern {
			r.replaceInput(start, ":"+string(executionlog.AppendJSONString(nil, rewritten)))
		}
	} else if r.isLlamaCpp && exceedsRepetitionLimit(keyword, token) {
		r.replaceInput(start, fmt.Sprintf(":%d", math.MaxInt32)) // The converter reads that as no bound.
	}
	if delimiter, isContainer := token.(json.Delim); isContainer {
		err = r.visitMembers(keyword, delimiter == '{')
	}
	return token, err
}

// visitMembers reads the rest of an object or a list. keyword is as in visitValue.
func (r *patternRewriter) visitMembers(keyword string, isObject bool) error {
	hasNames := containerKeywords[keyword] || keyword == "$defs" || keyword == "definitions"
	var bounds numberRange
	for r.decoder.More() {
		var memberKeyword string
		if isObject {
			key, err := r.decoder.Token()
			if err != nil {
				return err
			} else if !hasNames {
				memberKeyword, _ = key.(string)
			}
		}
		value, err := r.visitValue(memberKeyword)
		if err != nil {
			return err
		}
		bounds.addMember(memberKeyword, value)
	}
	end := r.decoder.InputOffset()
	_, err := r.decoder.Token()
	if member := bounds.formatMissingBound(); member != "" {
		r.replaceInput(end, member+"}")
	}
	return err
}

// rewritePattern returns a pattern whose grammar allows only texts that match pattern, as far as it can.
func rewritePattern(pattern string, isLlamaCpp bool) string {
	rest, hasStart := strings.CutPrefix(pattern, "^")
	rest, hasEnd := strings.CutSuffix(rest, "$")
	if !hasStart || !hasEnd {
		return pattern
	}
	var output strings.Builder
	for previous := ""; rest != ""; {
		length := measurePatternToken(rest)
		if length == 0 || output.Len() > maxSchemaBytes {
			return pattern
		} else if length == 1 {
			_, length = utf8.DecodeRuneInString(rest)
		}
		token := rest[:length]
		rest = rest[length:]
		replacement := token
		if isLlamaCpp {
			replacement = translateEscapes(removeExcessiveMaximum(token))
		}
		switch {
		case token == "?" && isQuantifier(previous):
			replacement = "" // The converter reads the lazy "a+?" as "(a+)?".
		case isAnchorOfAlternative(token, previous, rest):
			replacement = "" // It reads these anchors as characters.
		case startsWithQuantifier(rest) && needsGroup(replacement, previous):
			replacement = "(" + replacement + ")"
		}
		output.WriteString(replacement)
		previous = token
	}
	inner := output.String()
	for _, simplifyPattern := range []func(string) string{removeJSONEscapes, rewriteWordLists} {
		if !errors.Is(scanPattern(inner), errAmbiguousPattern) {
			break
		}
		inner = simplifyPattern(inner)
	}
	return "^" + inner + "$"
}

// isAnchorOfAlternative reports whether token is a "^" that starts an alternative, or a "$" that ends one.
func isAnchorOfAlternative(token, previousToken, rest string) bool {
	if token == "^" {
		return slices.Contains([]string{"", "|", "(", "(?:"}, previousToken) && !startsWithQuantifier(rest)
	}
	return token == "$" && (rest == "" || rest[0] == '|' || rest[0] == ')')
}

func startsWithQuantifier(pattern string) bool {
	return pattern != "" && strings.IndexByte("*+?{", pattern[0]) >= 0
}

// isQuantifier is false for the braces of "\p{L}".
func isQuantifier(token string) (isValid bool) {
	if startsWithQuantifier(token) {
		_, isValid = parseRepetition(token)
	}
	return isValid
}

// needsGroup reports whether a quantifier after token would apply to its last byte, or also to the literal before it.
func needsGroup(token, previousToken string) bool {
	isJoined := token == `"` || token[0] == '\\' && !strings.EqualFold(token, `\p`)
	return token[0] >= utf8.RuneSelf || hexEscape.MatchString(token) || isJoined && isLiteralToken(previousToken)
}

// translateEscapes replaces the escapes for which llama.cpp drops the whole grammar, and generates without one.
func translateEscapes(token string) string {
	members := excludedClasses[strings.ToLower(token)]
	switch {
	case universalClasses[token]:
		return formatEscapedClass("[^"+jsonEscapedCharacters+"]", punctuationEscapes+whitespaceEscapes)
	case token == `\s`:
		return translateClass(`[\s]`)
	case token == `\S`:
		return formatEscapedClass("[^"+members+jsonEscapedCharacters+"]", punctuationEscapes)
	case token[0] == '[' && len(token) <= maxTranslatedClassBytes:
		return translateClass(token)
	case shorthandClasses[token] != "":
		return "[" + shorthandClasses[token] + "]"
	case members != "":
		return formatEscapedClass("[^"+members+jsonEscapedCharacters+"]", punctuationEscapes+whitespaceEscapes)
	case token[0] == '\\' && strings.IndexByte(unsupportedEscapes, token[1]) >= 0:
		return token[1:]
	}
	return token
}

// translateClass leaves \D, \W and \S in a negated class, where they have no simple equivalent.
func translateClass(class string) string {
	isNegated := strings.HasPrefix(class, "[^")
	var alternatives []string
	var hasWhitespace bool
	translated := classEscape.ReplaceAllStringFunc(class, func(match string) string {
		start := strings.IndexByte(match, '\\')
		before, escape, after := match[:start], match[start:start+2], match[start+2:]
		hyphens := strings.Repeat(`\x2D`, len(before+after)) // Beside a shorthand, a hyphen is no range.
		switch {
		case excludedClasses[escape] != "" && isNegated:
			return excludedClasses[escape] + hyphens
		case shorthandClasses[escape] != "":
			hasWhitespace = hasWhitespace || escape == `\s`
			return shorthandClasses[escape] + hyphens
		case shorthandClasses[strings.ToLower(escape)] != "" && !isNegated:
			alternatives = append(alternatives, translateEscapes(escape))
			return hyphens
		case strings.IndexByte(unsupportedEscapes+"^$.()|{}*+?", escape[1]) >= 0:
			return fmt.Sprintf(`\x%02X`, escape[1])
		}
		return match
	})
	if alternatives != nil {
		translated = strings.ReplaceAll(translated, "^", `\x5E`)
	}
	if hasWhitespace {
		translated = formatEscapedClass(translated, whitespaceEscapes)
	}
	if alternatives == nil {
		return translated
	} else if translated != "[]" {
		alternatives = append(alternatives, translated)
	}
	return "(" + strings.Join(alternatives, "|") + ")"
}
