package backend

import (
	"fmt"
	"math"
)

const (
	// maxEmptyPaths bounds emptyPaths.maxCount. Ollama follows each path, on the thread that generates for every slot.
	maxEmptyPaths = 512
	// maxLlamaCppEmptyPaths applies instead to a pattern of at most maxShortPatternBytes. The time of llama.cpp grows
	// with the terms on the paths, not with the count of paths.
	maxLlamaCppEmptyPaths = maxTermCount - 1
	maxShortPatternBytes  = 128
	// maxEmptyTerms bounds a pattern's terms without a character, such as "()" and "a{0}". Both servers visit each.
	maxEmptyTerms = 10
)

var errTooManyEmptyTerms = fmt.Errorf(`it has over %d terms that match only empty text, such as "()"`, maxEmptyTerms)

// emptyPaths has upper bounds of the count of paths that consume no character between two positions of a term.
type emptyPaths struct {
	// matchCount is for the paths from the start to the end. It is 0 only if the term matches no empty text.
	matchCount int64
	// prefixCount is for the paths from the start to any one position, and suffixCount from any one to the end.
	prefixCount, suffixCount int64
	// maxCount is for the paths between any two positions.
	maxCount int64
}

// clampCounts must follow each other method. It includes the start and the end in the positions, and saturates.
func (p emptyPaths) clampCounts() emptyPaths {
	p.matchCount = min(p.matchCount, maxTermCount)
	p.prefixCount = min(max(p.prefixCount, p.matchCount, 1), maxTermCount)
	p.suffixCount = min(max(p.suffixCount, p.matchCount, 1), maxTermCount)
	p.maxCount = min(max(p.maxCount, p.prefixCount, p.suffixCount), maxTermCount)
	return p
}

func (p emptyPaths) appendPaths(next emptyPaths) emptyPaths {
	return emptyPaths{
		matchCount:  p.matchCount * next.matchCount,
		prefixCount: max(p.prefixCount, p.matchCount*next.prefixCount),
		suffixCount: max(next.suffixCount, p.suffixCount*next.matchCount),
		maxCount:    max(p.maxCount, next.maxCount, p.suffixCount*next.prefixCount),
	}
}

func (p emptyPaths) addAlternative(other emptyPaths) emptyPaths {
	return emptyPaths{
		matchCount:  p.matchCount + other.matchCount,
		prefixCount: max(p.prefixCount, other.prefixCount),
		suffixCount: max(p.suffixCount, other.suffixCount),
		maxCount:    max(p.maxCount, other.maxCount),
	}
}

// repeatPaths returns the paths of minimum to maximum copies. maximum must be positive.
func (p emptyPaths) repeatPaths(minimum, maximum int64) emptyPaths {
	result := p
	if p.matchCount > 0 {
		// A path can cross all other copies, and leave the repetition before each optional one.
		crossingCount := int64(min(math.Pow(float64(p.matchCount), float64(maximum-1)), maxTermCount))
		result.matchCount = crossingCount * (p.matchCount + maximum - minimum)
		result.prefixCount *= crossingCount
		result.suffixCount *= crossingCount * (maximum - max(minimum, 1) + 1)
	} else if minimum == 0 {
		result.matchCount = 1
	}
	if maximum > 1 { // A path from the first copy crosses one fewer than a path from the start.
		result.maxCount = max(p.maxCount, p.suffixCount*result.prefixCount/max(p.matchCount, 1))
	}
	return result
}
