package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// maxRoundUploadBytes of bodies are encrypted on the event loop in one round, which takes about a millisecond. Another
// thread takes the rest, at the cost of a wake-up and of the data's move to its core.
const maxRoundUploadBytes = 1 << 20

// peer is one connection to a guard or a worker process.
type peer struct {
	conn    *transport.Conn
	isDirty bool // protected by gateway.mutex
	// The event loop owns the connection's segment counts, which it read at sampledAt.
	sentCount, retransmittedCount uint32
	sampledAt                     time.Duration
}

// sampleSegments passes the peer's new segments to the state machine, at most once in each lifecycle.LossInterval.
func (g *gateway) sampleSegments(p *peer, now time.Duration) {
	if now-p.sampledAt < lifecycle.LossInterval {
		return
	}
	sentCount, retransmittedCount, ok := p.conn.CountSegments()
	if !ok {
		return
	}
	g.machine.RecordSegments(g.lock(), int(sentCount-p.sentCount), int(retransmittedCount-p.retransmittedCount))
	g.mutex.Unlock()
	p.sentCount, p.retransmittedCount = sentCount, retransmittedCount
	p.sampledAt = now
}

// peerAttachment is the Attachment of a lifecycle.Guard or lifecycle.Link.
type peerAttachment struct {
	cancel  context.CancelFunc
	current *peer // protected by gateway.mutex
	// hasTCPConnection is set when a worker's kernel has accepted the dial.
	hasTCPConnection atomic.Bool
}

func (g *gateway) attachPeer(attachment *any) (context.Context, *peerAttachment) {
	ctx, cancel := context.WithCancel(g.peers)
	attached := &peerAttachment{cancel: cancel}
	*attachment = attached
	return ctx, attached
}

func (g *gateway) sendFrame(attachment any, frame protocol.Frame, message codec.Codable) {
	target := attachment.(*peerAttachment).current
	bodyBytes := 0
	if block, ok := message.(*protocol.BodyBlock); ok {
		bodyBytes = len(block.Data)
		// The blocks that follow in this round then need no larger buffer, and no copy to it.
		target.conn.ReserveOutput(
			max(min(bodyBytes+int(block.RemainingBytes), maxRoundUploadBytes-g.dirty.uploadBytes), bodyBytes),
		)
	}
	target.conn.Enqueue(frame, message)
	if g.dirty.uploadBytes += bodyBytes; bodyBytes > 0 && g.dirty.uploadBytes > maxRoundUploadBytes {
		target.conn.FlushSoon()
	} else if !target.isDirty {
		target.isDirty, g.dirty.peers = true, append(g.dirty.peers, target)
	}
}

// readFrames passes each frame to handle, under the mutex, until the connection
// or a decoding fails.
func (g *gateway) readFrames(conn *transport.Conn, handle func(time.Duration, protocol.Frame, []byte) error) error {
	return conn.Serve(func(frame protocol.Frame, payload []byte) error {
		err := handle(g.lock(), frame, payload)
		g.unlock()
		if err != nil {
			g.config.Logger.Error("cannot decode a frame", "peer", conn.Peer.Name, "frame", int(frame), "error", err)
		}
		return err
	})
}

// MaintainGuard implements lifecycle.Output.
func (g *gateway) MaintainGuard(guard *lifecycle.Guard) {
	ctx, attached := g.attachPeer(&guard.Attachment)
	g.goroutines.Go(func() {
		g.endpoint.Maintain(ctx, guard.Address, pki.RoleGuard, func(conn *transport.Conn) {
			conn.SetUrgent() // Every request waits for two replies.
			conn.OnPartialFrame = func() {
				now := g.lock()
				g.startup.recordTransfer(now)
				g.machine.Guards.HandlePartialFrame(now, guard)
				g.unlock()
			}
			now := g.lock()
			attached.current = &peer{conn: conn}
			g.startup.recordConnect(now)
			g.machine.Guards.HandleGuardConnect(now, guard)
			g.unlock()
			err := g.readGuardFrames(guard, conn)
			g.machine.Guards.HandleGuardDisconnect(g.lock(), guard)
			g.unlock()
			if ctx.Err() == nil {
				g.config.Logger.Warn("guard connection ended", "guard", conn.Peer.Name, "error", err)
			}
		})
	})
}

