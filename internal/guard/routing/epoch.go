package routing

import "github.com/floorguard/floorguard/internal/net/protocol"

// GetGroupEpoch returns the cluster epoch of a group's highest known term.
func (s *Server[C]) GetGroupEpoch(group uint32) protocol.ClusterEpoch {
	leaders := *s.leaders.Load()
	if index, found := leaders.findIndex(group); found {
		return protocol.GetTermEpoch(leaders[index].Term)
	}
	return 0
}

// GetLatestStart returns the highest result of GetGroupEpoch.
func (s *Server[C]) GetLatestStart() (epoch protocol.ClusterEpoch) {
	for _, leader := range *s.leaders.Load() {
		epoch = max(epoch, protocol.GetTermEpoch(leader.Term))
	}
	return epoch
}
