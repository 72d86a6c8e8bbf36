package backend

import "strings"

const (
	// maxAmbiguousTransitions bounds the transitions that one character can take in a pattern's automaton. The server
	// compares the result of each with all earlier ones, on the thread that generates for every slot.
	maxAmbiguousTransitions = 5120
	// maxTermCount is where the counts of a patternTerm saturate, so that their products fit an int64.
	maxTermCount = 1 << 15
)

// characterSet has a bit for each ASCII character. The last bit also stands for all other characters.
type characterSet [2]uint64

const lastCharacterBit = 127

func (s characterSet) unite(other characterSet) characterSet {
	return characterSet{s[0] | other[0], s[1] | other[1]}
}

func (s characterSet) overlaps(other characterSet) bool { return s[0]&other[0]|s[1]&other[1] != 0 }

// parseCharacterSet takes a character, "." or a class. It omits NUL, which no model can generate.
func parseCharacterSet(token string) (set characterSet) {
	if token == "." {
		token = `[^\n\r]`
	}
	isNegated := strings.HasPrefix(token, "[^")
	if token[0] == '[' {
		token = strings.TrimPrefix(token[1:len(token)-1], "^")
	}
	for token != "" {
		var first, last rune
		first, token = cutCharacter(token)
		if last = first; len(token) > 1 && token[0] == '-' {
			last, token = cutCharacter(token[1:])
		}
		for bit := min(first, lastCharacterBit); first <= last && bit <= min(last, lastCharacterBit); bit++ {
			set[bit/64] |= 1 << (bit % 64)
		}
	}
	if isNegated {
		set = characterSet{^set[0], ^set[1] | 1<<(lastCharacterBit%64)}
	}
	set[0] &^= 1
	return set
}

// patternTerm describes the position automaton of a part of a regular expression, with its repetitions expanded.
// The zero value matches nothing.
type patternTerm struct {
	emptyPaths emptyPaths
	// continuations are the characters that may extend a complete match, or a superset of them.
	characters, firstCharacters, continuations characterSet
	// firstCount and lastCount are the counts of the states with which a match can start and end.
	firstCount, lastCount, transitionCount int64
	// activeLastCount bounds how many of the last states one text can reach.
	activeLastCount int64
	// ambiguousCount counts the transitions into and within the parts that can start at several offsets of one text.
	ambiguousCount int64
	// emptyTermCount counts the parts without a character as they are written, with no repetition expanded.
	emptyTermCount int
	// distinctSteps counts a step once for each character that leads to it, as llama.cpp takes it.
	// pathSteps counts it for each path, as Ollama does.
	distinctSteps, pathSteps stepCounts
}

func newCharacterTerm(set characterSet) patternTerm {
	term := patternTerm{characters: set, firstCharacters: set, firstCount: 1, lastCount: 1, activeLastCount: 1}
	term.distinctSteps = stepCounts{exitCount: 1, activeExitCount: 1, entryCount: 1}
	term.pathSteps = term.distinctSteps
	return term.saturateCounts()
}

func newEmptyTerm() patternTerm {
	steps := stepCounts{matchCount: 1}
	return patternTerm{emptyPaths: emptyPaths{matchCount: 1}, distinctSteps: steps, pathSteps: steps}.saturateCounts()
}

func (t patternTerm) matchesEmptyText() bool { return t.emptyPaths.matchCount > 0 }

// checkAmbiguity takes the term of a whole pattern, of patternBytes.
func (t patternTerm) checkAmbiguity(patternBytes int, isLlamaCpp bool) error {
	emptyPathLimit := int64(maxEmptyPaths)
	if isLlamaCpp && patternBytes <= maxShortPatternBytes {
		emptyPathLimit = maxLlamaCppEmptyPaths
	}
	switch {
	case t.ambiguousCount > maxAmbiguousTransitions, t.emptyPaths.maxCount > emptyPathLimit:
		return errAmbiguousPattern
	case t.emptyTermCount > maxEmptyTerms:
		return errTooManyEmptyTerms
	case t.distinctSteps.ambiguousCount > maxAmbiguousSteps,
		!isLlamaCpp && t.pathSteps.ambiguousCount+t.pathSteps.activeExitCount > maxOllamaSteps:
		return errAmbiguousPattern
	}
	return nil
}

// countIfEmpty includes t itself in emptyTermCount if it has no character.
func (t patternTerm) countIfEmpty() patternTerm {
	if t.firstCount == 0 {
		t.emptyTermCount++
	}
	return t
}

func (t patternTerm) saturateCounts() patternTerm {
	t.firstCount, t.lastCount = min(t.firstCount, maxTermCount), min(t.lastCount, maxTermCount)
	t.transitionCount, t.ambiguousCount = min(t.transitionCount, maxTermCount), min(t.ambiguousCount, maxTermCount)
	t.activeLastCount = min(t.activeLastCount, maxTermCount)
	t.emptyPaths = t.emptyPaths.clampCounts()
	t.distinctSteps, t.pathSteps = t.distinctSteps.saturateCounts(), t.pathSteps.saturateCounts()
	t.distinctSteps.matchCount = min(t.distinctSteps.matchCount, 1)
	t.distinctSteps.exitCount, t.distinctSteps.activeExitCount = float64(t.lastCount), float64(t.activeLastCount)
	return t
}

