package backend

import (
	"encoding/json"
	"math"
)

// maxLlamaCppRepetitions is the largest count of a repetition for which llama.cpp does not drop the whole grammar.
const maxLlamaCppRepetitions = 1999

// exceedsRepetitionLimit reports whether value is an upper bound that llama.cpp cannot convert.
func exceedsRepetitionLimit(keyword string, value json.Token) bool {
	count := readNumber(value)
	// The first item is not part of the repetition.
	return count <= math.MaxUint32 && (keyword == "maxLength" && count > maxLlamaCppRepetitions ||
		keyword == "maxItems" && count > maxLlamaCppRepetitions+1)
}

// readNumber returns 0 unless value is a number.
func readNumber(value json.Token) float64 {
	text, _ := value.(json.Number)
	number, _ := text.Float64()
	return number
}
