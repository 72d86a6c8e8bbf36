package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestDispatchWithAcksIsCodedWithoutAllocation(t *testing.T) {
	sent := &protocol.Dispatch{Body: []byte("body"), Acks: []protocol.Ack{{Ticket: 7, IsFetched: true}}}
	received, coder, buffer := new(protocol.Dispatch), new(codec.Coder), make([]byte, 0, 256)
	require.Zero(t, testing.AllocsPerRun(100, func() {
		*coder = codec.NewEncoder(buffer)
		sent.Code(coder)
		*coder = codec.NewDecoder(coder.GetBuffer())
		received.Code(coder)
	}))
	require.Equal(t, sent, received)
}
