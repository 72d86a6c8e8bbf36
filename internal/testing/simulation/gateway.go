package simulation

import (
	"time"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const decisionTimeout = time.Second

// gateway is a gateway process: the lifecycle.Output of one lifecycle.Machine.
type gateway struct {
	*process
	lifecycle   *lifecycle.Machine
	timer       *timer
	attempts    []*attempt
	cancelDials map[*lifecycle.Guard]func()
	// wasReady says that /readyz would have succeeded at some time.
	wasReady bool
}

// closedLink is the Attachment of a link that was closed while it dialed.
type closedLink struct{}

func (s *simulation) bootGateway(p *process) {
	g := &gateway{process: p, cancelDials: map[*lifecycle.Guard]func(){}}
	config := lifecycle.Config{Incarnation: p.incarnation, DecisionTimeout: decisionTimeout, Routing: s.Routing,
		FlushInterval: 2 * time.Millisecond, MaxWorkerLinks: s.MaxWorkerLinks, Name: p.name}
	config.Guards = s.listGuardNames()
	s.gateways[p.index], g.lifecycle = g, lifecycle.New(config, g)
	g.lifecycle.Workers.SetStreamGap(time.Duration(p.index%2) * 80 * time.Millisecond) // Every other gateway is busy.
	g.timer = p.newTimer(func() { g.step(func(time.Duration) {}) })
	g.timer.reset(0)
	p.onExit = func() {
		for _, open := range g.attempts {
			if open.finishedAt == 0 {
				open.isLost = true
				s.finishAttempt(open)
			}
		}
	}
}

// step makes one call to the state machine, then advances it.
func (g *gateway) step(call func(now time.Duration)) {
	now := g.readMonotonic()
	call(now)
	g.timer.shorten(g.lifecycle.Advance(now) - now)
	g.wasReady = g.wasReady || g.lifecycle.Guards.HasStarted() && g.lifecycle.IsRegistered() &&
		lifecycle.IsCatalogFresh(g.lifecycle.GetCatalog(), g.lifecycle.GetClusterTime(now))
}

// MaintainGuard implements lifecycle.Output.
func (g *gateway) MaintainGuard(target *lifecycle.Guard) {
	g.cancelDials[target] = g.maintainConnection(g.machinesByName[target.Address], func(connected *socket) {
		target.Attachment, connected.onFrame = connected, func(frame protocol.Frame, payload []byte) {
			g.step(func(now time.Duration) {
				switch frame {
				case protocol.FrameShardReply:
					reply := decode[protocol.ShardReply](payload)
					g.overrideFanIn(reply)
					g.observeRedirects(reply)
					g.lifecycle.HandleReply(now, reply)
				case protocol.FrameRedirectReply:
					reply := decode[protocol.RedirectReply](payload)
					g.result.ReplicaRedirects += len(reply.Answers)
					g.lifecycle.HandleRedirectReply(now, reply)
				case protocol.FramePong:
					g.lifecycle.Guards.HandlePong(now, target, decode[protocol.Pong](payload))
				default:
					g.lifecycle.Guards.HandleCatalog(
						now,
						target,
						decode[catalog.Change](payload),
						frame == protocol.FrameCatalogSnapshot,
					)
				}
			})
		}
		g.step(func(now time.Duration) { g.lifecycle.Guards.HandleGuardConnect(now, target) })
	}, func() {
		g.step(func(now time.Duration) { g.lifecycle.Guards.HandleGuardDisconnect(now, target) })
	})
}

// overrideFanIn makes a small scenario's reply that of a leader with hundreds of gateways.
func (g *gateway) overrideFanIn(reply *protocol.ShardReply) {
	reply.FlushInterval = max(reply.FlushInterval, g.MinFlushInterval)
	reply.RetryInterval = max(reply.RetryInterval, g.MinFlushInterval)
}

// ForgetGuard implements lifecycle.Output.
func (g *gateway) ForgetGuard(target *lifecycle.Guard) {
	g.cancelDials[target]()
	delete(g.cancelDials, target)
}

// ReconnectGuard implements lifecycle.Output.
func (g *gateway) ReconnectGuard(target *lifecycle.Guard) { target.Attachment.(*socket).Close() }

// SendToGuard implements lifecycle.Output.
func (g *gateway) SendToGuard(target *lifecycle.Guard, frame protocol.Frame, message codec.Codable) {
	if ping, isPing := message.(*protocol.Ping); isPing && ping.MutesAnnouncements {
		g.result.MutedPings++
	}
	target.Attachment.(*socket).Send(frame, message)
}

// DialWorker implements lifecycle.Output.
func (g *gateway) DialWorker(link *lifecycle.Link) {
	disconnect := func() { g.step(func(now time.Duration) { g.lifecycle.Workers.HandleWorkerDisconnect(now, link) }) }
	g.dial(g.machinesByName[link.Address], dialTimeout, func(connected *socket) {
		if connected == nil || link.Attachment != nil {
			connected.Close()
			disconnect()
			return
		}
		link.Attachment, connected.onClose = connected, disconnect
		connected.onFrame = func(frame protocol.Frame, payload []byte) {
			g.step(func(now time.Duration) { mustSucceed(g.lifecycle.Workers.HandleWorkerFrame(now, link, frame, payload)) })
		}
		g.step(func(now time.Duration) { g.lifecycle.Workers.HandleWorkerConnect(now, link) })
	})
}

// CloseWorker implements lifecycle.Output.
// TestWorkerRoute does nothing, because simulated connections have no retransmission timeout.
func (g *gateway) TestWorkerRoute(*lifecycle.Link) {}

func (g *gateway) CloseWorker(link *lifecycle.Link) {
	if connected, ok := link.Attachment.(*socket); ok {
		connected.Close()
	} else {
		link.Attachment = closedLink{}
	}
}

// SendToWorker implements lifecycle.Output.
func (g *gateway) SendToWorker(link *lifecycle.Link, frame protocol.Frame, message codec.Codable) {
	link.Attachment.(*socket).Send(frame, message)
}

// Admit implements lifecycle.Output.
func (g *gateway) Admit(request *lifecycle.Request) {
	admitted := request.Attachment.(*attempt)
	admitted.ticket = request.Status
	g.checkDurability(admitted)
}

// ReleaseBody implements lifecycle.Output.
func (g *gateway) ReleaseBody(*lifecycle.Request) {}

// GetOutputRoom implements lifecycle.Output.
func (g *gateway) GetOutputRoom(request *lifecycle.Request) int {
	receiver := request.Attachment.(*attempt)
	if g.now < receiver.stalledUntil {
		return receiver.bufferBytes - len(receiver.streamed)
	}
	return 4 * protocol.OutputBlockBytes
}

// ConfirmClient implements lifecycle.Output.
func (g *gateway) ConfirmClient(request *lifecycle.Request) bool {
	return !request.Attachment.(*attempt).isDisconnected
}

// MayResetBeDelayed implements lifecycle.Output.
func (*gateway) MayResetBeDelayed(*lifecycle.Request) bool { return false }

// GetUnsentBytes implements lifecycle.Output.
func (*gateway) GetUnsentBytes(*lifecycle.Request) int { return 0 }

// GetMaxChunkBytes implements lifecycle.Output.
func (g *gateway) GetMaxChunkBytes(*lifecycle.Request) int { return 0 }

// ReadResultStore is never called, because the catalog has no shared store.
func (*gateway) ReadResultStore(lifecycle.StoreRead) {}

// Deliver implements lifecycle.Output.
func (g *gateway) Deliver(request *lifecycle.Request, data []byte) {
	receiver := request.Attachment.(*attempt)
	receiver.streamed = append(receiver.streamed, data...)
}

// Finish implements lifecycle.Output.
func (g *gateway) Finish(request *lifecycle.Request) {
	finished := request.Attachment.(*attempt)
	g.checkDurability(finished)
	g.finishAttempt(finished)
}
