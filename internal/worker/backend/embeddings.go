package backend

import (
	"encoding/base64"
	"fmt"
	"strings"

	"github.com/tidwall/gjson"
)

// countInputs takes the "input" of an embeddings request. A list with a token ID is one input.
func countInputs(input gjson.Result) (count int) {
	for _, element := range input.ForEach {
		if element.Type == gjson.Number {
			return 1
		}
		count++
	}
	return max(count, 1)
}

// checkEmbeddings fails unless rows has one whole embedding, of one size, for each input.
// Rows without an index, or whose indices are all 0, are in the order of the inputs.
func checkEmbeddings(rows gjson.Result, inputCount int) error {
	isSeen := make([]bool, inputCount)
	rowCount, firstSize := 0, 0
	hasIndices := hasNonzeroIndex(rows)
	for _, row := range rows.ForEach {
		index, size := int64(rowCount), 0
		for key, value := range row.ForEach {
			switch {
			case key.Str == "embedding":
				size = measureEmbedding(value)
			case hasIndices && key.Str == "index" && value.Type == gjson.Number:
				index = value.Int()
			}
		}
		if rowCount == 0 {
			firstSize = size
		}
		switch {
		case index < 0 || index >= int64(inputCount) || isSeen[index]:
			return fmt.Errorf("embedding %d has the index %d, which is repeated or not below %d", rowCount, index, inputCount)
		case size == 0 || size != firstSize:
			return fmt.Errorf("embedding %d is empty, invalid or of another size than the first", rowCount)
		}
		isSeen[index] = true
		rowCount++
	}
	if rowCount != inputCount || !rows.IsArray() {
		return fmt.Errorf("the server returned %d embeddings for %d inputs", rowCount, inputCount)
	}
	return nil
}

func hasNonzeroIndex(rows gjson.Result) bool {
	for _, row := range rows.ForEach {
		if row.Get("index").Int() != 0 {
			return true
		}
	}
	return false
}

// measureEmbedding returns the count of numbers or of decoded bytes, or 0 if the embedding is neither.
func measureEmbedding(embedding gjson.Result) int {
	if embedding.Type == gjson.String {
		decoded, err := base64.StdEncoding.DecodeString(embedding.Str)
		if err != nil {
			return 0
		}
		return len(decoded)
	}
	// A server writes NaN as null.
	if !embedding.IsArray() || embedding.Get("0").Type != gjson.Number || strings.Contains(embedding.Raw, "n") {
		return 0
	}
	return strings.Count(embedding.Raw, ",") + 1
}
