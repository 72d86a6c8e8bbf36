package history

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func FuzzFieldsMatchTheStandardLibrary(f *testing.F) {
	f.Add(`{"a":"x,}","b":-12,"c":null,"d":{"a":"}","e":[1,{"b":2}]},"f":true,"":"","g":1e3}`)
	f.Add(`{"a": "x\"y", "b": 1.5, "c": [], "d": null}`)
	f.Add(`{"a":"x","b":"`)
	f.Add(`{"a":`)
	f.Fuzz(func(t *testing.T, line string) {
		actual := make(map[string]string)
		visitFields(line, func(name, value string) { actual[name] = value })
		var object map[string]any
		decoder := json.NewDecoder(strings.NewReader(line))
		decoder.UseNumber()
		// The libraries differ in how they replace invalid characters.
		hasInvalidText := !utf8.ValidString(line) || strings.Contains(strings.ToLower(line), `\ud`)
		if hasInvalidText || !json.Valid([]byte(line)) || decoder.Decode(&object) != nil || object == nil {
			return
		}
		expected := make(map[string]string)
		for name, value := range object {
			switch value.(type) {
			case string, json.Number, bool:
				expected[name] = fmt.Sprint(value)
			default:
				expected[name] = ""
			}
		}
		require.Equal(t, expected, actual)
	})
}
