package main

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
)

// reopenDelay is the least time between two epochs of a session.
const reopenDelay = 20 * time.Millisecond

// session is a gateway's side of a session with one shard leader.
type session struct {
	batch              protocol.ShardRequest // the next one
	itemCount          int
	conn               *transport.Conn // nil while the session is broken
	term               uint64
	nextReply          uint64
	openedAt, lastSent protocol.Time
	needsFlush         bool
}

// reviewSession opens a new epoch if the session is broken or its leader changed, and restates what is open.
func (g *gateway) reviewSession(s *session, leader protocol.Leader, now protocol.Time) {
	conn := g.conns[leader.Member]
	if conn == nil || s.conn == conn && s.term == leader.Term || now.Sub(s.openedAt) < reopenDelay {
		return
	}
	if s.batch.Epoch > 0 {
		g.result.Counts["sessions reopened"]++
	}
	header := protocol.SessionHeader{Shard: s.batch.Shard, Gateway: s.batch.Gateway, Epoch: s.batch.Epoch + 1}
	*s = session{batch: protocol.ShardRequest{SessionHeader: header}, conn: conn, term: leader.Term, openedAt: now}
	for index := range g.requests {
		switch r, handle := &g.requests[index], g.firstHandle+uint64(index); {
		case r.phase == phaseDone || g.getSession(r) != s:
		case r.phase == phaseUndecided:
			g.addAttempt(handle, r, true)
		case r.phase == phaseQuery:
			g.addQuery(handle, r)
		default:
			g.reserveItem(r)
			s.batch.Watches = append(
				s.batch.Watches,
				protocol.Watch{Handle: handle, Ticket: r.ticket, Key: protocol.NewRequestKey(g.tenants[r.tenantIndex].ID, r.id[:])},
			)
			if r.phase == phaseReported {
				g.addReport(handle, r)
			}
		}
	}
	s.batch.Synchronized = true
}

// reserveItem returns the batch of the request's shard, with room for one more item.
func (g *gateway) reserveItem(r *request) *protocol.ShardRequest {
	s := g.getSession(r)
	if s.itemCount == protocol.MaxBatchItems {
		g.enqueueBatch(s)
	}
	s.itemCount++
	return &s.batch
}

func (g *gateway) addAttempt(handle uint64, r *request, isResent bool) {
	batch, tenant := g.reserveItem(r), g.tenants[r.tenantIndex].ID
	batch.Attempts = append(
		batch.Attempts,
		protocol.Attempt{
			Handle:    handle,
			Tenant:    tenant,
			Model:     g.model,
			Key:       protocol.KeyID(tenant),
			RequestID: r.id[:],
			BodyHash:  xxh3.Hash(r.id[:]),
			Arrival:   r.arrival,
			Size:      g.workload.sizes[r.sizeIndex],
			Resent:    isResent,
		},
	)
}

func (g *gateway) addReport(handle uint64, r *request) {
	batch, size := g.reserveItem(r), g.workload.sizes[r.sizeIndex]
	batch.Reports = append(
		batch.Reports,
		protocol.Report{Handle: handle, Ticket: r.ticket, Assignment: r.assignment, Outcome: protocol.Outcome{
			Billed:           true,
			PromptTokens:     size.PromptTokens,
			CompletionTokens: size.MaxTokens,
			Execution:        g.workload.serviceTimes[r.sizeIndex],
		}},
	)
}

func (g *gateway) addQuery(handle uint64, r *request) {
	batch, query := g.reserveItem(r), protocol.Query{Handle: handle, Kind: protocol.QueryUsage}
	binary.BigEndian.PutUint32(query.Key[:], uint32(g.tenants[r.tenantIndex].ID))
	batch.Queries = append(batch.Queries, query)
}

func (g *gateway) enqueueBatch(s *session) {
	batch := &s.batch
	batch.DecidedBelow = g.decidedBelow
	if s.conn != nil {
		s.conn.Enqueue(protocol.FrameShardRequest, batch)
	}
	batch.Attempts = batch.Attempts[:0]
	batch.Reports = batch.Reports[:0]
	batch.Watches = nil
	batch.Queries = nil
	batch.Sequence = batch.Sequence + 1
	s.itemCount = 0
	s.needsFlush = true
}

func (g *gateway) flushSessions(now protocol.Time) {
	for index := range g.sessions {
		if s := &g.sessions[index]; s.itemCount > 0 || now.Sub(s.lastSent) >= protocol.SessionHeartbeatInterval {
			g.enqueueBatch(s)
		}
	}
	for index := range g.sessions {
		if s := &g.sessions[index]; s.needsFlush && s.conn != nil {
			s.conn.Flush()
			s.needsFlush, s.lastSent = false, now
		}
	}
}

func (g *gateway) readReplies(member protocol.MemberID, conn *transport.Conn) {
	setConn := func(conn *transport.Conn) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.conns[member] = conn
	}
	setConn(conn)
	defer setConn(nil)
	var reply protocol.ShardReply
	for {
		frame, payload, err := conn.Read()
		if err != nil || frame == protocol.FrameShardReply && codec.Decode(payload, &reply) != nil {
			return
		}
		if frame == protocol.FrameShardReply {
			g.handleReply(&reply)
		}
	}
}

func (g *gateway) handleReply(reply *protocol.ShardReply) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	s, now := &g.sessions[reply.Shard], g.cluster.getTime()
	if reply.Epoch != s.batch.Epoch || s.conn == nil {
		return
	}
	if reply.Reset || reply.Sequence != s.nextReply {
		s.conn = nil
		return
	}
	s.nextReply++
	for index := range reply.Updates {
		g.handleUpdate(&reply.Updates[index], now)
	}
	for _, usage := range reply.Usage {
		if query := g.findRequest(usage.Handle); query != nil && query.phase == phaseQuery {
			query.phase = phaseDone
			for _, row := range usage.Rows {
				if row.Model == g.model {
					addUsage(&g.result.UsageAfter[query.tenantIndex], row.Usage)
				}
			}
		}
	}
}
