package codec_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
)

// FuzzVarintsAgreeWithLibrary covers every length, with and without 8 bytes to spare.
func FuzzVarintsAgreeWithLibrary(f *testing.F) {
	for shift := range 64 {
		for _, spareBytes := range []uint8{0, 1, 16} {
			f.Add(uint64(1)<<shift, spareBytes)
			f.Add(^uint64(0)>>shift, spareBytes)
			f.Add(uint64(0xa55a3cc3f00f9669)>>shift, spareBytes)
		}
	}
	f.Fuzz(func(t *testing.T, unsigned uint64, spareBytes uint8) {
		signed := int64(unsigned)
		expected := binary.AppendVarint(binary.AppendUvarint(nil, unsigned), signed)
		encoder := codec.NewEncoder(make([]byte, 0, spareBytes))
		codec.Uint(&encoder, &unsigned)
		codec.Int(&encoder, &signed)
		require.Equal(t, expected, encoder.GetBuffer())

		decoder := codec.NewDecoder(append(expected, make([]byte, spareBytes)...))
		var decodedUnsigned uint64
		var decodedSigned int64
		codec.Uint(&decoder, &decodedUnsigned)
		codec.Int(&decoder, &decodedSigned)
		require.NoError(t, decoder.Err())
		require.Equal(
			t,
			[]any{unsigned, signed, int(spareBytes)},
			[]any{decodedUnsigned, decodedSigned, decoder.GetRemaining()},
		)

		truncated := codec.NewDecoder(expected[:len(expected)-1])
		codec.Uint(&truncated, &decodedUnsigned)
		codec.Int(&truncated, &decodedSigned)
		require.ErrorIs(t, truncated.Err(), codec.ErrMalformed)
	})
}
