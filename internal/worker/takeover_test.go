package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestOverlappingProcessLoadsTheResultsOfItsPredecessor(t *testing.T) {
	directory := t.TempDir()
	first, next := loadAgent(t, directory, "cluster", "w"), loadAgent(t, directory, "cluster", "w")
	sendLease := func(state protocol.LeaseState) {
		require.NoError(t, next.handleLeases(codec.Append(nil, &protocol.Leases{Workers: []protocol.Lease{{State: state}}})))
	}
	result := newSavedResult("body")
	first.host.RestoreResult(&result)
	require.NoError(t, first.saveResults())
	sendLease(protocol.LeaseNameInUse)
	require.FileExists(t, first.files.unfetched)
	sendLease(protocol.LeaseGranted)
	require.Equal(t, []string{"body"}, listResultBodies(next.host.ListUnfetchedResults(0)))

	next.takeover.disableLoading()
	require.NoError(t, next.saveResults())
	sendLease(protocol.LeaseNameInUse)
	sendLease(protocol.LeaseGranted)
	require.FileExists(t, next.files.unfetched, "a stopping process keeps its own file")
}
