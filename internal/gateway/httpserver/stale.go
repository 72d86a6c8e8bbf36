package httpserver

import (
	"cmp"
	"runtime"
	"time"
)

// Stale connections start at 2,000 a second for each processor, about a fifth of its time.
const (
	staleBatchPerProcessor = 8
	staleBatchInterval     = 4 * time.Millisecond
)

// startConn serves a new connection. The kernel's accept queue is first in, first out, so after a pause
// it begins with thousands of requests that are already late. Those wait in stale, behind newer ones.
func (s *Server) startConn(conn *Conn, stale chan<- *Conn) {
	if age, _ := conn.socket.MeasureInputAge(); s.StaleAge > 0 && age >= s.StaleAge {
		select {
		case stale <- conn:
			return
		default:
		}
	}
	conn.start()
}

// startStaleConns serves the connections from stale at a limited rate, until it is closed. Above its soft limit, a
// server does not limit the rate: the waiting connections would keep newer ones from being accepted.
// Except for heavy sources, the rate also holds if the sleeps end late. On a starved machine, the requests would
// otherwise become too old to decide.
func startStaleConns(stale <-chan *Conn) {
	count := 0
	var nextBatchTime time.Time // zero while no connection waits for the limit
	for conn := range stale {
		conn.start()
		count++
		isLimited := !conn.server.isAboveSoftLimit()
		if isLimited && count >= staleBatchPerProcessor*runtime.GOMAXPROCS(0) {
			count = 0
			nextBatchTime = cmp.Or(nextBatchTime, time.Now()).Add(staleBatchInterval)
			time.Sleep(time.Until(nextBatchTime))
		}
		if !isLimited || len(stale) == 0 || conn.source.isHeavy.Load() {
			nextBatchTime = time.Time{}
		}
	}
}
