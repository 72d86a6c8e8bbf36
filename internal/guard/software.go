package guard

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/transport"
)

// ListSoftware returns the software of this guard, and that of each connection of a gateway or a worker.
func (n *Node) ListSoftware() []transport.PeerSoftware {
	versions := n.endpoint.GetVersions()
	peers := slices.DeleteFunc(versions.ListPeers(), func(peer transport.PeerSoftware) bool {
		return peer.Role == pki.RoleGuard // A member answers for itself, and no other guard matters.
	})
	return append(peers,
		transport.PeerSoftware{Role: pki.RoleGuard, Incarnation: n.endpoint.Incarnation, Software: versions.GetSoftware()})
}
