package backend

import (
	"encoding/base64"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireStandardBase64Length(t *testing.T, text string) {
	decoded, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		decoded = nil
	}
	require.Equal(t, len(decoded), countBase64Bytes(text), "%q", text)
}

func TestEveryTruncationAndChangedByteOfBase64MatchesTheStandardLibrary(t *testing.T) {
	text := strings.Repeat("AZaz09+/", 20) + "AA=="
	for offset := range len(text) {
		requireStandardBase64Length(t, text[:offset])
		for value := range 256 {
			requireStandardBase64Length(t, text[:offset]+string([]byte{byte(value)})+text[offset+1:])
		}
	}
}

func FuzzCountBase64Bytes(f *testing.F) {
	f.Add(strings.Repeat("AZaz09+/", 20) + "\nAA==")
	f.Fuzz(requireStandardBase64Length)
}
