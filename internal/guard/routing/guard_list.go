package routing

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// announceGuards sends a worker process the guards at first, and after each change of the members or shards.
func (s *Server[C]) announceGuards(to *Connection[C]) {
	current := s.Catalog.Get()
	if catalog.IsSameList(current.Members, to.announcedMembers) && catalog.IsSameList(current.Shards, to.announcedShards) {
		return
	}
	if now, _ := s.process.ReadClocks(); IsCatalogFresh(now, current.Time) {
		to.announcedMembers, to.announcedShards = current.Members, current.Shards
		to.conn.Send(protocol.FrameGuardList, BuildGuardList(current, to.client.key.incarnation))
	}
}

// BuildGuardList returns the guards for a worker process. With several cells it prefers those of one cell, and one
// other guard. Rendezvous hashing spreads the processes evenly, and moves few of them when a cell is added or removed.
// The cell of a worker's slots would not do: it changes with demand, up to ten times a second.
func BuildGuardList(current *catalog.Catalog, process protocol.Incarnation) *protocol.GuardList {
	list := &protocol.GuardList{Addresses: current.ListMemberAddresses()}
	var members []protocol.MemberID
	for _, member := range current.Members {
		if !member.Removed {
			members = append(members, member.ID)
		}
		if !member.Removed && member.ControlVoter {
			list.Voters = append(list.Voters, member.Address)
		}
	}
	cells := current.ListCells()
	if len(cells) < 2 {
		return list
	}
	replicas := current.GetShard(chooseByHash(process, cells)).Replicas
	others := slices.DeleteFunc(members, func(id protocol.MemberID) bool { return slices.Contains(replicas, id) })
	if len(others) < 2 {
		return list
	}
	for _, id := range append(slices.Clip(replicas), chooseByHash(^process, others)) {
		if member := current.GetMember(id); !member.Removed {
			list.Preferred = append(list.Preferred, member.Address)
		}
	}
	return list
}

// chooseByHash returns the element of candidates, which is not empty, that has the highest hash with process.
func chooseByHash[T protocol.ShardID | protocol.MemberID](process protocol.Incarnation, candidates []T) (chosen T) {
	var highest uint64
	var key [16]byte
	binary.LittleEndian.PutUint64(key[:], uint64(process))
	for _, candidate := range candidates {
		binary.LittleEndian.PutUint64(key[8:], uint64(candidate))
		if hash := xxh3.Hash(key[:]); hash >= highest {
			chosen, highest = candidate, hash
		}
	}
	return chosen
}
