// Package routing is the deterministic part of a guard process outside its replicas: its connections,
// where each message goes, what a catalog subscriber is sent, and when a shard's leadership moves.
package routing

import (
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// Process is the connections and replicas of a guard process. No method retains a payload.
type Process interface {
	// GetLeader returns the last known leader of a group, or 0.
	GetLeader(group uint32) protocol.MemberID
	// ListPeers returns the other guards in ID order.
	ListPeers() []protocol.MemberID
	// GetLinkStatus returns the status of the link that carries Raft messages to a peer, or zero if there is no such peer.
	GetLinkStatus(peer protocol.MemberID) LinkStatus
	// GetShardRole reports whether the process has a replica of the shard, and whether that replica leads.
	GetShardRole(id protocol.ShardID) (isHosted, isLeading bool)

	// RelayFrame reports whether a connection to the peer took the frame.
	RelayFrame(to protocol.MemberID, frame protocol.Frame, message codec.Codable) bool
	// FlushRelays sends the frames of RelayFrame without waiting for the end of the round.
	FlushRelays()
	// SendReplies sends a local leader's replies to gateways that are connected here.
	SendReplies(replies []shard.Reply)
	// ForwardReply sends a relayed reply to a gateway that is connected here.
	ForwardReply(gateway protocol.Incarnation, payload []byte)
	// SendStop sends a Stop to its worker.
	SendStop(stop *protocol.Stop)

	// EnqueueRequest reports whether the shard's input queue had room for the encoded request.
	EnqueueRequest(id protocol.ShardID, via protocol.MemberID, payload []byte) (bool, error)
	// Each Deliver method reports whether the process leads the message's group, and so took it.
	DeliverSummary(via protocol.MemberID, summary *protocol.HeartbeatSummary) bool
	DeliverShardReport(report *protocol.ShardReport) bool
	DeliverGatewayRegistration(registration *protocol.GatewayRegistration) bool
	DeliverStopReply(reply *protocol.StopReply) bool
}

// Router delivers each message to the local leader of its group, or relays it, once, to the process
// that leads. A reply returns through the same guard. It is as safe for concurrent use as Process.
type Router struct {
	Self    protocol.MemberID
	Process Process
	// Catalogs has the cluster version.
	Catalogs interface{ Get() *catalog.Catalog }
}

// RouteFrame routes a frame that entered the cluster at the guard via.
func (r *Router) RouteFrame(via protocol.MemberID, frame protocol.Frame, payload []byte) error {
	switch frame {
	case protocol.FrameShardRequest:
		return r.routeShardRequest(via, payload)
	case protocol.FrameShardReply:
		header, err := decodeSessionHeader(payload)
		if err == nil {
			r.Process.ForwardReply(header.Gateway, payload)
		}
		return err
	case protocol.FrameHeartbeatSummary:
		return HandleMessage(payload, func(summary *protocol.HeartbeatSummary) { r.Process.DeliverSummary(via, summary) })
	case protocol.FrameGatewayRegistration:
		return HandleMessage(payload, func(registration *protocol.GatewayRegistration) {
			if !r.Process.DeliverGatewayRegistration(registration) && via == r.Self {
				r.relayToControlLeader(frame, registration)
			}
		})
	case protocol.FrameShardReport:
		return HandleMessage(payload, func(report *protocol.ShardReport) { r.Process.DeliverShardReport(report) })
	case protocol.FrameStop:
		return HandleMessage(payload, r.Process.SendStop)
	case protocol.FrameStopReply:
		if via == r.Self {
			return HandleMessage(payload, r.RouteStopReply)
		}
		return HandleMessage(payload, func(reply *protocol.StopReply) { r.Process.DeliverStopReply(reply) })
	default:
		return nil
	}
}

// HandleMessage decodes payload and, if that succeeds, calls handle.
func HandleMessage[T any, P interface {
	*T
	codec.Codable
}](payload []byte, handle func(P)) error {
	message := P(new(T))
	err := codec.Decode(payload, message)
	if err == nil {
		handle(message)
	}
	return err
}

func decodeSessionHeader(payload []byte) (header protocol.SessionHeader, err error) {
	decoder := codec.NewDecoder(payload)
	header.Code(&decoder)
	return header, decoder.Err()
}

func (r *Router) relayToLeader(group uint32, frame protocol.Frame, message codec.Codable) {
	r.Process.RelayFrame(r.Process.GetLeader(group), frame, message)
}

func (r *Router) routeShardRequest(via protocol.MemberID, payload []byte) error {
	header, err := decodeSessionHeader(payload)
	if err != nil {
		return err
	}
	leader := r.Process.GetLeader(header.Shard.Group())
	isHosted, isLeading := r.Process.GetShardRole(header.Shard)
	if isHosted && leader == r.Self || isLeading && leader == 0 {
		if header.Generation == protocol.EchoGeneration && !header.IsIdleCounts() {
			r.routeReply(via, &protocol.ShardReply{SessionHeader: header})
			return nil
		}
		if isAdded, err := r.Process.EnqueueRequest(header.Shard, via, payload); isAdded || err != nil {
			return err
		}
	} else if via == r.Self {
		// If the relay fails, the missing reply makes the gateway try another guard.
		r.Process.RelayFrame(leader, protocol.FrameShardRequest, transport.Raw(payload))
		return nil
	}
	r.routeReply(via, &protocol.ShardReply{SessionHeader: header, Reset: true})
	return nil
}

func (r *Router) routeReply(via protocol.MemberID, reply *protocol.ShardReply) {
	r.routeReplies([]shard.Reply{{Gateway: reply.Gateway, Via: via, Payload: r.encodeMessage(reply)}})
}

func (r *Router) encodeMessage(message codec.Codable) []byte {
	return codec.AppendVersion(nil, r.Catalogs.Get().ClusterVersion, message)
}

// RouteOutput sends the messages of a shard leader's step. It overwrites output.Replies.
func (r *Router) RouteOutput(output shard.Output) {
	r.routeReplies(output.Replies)
	r.Process.FlushRelays()
	for index := range output.Stops {
		r.routeStop(&output.Stops[index])
	}
}

func (r *Router) routeReplies(replies []shard.Reply) {
	local := replies[:0]
	for _, reply := range replies {
		if reply.Via == r.Self {
			local = append(local, reply)
		} else {
			r.Process.RelayFrame(reply.Via, protocol.FrameShardReply, transport.Raw(reply.Payload))
		}
	}
	r.Process.SendReplies(local)
}

// routeStop sends a Stop straight to its worker, and every other retry through a peer.
func (r *Router) routeStop(stop *shard.Stop) {
	if stop.Retries%2 == 1 {
		if peers := r.Process.ListPeers(); len(peers) > 0 &&
			r.Process.RelayFrame(peers[stop.Retries/2%len(peers)], protocol.FrameStop, &stop.Stop) {
			return
		}
	}
	r.Process.SendStop(&stop.Stop)
}

// RouteStopReply routes a reply that a worker sent to this process.
func (r *Router) RouteStopReply(reply *protocol.StopReply) {
	if !r.Process.DeliverStopReply(reply) {
		r.relayToLeader(reply.Shard.Group(), protocol.FrameStopReply, reply)
	}
}

// RouteShardReport routes a local replica's report to the control leader.
func (r *Router) RouteShardReport(report *protocol.ShardReport) {
	if !r.Process.DeliverShardReport(report) {
		r.relayToControlLeader(protocol.FrameShardReport, report)
	}
}

func (r *Router) relayToControlLeader(frame protocol.Frame, message codec.Codable) {
	if !r.sendThroughRelay(r.Process.GetLeader(protocol.ControlGroup), frame, message) {
		r.relayToLeader(protocol.ControlGroup, frame, message)
	}
}
