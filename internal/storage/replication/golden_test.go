package replication

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/golden"
)

func TestGoldenStreamRequest(t *testing.T) {
	golden.CheckBytes(t, "streamRequest", func(sample golden.Sample) []byte {
		var request streamRequest
		sample.Fill(&request)
		request.Version = streamVersion
		encoded, err := binary.Append(nil, binary.LittleEndian, request)
		require.NoError(t, err)
		return encoded
	})
}
