package backend

import (
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"github.com/segmentio/asm/base64"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/base/bufferpool"
	"github.com/floorguard/floorguard/internal/base/jsonscan"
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

// embeddingRow describes one element of a response's "data".
type embeddingRow struct {
	index gjson.Result
	size  int
}

// readEmbeddingRows takes valid JSON.
func readEmbeddingRows(array string) (rows []embeddingRow) {
	cursor := jsonscan.Cursor{Text: array}
	for cursor.Enter(); cursor.NextItem(); {
		var row embeddingRow
		if cursor.Peek() != '{' {
			return append(rows, row)
		}
		for cursor.Enter(); cursor.NextItem(); {
			switch key, _ := cursor.ReadKey(); key {
			case "embedding":
				row.size = readEmbeddingSize(&cursor)
			case "index":
				row.index = gjson.Parse(cursor.ReadValue())
			default:
				cursor.SkipValue()
			}
		}
		if rows = append(rows, row); row.size == 0 {
			break
		}
	}
	return rows
}

// checkEmbeddings fails unless data, which is valid JSON, has one whole embedding, of one size, for each input.
// Rows without an index, or whose indices are all 0, are in the order of the inputs.
func checkEmbeddings(data gjson.Result, inputCount int) error {
	var rows []embeddingRow
	if data.IsArray() {
		rows = readEmbeddingRows(data.Raw)
	}
	isSeen := make([]bool, inputCount)
	hasIndices := slices.ContainsFunc(rows, func(row embeddingRow) bool { return row.index.Int() != 0 })
	for position, row := range rows {
		index := int64(position)
		if hasIndices && row.index.Type == gjson.Number {
			index = row.index.Int()
		}
		switch {
		case index < 0 || index >= int64(inputCount) || isSeen[index]:
			return fmt.Errorf("embedding %d has the index %d, which is repeated or not below %d", position, index, inputCount)
		case row.size == 0 || row.size != rows[0].size:
			return fmt.Errorf("embedding %d is empty, invalid or of another size than the first", position)
		}
		isSeen[index] = true
	}
	if len(rows) != inputCount {
		return fmt.Errorf("the server returned %d embeddings for %d inputs", len(rows), inputCount)
	}
	return nil
}

// readEmbeddingSize moves past the next value, and returns its count of numbers or of decoded bytes, or 0 if it has
// neither.
func readEmbeddingSize(cursor *jsonscan.Cursor) int {
	if cursor.Peek() == '"' {
		return countBase64Bytes(cursor.ReadText())
	}
	embedding := gjson.Parse(cursor.ReadValue())
	// A server writes NaN as null.
	if !embedding.IsArray() || embedding.Get("0").Type != gjson.Number || strings.Contains(embedding.Raw, "n") {
		return 0
	}
	return strings.Count(embedding.Raw, ",") + 1
}

// countBase64Bytes returns the decoded length of text, or 0 if it is invalid.
func countBase64Bytes(text string) int {
	buffer := bufferpool.Grow(nil, len(text))
	defer bufferpool.Release(buffer)
	byteCount, err := base64.StdEncoding.Decode(buffer[:len(text)], unsafe.Slice(unsafe.StringData(text), len(text)))
	if err != nil {
		return 0
	}
	return byteCount
}
