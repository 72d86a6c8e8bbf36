package backend

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/floorguard/floorguard/internal/worker/executionlog"
)

// flagGroup matches a group that sets flags, such as "(?i)".
var flagGroup = regexp.MustCompile(`^\(\?[-A-Za-z]+\)`)

// rewrittenKeyword matches the keys whose presence can make patternRewriter change a schema.
var rewrittenKeyword = regexp.MustCompile(`"(pattern|maxLength|maxItems)"`)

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
	if err := r.visitValue(""); err == nil && r.copiedBytes > 0 {
		o.setField(field, string(r.output)+input[r.copiedBytes:])
	}
}

// replaceInput replaces the input from start to the end of the latest token.
func (r *patternRewriter) replaceInput(start int64, replacement string) {
	r.output = append(append(r.output, r.input[r.copiedBytes:start]...), replacement...)
	r.copiedBytes = int(r.decoder.InputOffset())
}

// visitValue reads the next value. keyword is its key in a schema, or "".
func (r *patternRewriter) visitValue(keyword string) error {
	if dataKeywords[keyword] {
		return r.decoder.Decode(new(json.RawMessage))
	}
	start := r.decoder.InputOffset()
	token, err := r.decoder.Token()
	if pattern, isText := token.(string); isText && keyword == "pattern" && len(r.output) <= maxSchemaBytes {
		if rewritten := rewritePattern(pattern); rewritten != pattern {
			r.replaceInput(start, ":"+string(executionlog.AppendJSONString(nil, rewritten)))
		}
	} else if r.isLlamaCpp && exceedsRepetitionLimit(keyword, token) {
		r.replaceInput(start, fmt.Sprintf(":%d", math.MaxInt32)) // The converter reads that as no bound.
	}
	if delimiter, isContainer := token.(json.Delim); isContainer {
		err = r.visitMembers(keyword, delimiter == '{')
	}
	return err
}

// visitMembers reads the rest of an object or a list. keyword is as in visitValue.
func (r *patternRewriter) visitMembers(keyword string, isObject bool) error {
	hasNames := containerKeywords[keyword] || keyword == "$defs" || keyword == "definitions"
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
		if err := r.visitValue(memberKeyword); err != nil {
			return err
		}
	}
	_, err := r.decoder.Token()
	return err
}

// rewritePattern returns a pattern that matches the same texts in every dialect. It returns pattern itself if that
// has flags, an anchor within a group, or an escape that the grammar's parser lacks.
func rewritePattern(pattern string) string {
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
		switch {
		case flagGroup.MatchString(token), depth > 0 && (token == "^" || token == "$"),
			!isSkippedGroup(token) && checkEscapes(token, supportedEscapes) != nil:
			return pattern
		case token == "(" || token == "(?:":
			depth++
		case token == ")":
			depth--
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
	if errors.Is(scanPattern(inner, false), errAmbiguousPattern) {
		inner = rewriteWordLists(inner)
	}
	return "^" + inner + "$"
}

// isAnchorOfAlternative reports whether token is a "^" that starts an alternative, or a "$" that ends one.
func isAnchorOfAlternative(token, previousToken, rest string) bool {
	if token == "^" {
		return (previousToken == "" || previousToken == "|") && !startsWithQuantifier(rest)
	}
	return token == "$" && (rest == "" || rest[0] == '|')
}

func startsWithQuantifier(pattern string) bool {
	return pattern != "" && strings.IndexByte("*+?{", pattern[0]) >= 0
}

func isQuantifier(token string) (isValid bool) {
	if startsWithQuantifier(token) {
		_, isValid = parseRepetition(token)
	}
	return isValid
}

// needsGroup reports whether a quantifier after token would apply to its last byte, or also to the literal before it.
func needsGroup(token, previousToken string) bool {
	isJoined := token == `"` || token[0] == '\\'
	return token[0] >= utf8.RuneSelf || hexEscape.MatchString(token) || isJoined && isLiteralToken(previousToken)
}
