package schema

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

const (
	// maxPatternSize bounds a pattern's characters and operators, with its repetitions expanded.
	maxPatternSize = 1900
	// maxPatternDepth bounds the nesting of its operators.
	maxPatternDepth = 24
	// maxNormalizedBytes bounds its text, in which a class such as \p{L} lists its ranges.
	maxNormalizedBytes = 64 << 10
	// maxFoldedPatternBytes bounds a case-insensitive pattern, in which package syntax takes up to 3 ms for a class.
	maxFoldedPatternBytes = 256
	lookaroundName        = "floorguard_lookaround"
)

// countLimits are tried in order. A repetition with a larger count loses its upper bound.
var countLimits = []int{1000, 100, 16, 1}

const (
	datePattern = `([0-9]{4}-((0[1-9]|1[0-2])-(0[1-9]|1[0-9]|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31)|` +
		`([0-9]{2}(0[48]|[2468][048]|[13579][26])|([02468][048]|[13579][26])00)-02-29)`
	timePattern      = `([01][0-9]|2[0-3]):[0-5][0-9]:[0-5][0-9](\.[0-9]{1,9})?(Z|[+-]([01][0-9]|2[0-3]):[0-5][0-9])`
	labelPattern     = `[a-zA-Z0-9]([a-zA-Z0-9-]{0,61}[a-zA-Z0-9])?`
	octetPattern     = `(25[0-5]|2[0-4][0-9]|1[0-9][0-9]|[1-9]?[0-9])`
	uriPartPattern   = `([\w.~!$&'()*+,;=:@/?-]|%[0-9a-fA-F]{2})*`
	clockPartPattern = `T(\d+H(\d+M(\d+S)?)?|\d+M(\d+S)?|\d+S)`
)

// formatPatterns has the formats that are validated, and the usual texts of each.
var formatPatterns = map[string]string{
	"date":      `^` + datePattern + `$`,
	"time":      `^` + timePattern + `$`,
	"date-time": `^` + datePattern + `T` + timePattern + `$`,
	"duration":  `^P((\d+Y(\d+M(\d+D)?)?|\d+M(\d+D)?|\d+D)(` + clockPartPattern + `)?|` + clockPartPattern + `|\d+W)$`,
	"uuid":      `^[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}$`,
	"email":     `^[\w%'+-](\.?[\w%'+-]){0,63}@(` + labelPattern + `\.)+[a-zA-Z]{2,63}$`,
	"hostname":  `^` + labelPattern + `(\.` + labelPattern + `)*$`,
	"ipv4":      `^(` + octetPattern + `\.){3}` + octetPattern + `$`,
	"uri": `^[a-z][a-z0-9+.-]*:(//([\w.:-]+@)?[\w.-]+(:[0-9]{1,5})?([/?]` + uriPartPattern + `)?|(///|[\w+])` +
		uriPartPattern + `)(#` + uriPartPattern + `)?$`,
}

// patternToken matches the parts of a pattern that package syntax reads differently from JSON Schema, and those
// within which their characters have another meaning.
var (
	patternToken = regexp.MustCompile(`(?s)` + escapeToken + `|\[\^?(?:\\.|[^\]\\])*\]|\(\?<?[=!]|\{\d+(?:,\d*)?\}`)
	classToken   = regexp.MustCompile(`(?s)-\\[dDsSwW]|` + escapeToken)
)

var foldingFlag = regexp.MustCompile(`\(\?[msU]*i`)

const escapeToken = `\\u[[:xdigit:]]{4}|\\u\{[[:xdigit:]]+\}|\\.`

// normalizer rewrites a pattern in the syntax that both servers read: literals, classes, groups and quantifiers,
// over the JSON encoding of the string.
type normalizer struct {
	countLimit int
	// isRelaxed says that the result also matches texts that the pattern does not.
	isRelaxed bool
	// isUnsupported says that there is no result.
	isUnsupported bool
}

// normalizedPattern has a size as in maxPatternSize. isRelaxed is as in normalizer.
type normalizedPattern struct {
	text      string
	size      int
	isRelaxed bool
}