// appendTerm returns the term that matches t and then next.
func (t patternTerm) appendTerm(next patternTerm) patternTerm {
	isAmbiguous := t.continuations.overlaps(next.firstCharacters)
	result := patternTerm{
		emptyPaths:      t.emptyPaths.appendPaths(next.emptyPaths),
		characters:      t.characters.unite(next.characters),
		firstCharacters: t.firstCharacters,
		continuations:   next.continuations,
		firstCount:      t.firstCount,
		lastCount:       next.lastCount,
		activeLastCount: next.activeLastCount,
		transitionCount: t.transitionCount + t.lastCount*next.firstCount + next.transitionCount,
		ambiguousCount:  max(t.ambiguousCount, next.ambiguousCount),
		emptyTermCount:  t.emptyTermCount + next.emptyTermCount,
		distinctSteps:   t.distinctSteps.appendSteps(next.distinctSteps, isAmbiguous),
		pathSteps:       t.pathSteps.appendSteps(next.pathSteps, isAmbiguous),
	}
	if t.matchesEmptyText() {
		result.firstCharacters = t.firstCharacters.unite(next.firstCharacters)
		result.firstCount += next.firstCount
	}
	if next.matchesEmptyText() {
		result.continuations = t.continuations.unite(next.continuations)
		result.lastCount += t.lastCount
		result.activeLastCount += t.activeLastCount
	}
	if isAmbiguous {
		result.continuations = result.characters
		result.activeLastCount += next.lastCount - next.activeLastCount
		result.ambiguousCount = t.ambiguousCount + t.activeLastCount*next.firstCount + next.transitionCount
	}
	return result.saturateCounts()
}

// addAlternative returns the term that matches t or other.
func (t patternTerm) addAlternative(other patternTerm) patternTerm {
	result := patternTerm{
		emptyPaths:      t.emptyPaths.addAlternative(other.emptyPaths),
		characters:      t.characters.unite(other.characters),
		firstCharacters: t.firstCharacters.unite(other.firstCharacters),
		continuations:   t.continuations.unite(other.continuations),
		firstCount:      t.firstCount + other.firstCount,
		lastCount:       t.lastCount + other.lastCount,
		activeLastCount: t.activeLastCount + other.activeLastCount,
		transitionCount: t.transitionCount + other.transitionCount,
		ambiguousCount:  t.ambiguousCount + other.ambiguousCount,
		emptyTermCount:  t.emptyTermCount + other.emptyTermCount,
		distinctSteps:   t.distinctSteps.addAlternative(other.distinctSteps),
		pathSteps:       t.pathSteps.addAlternative(other.pathSteps),
	}
	if t.firstCharacters.overlaps(other.firstCharacters) {
		result.continuations = result.characters
	} else if result.matchesEmptyText() {
		result.continuations = result.continuations.unite(result.firstCharacters)
	}
	return result.saturateCounts()
}

// repeatTerm returns the term that matches t as many times as counts allows.
func (t patternTerm) repeatTerm(counts repetition) patternTerm {
	minimum, copyCount, loopCount := min(counts.minimum, maxTermCount), counts.maximum, int64(0)
	if counts.maximum > maxOllamaRepetitions { // llama.cpp also expands no more copies than that.
		copyCount, loopCount = minimum+1, 1
	}
	if copyCount == 0 {
		return newEmptyTerm().countIfEmpty()
	}
	result, linkCount := t, copyCount-1
	if t.firstCount == 0 { // The server visits each copy of "()", which has no transition to count.
		t.emptyPaths = t.emptyPaths.addAlternative(t.emptyPaths)
	}
	result.emptyPaths = t.emptyPaths.repeatPaths(minimum, copyCount+loopCount)
	result.lastCount *= copyCount - max(minimum, 1) + 1
	if t.matchesEmptyText() { // Each copy leads to all later ones.
		linkCount = copyCount * (copyCount - 1) / 2
		result.firstCount, result.lastCount = copyCount*t.firstCount, copyCount*t.lastCount
	}
	linkCount += loopCount
	result.transitionCount = copyCount*t.transitionCount + linkCount*t.lastCount*t.firstCount
	isAmbiguous := linkCount > 0 && t.continuations.overlaps(t.firstCharacters)
	result.distinctSteps = t.distinctSteps.repeatSteps(minimum, copyCount, loopCount, isAmbiguous)
	result.pathSteps = t.pathSteps.repeatSteps(minimum, copyCount, loopCount, isAmbiguous)
	if isAmbiguous {
		result.continuations, result.ambiguousCount = t.characters, result.transitionCount
		result.activeLastCount = result.lastCount
	} else if copyCount > minimum {
		result.continuations = t.continuations.unite(t.firstCharacters)
	}
	return result.saturateCounts()
}
