package guard

import (
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"sync"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
)

// The control group's streams, which carry snapshots and sealed segments, take the routes of its messages
// (routing/control_relay.go). A relayed stream starts with a streamHeader. A shard's calls to the control leader
// take the same routes.

// streamHeader is a routing.RelayedFrame without a payload, and the label of the stream at its destination.
type streamHeader struct {
	routing.RelayedFrame
	label uint32
}

// Code implements codec.Codable.
func (h *streamHeader) Code(c *codec.Coder) {
	codec.Uint(c, &h.label)
	h.RelayedFrame.Code(c)
}

// openControlStream opens a stream to the control replica of the guard to. The caller must end ctx after its use.
func (n *Node) openControlStream(ctx context.Context, to protocol.MemberID) (net.Conn, error) {
	return n.openRoutedStream(ctx, to, protocol.ControlGroup+1)
}

// openRoutedStream opens a stream with label to the guard to, through relays if necessary. It is closed when ctx ends.
func (n *Node) openRoutedStream(ctx context.Context, to protocol.MemberID, label uint32) (net.Conn, error) {
	return n.dialNextHop(ctx, streamHeader{routing.RelayedFrame{To: to, RemainingRelayCount: math.MaxUint32}, label})
}

// dialNextHop returns a stream once it reaches header.To. The stream is closed when ctx ends, or when its link is
// silent and another is not, so that its opener retries without waiting for a timeout.
func (n *Node) dialNextHop(ctx context.Context, header streamHeader) (stream net.Conn, err error) {
	hop := n.router.AdvanceRoute(&header.RelayedFrame)
	peer := n.peers.get(hop)
	if peer == nil {
		return nil, fmt.Errorf("unknown member %d", hop)
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		waitForReplacedHop(ctx, func() bool { return n.router.IsHopReplaced(hop, header.To) })
	}()
	if header.From == 0 && hop == header.To {
		stream, err = n.endpoint.DialStream(ctx, peer.member.Address, pki.RoleGuard, header.label)
	} else {
		stream, err = n.endpoint.DialCall(ctx, peer.member.Address, pki.RoleGuard, transport.LabelRelayedStream, &header)
	}
	if err == nil {
		context.AfterFunc(ctx, func() { _ = stream.Close() })
	}
	return stream, err
}

// replacedHopSampleCount consecutive samples end a stream. While a guard is paused, its peers' outdated pongs show
// a route to it for several ping intervals.
const replacedHopSampleCount = 20

// waitForReplacedHop returns once isHopReplaced has held for replacedHopSampleCount ping intervals, or ctx has ended.
func waitForReplacedHop(ctx context.Context, isHopReplaced func() bool) {
	for count := 0; count < replacedHopSampleCount && wait.Sleep(ctx, routing.PingInterval); {
		if count++; !isHopReplaced() {
			count = 0
		}
	}
}

// serveRelayedStream serves a stream for this guard, and forwards any other.
func (n *Node) serveRelayedStream(peer pki.Identity, stream net.Conn) {
	via := n.peers.findID(peer.Name)
	if via == 0 {
		return
	}
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	var header streamHeader
	var next net.Conn
	err := transport.ServeCall(ctx, stream, &header, func() (err error) {
		if header.From == 0 {
			header.From, header.FromName = via, peer.Name
		}
		if header.To != n.self {
			next, err = n.dialNextHop(ctx, header)
		}
		return err
	})
	switch {
	case err != nil: // The opener logs the failure.
	case next != nil:
		joinStreams(stream, next)
	case n.router.IsMember(header.From, header.FromName):
		n.serveRoutedStream(&header, stream)
	}
}

// serveRoutedStream serves only the labels for which a relay's statement of the sender is sufficient.
func (n *Node) serveRoutedStream(header *streamHeader, stream net.Conn) {
	switch header.label {
	case protocol.ControlGroup + 1, transport.LabelShardPlans, transport.LabelShardResumption:
		n.serveStream(pki.Identity{Role: pki.RoleGuard, Name: header.FromName}, header.label, stream)
	}
}

// joinStreams copies in both directions until either stream ends, and closes both.
func joinStreams(first, second net.Conn) {
	copyAndClose := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source) // The endpoints detect a truncated stream.
		_ = destination.Close()
	}
	var copies sync.WaitGroup
	copies.Go(func() { copyAndClose(first, second) })
	copyAndClose(second, first)
	copies.Wait()
}
