package gateway

import (
	"github.com/floorguard/floorguard/internal/gateway/httpserver"
	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
)

// timedWrite is buffered output of a request with a deadline, on a connection that its round flushes.
type timedWrite struct {
	conn    *httpserver.Conn
	request *lifecycle.Request
}

// timeWrite must accompany markClientDirty. The caller holds the mutex.
func (g *gateway) timeWrite(x *exchange) {
	if x.HasDeadline() {
		g.dirty.timedWrites = append(g.dirty.timedWrites, timedWrite{x.conn.GetConn(), &x.Request})
	}
}

// recordWrites follows the flush of list. The caller holds the mutex.
func (g *gateway) recordWrites(list *flushList) {
	for _, write := range list.timedWrites {
		g.machine.RecordWrite(write.request, write.conn.FlushedAt)
	}
	clear(list.timedWrites)
	list.timedWrites = list.timedWrites[:0]
}
