package audit

import (
	"strconv"
	"testing"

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
