package gateway

import (
	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// prefetchUpdates starts to load what the handling of a shard's reply reads. The requests were last used
// milliseconds ago, so each pointer is a cache miss.
// A pass follows one pointer of every request, and its misses overlap.
func (g *gateway) prefetchUpdates(updates []protocol.Update) {
	visitRequests := func(visit func(*lifecycle.Request, *protocol.Update)) {
		for index := range updates {
			if request := g.machine.FindRequest(updates[index].Handle); request != nil {
				visit(request, &updates[index])
			}
		}
	}
	visitRequests(func(request *lifecycle.Request, _ *protocol.Update) { prefetch.Value(request) })
	visitRequests(func(request *lifecycle.Request, update *protocol.Update) {
		x := request.Attachment.(*exchange)
		prefetch.Value(&x.charge)
		prefetch.Value(&x.idBuffer)
		if update.State == protocol.StateClosed {
			prefetch.Slice(request.Delivery.Response)
		} else {
			prefetch.Slice(request.Body)
		}
	})
	visitRequests(func(request *lifecycle.Request, _ *protocol.Update) {
		x := request.Attachment.(*exchange)
		if x.conn != nil {
			x.conn.Prefetch()
		}
		prefetch.Value(x.account)
	})
	visitRequests(func(request *lifecycle.Request, update *protocol.Update) {
		if conn := request.Attachment.(*exchange).conn; conn != nil {
			conn.GetConn().PrefetchSocket()
		}
		if update.State == protocol.StateAssigned {
			prefetch.Value(g.machine.GetCatalog().GetWorker(update.Worker))
		}
	})
}
