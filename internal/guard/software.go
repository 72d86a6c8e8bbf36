package guard

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/transport"
)

// maxPeerSilence is the time without a ping or a heartbeat after which a node counts as disconnected.
const maxPeerSilence = 10 * time.Second

// ListSoftware returns the software of this guard, and that of each gateway or worker that is in contact with it.
func (n *Node) ListSoftware() []transport.PeerSoftware {
	versions := n.endpoint.GetVersions()
	peers := slices.DeleteFunc(
		versions.ListPeers(time.Now().Add(-maxPeerSilence)),
		func(peer transport.PeerSoftware) bool {
			return peer.Role == pki.RoleGuard // A member answers for itself, and no other guard matters.
		},
	)
	return append(peers,
		transport.PeerSoftware{Role: pki.RoleGuard, Incarnation: n.endpoint.Incarnation, Software: versions.GetSoftware()})
}
