package requestid

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
)

func FuzzCanonicalUUIDAgreesWithLibrary(f *testing.F) {
	for _, seed := range []string{"0192f3a1-7b2c-7def-8abc-0123456789ff", "0192F3A1-7b2c-7def-8abc-0123456789ff",
		"0192f3a1-7b2c-7def-8abc-0123456789fg", "g192f3a1-7b2c-7def-8abc-0123456789ff", "0192f3a1_7b2c-7def-8abc-0123456789ff", ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var id [16]byte
		expected, err := uuid.Parse(text)
		isCanonical := err == nil && expected.String() == text
		require.Equal(t, isCanonical, ParseCanonicalUUID([]byte(text), &id))
		if isCanonical {
			var formatted UUIDText
			formatted.Format(&id)
			require.Equal(t, expected, uuid.UUID(id))
			require.Equal(t, text, string(formatted[:]))
		}
	})
}

func TestCanonicalUUIDAgreesWithLibraryOnEveryByteAtEveryPosition(t *testing.T) {
	for position := range uuidTextBytes {
		for value := range 256 {
			text := []byte("0192f3a1-7b2c-7def-8abc-0123456789ff")
			text[position] = byte(value)
			var id [16]byte
			expected, err := uuid.ParseBytes(text)
			isCanonical := err == nil && expected.String() == string(text)
			require.Equal(t, isCanonical, ParseCanonicalUUID(text, &id), "%q", text)
			require.True(t, !isCanonical || expected == id, "%q", text)
		}
	}
}