// normalizePattern returns an empty text if the pattern has no form on which the servers are fast.
func (c *Compiler) normalizePattern(pattern string) normalizedPattern {
	for _, countLimit := range countLimits {
		isSlowToParse := len(pattern) > maxFoldedPatternBytes && foldingFlag.MatchString(pattern)
		if len(pattern) > maxPatternBytes || isSlowToParse || c.ctx.Err() != nil {
			break
		}
		n := normalizer{countLimit: countLimit}
		parsed, err := syntax.Parse(patternToken.ReplaceAllStringFunc(pattern, n.translateToken), syntax.Perl)
		if err != nil {
			continue
		}
		terms := []*syntax.Regexp{parsed}
		anyText := &syntax.Regexp{Op: syntax.OpStar, Sub: []*syntax.Regexp{{Op: syntax.OpAnyChar}}}
		if !n.isAnchored(parsed, true) {
			terms = slices.Insert(terms, 0, anyText)
		}
		if !n.isAnchored(parsed, false) {
			terms = append(terms, anyText)
		}
		expression := n.simplifyTerm(&syntax.Regexp{Op: syntax.OpConcat, Sub: terms}, 0, true, true)
		size := measureSize(expression)
		if n.isUnsupported || size > maxPatternSize || isTooAmbiguous(expression) {
			continue
		}
		if text := "^" + formatTerm(expression, syntax.OpConcat) + "$"; len(text) <= maxNormalizedBytes {
			return normalizedPattern{text, size, n.isRelaxed}
		}
	}
	return normalizedPattern{}
}

