package guard

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A log that was cut or rolled back to before its group grew names one voter. Its replica must not resume alone
// while another record names more. Those records are the identity file, the catalog, and the guards that joined
// later: a rolled-back directory knows nothing of them, so they introduce themselves.

// introductionTimeout is how long a restored guard waits for introductions. It is five times the longest delay
// between two dials of a peer.
const introductionTimeout = time.Second

// introduction is the message of transport.LabelIntroduction.
type introduction struct{ Address string }

func (i *introduction) Code(c *codec.Coder) { codec.String(c, &i.Address) }

// memberRecords is what a guard knows of the members besides its logs. It is safe for concurrent use.
type memberRecords struct {
	mutex   sync.Mutex
	members []catalog.Member // of the identity file
	// introduced has the addresses of guards that are not among members, by name.
	introduced map[string]string
	// completeAt is the time by which every running guard has introduced itself.
	completeAt time.Time
}

func (r *memberRecords) setMembers(members []catalog.Member) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.members = members
	for _, member := range members {
		delete(r.introduced, member.Name)
	}
}

func (r *memberRecords) getAddress(id protocol.MemberID) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if id > uint64(len(r.members)) { // A restore has replaced the history in which it joined.
		return ""
	}
	return r.members[id-1].Address
}

func (r *memberRecords) addIntroduction(name, address string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.ContainsFunc(r.members, func(member catalog.Member) bool { return member.Name == name }) {
		r.introduced[name] = address
	}
}

func (r *memberRecords) listIntroducedAddresses() (addresses []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, address := range r.introduced {
		addresses = append(addresses, address)
	}
	return addresses
}

// listControlVoters returns false while a member may be unknown.
func (r *memberRecords) listControlVoters() (ids []protocol.MemberID, isKnown bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, member := range r.members {
		if member.ControlVoter && !member.Removed {
			ids = append(ids, member.ID)
		}
	}
	return ids, len(r.introduced) == 0 && time.Now().After(r.completeAt)
}

// listRecordedVoters implements replication.Config.ListRecordedVoters.
func (n *Node) listRecordedVoters(group uint32) (ids []protocol.MemberID, isKnown bool) {
	if group == protocol.ControlGroup {
		return n.peers.records.listControlVoters()
	}
	// The catalog of a control replica that replays its log, or is rolled back, can be recent and yet out of date.
	control := n.GetGroup(protocol.ControlGroup)
	if control == nil || !n.IsCatalogFresh() {
		return nil, false
	}
	status := control.GetStatus()
	return n.listReplicas(group), !status.Recovering && status.Leader != 0
}

// introduceSelf gives a member that joined earlier this guard's address.
func (s *peerSet) introduceSelf(to *peer) {
	ctx, cancel := context.WithTimeout(s.node.ctx, controlCallTimeout)
	defer cancel()
	// After a failure the link fails too, and is dialed again.
	_ = s.node.endpoint.Call(ctx, to.member.Address, pki.RoleGuard, transport.LabelIntroduction,
		&introduction{Address: s.records.getAddress(s.node.self)})
}

// serveIntroduction ignores the message unless this guard is the only control voter that it knows, and has not
// resumed. Otherwise the sender may be of a history that a restore has replaced.
func (n *Node) serveIntroduction(peer pki.Identity, stream net.Conn) {
	ctx, cancel := context.WithTimeout(n.ctx, controlCallTimeout)
	defer cancel()
	message := new(introduction)
	_ = transport.ServeCall(ctx, stream, message, func() error { // The sender needs no reply.
		voters, _ := n.peers.records.listControlVoters()
		control := n.GetGroup(protocol.ControlGroup)
		if len(voters) <= 1 && (control == nil || control.GetStatus().Recovering) {
			n.peers.records.addIntroduction(peer.Name, message.Address)
		}
		return nil
	})
}
