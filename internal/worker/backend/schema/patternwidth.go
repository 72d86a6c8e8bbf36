package schema

import (
	"encoding/binary"
	"regexp/syntax"
	"slices"
)

const (
	// maxPatternParses bounds the parses of one text. A server compares each with all others, for each character, on
	// the thread that generates for every slot.
	maxPatternParses = 64
	// maxSearchSteps bounds the search for such a text.
	maxSearchSteps = 100_000
)

// isTooAmbiguous reports whether some text may have over maxPatternParses parses. It visits the sets of
// instructions that a text can reach. Only the first character of a range can lead to a maximal set.
func isTooAmbiguous(expression *syntax.Regexp) bool {
	program, _ := syntax.Compile(expression.Simplify()) // It returns no error.
	stepCount, visitCount := 0, 0
	lastVisits := make([]int, len(program.Inst))
	var appendReachable func(state []uint32, index uint32) []uint32
	appendReachable = func(state []uint32, index uint32) []uint32 {
		if stepCount++; lastVisits[index] == visitCount {
			return state
		}
		lastVisits[index] = visitCount
		switch instruction := &program.Inst[index]; instruction.Op {
		case syntax.InstAlt:
			return appendReachable(appendReachable(state, instruction.Out), instruction.Arg)
		case syntax.InstNop:
			return appendReachable(state, instruction.Out)
		case syntax.InstRune, syntax.InstRune1:
			return append(state, index)
		}
		return state
	}
	visitCount++
	pending := [][]uint32{appendReachable(nil, uint32(program.Start))}
	isKnown := map[string]bool{}
	for len(pending) > 0 {
		state := pending[0]
		pending = pending[1:]
		for _, character := range listRangeStarts(program, state) {
			if stepCount += len(state); len(state) > maxPatternParses || stepCount > maxSearchSteps {
				return true
			}
			var next []uint32
			visitCount++
			for _, index := range state {
				if instruction := &program.Inst[index]; instruction.MatchRune(character) {
					next = appendReachable(next, instruction.Out)
				}
			}
			slices.Sort(next)
			key, _ := binary.Append(nil, binary.LittleEndian, next) // Integers always encode.
			if !isKnown[string(key)] {
				isKnown[string(key)], pending = true, append(pending, next)
			}
		}
	}
	return false
}

func listRangeStarts(program *syntax.Prog, state []uint32) (characters []rune) {
	for _, index := range state {
		for pair := range slices.Chunk(program.Inst[index].Rune, 2) {
			characters = append(characters, pair[0])
		}
	}
	slices.Sort(characters)
	return slices.Compact(characters)
}