func (g *gateway) readGuardFrames(guard *lifecycle.Guard, conn *transport.Conn) error {
	var reply protocol.ShardReply
	var pong protocol.Pong
	return g.readFrames(conn, func(now time.Duration, frame protocol.Frame, payload []byte) (err error) {
		switch frame {
		case protocol.FrameRedirectReply:
			var redirects protocol.RedirectReply
			if err = codec.Decode(payload, &redirects); err == nil {
				g.machine.HandleRedirectReply(now, &redirects)
			}
		case protocol.FrameShardReply:
			if err = codec.Decode(payload, &reply); err == nil {
				g.prefetchUpdates(reply.Updates)
				g.machine.HandleReply(now, &reply)
			}
		case protocol.FramePong:
			if err = codec.Decode(payload, &pong); err == nil {
				g.machine.Guards.HandlePong(now, guard, &pong)
			}
		case protocol.FrameCatalogSnapshot, protocol.FrameCatalogChange:
			var change catalog.Change
			if err = codec.Decode(payload, &change); err == nil {
				g.machine.Guards.HandleCatalog(now, guard, &change, frame == protocol.FrameCatalogSnapshot)
				previous, current := g.view.Load(), g.machine.GetCatalog()
				if current.Version != 0 {
					g.startup.recordCatalog(g.readMonotonic()) // Its decoding may have taken long.
				}
				if !catalog.IsSameList(previous.catalog.Members, current.Members) {
					g.config.GuardCache.Update(current.ListMemberAddresses())
				}
				g.view.Store(previous.withCatalog(current, g.memory.tenantLimits))
			}
		default: // a frame of a later release
		}
		return err
	})
}

// ForgetGuard implements lifecycle.Output.
func (g *gateway) ForgetGuard(guard *lifecycle.Guard) { guard.Attachment.(*peerAttachment).cancel() }

// ReconnectGuard implements lifecycle.Output.
func (g *gateway) ReconnectGuard(guard *lifecycle.Guard) {
	go guard.Attachment.(*peerAttachment).current.conn.Close()
}

// SendToGuard implements lifecycle.Output.
func (g *gateway) SendToGuard(guard *lifecycle.Guard, frame protocol.Frame, message codec.Codable) {
	g.sendFrame(guard.Attachment, frame, message)
}

// DialWorker implements lifecycle.Output.
func (g *gateway) DialWorker(link *lifecycle.Link) {
	ctx, attached := g.attachPeer(&link.Attachment)
	g.goroutines.Go(func() {
		conn, err := g.endpoint.Dial(attached.traceConnect(ctx), link.Address, pki.RoleWorker)
		if err == nil {
			context.AfterFunc(ctx, conn.Close)
			if link.IsBulk() {
				conn.SetBulk()
			}
			now := g.lock()
			attached.current = &peer{conn: conn}
			g.machine.Workers.HandleWorkerConnect(now, link)
			g.unlock()
			err = g.readFrames(conn, func(now time.Duration, frame protocol.Frame, payload []byte) error {
				return g.machine.Workers.HandleWorkerFrame(now, link, frame, payload)
			})
		}
		g.config.Logger.Debug("worker connection ended", "address", link.Address, "error", err)
		now := g.lock()
		g.machine.Workers.HandleWorkerDisconnect(now, link)
		g.unlock()
	})
}

// CloseWorker implements lifecycle.Output.
func (g *gateway) CloseWorker(link *lifecycle.Link) { link.Attachment.(*peerAttachment).cancel() }

// SendToWorker implements lifecycle.Output.
func (g *gateway) SendToWorker(link *lifecycle.Link, frame protocol.Frame, message codec.Codable) {
	g.sendFrame(link.Attachment, frame, message)
}
