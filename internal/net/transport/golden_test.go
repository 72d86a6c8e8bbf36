package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/golden"
)

func TestGoldenHandshakeAndFrames(t *testing.T) {
	golden.CheckBytes(t, "hello", func(sample golden.Sample) []byte {
		var sent hello
		var buffer bytes.Buffer
		sample.Fill(&sent)
		require.NoError(t, writeHello(&buffer, &sent))
		received, err := readHello(bytes.NewReader(buffer.Bytes()))
		require.NoError(t, err)
		require.Equal(t, sent, received)
		return buffer.Bytes()
	})
	golden.CheckFrames(t, ".", `^frame[A-Z].*`, map[string]golden.Frame{
		"frameClusterVersion": {
			Number: frameClusterVersion,
			New:    func() codec.Codable { return codec.Message{Value: Raw(nil)} },
		},
		"frameRenewal":     {Number: frameRenewal, New: golden.NewMessage[pki.Renewal]},
		"frameRevocations": {Number: frameRevocations, New: golden.NewMessage[protocol.Revocations]},
	})
}
