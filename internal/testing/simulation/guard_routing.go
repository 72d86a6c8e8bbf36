package simulation

import (
	"slices"

	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The methods in this file implement routing.Process.

func (g *guard) GetLeader(group uint32) protocol.MemberID { return g.leaders.GetLeader(group) }

func (g *guard) ListPeers() (ids []protocol.MemberID) {
	for index := range g.peers {
		if index != g.index {
			ids = append(ids, uint64(index+1))
		}
	}
	return ids
}

func (g *guard) GetShardRole(id protocol.ShardID) (isHosted, isLeading bool) {
	return g.shards[id] != nil, g.shards[id] != nil && g.shards[id].leadership != nil
}

func (g *guard) RelayFrame(to protocol.MemberID, frame protocol.Frame, message codec.Codable) bool {
	if to == 0 || g.peers[to-1].socket == nil {
		return false
	}
	if target, payload := &g.peers[to-1], g.encode(message); routing.IsBatched(frame) {
		target.batchPacer.send(target.socket, routing.BatchFlushInterval, frame, payload)
	} else {
		target.socket.pacer.send(target.socket, routing.GetRequestFlushInterval(len(g.peers)-1), frame, payload)
	}
	return true
}

func (g *guard) SendReplies(replies []shard.Reply) {
	for _, reply := range replies {
		if client := g.clients[reply.Gateway]; client != nil {
			client.pacer.flush(client)
			client.sendPayload(protocol.FrameShardReply, reply.Payload)
		}
	}
}

func (g *guard) ForwardReply(gateway protocol.Incarnation, payload []byte) {
	if client := g.clients[gateway]; client != nil {
		client.pacer.send(
			client,
			routing.GetRequestFlushInterval(len(g.peers)-1),
			protocol.FrameShardReply,
			slices.Clone(payload),
		)
	}
}

func (g *guard) SendLeases(leases *protocol.Leases) {
	if client := g.clients[leases.Process]; client != nil {
		client.send(protocol.FrameLeases, leases)
	}
}

func (g *guard) EnqueueRequest(id protocol.ShardID, via protocol.MemberID, payload []byte) (bool, error) {
	host, request := g.shards[id], new(shard.Request)
	err := request.Decode(via, payload)
	host.requests = append(host.requests, request)
	host.wakeLeadership()
	return true, err
}

func (g *guard) DeliverHeartbeats(via protocol.MemberID, heartbeats *protocol.Heartbeats) bool {
	l := g.control.leadership
	if l == nil {
		return false
	}
	if leases := l.sequencer.AnswerHeartbeats(g.readMonotonic(), via, heartbeats); leases != nil {
		g.router.RouteLeases(via, leases)
	}
	l.scheduleStep()
	return true
}

func (g *guard) DeliverShardReport(report *protocol.ShardReport) bool {
	l := g.control.leadership
	if l != nil {
		l.sequencer.HandleShardReport(*report)
		l.scheduleStep()
	}
	return l != nil
}

func (g *guard) DeliverStopReply(reply *protocol.StopReply) bool {
	host := g.shards[reply.Shard]
	if host == nil || host.leadership == nil {
		return false
	}
	host.stopReplies = append(host.stopReplies, reply)
	host.wakeLeadership()
	return true
}
