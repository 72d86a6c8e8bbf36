// Package jsonencode appends JSON values to a buffer.
package jsonencode

import "encoding/json"

// AppendString appends text as a JSON string, without allocating for plain ASCII.
func AppendString(buffer []byte, text string) []byte {
	for index := range len(text) {
		if character := text[index]; character < ' ' || character > '~' || character == '"' || character == '\\' {
			encoded, _ := json.Marshal(text) // A string always encodes.
			return append(buffer, encoded...)
		}
	}
	return append(append(append(buffer, '"'), text...), '"')
}
