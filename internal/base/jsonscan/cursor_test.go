package jsonscan

import (
	"encoding/json"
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
