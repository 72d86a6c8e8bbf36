package jsonscan

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

const (
	// standardMaxDepth is the limit of encoding/json.
	standardMaxDepth = 10000
	sample           = ` {"a\u00Ef\n" : [0.5,-0.12345678,1.12345678901234567890123,-0.1234567890123e+10,` +
		` 12345678901,0,true,false,null,{},[ ]],` +
		"\r\n\t" + `"long text é \\\" of 3 words":{"":"!#[]"}} `
)

func requireStandardResult(t *testing.T, text string) {
	members := map[string]json.RawMessage{}
	err := ScanObject(text, standardMaxDepth, func(key, value string) {
		var name string
		require.NoError(t, json.Unmarshal([]byte(key), &name))
		members[name] = json.RawMessage(value)
	})
	var expected map[string]json.RawMessage
	switch {
	case !json.Valid([]byte(text)):
		require.Contains(t, []error{ErrSyntax, ErrTooDeep}, err, "%q", text)
	case json.Unmarshal([]byte(text), &expected) != nil || expected == nil:
		require.ErrorIs(t, err, ErrNotObject, "%q", text)
	default:
		require.NoError(t, err, "%q", text)
		require.Equal(t, expected, members)
	}
}

func TestEveryTruncationAndChangedByteMatchesTheStandardLibrary(t *testing.T) {
	for offset := range len(sample) {
		requireStandardResult(t, sample[:offset])
		requireStandardResult(t, sample[:offset]+sample[offset+1:])
		for value := range 256 {
			requireStandardResult(t, sample[:offset]+string([]byte{byte(value)})+sample[offset+1:])
		}
	}
}

func TestDepthIsLimited(t *testing.T) {
	require.NoError(t, ScanObject(`{"a":[{"b":"[[["}]}`, 3, nil))
	require.ErrorIs(t, ScanObject(`{"a":[{"b":[]}]}`, 3, nil), ErrTooDeep)
	require.ErrorIs(t, ScanObject(strings.Repeat(`{"a":`, 1<<20), 3, nil), ErrTooDeep)
}

func FuzzScanObject(f *testing.F) {
	for _, seed := range []string{sample, "null", `"a"`, "-1.5E3", "[1,]", `{"":[` + strings.Repeat("-0.125,", 30) + `0]}`} {
		f.Add(seed)
	}
	f.Fuzz(requireStandardResult)
}

func BenchmarkScanObject(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	var vector []byte
	for len(vector) < 1e6 {
		vector = fmt.Append(vector, float32(random.NormFloat64()/40), ",")
	}
	for name, text := range map[string]string{
		"text":      `{"a":"` + strings.Repeat("word ", 200_000) + `"}`,
		"lines":     `{"a":"` + strings.Repeat(`a line of source code, with \"quotes\"\n`, 25_000) + `"}`,
		"escaped":   `{"a":"` + strings.Repeat(`\u4eca\u5929\u7684\uff0c`, 42_000) + `"}`,
		"embedding": `{"a":[` + string(vector) + `0]}`,
		"small":     sample,
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_ = ScanObject(text, standardMaxDepth, nil)
			}
		})
		b.Run(name+"-gjson", func(b *testing.B) {
			for b.Loop() {
				gjson.Valid(text)
			}
		})
	}
}
