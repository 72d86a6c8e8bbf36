package routing

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Every shard needs the control log, for its plans and its lease, and the control leader needs the shard's reports.
// While the link between two guards is silent, both therefore pass through other guards, the relays.
// Each guard learns the lengths of its peers' routes from their pongs.

// RelayedFrame is the payload of protocol.FrameRelayed.
type RelayedFrame struct {
	// From and FromName identify the sender. The first relay sets them from its connection.
	From     protocol.MemberID
	FromName string
	To       protocol.MemberID
	// RemainingRelayCount is the number of relays on the rest of the route, including the receiver if it is one.
	RemainingRelayCount uint32
	Frame               protocol.Frame
	Payload             []byte
}

// Code implements codec.Codable.
func (f *RelayedFrame) Code(c *codec.Coder) {
	codec.BeginMessage(c)
	codec.Uint(c, &f.From)
	codec.String(c, &f.FromName)
	codec.Uint(c, &f.To)
	codec.Uint(c, &f.RemainingRelayCount)
	codec.Uint(c, &f.Frame)
	codec.Bytes(c, &f.Payload)
}

// findRelay returns the first of the relayCount relays on a shortest route to the guard to.
// It returns zeros if the direct link is not silent, or if no route is known.
func (r *Router) findRelay(to protocol.MemberID) (relay protocol.MemberID, relayCount uint32) {
	if to == 0 || to == r.Self || !r.Process.GetLinkStatus(to).IsSilent {
		return 0, 0
	}
	peers := r.Process.ListPeers()
	for _, peer := range peers {
		status := r.Process.GetLinkStatus(peer)
		if peer == to || status.IsSilent {
			continue
		}
		if !slices.Contains(status.SilentPeers, to) {
			return peer, 1
		}
		for _, route := range status.Routes {
			// The routes to a guard that has failed form loops, and grow until they are too long for the cluster.
			if count := route.RelayCount + 1; route.To == to && int(count) < len(peers) && (relay == 0 || count < relayCount) {
				relay, relayCount = peer, count
			}
		}
	}
	return relay, relayCount
}

func (r *Router) listRoutes(silentPeers []protocol.MemberID) (routes []protocol.Route) {
	for _, peer := range silentPeers {
		if relay, relayCount := r.findRelay(peer); relay != 0 {
			routes = append(routes, protocol.Route{To: peer, RelayCount: relayCount})
		}
	}
	return routes
}

// HasControlLink reports whether the guard member, which may be this one, leads the control group or is known
// to have a direct link to its leader that is silent in neither direction.
func (r *Router) HasControlLink(member protocol.MemberID) bool {
	leader := r.Process.GetLeader(protocol.ControlGroup)
	if leader == 0 {
		return false
	}
	// The SilentPeers of a silent link are outdated, so the direction from the leader is then left to member to check.
	return r.isLinkActive(member, leader) && (r.isLinkActive(leader, member) || !r.isLinkActive(r.Self, leader))
}

// isLinkActive reports whether the link between two guards is known not to be silent in the direction from -> to.
func (r *Router) isLinkActive(from, to protocol.MemberID) bool {
	if from == r.Self {
		return to == r.Self || !r.Process.GetLinkStatus(to).IsSilent
	}
	status := r.Process.GetLinkStatus(from)
	return !status.IsSilent && !slices.Contains(status.SilentPeers, to)
}

func (r *Router) listSilentPeers() []protocol.MemberID {
	return slices.DeleteFunc(r.Process.ListPeers(), func(peer protocol.MemberID) bool {
		return !r.Process.GetLinkStatus(peer).IsSilent
	})
}

// sendThroughRelay reports whether the guard to needs a relay, and a connection to one took the frame.
func (r *Router) sendThroughRelay(to protocol.MemberID, frame protocol.Frame, message codec.Codable) bool {
	relay, relayCount := r.findRelay(to)
	return relay != 0 && r.Process.RelayFrame(
		relay,
		protocol.FrameRelayed,
		&RelayedFrame{To: to, RemainingRelayCount: relayCount, Frame: frame, Payload: r.encodeMessage(message)},
	)
}

// RelayRaftMessage also sends a message of the control group through a relay, if the guard to needs one.
// The caller sends every message directly, because a silent link may only be slow.
func (r *Router) RelayRaftMessage(to protocol.MemberID, message *RaftMessage) {
	if message.Group == protocol.ControlGroup {
		r.sendThroughRelay(to, protocol.FrameRaft, message)
	}
}

// GetClockSource returns the guard whose cluster time this one follows: the control leader, or the relay to it.
func (r *Router) GetClockSource() protocol.MemberID {
	leader := r.Process.GetLeader(protocol.ControlGroup)
	relay, _ := r.findRelay(leader)
	return cmp.Or(relay, leader)
}

// AdvanceRoute updates relayed.RemainingRelayCount, and returns the next hop: a relay if that shortens the route,
// and otherwise the destination.
func (r *Router) AdvanceRoute(relayed *RelayedFrame) protocol.MemberID {
	relay, relayCount := r.findRelay(relayed.To)
	if relayCount >= relayed.RemainingRelayCount {
		relay, relayCount = 0, 0
	}
	relayed.RemainingRelayCount = relayCount
	return cmp.Or(relay, relayed.To)
}

// IsHopReplaced reports whether the link to hop is silent, and the route to the guard to starts with one that is not.
func (r *Router) IsHopReplaced(hop, to protocol.MemberID) bool {
	relay, _ := r.findRelay(to)
	return !r.isLinkActive(r.Self, hop) && r.isLinkActive(r.Self, cmp.Or(relay, to))
}

func (r *Router) forwardFrame(relayed *RelayedFrame) {
	r.Process.RelayFrame(r.AdvanceRoute(relayed), protocol.FrameRelayed, relayed)
}

// handleRelayedFrame forwards a frame for another guard, and delivers one for this guard.
func (s *Server[C]) handleRelayedFrame(from *Connection[C], payload []byte) error {
	var relayed RelayedFrame
	switch err := codec.Decode(payload, &relayed); {
	case err != nil:
		return err
	case relayed.From == 0:
		relayed.From, relayed.FromName = from.via, from.peer.Name
		s.forwardFrame(&relayed)
	case relayed.To != s.Self && relayed.RemainingRelayCount > 0:
		s.forwardFrame(&relayed)
	case relayed.To != s.Self || !s.process.IsMember(relayed.From, relayed.FromName):
	case relayed.Frame == protocol.FrameRaft:
		return HandleMessage(relayed.Payload, func(message *RaftMessage) {
			s.process.DeliverRelayedRaftMessage(relayed.From, message)
		})
	case relayed.Frame == protocol.FrameShardReport, relayed.Frame == protocol.FrameGatewayRegistration:
		return s.RouteFrame(relayed.From, relayed.Frame, relayed.Payload)
	}
	return nil
}
