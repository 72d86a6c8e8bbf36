package jsonscan

import (
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

// requireExactRun compares each count of SkipText with the decoded prefix.
func requireExactRun(t *testing.T, text string, followsSpace, isJSON bool) {
	run := SkipText(text, followsSpace, isJSON)
	prefix := text[:run.ByteCount]
	var decoded string
	require.NoError(t, json.Unmarshal([]byte(`"`+prefix+`"`), &decoded), "%q", text)
	require.True(t, isJSON || decoded == prefix && len([]rune(decoded)) == len(prefix), "%q", text)
	if !utf8.ValidString(text) {
		return
	}
	expected := TextRun{ByteCount: len(prefix), EscapeCount: len(prefix) - len(decoded), EndsWithSpace: followsSpace}
	for _, character := range decoded {
		expected.ContinuationCount += utf8.RuneLen(character) - 1
		if character >= FirstCJK && character <= LastCJK {
			expected.CJKCount++
		}
		if expected.EndsWithSpace && character > ' ' {
			expected.WordCount++
		}
		expected.EndsWithSpace = character <= ' '
	}
	require.Equal(t, expected, run, "%q", text)
}

func TestLongStringsAreScannedLikeShortOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	parts := []string{" ", " ", "a", "n", "t", "~", "!", "#", "\x7f", `\n`, `\r`, `\t`, `\"`}
	parts = append(parts, "é", "\u2fff", "\u3000", "\ud7ff", "\ue000", "😀")
	rareParts := []string{`\\`, `\`, `\b`, `\/`, `\u0020`, `"`}
	for round := range 40_000 {
		var text []byte
		for range random.IntN(300) {
			switch random.IntN(300) {
			case 0, 1:
				text = append(text, byte(random.Uint32()))
			case 2:
				text = append(text, rareParts[random.IntN(len(rareParts))]...)
			default:
				text = append(text, parts[random.IntN([]int{9, 13, len(parts)}[round%3])]...)
			}
		}
		object := `{"a":"` + string(text) + `"}`
		require.Equal(t, json.Valid([]byte(object)), ScanObject(object, 1, nil) == nil, "%q", object)
		requireExactRun(t, string(text), random.IntN(2) == 0, random.IntN(2) == 0)
	}
}

func FuzzSkipText(f *testing.F) {
	f.Add(strings.Repeat(`a \"line\" é漢\n\t`, 9), true, true)
	f.Add(strings.Repeat(`word `, 20)+`\\n`, false, false)
	f.Fuzz(requireExactRun)
}

// The lengths of the leading element move the changed bytes through every position of a step.
func TestEveryChangedByteOfLongFractionsMatchesTheStandardLibrary(t *testing.T) {
	const changed = "-0.5,0.25,-1.0,"
	usual := strings.Repeat("0.12345678,", 8)
	for digitCount := range 32 {
		head, tail := `{"a":[`+usual+"0.1"+strings.Repeat("2", digitCount)+",", usual+`0]}`
		for offset := range len(changed) {
			texts := []string{changed[:offset] + changed[offset+1:]}
			for _, character := range []byte("-+.,/09:e ]\x00\xb0") {
				start := changed[:offset] + string([]byte{character})
				texts = append(texts, start+changed[offset:], start+changed[offset+1:])
			}
			for _, text := range texts {
				requireStandardResult(t, head+text+tail)
			}
		}
	}
}

func TestVectorsPassLongRuns(t *testing.T) {
	if !hasVectors {
		t.Skip("the processor has no AVX2")
	}
	text, fractions := strings.Repeat(`a \"b\"\r\n\t`, 100), strings.Repeat("-0.5,0.123456789,", 100)
	require.Greater(t, SkipText(text, true, true).ByteCount, len(text)-VectorIntervalBytes)
	require.Greater(t, skipFractionRun(fractions, 0), len(fractions)-VectorIntervalBytes)
}
