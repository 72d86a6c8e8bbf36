package jsonencode

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzAppendString(f *testing.F) {
	for _, seed := range []string{"", "plain", `"\`, "\x00\n\x7f", "ü\xff", "\"\\\n\u2028\xff"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var decoded string
		require.NoError(t, json.Unmarshal(AppendString(nil, text), &decoded))
		require.Equal(t, string([]rune(text)), decoded)
	})
}