func (n *normalizer) translateToken(token string) string {
	switch {
	case token == "[^]":
		return "(?s:.)"
	case token[0] == '[':
		return classToken.ReplaceAllStringFunc(token, n.translateToken)
	case token[0] == '-':
		return `\` + token
	case token[0] == '(':
		return "(?P<" + lookaroundName + ">"
	case strings.HasPrefix(token, `\u`):
		return `\x{` + strings.Trim(token[2:], "{}") + "}"
	case token[0] == '{':
		lower, upper, _ := strings.Cut(token[1:len(token)-1], ",")
		minimum, _ := strconv.Atoi(lower) // It saturates.
		if maximum, _ := strconv.Atoi(upper); max(minimum, maximum) > n.countLimit {
			n.isRelaxed = true
			return fmt.Sprintf("{%d,}", min(minimum, n.countLimit))
		}
	}
	return token
}

// isAnchored reports whether each match of term touches the start of the text, or otherwise its end.
func (n *normalizer) isAnchored(term *syntax.Regexp, isStart bool) bool {
	switch term.Op {
	case syntax.OpBeginText, syntax.OpBeginLine:
		return isStart
	case syntax.OpEndText, syntax.OpEndLine:
		return !isStart
	case syntax.OpConcat, syntax.OpCapture, syntax.OpPlus, syntax.OpAlternate:
		anchoredCount := 0
		for _, part := range term.Sub {
			if term.Name != lookaroundName && n.isAnchored(part, isStart) {
				anchoredCount++
			}
		}
		if term.Op == syntax.OpAlternate && anchoredCount > 0 && anchoredCount < len(term.Sub) {
			n.isRelaxed = true
			return false
		}
		return anchoredCount > 0
	}
	return false
}

// simplifyTerm returns classes, sequences, alternatives and repetitions, in which the empty text has at most one
// parse: the servers follow every parse. isFirst and isLast say that nothing precedes or follows term.
func (n *normalizer) simplifyTerm(term *syntax.Regexp, depth int, isFirst, isLast bool) *syntax.Regexp {
	empty := &syntax.Regexp{Op: syntax.OpEmptyMatch}
	if depth > maxPatternDepth {
		n.isUnsupported = true
		return empty
	}
	switch term.Op {
	case syntax.OpCharClass:
		return n.buildClass(term.Rune...)
	case syntax.OpNoMatch:
		return n.buildClass()
	case syntax.OpAnyChar:
		return n.buildClass(0, unicode.MaxRune)
	case syntax.OpAnyCharNotNL:
		return n.buildClass('\t', '\t', ' ', '\u2027', '\u202a', unicode.MaxRune)
	case syntax.OpLiteral:
		var classes []*syntax.Regexp
		for _, character := range term.Rune {
			ranges := []rune{character, character}
			if term.Flags&syntax.FoldCase != 0 && unicode.ToLower(character) != character {
				ranges = append(ranges, unicode.ToLower(character), unicode.ToLower(character))
			}
			classes = append(classes, n.buildClass(ranges...))
		}
		return joinTerms(syntax.OpConcat, classes)
	case syntax.OpCapture:
		if term.Name != lookaroundName {
			return n.simplifyTerm(term.Sub[0], depth, isFirst, isLast)
		}
	case syntax.OpConcat:
		var parts []*syntax.Regexp
		for index, part := range term.Sub {
			part = n.simplifyTerm(part, depth+1, isFirst && len(parts) == 0, isLast && index == len(term.Sub)-1)
			if part.Op != syntax.OpEmptyMatch {
				parts = append(parts, part)
			}
		}
		return joinTerms(syntax.OpConcat, parts)
	case syntax.OpAlternate:
		return n.simplifyAlternatives(term.Sub, depth+1, isFirst, isLast)
	case syntax.OpQuest:
		return n.repeatTerm(n.simplifyTerm(term.Sub[0], depth+1, isFirst, isLast), 0, 1)
	case syntax.OpStar:
		return n.repeatTerm(n.simplifyTerm(term.Sub[0], depth+1, false, false), 0, -1)
	case syntax.OpPlus:
		return n.repeatTerm(n.simplifyTerm(term.Sub[0], depth+1, false, false), 1, -1)
	case syntax.OpRepeat:
		return n.repeatTerm(n.simplifyTerm(term.Sub[0], depth+1, false, false), term.Min, term.Max)
	}
	holdsAlways := term.Op == syntax.OpEmptyMatch ||
		isFirst && term.Op == syntax.OpBeginText || isLast && term.Op == syntax.OpEndText
	n.isRelaxed = n.isRelaxed || !holdsAlways
	return empty // It is an assertion.
}

func (n *normalizer) simplifyAlternatives(terms []*syntax.Regexp, depth int, isFirst, isLast bool) *syntax.Regexp {
	var alternatives []*syntax.Regexp
	minimum, emptyCount := 1, 0
	for _, term := range terms {
		if term = n.simplifyTerm(term, depth, isFirst, isLast); term.Op == syntax.OpEmptyMatch {
			minimum = 0
			continue
		}
		if alternatives = append(alternatives, term); matchesEmptyText(term) {
			emptyCount++
		}
	}
	if emptyCount > 1 {
		return n.relaxTerm(joinTerms(syntax.OpAlternate, alternatives))
	}
	return n.repeatTerm(joinTerms(syntax.OpAlternate, alternatives), minimum, 1)
}

// repeatTerm takes a maximum of -1 for no bound.
func (n *normalizer) repeatTerm(term *syntax.Regexp, minimum, maximum int) *syntax.Regexp {
	switch {
	case maximum == 0 || term.Op == syntax.OpEmptyMatch:
		return &syntax.Regexp{Op: syntax.OpEmptyMatch}
	case maximum == 1 && (minimum == 1 || matchesEmptyText(term)):
		return term
	case matchesEmptyText(term):
		return n.relaxTerm(term)
	}
	return &syntax.Regexp{Op: syntax.OpRepeat, Sub: []*syntax.Regexp{term}, Min: minimum, Max: maximum}
}

// relaxTerm returns any sequence of the characters of term.
func (n *normalizer) relaxTerm(term *syntax.Regexp) *syntax.Regexp {
	n.isRelaxed = true
	return n.repeatTerm(n.buildClass(appendRanges(nil, term)...), 0, -1)
}

func appendRanges(ranges []rune, term *syntax.Regexp) []rune {
	for _, part := range term.Sub {
		ranges = appendRanges(ranges, part)
	}
	return append(ranges, term.Rune...)
}

// buildClass takes pairs of a first and a last character. It omits those that a model is not to generate.
func (n *normalizer) buildClass(ranges ...rune) *syntax.Regexp {
	class := &syntax.Regexp{Op: syntax.OpCharClass, Rune: intersectRanges(ranges, generatedCharacters)}
	n.isUnsupported = n.isUnsupported || len(class.Rune) == 0 // A server aborts if its grammar allows no token.
	return class
}

func joinTerms(operator syntax.Op, terms []*syntax.Regexp) *syntax.Regexp {
	switch len(terms) {
	case 0:
		return &syntax.Regexp{Op: syntax.OpEmptyMatch}
	case 1:
		return terms[0]
	}
	return &syntax.Regexp{Op: operator, Sub: terms}
}

// matchesEmptyText takes a simplified term.
func matchesEmptyText(term *syntax.Regexp) bool {
	switch term.Op {
	case syntax.OpConcat:
		return !slices.ContainsFunc(term.Sub, func(part *syntax.Regexp) bool { return !matchesEmptyText(part) })
	case syntax.OpAlternate:
		return slices.ContainsFunc(term.Sub, matchesEmptyText)
	}
	return term.Op == syntax.OpEmptyMatch || term.Op == syntax.OpRepeat && term.Min == 0
}

// measureSize cannot overflow, because package syntax bounds the product of nested counts.
func measureSize(term *syntax.Regexp) int {
	size := 0
	for _, part := range term.Sub {
		size += measureSize(part)
	}
	return 1 + size*max(term.Min, term.Max, 1)
}
