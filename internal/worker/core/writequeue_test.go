package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

func (f *fixture) takeAllWrites() (writes []core.StoredResult) {
	for write, found := f.host.TakeWrite(); found; write, found = f.host.TakeWrite() {
		writes = append(writes, write)
	}
	return writes
}

func (f *fixture) completeAsyncJob(id uint64, tenant protocol.TenantID, priority protocol.Priority, byteCount int) {
	f.runJob(id, make([]byte, byteCount), withPriority(priority), func(d *protocol.Dispatch) { d.Tenant = tenant })
}

func TestConformingWriteWaitsForNoOtherPriority(t *testing.T) {
	for byteCount, expectedCount := range map[int]int{10: 32, 1 << 20: 8} {
		f := newStoringFixture()
		for id := range uint64(100) {
			f.completeAsyncJob(1+id, 1, protocol.PriorityBorrowed+protocol.Priority(id%2), byteCount)
		}
		require.Len(t, f.takeAllWrites(), 2*expectedCount)
		f.completeAsyncJob(101, 1, protocol.PriorityConforming, 10)
		writes := f.takeAllWrites()
		require.Len(t, writes, 1)
		require.EqualValues(t, 101, writes[0].Name.Ticket)
	}
}

func TestTenantsTakeTurnsInAWriteQueue(t *testing.T) {
	f := newStoringFixture()
	for id := range uint64(100) {
		f.completeAsyncJob(1+id, 1, protocol.PriorityBestEffort, 10)
	}
	active := f.takeAllWrites()
	f.completeAsyncJob(101, 2, protocol.PriorityBestEffort, 10)
	f.host.FinishWrite(f.now, active[0], true)
	f.host.FinishWrite(f.now, active[1], true)
	writes := f.takeAllWrites()
	require.Len(t, writes, 2)
	require.EqualValues(t, 101, writes[1].Name.Ticket)
}

// "store/" may be another name of "store".
func TestCopyInAFormerSharedStoreStaysUntilTheResultIsFetched(t *testing.T) {
	f := newStoringFixture()
	f.sendDispatch(1)
	f.completeJob(1)
	var removals []string
	for _, location := range []string{"store", core.LocalLocation, "store/", "third", "store/"} {
		f.host.SetResultStore(f.now, location)
		f.host.FinishWrite(f.now, f.takeWrite(t), true)
		removals = append(removals, f.takeRemovals()...)
	}
	require.Equal(t, []string{core.LocalLocation}, removals)
	f.sendAck(protocol.Ack{Ticket: 1, IsFetched: true})
	require.ElementsMatch(t, []string{"store", "store/", "third"}, f.takeRemovals())
}

func TestRevertedChangeOfTheStoreCompletesAJobThatIsStoredThere(t *testing.T) {
	f := newStoringFixture()
	f.sendDispatch(1)
	f.completeJob(1)
	write := f.takeWrite(t)
	f.host.SetResultStore(f.now, "wrong")
	f.host.FinishWrite(f.now, write, true)
	f.host.FinishWrite(f.now, f.takeWrite(t), false)
	require.Empty(t, f.Results)
	f.host.SetResultStore(f.now, "store")
	require.Empty(t, f.takeAllWrites())
	require.True(t, f.Results[1].Outcome.Billed)
	require.Zero(t, f.host.CountUnstoredResults())
}

func TestFailureOfTheExecutorSparesAJobThatWaitsForTheStore(t *testing.T) {
	f := newStoringFixture()
	f.sendDispatch(1)
	f.completeJob(1)
	f.host.AbortJobs(f.now, f.worker, protocol.CodeWorkerError)
	f.host.FinishWrite(f.now, f.takeWrite(t), true)
	require.True(t, f.Results[1].Outcome.Billed)
}
