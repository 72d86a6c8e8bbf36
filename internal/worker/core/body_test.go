package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

func (f *fixture) handleFrame(frame protocol.Frame, message codec.Codable) error {
	return f.host.HandleGatewayFrame(f.now, f.Session, frame, codec.Append(nil, message))
}

func TestInterleavedBodyBlocksAreAssembledByHandle(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 3, 0)
	for _, block := range []protocol.BodyBlock{
		{Handle: 1, RemainingBytes: 2, Data: []byte("ab")},
		{Handle: 2, RemainingBytes: 1, Data: []byte("x")},
		{Handle: 3, RemainingBytes: 1, Data: []byte("discarded")},
		{Handle: 1, Data: []byte("cd")},
		{Handle: 2, Data: []byte("y")},
	} {
		require.NoError(t, f.handleFrame(protocol.FrameBodyBlock, &block))
	}
	require.NoError(t, f.handleFrame(protocol.FrameDetach, &protocol.Detach{Handle: 1, KeepsReplies: true}))
	require.NoError(t, f.handleFrame(protocol.FrameDetach, &protocol.Detach{Handle: 3}))
	require.Empty(t, f.started)
	for id, body := range map[uint64]string{1: "", 2: "", 3: "inline"} {
		require.NoError(t, f.handleFrame(protocol.FrameDispatch, workertest.NewDispatch(f.worker.Incarnation, id, body)))
	}
	require.Equal(t, map[uint64]string{1: "abcd", 2: "xy", 3: "inline"}, f.bodies)
}

func TestOversizedBodyBlockIsAnError(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	block := &protocol.BodyBlock{Handle: 1, RemainingBytes: protocol.MaxBodyBytes, Data: []byte("a")}
	require.ErrorContains(t, f.handleFrame(protocol.FrameBodyBlock, block), "exceeds the limit")
}
