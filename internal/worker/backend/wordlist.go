package backend

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// characterSyntax matches a class, a two-byte escape, "." or another ASCII character.
const characterSyntax = `(\[(?:\\.|[^\]\\]){1,100}\]|\\[[:punct:]nrt]|[^|()\[\]{}*+?\\[:^ascii:]])`

var (
	ambiguousWordList = regexp.MustCompile(`^\((?:\?:)?` + characterSyntax + `\{1,([1-9]\d{0,2})\}` + characterSyntax +
		`\?\)\{([01]),([1-9]\d{0,2})\}`)
	greedyWordListStart = regexp.MustCompile(`^\(\(` + characterSyntax + `\{1,([1-9]\d{0,2})\}` + characterSyntax +
		`\|` + characterSyntax + `\{\d{1,3}\}\)\{0,(\d{1,3})\}`)
)

// wordList is a pattern such as "([a-z]{1,30} ?){1,100}". A word can end after any character, so the server tracks
// every division of the output. The same texts match if a word ends only at a separator or at maxLength.
type wordList struct {
	character, separator string
	maxLength, maxCount  int64
}

// parseWordList takes a match of either expression above, or nil.
func parseWordList(match []string) (list wordList, isValid bool) {
	if match == nil {
		return list, false
	}
	list.character, list.separator = match[1], match[3]
	list.maxLength, _ = strconv.ParseInt(match[2], 10, 64) // Both have at most three digits.
	list.maxCount, _ = strconv.ParseInt(match[5], 10, 64)
	return list, canMatchCharacter(list.character) && canMatchCharacter(list.separator) &&
		!parseCharacterSet(list.character).overlaps(parseCharacterSet(list.separator))
}

func (w wordList) formatGreedyPattern() string {
	word := fmt.Sprintf("%s{1,%d}%s", w.character, w.maxLength, w.separator)
	return fmt.Sprintf("((%s|%s{%d}){0,%d}%s?)", word, w.character, w.maxLength, w.maxCount-1, word)
}

// rewriteWordLists replaces each wordList in pattern by its greedy form.
func rewriteWordLists(pattern string) string {
	var output strings.Builder
	for pattern != "" {
		length := max(measurePatternToken(pattern), 1)
		replacement := pattern[:length]
		match := ambiguousWordList.FindStringSubmatch(pattern)
		if list, isValid := parseWordList(match); isValid {
			length, replacement = len(match[0]), list.formatGreedyPattern()
			if match[4] == "0" {
				replacement = "(" + replacement + "?)"
			}
		}
		output.WriteString(replacement)
		pattern = pattern[length:]
	}
	return output.String()
}

// scanGreedyWordList returns the term and the length of a greedy form at the start of pattern, or a length of 0.
// A text has at most three parses in it, which the rules of patternTerm cannot show.
func scanGreedyWordList(pattern string) (term patternTerm, length int) {
	if !strings.HasPrefix(pattern, "((") {
		return term, 0
	}
	list, isValid := parseWordList(greedyWordListStart.FindStringSubmatch(pattern))
	list.maxCount++ // The last word follows the repetition.
	greedy := list.formatGreedyPattern()
	if !isValid || !strings.HasPrefix(pattern, greedy) {
		return term, 0
	}
	character := newCharacterTerm(parseCharacterSet(list.character))
	separator := newCharacterTerm(parseCharacterSet(list.separator))
	word := character.repeatTerm(repetition{1, list.maxLength})
	fullWord := character.repeatTerm(repetition{list.maxLength, list.maxLength})
	term = word.appendTerm(separator).addAlternative(fullWord).repeatTerm(repetition{0, list.maxCount - 1}).
		appendTerm(word).appendTerm(separator.repeatTerm(repetition{0, 1}))
	const parseCount = 3
	term.activeLastCount, term.ambiguousCount = parseCount, parseCount*parseCount
	for _, steps := range []*stepCounts{&term.distinctSteps, &term.pathSteps} {
		steps.activeExitCount, steps.ambiguousCount = parseCount, parseCount*steps.entryCount
	}
	return term, len(greedy)
}
