package main

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// The methods in this file are the part of lifecycle.Output for guards, which are real, and
// workers, which are emulated.

// wheelSize is the count of one-millisecond buckets of running jobs. A longer job stays for several turns.
const wheelSize = 1024

// guardConn is the Attachment of a lifecycle.Guard.
type guardConn struct {
	conn   *transport.Conn
	cancel context.CancelFunc
}

// job is a dispatch that an emulated worker runs.
type job struct {
	link     *lifecycle.Link
	handle   uint64
	size     protocol.RequestSize
	duration time.Duration
	finishAt time.Duration
}

func (g *gateway) MaintainGuard(guard *lifecycle.Guard) {
	ctx, cancel := context.WithCancel(g.ctx)
	attachment := &guardConn{cancel: cancel}
	guard.Attachment = attachment
	go g.endpoint.Maintain(ctx, guard.Address, pki.RoleGuard, func(conn *transport.Conn) {
		now := g.lock()
		attachment.conn = conn
		g.machine.Guards.HandleGuardConnect(now, guard)
		g.mutex.Unlock()
		for {
			frame, payload, err := conn.Read()
			now = g.lock()
			if err != nil || g.handleGuardFrame(guard, frame, payload) != nil {
				break
			}
			g.mutex.Unlock()
		}
		g.machine.Guards.HandleGuardDisconnect(now, guard)
		g.mutex.Unlock()
	})
}

func (g *gateway) handleGuardFrame(guard *lifecycle.Guard, frame protocol.Frame, payload []byte) error {
	switch frame {
	case protocol.FrameShardReply:
		err := codec.Decode(payload, &g.reply)
		if err == nil {
			g.machine.HandleReply(g.now, &g.reply)
		}
		return err
	case protocol.FramePong:
		return routing.HandleMessage(payload, func(pong *protocol.Pong) { g.machine.Guards.HandlePong(g.now, guard, pong) })
	case protocol.FrameCatalogSnapshot, protocol.FrameCatalogChange:
		return routing.HandleMessage(payload, func(change *catalog.Change) {
			g.machine.Guards.HandleCatalog(g.now, guard, change, frame == protocol.FrameCatalogSnapshot)
		})
	default:
		return nil
	}
}

func (g *gateway) ForgetGuard(guard *lifecycle.Guard) { guard.Attachment.(*guardConn).cancel() }

func (g *gateway) ReconnectGuard(guard *lifecycle.Guard) {
	go guard.Attachment.(*guardConn).conn.Close()
}

func (g *gateway) SendToGuard(guard *lifecycle.Guard, frame protocol.Frame, message codec.Codable) {
	conn := guard.Attachment.(*guardConn).conn
	conn.Enqueue(frame, message)
	if !slices.Contains(g.unflushed, conn) {
		g.unflushed = append(g.unflushed, conn)
	}
}

func (g *gateway) DialWorker(link *lifecycle.Link) { g.dialed = append(g.dialed, link) }

func (g *gateway) TestWorkerRoute(*lifecycle.Link) {}

func (g *gateway) CloseWorker(*lifecycle.Link) {}

func (g *gateway) SendToWorker(link *lifecycle.Link, _ protocol.Frame, message codec.Codable) {
	switch message := message.(type) {
	case *protocol.BodyBlock: // A stalled link gets even a small body ahead of its Dispatch.
		g.lastUpload = append(g.lastUpload[:0], message.Data...)
		g.uploaded = append(g.uploaded, link)
	case *protocol.Dispatch:
		body := message.Body
		if len(body) == 0 {
			body = g.lastUpload
		}
		duration := g.workload.getServiceTime(body)
		finishAt := g.now + duration
		bucket := &g.wheel[max(finishAt.Milliseconds(), g.wheelTime)%wheelSize]
		*bucket = append(*bucket, job{link, message.Handle, message.Size, duration, finishAt})
	case *protocol.Ping:
		g.pinged = append(g.pinged, link)
	}
}

// runWorkers passes the workers' answers that are due to the machine.
func (g *gateway) runWorkers() {
	for _, link := range g.dialed {
		g.machine.Workers.HandleWorkerConnect(g.now, link)
	}
	g.dialed = nil
	for _, link := range g.pinged {
		g.machine.Workers.HandleWorkerPong(g.now, link)
	}
	g.pinged = nil
	for index := 0; index < len(g.uploaded); index++ { // An answer can cause another upload.
		g.machine.Workers.HandleBodyAck(g.now, g.uploaded[index])
	}
	g.uploaded = nil
	for ; g.wheelTime < g.now.Milliseconds(); g.wheelTime++ {
		bucket := &g.wheel[g.wheelTime%wheelSize]
		*bucket = slices.DeleteFunc(*bucket, g.finishJobIfDue)
	}
}

func (g *gateway) finishJobIfDue(running job) (isFinished bool) {
	if running.finishAt > g.now {
		return false
	}
	g.machine.Workers.HandleResult(g.now, running.link, &protocol.Result{
		Handle: running.handle,
		State:  protocol.JobFinished,
		Outcome: protocol.Outcome{
			Billed:           true,
			PromptTokens:     running.size.PromptTokens,
			CompletionTokens: running.size.MaxTokens,
			Execution:        running.duration,
		},
	})
	return true
}

func (*gateway) ReleaseBody(*lifecycle.Request) {}

func (g *gateway) GetOutputRoom(*lifecycle.Request) int { return math.MaxInt }

func (*gateway) GetMaxChunkBytes(*lifecycle.Request) int { return 0 }

func (*gateway) GetUnsentBytes(*lifecycle.Request) int { return 0 }

// ReadResultStore is never called, because the catalog has no shared store.
func (*gateway) ReadResultStore(lifecycle.StoreRead) {}

func (g *gateway) Deliver(*lifecycle.Request, []byte) {}
