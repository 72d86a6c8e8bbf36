package jsonscan_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/base/jsonscan"
)

func requireSameValue(t *testing.T, expected gjson.Result, value jsonscan.Value) {
	require.Equal(t, expected.Raw, string(value))
	require.Equal(t, expected.Str, value.DecodeText())
	require.Equal(t, expected.Type == gjson.Null, value.IsNull())
	var keys []string
	var items []jsonscan.Value
	for key, member := range value.Members {
		keys, items = append(keys, key), append(items, member)
	}
	for element := range value.Elements {
		items = append(items, element)
	}
	index, members := 0, expected.Map()
	for key, item := range expected.ForEach {
		if expected.Type != gjson.JSON {
			break
		} else if expected.IsObject() {
			require.Equal(t, key.Str, keys[index])
			require.Equal(t, members[key.Str].Raw, string(value.Get(key.Str)))
		}
		requireSameValue(t, item, items[index])
		index++
	}
	require.Len(t, items, index)
}

func FuzzValueAgreesWithGJSON(f *testing.F) {
	f.Add(`{"a": 1, "a": 2, "\u0062": [1, "x\\", {"c": null}, []], "0123456789abcde\"": "0123456\"", "": {}}`)
	f.Add(`["01234567", "0123456789abcdef", "{\"a\": 1}", true ]`)
	f.Fuzz(func(t *testing.T, text string) {
		if text = strings.TrimSpace(text); json.Valid([]byte(text)) && len(text) < 1000 {
			requireSameValue(t, gjson.Parse(text), jsonscan.Value(text))
		}
	})
}
