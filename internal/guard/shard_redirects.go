package guard

import (
	"context"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// maxQueuedRedirectRequests bounds shardHost.redirectRequests. Gateways repeat the queries of a dropped one.
const maxQueuedRedirectRequests = 256

func (r *router) EnqueueRedirectRequest(request *protocol.RedirectRequest) {
	if host := r.node.getShard(request.Shard); host != nil {
		select {
		case host.redirectRequests <- request:
		default:
		}
	}
}

// serveRedirects has its own goroutine, because a lookup may read the disk.
func (h *shardHost) serveRedirects(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-h.redirectRequests:
			h.answerRedirectRequest(request)
		}
	}
}

func (h *shardHost) answerRedirectRequest(request *protocol.RedirectRequest) {
	h.stateMutex.Lock()
	appliedGeneration := h.state.GetLedger().Generation // Until BeginReplay, later ones may be of another history.
	h.stateMutex.Unlock()
	if !h.stepMutex.TryLock() { // A leader answers in its sessions.
		return
	}
	lookups := shard.NewRedirectBatch(request)
	generation, err := h.archive.Lookup(lookups.Keys, lookups.EmbeddedWindows, lookups.Archived)
	h.stepMutex.Unlock()
	if err != nil {
		return
	}
	lookups.ArchiveGeneration = min(generation, appliedGeneration)
	h.stateMutex.Lock()
	reply := shard.AnswerRedirectRequest(h.state.GetLedger(), request, lookups)
	h.stateMutex.Unlock()
	gateway, isConnected := h.node.router.GetReplyRoute(pki.RoleGateway, request.Gateway)
	if isConnected && len(reply.Answers) > 0 {
		gateway.Send(protocol.FrameRedirectReply, reply)
	}
}
