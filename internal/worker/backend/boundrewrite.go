package backend

import (
	"encoding/json"
	"fmt"
	"math"
)

const (
	// maxLlamaCppRepetitions is the largest count of a repetition for which llama.cpp does not drop the whole grammar.
	maxLlamaCppRepetitions = 1999
	// largestGeneratedInteger has the 16 digits that the converter allows an integer without a bound.
	largestGeneratedInteger = "9999999999999999"
	// minMisreadBound is the least lower bound, if exclusive, whose first integer has two digits.
	minMisreadBound = 9
)

// exceedsRepetitionLimit reports whether value is an upper bound that llama.cpp cannot convert.
func exceedsRepetitionLimit(keyword string, value json.Token) bool {
	count := readNumber(value)
	// The first item is not part of the repetition.
	return count < math.MaxInt32 && (keyword == "maxLength" && count > maxLlamaCppRepetitions ||
		keyword == "maxItems" && count > maxLlamaCppRepetitions+1)
}

// removeExcessiveMaximum takes a token of a pattern, and removes an upper bound that llama.cpp cannot convert.
func removeExcessiveMaximum(token string) string {
	if token[0] != '{' {
		return token
	}
	counts, isValid := parseRepetition(token)
	if !isValid || counts.minimum > maxLlamaCppRepetitions || counts.maximum <= maxLlamaCppRepetitions {
		return token
	}
	return fmt.Sprintf("{%d,}", counts.minimum)
}

// readNumber returns 0 unless value is a number.
func readNumber(value json.Token) float64 {
	text, _ := value.(json.Number)
	number, _ := text.Float64()
	return number
}

// numberRange has the bounds of one schema.
type numberRange struct {
	lower, upper       float64
	hasLower, hasUpper bool
}

func (n *numberRange) addMember(keyword string, value json.Token) {
	switch keyword {
	case "minimum", "exclusiveMinimum":
		n.lower, n.hasLower = readNumber(value), true
	case "maximum", "exclusiveMaximum":
		n.upper, n.hasUpper = readNumber(value), true
	}
}

// formatMissingBound returns a member to append to the schema, or "". With only one bound, the converter compares
// its digits incorrectly, so that a minimum of 1000 allows 103, and a maximum of -5 allows 0.
func (n numberRange) formatMissingBound() string {
	switch {
	case !n.hasUpper && n.lower >= minMisreadBound && n.lower <= maxOpenRangeBound:
		return `,"maximum":` + largestGeneratedInteger
	case !n.hasLower && n.hasUpper && n.upper < 1 && n.upper >= -maxOpenRangeBound:
		return `,"minimum":-` + largestGeneratedInteger
	}
	return ""
}
