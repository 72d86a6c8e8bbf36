package transport_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
)

func TestPartitionDelaysInputAndBlocksHandshakes(t *testing.T) {
	received := make(chan string, 1)
	address, newEndpoint := startGuard(t, func(conn *transport.Conn) {
		_, payload, _ := conn.Read()
		received <- string(payload)
	})
	endpoint := newEndpoint(pki.RoleGateway)
	conn, err := endpoint.Dial(t.Context(), address, pki.RoleGuard)
	require.NoError(t, err)
	defer conn.Close()

	transport.SetPartition("first", []string{"gateway-1"})
	defer transport.SetPartition("first", nil)
	transport.SetPartition("second", []string{"gateway-1"})
	transport.SetPartition("second", nil)
	conn.Send(protocol.FrameChunk, transport.Raw("delayed"))
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err = endpoint.Dial(ctx, address, pki.RoleGuard)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Empty(t, received)

	transport.SetPartition("first", nil)
	for payload := range received {
		if payload != "" { // The connection of the abandoned handshake has no frame.
			require.Equal(t, "delayed", payload)
			break
		}
	}
}
