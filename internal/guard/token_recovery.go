package guard

import (
	"context"
	"fmt"
	"net"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// tokenRecovery is the request of an operator who has proved to hold the private key of guardName.
type tokenRecovery struct {
	guardName string
	hash      catalog.SecretHash
}

// Code implements codec.Codable.
func (r *tokenRecovery) Code(c *codec.Coder) {
	codec.String(c, &r.guardName)
	r.hash.Code(c)
}

func (r *tokenRecovery) buildCommand() control.Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		if current.FindMember(r.guardName) == nil {
			return fmt.Errorf("guard %q is not a member", r.guardName)
		}
		return control.RecoverToken(r.hash)(current, change)
	}
}

// serveTokenRecovery creates the admin token of an operator who has a current member's private key. A follower forwards
// the request once, because the operator's cluster file lacks the guards that a restore has introduced.
func (n *Node) serveTokenRecovery(peer pki.Identity, stream net.Conn) {
	request := &tokenRecovery{guardName: peer.Name}
	leader := n.peers.get(n.GetLeader(protocol.ControlGroup))
	if leader == nil || leader.member.ID == n.self {
		n.serveControlCall(peer, stream, &request.hash, request.buildCommand)
		return
	}
	ctx, cancel := context.WithTimeout(n.ctx, controlCallTimeout)
	defer cancel()
	_ = transport.ServeCall(ctx, stream, &request.hash, func() error { // The caller repeats an unconfirmed call.
		return n.endpoint.Call(ctx, leader.member.Address, pki.RoleGuard, transport.LabelForwardedTokenRecovery, request)
	})
}

// serveForwardedTokenRecovery serves the request that a follower has authenticated. Both guards must be members.
func (n *Node) serveForwardedTokenRecovery(peer pki.Identity, stream net.Conn) {
	// A confirmed refusal of a removed follower would end the operator's calls to the other guards.
	if n.GetCatalog().FindMember(peer.Name) == nil {
		return
	}
	request := new(tokenRecovery)
	n.serveControlCall(peer, stream, request, func() control.Command {
		return func(current *catalog.Catalog, change *catalog.Change) error {
			if current.FindMember(peer.Name) == nil {
				return fmt.Errorf("forwarding guard %q is not a member", peer.Name)
			}
			return request.buildCommand()(current, change)
		}
	})
}
