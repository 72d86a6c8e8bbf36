package routing

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Every shard needs the control log, for its plans and its lease, and the control leader needs the shard's reports.
// While the link between two guards is silent, both therefore pass through a third guard, the relay.

// RelayedFrame is the payload of protocol.FrameRelayed.
type RelayedFrame struct {
	// From and FromName identify the sender. The relay sets them from its connection.
	From     protocol.MemberID
	FromName string
	To       protocol.MemberID
	Frame    protocol.Frame
	Payload  []byte
}

// Code implements codec.Codable.
func (f *RelayedFrame) Code(c *codec.Coder) {
	codec.Uint(c, &f.From)
	codec.String(c, &f.FromName)
	codec.Uint(c, &f.To)
	codec.Uint(c, &f.Frame)
	codec.Bytes(c, &f.Payload)
}

// findRelay returns a peer that reaches the guard to, if this process does not. Otherwise it returns 0.
func (r *Router) findRelay(to protocol.MemberID) protocol.MemberID {
	if to == 0 || to == r.Self || !r.Process.GetLinkStatus(to).IsSilent {
		return 0
	}
	for _, peer := range r.Process.ListPeers() {
		if peer != to && r.isLinkActive(peer, to) {
			return peer
		}
	}
	return 0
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
	relay := r.findRelay(to)
	return relay != 0 && r.Process.RelayFrame(
		relay,
		protocol.FrameRelayed,
		&RelayedFrame{To: to, Frame: frame, Payload: codec.Append(nil, message)},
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
	return cmp.Or(r.findRelay(leader), leader)
}

// handleRelayedFrame forwards a frame from its sender, and delivers one from its relay.
func (s *Server[C]) handleRelayedFrame(from *Connection[C], payload []byte) error {
	var relayed RelayedFrame
	switch err := codec.Decode(payload, &relayed); {
	case err != nil:
		return err
	case relayed.From == 0:
		relayed.From, relayed.FromName = from.via, from.peer.Name
		s.process.RelayFrame(relayed.To, protocol.FrameRelayed, &relayed)
	case relayed.To != s.Self || !s.process.IsMember(relayed.From, relayed.FromName):
	case relayed.Frame == protocol.FrameRaft:
		return HandleMessage(relayed.Payload, func(message *RaftMessage) {
			s.process.DeliverRelayedRaftMessage(relayed.From, message)
		})
	case relayed.Frame == protocol.FrameShardReport:
		return s.RouteFrame(relayed.From, relayed.Frame, relayed.Payload)
	}
	return nil
}
