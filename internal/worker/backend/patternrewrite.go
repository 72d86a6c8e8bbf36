package backend

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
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

// classEscape matches an escape in a class, with the hyphens beside it.
var classEscape = regexp.MustCompile(`-?\\[[:ascii:]]-?`)

// patternRewriter copies JSON that contains schemas, with each pattern in a form that the converter reads correctly.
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
	if len(input) > maxSchemaBytes || !strings.Contains(input, `"pattern"`) {
		return
	}
	r := patternRewriter{isLlamaCpp: isLlamaCpp, input: input, decoder: json.NewDecoder(strings.NewReader(input))}
	r.decoder.UseNumber()
	if r.visitValue("") == nil && r.copiedBytes > 0 {
		o.setField(field, string(r.output)+input[r.copiedBytes:])
	}
}

// visitValue reads the next value. keyword is its key in a schema, or "".
func (r *patternRewriter) visitValue(keyword string) error {
	if dataKeywords[keyword] {
		return r.decoder.Decode(new(json.RawMessage))
	}
	start := int(r.decoder.InputOffset())
	token, err := r.decoder.Token()
	if pattern, isText := token.(string); isText && keyword == "pattern" && len(r.output) <= maxSchemaBytes {
		if rewritten := rewritePattern(pattern, r.isLlamaCpp); rewritten != pattern {
			r.output = append(r.output, r.input[r.copiedBytes:start]...)
			r.output = executionlog.AppendJSONString(append(r.output, ':'), rewritten)
			r.copiedBytes = int(r.decoder.InputOffset())
		}
	}
	if _, isContainer := token.(json.Delim); !isContainer {
		return err
	}
	hasNames := containerKeywords[keyword] || keyword == "$defs" || keyword == "definitions"
	for r.decoder.More() {
		var memberKeyword string
		if token == json.Delim('{') {
			key, err := r.decoder.Token()
			if err != nil {
				return err
			} else if !hasNames {
				memberKeyword, _ = key.(string)
			}
		}
		if err := r.visitValue(memberKeyword); err != nil {
			return err
		}
	}
	_, err = r.decoder.Token()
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
	for previous, depth := "", 0; rest != ""; {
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
			replacement = translateEscapes(token)
		}
		switch {
		case token == "(" || token == "(?:":
			depth++
		case token == ")":
			depth--
		case token == "?" && isQuantifier(previous):
			replacement = "" // The converter reads the lazy "a+?" as "(a+)?".
		case depth == 0 && (token == "^" && previous == "|" || token == "$" && strings.HasPrefix(rest, "|")):
			replacement = "" // It reads these anchors as characters.
		case startsWithQuantifier(rest) && needsGroup(replacement, previous):
			replacement = "(" + replacement + ")"
		}
		output.WriteString(replacement)
		previous = token
	}
	inner := output.String()
	if errors.Is(scanPattern(inner), errAmbiguousPattern) {
		inner = rewriteWordLists(inner)
	}
	return "^" + inner + "$"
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
	case token[0] == '[' && len(token) <= maxTranslatedClassBytes:
		return translateClass(token)
	case shorthandClasses[token] != "":
		return "[" + shorthandClasses[token] + "]"
	case members != "":
		return "[^" + members + jsonEscapedCharacters + "]"
	case token[0] == '\\' && strings.IndexByte(unsupportedEscapes, token[1]) >= 0:
		return token[1:]
	}
	return token
}

// translateClass leaves \D, \W and \S in a negated class, where they have no simple equivalent.
func translateClass(class string) string {
	isNegated := strings.HasPrefix(class, "[^")
	var alternatives []string
	translated := classEscape.ReplaceAllStringFunc(class, func(match string) string {
		start := strings.IndexByte(match, '\\')
		before, escape, after := match[:start], match[start:start+2], match[start+2:]
		hyphens := strings.Repeat(`\x2D`, len(before+after)) // Beside a shorthand, a hyphen is no range.
		switch {
		case excludedClasses[escape] != "" && isNegated:
			return excludedClasses[escape] + hyphens
		case shorthandClasses[escape] != "":
			return shorthandClasses[escape] + hyphens
		case shorthandClasses[strings.ToLower(escape)] != "" && !isNegated:
			alternatives = append(alternatives, translateEscapes(escape))
			return hyphens
		case strings.IndexByte(unsupportedEscapes+"^$.()|{}*+?", escape[1]) >= 0:
			return fmt.Sprintf(`%s\x%02X%s`, before, escape[1], after)
		}
		return match
	})
	if alternatives == nil {
		return translated
	} else if translated != "[]" {
		alternatives = append(alternatives, strings.ReplaceAll(translated, "^", `\x5E`))
	}
	return "(" + strings.Join(alternatives, "|") + ")"
}
