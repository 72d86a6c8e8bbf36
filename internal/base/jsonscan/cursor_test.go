package jsonscan

import (
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzCursorSkipsExactlyOneValue(f *testing.F) {
	numbers := strings.Repeat("-0.125, ", 700)
	for _, seed := range []string{sample, `[]`, `[1]`, `[1,"]",[2,{"a":[3]}],null]`, `[` + numbers + `{},` + numbers + `1e3]`} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, value string) {
		if json.Valid([]byte(value)) {
			cursor := Cursor{Text: "[" + value + ",[1]]"}
			cursor.Enter()
			require.Equal(t, strings.TrimSpace(value), cursor.ReadValue())
			require.Equal(t, "[1]", cursor.ReadValue())
			require.False(t, cursor.NextItem())
		}
	})
}

func TestLongStringsAreScannedLikeShortOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		text := make([]byte, random.IntN(300))
		for index := range text {
			text[index] = "  an~!#\x7f"[random.IntN(8)]
			if random.IntN(150) == 0 {
				text[index] = byte(random.Uint32())
			}
		}
		object := `{"a":"` + string(text) + `"}`
		require.Equal(t, json.Valid([]byte(object)), ScanObject(object, 1, nil) == nil, "%q", object)

		byteCount, wordCount := SkipASCII(string(text))
		for index := 1; index <= byteCount; index++ {
			character := text[index]
			require.True(t, character >= ' ' && character < 0x80 && character != '"' && character != '\\', "%q", text)
			if text[index-1] == ' ' && character != ' ' {
				wordCount--
			}
		}
		require.Zero(t, wordCount, "%q", text)
	}
}
