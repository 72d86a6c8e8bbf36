package guard

import (
	"bytes"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/pki/pkitest"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestGatewayNeverReceivesCatalogOfLaterEpoch(t *testing.T) {
	authority, logger := pkitest.NewAuthority(t), slog.New(slog.DiscardHandler)
	node := &Node{self: 1, time: newClusterTime(), endpoint: &transport.Endpoint{
		Credentials: authority.Issue(pki.RoleGuard, "guard-1"),
		Logger:      logger,
		Lineage:     transport.NewGuardTracker(1),
	}}
	node.router, node.control = newRouter(node), newControlHost(node)
	node.shards.Store(&map[protocol.ShardID]*shardHost{})
	node.endpoint.Lineage.Adopt()
	loop, err := eventloop.New(0)
	require.NoError(t, err)
	go loop.Run(t.Context(), node.finishRound)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go node.endpoint.Serve(t.Context(), listener, transport.Server{Roles: []pki.Role{pki.RoleGateway},
		HandleConn: node.router.serveConn, Loops: map[pki.Role]*eventloop.Loop{pki.RoleGateway: loop}})
	credentials := authority.Issue(pki.RoleGateway, "gateway-1")

	// The connection closes asynchronously, so each epoch is one sample of that race.
	for epoch := protocol.ClusterEpoch(1); epoch <= 100; epoch++ {
		gateway := &transport.Endpoint{
			Credentials: credentials,
			Incarnation: 7,
			Logger:      logger,
			Lineage:     transport.NewFollowerTracker(),
		}
		conn, err := gateway.Dial(t.Context(), listener.Addr().String(), pki.RoleGuard)
		require.NoError(t, err)
		conn.Send(protocol.FrameSubscribe, &protocol.Subscribe{})
		frame, _, err := conn.Read()
		require.NoError(t, err)
		require.Equal(t, protocol.FrameCatalogSnapshot, frame)

		change := &catalog.Change{Version: uint64(epoch), Restore: catalog.Restore{Epoch: epoch}}
		if encoded := codec.Append(nil, change); epoch%2 == 0 {
			assert.NoError(t, node.control.Apply(uint64(epoch), encoded))
		} else {
			require.NoError(t, node.control.Restore(bytes.NewReader(encoded)))
		}
		require.Equal(t, epoch, node.GetCatalog().Restore.Epoch)
		_, _, err = conn.Read()
		conn.Close()
		require.Error(t, err, "a gateway of epoch %d received the catalog of epoch %d", epoch-1, epoch)
		_, err = gateway.Dial(t.Context(), listener.Addr().String(), pki.RoleGuard)
		require.ErrorContains(t, err, "is in epoch")
	}
}
