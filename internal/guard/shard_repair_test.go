package guard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/replication"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
)

func TestUnreadableArchiveIsReplacedOnlyFromTwoCompleteVoters(t *testing.T) {
	self := replication.Replica{ID: 1, Voter: true, State: replication.StateVoter, Deficit: core.DeficitBulk}
	complete := replication.Replica{ID: 2, Voter: true, State: replication.StateVoter}
	canRecover := func(others ...replication.Replica) bool {
		return canRecoverFromPeers(replication.Status{Leader: 2, Replicas: append(others, self)}, self.ID)
	}
	require.True(t, canRecover(complete, replication.Replica{ID: 3, Voter: true, State: replication.StateVoter}))
	require.False(t, canRecover(), "a sole voter")
	for _, third := range []replication.Replica{
		{ID: 3, State: replication.StateNonVoter},
		{ID: 3, Voter: true, State: replication.StateDown},
		{ID: 3, Voter: true, State: replication.StateRecovering},
		{ID: 3, Voter: true, State: replication.StateVoter, Deficit: core.DeficitBulk},
	} {
		require.False(t, canRecover(complete, third), "%+v", third)
	}
}
