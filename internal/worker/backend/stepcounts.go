package backend

import "math"

const (
	// maxAmbiguousSteps bounds ambiguousCount of patternTerm.distinctSteps on both servers.
	maxAmbiguousSteps = 1 << 16
	// maxOllamaSteps bounds ambiguousCount of patternTerm.pathSteps.
	maxOllamaSteps = 1 << 17
	// maxStepCount is where stepCounts saturate.
	maxStepBits  = 24
	maxStepCount = 1 << maxStepBits
)

// stepCounts estimates a server's work between two characters. A step is a visit of a character, an alternative of a
// group, or a copy of a repeated term. Transitions alone omit the last two, and the count of paths to each.
type stepCounts struct {
	// matchCount counts the paths without a character from the start to the end. exitCount counts those from all
	// characters to the end, and activeExitCount those from the characters that one text can reach.
	matchCount, exitCount, activeExitCount float64
	// entryCount counts the steps from the start, and innerCount those from all characters.
	entryCount, innerCount float64
	// ambiguousCount counts the steps of patternTerm.ambiguousCount.
	ambiguousCount float64
}

func (s stepCounts) saturateCounts() stepCounts {
	s.matchCount, s.exitCount = min(s.matchCount, maxStepCount), min(s.exitCount, maxStepCount)
	s.entryCount, s.innerCount = min(s.entryCount, maxStepCount), min(s.innerCount, maxStepCount)
	s.activeExitCount, s.ambiguousCount = min(s.activeExitCount, maxStepCount), min(s.ambiguousCount, maxStepCount)
	return s
}

// appendSteps returns the steps of s and then next.
// isAmbiguous says that next can start at several offsets of one text.
func (s stepCounts) appendSteps(next stepCounts, isAmbiguous bool) stepCounts {
	result := stepCounts{
		matchCount:      s.matchCount * next.matchCount,
		exitCount:       s.exitCount*next.matchCount + next.exitCount,
		activeExitCount: s.activeExitCount*next.matchCount + next.activeExitCount,
		entryCount:      s.entryCount + s.matchCount*next.entryCount,
		innerCount:      s.innerCount + s.exitCount*next.entryCount + next.innerCount,
		ambiguousCount:  max(s.ambiguousCount, next.ambiguousCount),
	}
	if isAmbiguous {
		result.activeExitCount += next.exitCount - next.activeExitCount
		result.ambiguousCount = s.ambiguousCount + s.activeExitCount*next.entryCount + next.innerCount
	} else { // activeExitCount also includes alternatives that exclude each other, which ambiguousCount omits.
		result.ambiguousCount = max(result.ambiguousCount, min(s.activeExitCount, s.ambiguousCount)*next.entryCount)
	}
	return result
}

func (s stepCounts) addAlternative(other stepCounts) stepCounts {
	return stepCounts{
		matchCount:      s.matchCount + other.matchCount,
		exitCount:       s.exitCount + other.exitCount,
		activeExitCount: s.activeExitCount + other.activeExitCount,
		entryCount:      s.entryCount + other.entryCount + 1,
		innerCount:      s.innerCount + other.innerCount,
		ambiguousCount:  s.ambiguousCount + other.ambiguousCount,
	}
}

// repeatSteps returns the steps of minimum to copyCount copies. loopCount is 1 if the last copy repeats without bound.
// isAmbiguous says that a copy can start at several offsets of one text.
func (s stepCounts) repeatSteps(minimum, copyCount, loopCount int64, isAmbiguous bool) stepCounts {
	if s.matchCount > 1 { // More copies would also saturate, but could overflow first.
		minimum, copyCount = min(minimum, maxStepBits), min(copyCount, maxStepBits)
	}
	result, copyEntryCount := s, s.entryCount+1
	result.matchCount = s.countEntries(copyCount+1) - s.countEntries(minimum)
	result.exitCount *= s.countLinks(copyCount+1) - s.countLinks(minimum)
	result.entryCount = copyEntryCount * s.countEntries(copyCount)
	result.innerCount = float64(copyCount)*s.innerCount +
		(s.countLinks(copyCount)+float64(loopCount))*s.exitCount*copyEntryCount
	if isAmbiguous {
		result.activeExitCount, result.ambiguousCount = result.exitCount, result.innerCount
	}
	return result
}

// countEntries counts the paths without a character from the start of copyCount copies to the start of each.
func (s stepCounts) countEntries(copyCount int64) float64 {
	if s.matchCount == 1 {
		return float64(copyCount)
	}
	return (math.Pow(s.matchCount, float64(copyCount)) - 1) / (s.matchCount - 1)
}

// countLinks counts the paths without a character from the end of each of copyCount copies to the start of each
// later one.
func (s stepCounts) countLinks(copyCount int64) float64 {
	if s.matchCount == 1 {
		return float64(copyCount * (copyCount - 1) / 2)
	}
	return (s.countEntries(copyCount) - float64(copyCount)) / (s.matchCount - 1)
}
