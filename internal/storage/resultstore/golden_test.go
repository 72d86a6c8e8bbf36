package resultstore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/golden"
)

func TestGoldenResults(t *testing.T) {
	golden.CheckBytes(t, "record", func(sample golden.Sample) []byte {
		var filled record
		sample.Fill(&filled)
		return appendRecord(nil, "owner", filled)
	})
	golden.CheckBytes(t, "object", func(sample golden.Sample) []byte {
		var filled record
		sample.Fill(&filled)
		filled.output.Blocks = [][]byte{[]byte("result")}
		directory := t.TempDir()
		store := New(FormatDirectoryURL(directory), "owner")
		require.NoError(t, store.Write(t.Context(), filled.name, filled.output))
		path := store.GetPath(filled.name.String())
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		return append([]byte(path[len(directory):]), data...)
	})
}
