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
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
)

// The control group's streams, which carry snapshots and sealed segments, take the routes of its messages
// (routing/control_relay.go). A relayed stream starts with a routing.RelayedFrame that has no payload.

// openControlStream opens a stream to the control replica of the guard to. The caller must end ctx after its use.
func (n *Node) openControlStream(ctx context.Context, to protocol.MemberID) (net.Conn, error) {
	return n.dialNextHop(ctx, routing.RelayedFrame{To: to, RemainingRelayCount: math.MaxUint32})
}

// dialNextHop returns a stream once it reaches header.To. The stream is closed when ctx ends, or when its link is
// silent and another is not, so that its opener retries without waiting for a timeout.
func (n *Node) dialNextHop(ctx context.Context, header routing.RelayedFrame) (stream net.Conn, err error) {
	hop := n.router.AdvanceRoute(&header)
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
		stream, err = n.endpoint.DialStream(ctx, peer.member.Address, pki.RoleGuard, protocol.ControlGroup+1)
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

// serveRelayedStream passes a stream for this guard to its control replica, and forwards any other.
func (n *Node) serveRelayedStream(peer pki.Identity, stream net.Conn) {
	via := n.peers.findID(peer.Name)
	if via == 0 {
		return
	}
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	var header routing.RelayedFrame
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
	switch group := n.GetGroup(protocol.ControlGroup); {
	case err != nil: // The opener logs the failure.
	case next != nil:
		joinStreams(stream, next)
	case group != nil && n.router.IsMember(header.From, header.FromName):
		group.ServeStream(header.From, stream)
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
