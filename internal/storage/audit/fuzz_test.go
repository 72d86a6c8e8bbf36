package audit

import (
	"encoding/json"
	"strconv"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

func FuzzParseCursor(f *testing.F) {
	f.Add("12.345:1:7")
	f.Add("1:1:1")
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := parseCursor(text)
		if err != nil || text == "" {
			return
		}
		formatted := strconv.AppendUint(
			appendCursorPrefix(nil, parsed.epoch, parsed.indexes, parsed.group),
			uint64(parsed.ordinal),
			10,
		)
		reparsed, err := parseCursor(string(formatted))
		require.NoError(t, err)
		require.Equal(t, parsed, reparsed)
	})
}

func FuzzEntryRange(f *testing.F) {
	f.Add([]byte("entry"), uint(9))
	f.Fuzz(func(t *testing.T, data []byte, length uint) {
		encoded := EntryRange{FirstIndex: 3, LastIndex: 5, Entries: []wal.Entry{{Index: 4, Data: data}}}.Encode()
		decoded, err := DecodeEntryRange(encoded)
		require.NoError(t, err)
		require.Equal(t, string(data), string(decoded.Entries[0].Data))
		_, err = DecodeEntryRange(encoded[:length%uint(len(encoded))])
		require.Error(t, err)
	})
}

func FuzzAppendString(f *testing.F) {
	f.Add("plain")
	f.Add("\"\\\n\u2028\xff")
	f.Fuzz(func(t *testing.T, value string) {
		var decoded string
		require.NoError(t, json.Unmarshal(appendString(nil, value), &decoded))
		require.Equal(t, utf8.ValidString(value), value == decoded)
	})
}
